package edge_test

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/priority"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/server/edge"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// site is a cluster with edges, an atomic service "payments" and an external one, "billing".
type site struct {
	*local.Cluster
	t        *testing.T
	access   client.Config
	operator *client.Client
	web      *http.Client
}

func start(t *testing.T, spec local.Spec) *site {
	t.Helper()
	spec.Services = append(spec.Services, local.StandIn("payments"), local.StandIn("billing"))
	spec.Shards, spec.Partitions, spec.Edges = 1, 1, cmp.Or(spec.Edges, 1)
	s := &site{Cluster: localtest.Start(t, spec), t: t}
	s.operator, s.access = localtest.Connect(t, s.File), must(s.File.Config())
	s.web = &http.Client{Transport: &http.Transport{TLSClientConfig: s.access.TLS}}
	t.Cleanup(s.web.CloseIdleConnections)
	return s
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// through returns a client that knows only those URLs.
func (s *site) through(key string, urls ...string) *client.Client {
	c := must(client.New(s.t.Context(), client.Config{URLs: urls, Key: key, TLS: s.access.TLS}))
	s.t.Cleanup(func() { c.Close() })
	return c
}

// send makes a request with pairs of headers.
func (s *site) send(method, url, body string, headers ...string) (status int, why reason.Reason, reply string) {
	request := must(http.NewRequestWithContext(s.t.Context(), method, url, strings.NewReader(body)))
	request.Header.Set("Content-Type", "application/json")
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Host = request.Header.Get("Host")
	response, err := s.web.Do(request)
	if err != nil {
		return 0, reason.OutcomeUnknown, err.Error()
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, reason.OutcomeUnknown, err.Error()
	}
	return response.StatusCode, reason.Reason(response.Header.Get(reason.Header)), string(text)
}

// call makes one attempt in Connect's JSON.
func (s *site) call(url string, request, reply proto.Message, headers ...string) error {
	_, why, text := s.send(http.MethodPost, url, string(must(protojson.Marshal(request))), headers...)
	if why != "" {
		return why.Errorf("%s", text)
	}
	return protojson.Unmarshal([]byte(text), reply)
}

func (s *site) awaitReadiness(url string, want int) {
	localtest.Eventually(s.t, func() error {
		if status, _, text := s.send(http.MethodGet, url+"/readyz", ""); status != want {
			return fmt.Errorf("/readyz answers %d: %s", status, text)
		}
		return nil
	})
}

// settled repeats a call for as long as a crowded machine could be why it fails.
func (s *site) settled(try func() error) (err error) {
	localtest.Eventually(s.t, func() error {
		if err = try(); reason.Of(err).Temporary() || reason.Of(err).Uncertain() {
			return err
		}
		return nil
	})
	return err
}

func (s *site) expect(want reason.Reason, url string, request, reply proto.Message, headers ...string) {
	s.t.Helper()
	if err := s.settled(func() error { return s.call(url, request, reply, headers...) }); reason.Of(err) != want {
		s.t.Errorf("%s: got %v, want %q", url, err, want)
	}
}

func (s *site) serviceKey(service string) string {
	request := &apiv1.CreateKeyRequest{Name: service, Roles: []string{"service:" + service}}
	return must(s.operator.Cluster(client.Options{}).CreateKey(s.t.Context(), request)).Secret
}

func admission(token, key string) *apiv1.AdmitRequest {
	return &apiv1.AdmitRequest{Token: token, Key: key, Holder: "holder", PayloadDigest: make([]byte, sha256.Size)}
}

// liveAndRevoke takes a root from its creation to its certificate, with each kind of call.
func liveAndRevoke(ctx context.Context, t *testing.T, operator, billing *client.Client, root string) {
	t.Helper()
	token := localtest.Carrier(t, operator, root, "payments", "billing")
	commit := &apiv1.CommitRequest{Token: token, Key: "first", Payload: []byte("{}")}
	first := must(operator.Commit(ctx, "payments", commit))
	again := must(operator.Commit(ctx, "payments", commit))
	if !again.Replayed || again.Receipt.Id != first.Receipt.Id {
		t.Errorf("the first answer was %v, and the second %v", first, again)
	}
	sink := billing.Sink("billing", client.Options{})
	permit := must(sink.Admit(ctx, admission(token, "bill"))).Permit
	if open := must(sink.ListPermits(ctx, &apiv1.ListPermitsRequest{Root: root})).Permits; len(open) != 1 {
		t.Errorf("the open permits are %v", open)
	}
	must(sink.CheckPermit(ctx, &apiv1.CheckPermitRequest{Permit: permit}))
	must(sink.Settle(ctx, &apiv1.SettleRequest{Permit: permit, Outcome: "committed"}))
	epochs := []*apiv1.RootEpoch{{Root: root, Epoch: 1}}
	must(operator.RevokeAndWait(ctx, &apiv1.RevokeRequest{Roots: epochs}))
	commit.Key = "late"
	if _, err := operator.Commit(ctx, "payments", commit); reason.Of(err) != reason.Revoked {
		t.Errorf("a commit after the revoke got %v", err)
	}
	var envelope []byte
	check(operator.Certificates(ctx, epochs, func(c *apiv1.StreamedCertificate) error {
		envelope = c.Envelope
		return nil
	}))
	if len(envelope) == 0 {
		t.Error("no certificate came")
	}
}

func TestOneURLServesEveryCall(t *testing.T) {
	t.Parallel()
	s := start(t, local.Spec{TLS: true})
	url, key := s.EdgeURLs("")[0], s.serviceKey("billing")
	liveAndRevoke(t.Context(), t, s.through(s.File.OperatorKey, url), s.through(key, url), "run")
	s.checkJSONCalls(url, key)
	s.checkGRPCStreams(url)
	s.checkMap(url)
	s.checkInsight(url, key)
	s.checkProcess()
}

func (s *site) checkJSONCalls(url, key string) {
	token := localtest.Carrier(s.t, s.operator, "json", "payments", "billing")
	commit, path := &apiv1.CommitRequest{Token: token, Key: "k"}, apiv1.Sink_Commit_FullMethodName
	var viaEdge, direct apiv1.CommitResponse
	s.expect(reason.Invalid, url+path, commit, &viaEdge)
	s.expect(reason.Invalid, url+path, commit, &viaEdge, rpc.ServiceHeader, "nothing")
	commit.Token = must(client.Narrow(token, "payments"))
	s.expect("", url+path, commit, &viaEdge)
	sink := slices.IndexFunc(s.File.Nodes, func(n client.ClusterNode) bool { return n.Hosts("payments") })
	s.expect("", s.File.Nodes[sink].URL+path, commit, &direct, rpc.ServiceHeader, "payments")
	if !proto.Equal(viaEdge.Receipt, direct.Receipt) {
		s.t.Errorf("the edge gave the receipt %v, and the node %v", viaEdge.Receipt, direct.Receipt)
	}

	// A caller without a key comes right after one with a key, and must not inherit it.
	for _, c := range []struct {
		key, path      string
		request, reply proto.Message
	}{
		{key, apiv1.Sink_Admit_FullMethodName, admission(token, "k"), &apiv1.AdmitResponse{}},
		{key, apiv1.Sink_ListPermits_FullMethodName, &apiv1.ListPermitsRequest{}, &apiv1.ListPermitsResponse{}},
		{s.access.Key, apiv1.Authority_GetRoot_FullMethodName, &apiv1.RootEpoch{Root: "json"}, &apiv1.Root{}},
		{s.access.Key, apiv1.Cluster_ListKeys_FullMethodName, &apiv1.ListKeysRequest{}, &apiv1.ListKeysResponse{}},
	} {
		s.expect("", url+c.path, c.request, c.reply, rpc.ServiceHeader, "billing", rpc.KeyHeader, "Bearer "+c.key)
		s.expect(reason.Unauthenticated, url+c.path, c.request, c.reply, rpc.ServiceHeader, "billing")
	}
}

func (s *site) checkGRPCStreams(url string) {
	conn := must(grpc.NewClient(strings.TrimPrefix(url, "https://"),
		grpc.WithTransportCredentials(credentials.NewTLS(s.access.TLS))))
	defer conn.Close()
	ctx, parent := s.t.Context(), localtest.Carrier(s.t, s.operator, "grpc", "payments")
	spawns := must(apiv1.NewAuthorityClient(conn).SpawnStream(ctx))
	commits := must(apiv1.NewSinkClient(conn).Stream(ctx))
	check(s.settled(func() error {
		children := []*apiv1.CarrierSpec{{Name: "child", Kind: "task", Services: []string{"payments"}}}
		spawn := &apiv1.SpawnCall{Id: 7, Request: &apiv1.SpawnRequest{Token: parent, Carriers: children}}
		check(spawns.Send(&apiv1.SpawnBatch{Calls: []*apiv1.SpawnCall{spawn}}))
		spawned := must(spawns.Recv()).Answers[0]
		if spawned.Error != nil {
			return reason.FromProto(spawned.Error)
		}
		commit := &apiv1.SinkCall{Id: 8, Commit: &apiv1.CommitRequest{Token: spawned.Carriers[0].Token, Key: "k"}}
		check(commits.Send(&apiv1.SinkBatch{Service: "payments", Calls: []*apiv1.SinkCall{commit}}))
		committed := must(commits.Recv()).Answers[0]
		if spawned.Id != 7 || committed.Id != 8 || committed.Error == nil && committed.Receipt.GetId() == "" {
			s.t.Errorf("the answers are %v and %v", spawned, committed)
		}
		return reason.FromProto(committed.Error)
	}))
}

func (s *site) checkMap(url string) {
	for want, headers := range map[string][]string{
		url:                     nil,
		"https://fence.example": {"Host", "fence.example"},
		"http://127.0.0.1:8000": {"Host", "127.0.0.1:8000", "X-Forwarded-Proto", "http"},
	} {
		var got apiv1.GetMapResponse
		s.expect("", url+apiv1.Cluster_GetMap_FullMethodName, &apiv1.GetMapRequest{}, &got, headers...)
		leadsAround := func(n *apiv1.Node) bool { return n.Url != want }
		if got.Edge != "edge-0" || len(got.Map.Nodes) == 0 || slices.ContainsFunc(got.Map.Nodes, leadsAround) {
			s.t.Errorf("the map for a caller of %s is %v", want, &got)
		}
	}
}

func (s *site) checkInsight(url, serviceKey string) {
	_, _, text := s.send(http.MethodGet, url+"/metrics", "")
	if !strings.Contains(text, "rootfence_port_connections") ||
		!strings.Contains(text, `rootfence_api_calls_total{method="Authority/CreateRoot",reason="OK"}`) {
		s.t.Errorf("the metrics are:\n%s", text)
	}
	for key, want := range map[string]reason.Reason{
		"": reason.Unauthenticated, serviceKey: reason.Forbidden, s.access.Key: "",
	} {
		localtest.Eventually(s.t, func() error {
			_, why, text := s.send(http.MethodGet, url+"/debug/pprof/", "", rpc.KeyHeader, "Bearer "+key)
			if why != want || strings.Contains(text, "goroutine") != (want == "") {
				return fmt.Errorf("a profile got %q, not %q: %s", string(why), string(want), text)
			}
			return nil
		})
	}
}

func (s *site) checkProcess() {
	ofNode, ofEdge := must(priority.Niceness(s.PID("sink-0"))), must(priority.Niceness(s.PID("edge-0")))
	if ofEdge != min(ofNode+edge.Niceness, 19) {
		s.t.Errorf("a node has the niceness %d, and the edge %d", ofNode, ofEdge)
	}
	keys := string(must(os.ReadFile(filepath.Join(filepath.Dir(s.File.Edges[0].Config), "keys.json"))))
	for _, secret := range []string{`"tokens"`, `"signing"`, s.access.Key} {
		if strings.Contains(keys, secret) {
			s.t.Errorf("the edge's keys have %s", secret)
		}
	}
}

func TestAnIsolatedServiceHasEdgesOfItsOwn(t *testing.T) {
	t.Parallel()
	tickets := local.StandIn("tickets")
	tickets.Isolated = true
	s := start(t, local.Spec{Services: []local.Service{tickets}})
	shared, own := s.EdgeURLs("payments")[0], s.EdgeURLs("tickets")[0]
	token := localtest.Carrier(t, s.through(s.access.Key, own), "run", "tickets", "payments")
	commit, path := &apiv1.CommitRequest{Token: token, Key: "k"}, apiv1.Sink_Commit_FullMethodName
	s.expect("", own+path, commit, &apiv1.CommitResponse{})
	s.expect(reason.Invalid, own+path, commit, &apiv1.CommitResponse{}, rpc.ServiceHeader, "payments")
	s.expect(reason.Invalid, shared+path, commit, &apiv1.CommitResponse{}, rpc.ServiceHeader, "tickets")
	child := &apiv1.CarrierSpec{Name: "child", Kind: "task", Services: []string{"payments", "tickets"}}
	s.expect(reason.Invalid, shared+apiv1.Authority_Spawn_FullMethodName,
		&apiv1.SpawnRequest{Token: token, Carriers: []*apiv1.CarrierSpec{child}}, &apiv1.SpawnResponse{})
	s.expect(reason.Invalid, shared+apiv1.Authority_CreateRoot_FullMethodName,
		&apiv1.CreateRootRequest{Root: "other", Services: child.Services}, &apiv1.RootGrant{},
		rpc.KeyHeader, "Bearer "+s.access.Key)
}
