package cli_test

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fakenode"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/test/stockgrpc"
)

func TestNothingStandsBeforeTheCut(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Shards: 1}, aLeakedToken, aForwardedPort, nowhereToKeepTheSet, aBodySentWhole,
		anEpochThatTheNewLeaderCannotConfirm)
}

// post makes one JSON call to an authority node, and returns the reason of its refusal.
func (s *shift) post(method, body string) string {
	s.Helper()
	// The node may have just been restarted.
	localtest.Eventually(s, func() error {
		_, err := client.AskNode(s.Context(), s.cluster.File.Nodes[0].URL, nil)
		return err
	})
	url := s.cluster.File.Nodes[0].URL + "/rootfence.v1." + method
	request, err := http.NewRequestWithContext(s.Context(), http.MethodPost, url, strings.NewReader(body))
	s.must(err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+s.cluster.File.OperatorKey)
	response, err := http.DefaultClient.Do(request)
	s.must(err)
	s.must(response.Body.Close())
	return response.Header.Get("Rootfence-Reason")
}

// failOver restarts the node that leads the only shard.
func (s *shift) failOver() {
	s.Helper()
	var leader string
	localtest.Eventually(s, func() error {
		health, err := s.api.Cluster(client.Options{}).GetHealth(s.Context(), &apiv1.GetHealthRequest{})
		at := slices.IndexFunc(health.GetGroups(), func(g *apiv1.GroupHealth) bool {
			return g.Kind == topology.KindAuthority
		})
		if err != nil || health.Groups[at].Leader == "" {
			return errors.Join(err, errors.New("the shard has no leader"))
		}
		leader = health.Groups[at].Leader
		return nil
	})
	s.must(s.cluster.Kill(leader))
	s.must(s.cluster.Restart(leader))
}

// cutInDoubt leaves the root cut, under a leader that cannot tell whether the last one acknowledged it.
// payments must be paused. A leader ends all doubt about a revoke that takes a second, so that may take several roots.
func (s *shift) cutInDoubt(roots []string) string {
	s.Helper()
	for _, root := range roots {
		request := &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{{Root: root, Epoch: 1}}, WaitMs: new(uint32(0))}
		if _, err := s.api.Revoke(s.Context(), request); !errors.Is(err, reason.Pending) {
			s.Fatalf("the revoke got %v", err)
		}
		s.failOver()
		request.DryRun = true
		states, err := s.api.Revoke(s.Context(), request)
		s.must(err)
		if states.Revocations[0].Unconfirmed {
			return root
		}
	}
	s.Fatal("no failover came soon enough after its cut")
	return ""
}

func anEpochThatTheNewLeaderCannotConfirm(s *shift) {
	candidates := strings.Fields("doubt-1 doubt-2 doubt-3 doubt-4 doubt-5 doubt-6 doubt-7 doubt-8")
	s.roots(candidates...)
	localtest.Carrier(s, s.api, "bystander", "crm")
	s.each("payments", s.cluster.Pause)
	root := s.cutInDoubt(candidates)

	s.run("root", "list", "--contains", root).ends(0, root+" +1 +unconfirmed")
	s.run("root", "list", "--contains", root, "--csv").ends(0, root+",1,unconfirmed,")
	if refusal := s.post("Authority/SignIndex", `{"roots":[{"root":"`+root+`","epoch":1}]}`); refusal != "UNAVAILABLE" {
		s.Fatalf("SignIndex got %q", refusal)
	}

	s.run("revocation", root, "bystander").ends(3, root+" +1 +unconfirmed", "bystander +1 +live")

	command := []string{"revoke", root, "bystander", "--reason", "leak", "--yes", "--out", "out", "--wait"}
	s.run(append(command, "2s")...).ends(3, "1 of 2 acknowledged", "cannot confirm yet")
	s.are("acknowledged", "bystander")
	again := s.run(append(command, "1h")...).await("1 of 2 acknowledged")
	s.each("payments", s.cluster.Resume)
	again.ends(0, "2 of 2 acknowledged")
}

func aLeakedToken(s *shift) {
	var tokens []string
	for i := range 3 {
		tokens = append(tokens, localtest.Carrier(s, s.api, fmt.Sprint("leaked-", i), "payments"))
	}
	keepsSecret := func(j *job, status int, patterns ...string) {
		s.Helper()
		j.ends(status, patterns...)
		if j.lacks(`rf(t1|k)_\w{8}`) == nil {
			s.Fatalf("it printed a secret:\n%s%s", &j.stdout, &j.stderr)
		}
	}
	revoke := func(args ...string) *job {
		return s.run(append([]string{"revoke", "--reason", "leak", "--yes"}, args...)...)
	}
	keepsSecret(revoke(tokens[0][:len(tokens[0])-3]), 1, "cut short")
	keepsSecret(revoke(s.cluster.File.OperatorKey), 1, "is an API key", "--issuer")
	keepsSecret(s.run("root", "show", tokens[0]), 1)
	s.are("live", "leaked-0")
	keepsSecret(revoke(tokens[0]), 0, `leaked-0 +1 +live`, "1 of 1 acknowledged")

	// A token means its own epoch, not the newest.
	s.run("root", "reauthorize", "leaked-0", "--after-epoch", "1").ends(0)
	s.write("list", "Bearer "+tokens[1]+"\n\""+tokens[2]+"\",\n"+tokens[0]+"\n# found in "+tokens[0]+"\n")
	keepsSecret(revoke("--from", "list"), 0, "3 of 3 acknowledged")
	s.are("acknowledged", "leaked-1", "leaked-2")
	s.are("live", "leaked-0")

	moved := localtest.Carrier(s, s.api, "left", "payments")
	s.roots("heir-1", "heir-2")
	s.rebind("heir-1", "left/1/1")
	keepsSecret(revoke(moved), 1, "token of left/1/1 still acts.*heir-1/1")
	s.rebind("heir-2", "left/1/1")
	keepsSecret(revoke(moved, "heir-1"), 1, "still acts.*heir-2/1")
	keepsSecret(revoke(moved, "heir-2"), 0)
}

// aForwardedPort leaves the map with addresses at which nothing answers the command.
func aForwardedPort(s *shift) {
	s.run("root", "create", "tunnelled", "--service", "payments", "--label", "scene=tunnel").ends(0)
	s.roots("tunnelled-too")
	port := []string{"--cluster", s.forwardedPort(), "--key", s.cluster.File.OperatorKey}
	s.run(append(port, "revoke", "--label", "scene=tunnel", "--reason", "leak", "--yes")...).ends(0)
	s.run(append(port, "revoke", "tunnelled-too", "--reason", "leak", "--yes")...).ends(0)
	s.persist(0, "is healthy", append(port, "status")...)
	s.are("acknowledged", "tunnelled", "tunnelled-too")
}

// forwardedPort returns the URL of a port that passes calls on to the first node. In the map that it gives out,
// every node is at a port of this test that hangs up.
func (s *shift) forwardedPort() string {
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		s.must(err)
		s.Cleanup(func() { listener.Close() })
		return listener
	}
	port, wall := listen(), listen()
	go func() {
		for conn, err := wall.Accept(); err == nil; conn, err = wall.Accept() {
			conn.Close()
		}
	}()
	node, err := grpc.NewClient(strings.TrimPrefix(s.cluster.File.Nodes[0].URL, "http://"),
		grpc.WithTransportCredentials(insecure.NewCredentials()))
	s.must(err)
	server := fakenode.New(s.T, nil)
	for _, service := range []grpc.ServiceDesc{apiv1.Authority_ServiceDesc, apiv1.Cluster_ServiceDesc} {
		service.Methods, service.Streams = slices.Clone(service.Methods), nil
		for i, method := range service.Methods {
			service.Methods[i].Handler = passOn(node, service.ServiceName, method.MethodName, wall.Addr())
		}
		server.RegisterService(&service, nil)
	}
	server.Serve(port)
	s.Cleanup(func() { node.Close() })
	return "http://" + port.Addr().String()
}

// passOn has the node answer a call, and puts every node of a map at the wall.
func passOn(node *grpc.ClientConn, service, method string, wall net.Addr) grpc.MethodHandler {
	found := must.Get(protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service + "." + method)))
	schema := found.(protoreflect.MethodDescriptor)
	empty := func(of protoreflect.MessageDescriptor) proto.Message {
		return must.Get(protoregistry.GlobalTypes.FindMessageByName(of.FullName())).New().Interface()
	}
	//nolint:revive // grpc-go fixes the order
	return func(_ any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		request, reply := empty(schema.Input()), empty(schema.Output())
		ctx = metadata.AppendToOutgoingContext(ctx, rpc.KeyHeader, rpc.Header(ctx, rpc.KeyHeader))
		if err := cmp.Or(receive(request), node.Invoke(ctx, "/"+service+"/"+method, request, reply)); err != nil {
			return nil, stockgrpc.Error(err)
		}
		if answer, isMap := reply.(*apiv1.GetMapResponse); isMap {
			for _, n := range answer.GetMap().GetNodes() {
				n.Url = "http://" + wall.String()
			}
		}
		return reply, nil
	}
}

func nowhereToKeepTheSet(s *shift) {
	s.roots("homeless", "cluttered")
	s.write(".cache", "a file in the way")
	s.run("revoke", "homeless", "--reason", "leak", "--yes").ends(0, "cannot be saved")
	s.write(".revoke-of-another.json", "{")
	s.run("revoke", "cluttered", "--reason", "leak", "--yes", "--out", ".").ends(0)
}

// aBodySentWhole reads nothing until all is sent, as Python's http.client does.
func aBodySentWhole(s *shift) {
	for _, size := range []int64{limits.Message + 1, 4 * limits.Message, -1} {
		body := strings.NewReader(strings.Repeat(" ", int(max(size, -4*size*limits.Message))))
		request, err := http.NewRequestWithContext(s.Context(), http.MethodPost,
			s.cluster.File.Nodes[0].URL+"/rootfence.v1.Authority/Spawn", body)
		s.must(err)
		request.ContentLength = size
		request.Header.Set("Content-Type", "application/json")
		conn, err := net.Dial("tcp", request.URL.Host)
		s.must(err)
		s.must(request.Write(conn))
		response, err := http.ReadResponse(bufio.NewReader(conn), request)
		s.must(err)
		_, err = io.ReadAll(response.Body)
		s.must(errors.Join(err, response.Body.Close(), conn.Close()))
		if got := response.Header.Get("Rootfence-Reason"); got != "TOO_LARGE" {
			s.Errorf("a body of %d bytes got %q", size, got)
		}
	}
}

func TestAShardThatIsDownHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Colocate: true, AuthorityNodes: 5, Shards: 5}, aShardWithoutAMajority)
}

func aShardWithoutAMajority(s *shift) {
	m, err := topology.New(s.api.Map())
	s.must(err)
	down, stopped := shardToLose(m)
	if down == nil {
		s.Fatal("every shard's loss would stop the control group")
	}
	// rootAt creates a root at the shard that will be down, or at one that will not.
	tried := 0
	rootAt := func(name string, lost bool) string {
		for {
			tried++
			id := fmt.Sprint(name, "-", tried)
			if at := m.Shard(ident.SlotOf(id)); lost && at == down || !lost && outlasts(at, stopped) {
				s.run("root", "create", id, "--service", "payments", "--label", "by="+name).ends(0)
				return id
			}
		}
	}
	near, far := rootAt("name", false), rootAt("name", true)
	nearByLabel, farByLabel := rootAt("label", false), rootAt("label", true)
	nearPaused, farPaused := rootAt("pause", false), rootAt("pause", true)
	rootAt("deploy", false)
	farOfDeploy := rootAt("deploy", true)
	for _, node := range stopped {
		s.must(s.cluster.Kill(m.NodeName(node)))
	}
	bundle := s.run("bundle", "--since", "1h", "--out", "period.zip")
	for _, selection := range [][]string{{farPaused, nearPaused}, {"--label", "by=pause"}} {
		s.run(append([]string{"suspend", "--reason", "x"}, selection...)...).
			ends(1, nearPaused+"/1 is suspended", down.Name+".* are not suspended")
	}
	revoke := func(wait string, selection ...string) *job {
		return s.run(append([]string{"revoke", "--reason", "leak", "--yes", "--out", "out", "--wait", wait},
			selection...)...)
	}
	first := revoke("0s", "--label", "by=label")
	waiting := revoke("1h", far, near).await("1 of 1 acknowledged.*\n.*not cut yet: .*" + down.Name)
	first.ends(1, down.Name+".* may still be live")
	s.are("acknowledged", near, nearByLabel)
	ofDeploy := []string{"revoke", "--reason", "bad deploy", "--yes", "--out", "deploy"}
	s.run(append(ofDeploy, "--label", "by=deploy", "--wait", "0s")...).ends(1, down.Name+".* may still be live")
	s.run(append(ofDeploy, "--from", "deploy")...).ends(1, "lacks the roots at "+down.Name)
	bundle.ends(1, "UNAVAILABLE", "nothing was written")

	for _, node := range stopped {
		s.must(s.cluster.Restart(m.NodeName(node)))
	}
	waiting.ends(0, "2 of 2 acknowledged")
	revoke("1h", "--label", "by=label").ends(0, "Going on with", "2 of 2 acknowledged")
	s.are("acknowledged", far, farByLabel)

	mended := rootAt("deploy", true)
	s.run(append(ofDeploy, "--label", "by=deploy")...).ends(1, "2 of 2 acknowledged", "Left live.*"+mended, "--afresh")
	s.are("acknowledged", farOfDeploy)
	s.are("live", mended)
}

func outlasts(g *topology.Group, stopped []topology.NodeID) bool {
	return !slices.Contains(g.Members, stopped[0]) || !slices.Contains(g.Members, stopped[1])
}

// shardToLose returns a shard, and two of its members without which the control group goes on.
func shardToLose(m *topology.Map) (*topology.Group, []topology.NodeID) {
	for _, shard := range m.Shards {
		for i := range shard.Members {
			if pair := slices.Delete(slices.Clone(shard.Members), i, i+1); outlasts(m.Group(topology.Control), pair) {
				return shard, pair
			}
		}
	}
	return nil, nil
}

func TestMoreRootsThanOneCallTakes(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Colocate: true, Shards: 2}, anIssuerOfManyRoots)
}

func anIssuerOfManyRoots(s *shift) {
	const roots = limits.RootsPerRevoke + 2
	var creating errgroup.Group
	creating.SetLimit(512)
	for i := range roots {
		creating.Go(func() error {
			_, err := s.api.CreateRoot(s.Context(),
				&apiv1.CreateRootRequest{Root: fmt.Sprint("many-", i), Services: []string{"payments"}})
			return err
		})
	}
	s.must(creating.Wait())
	s.write("list.csv", s.run("root", "list", "--csv").ends(0))
	s.run("revoke", "--issuer", "operator", "--dry-run").ends(0, fmt.Sprint(roots, " roots"))

	request := &apiv1.RevokeRequest{Issuer: "operator", RequestId: "once", Reason: "leak"}
	for range 2 {
		done, err := s.api.RevokeAndWait(s.Context(), request)
		if err != nil || len(done.Revocations) != roots {
			s.Fatalf("it revoked %d roots (%v), want %d", len(done.GetRevocations()), err, roots)
		}
		s.run("root", "reauthorize", "many-0", "--after-epoch", "1").ends(0)
	}
	s.are("live", "many-0")
	s.run("revoke", "--from", "list.csv", "--reason", "leak", "--yes").ends(0, fmt.Sprint(roots, " acknowledged"))
}
