package client

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fakenode"
	"github.com/rootfence/rootfence/token"
)

var keyring = &token.Keyring{Masters: map[uint16][]byte{0: []byte("master")}}

func tokenFor(services ...string) string {
	return keyring.Mint(ident.Carrier{Birth: ident.NewRoot("run", 1), Ordinal: 1}, services)
}

func commit(key string) *apiv1.CommitRequest {
	return &apiv1.CommitRequest{Token: tokenFor("pay", "mail", "later"), Key: key, Payload: []byte("payload")}
}

// fakeCluster is three nodes, n1 to n3, that each host the authority, pay and mail. n1 leads.
type fakeCluster struct {
	nodes   []*fakeNode
	current atomic.Pointer[apiv1.ClusterMap]
}

// fakeNode answers a commit with a receipt whose id is its own name.
type fakeNode struct {
	apiv1.UnimplementedAuthorityServer
	apiv1.UnimplementedClusterServer
	cluster *fakeCluster
	id      uint64
	url     string
	server  *fakenode.Node
	// leader is who it believes to lead every group.
	leader atomic.Uint64
	// paused says nothing at all. cutOff takes calls, and answers only GetMap.
	paused, cutOff atomic.Bool
	calls, batches atomic.Int64
	// edge makes it answer as an edge does.
	edge atomic.Bool

	// onCommit may refuse a call, or return errSwallow.
	onCommit func(service string, r *apiv1.CommitRequest) error
	onRevoke func(ctx context.Context, r *apiv1.RevokeRequest) error
	onRebind func() error
	// onKeys is for a call that lists keys or revokes one.
	onKeys func() error
}

func (n *fakeNode) ListKeys(context.Context, *apiv1.ListKeysRequest) (*apiv1.ListKeysResponse, error) {
	return &apiv1.ListKeysResponse{}, n.onKeys()
}

func (n *fakeNode) RevokeKey(context.Context, *apiv1.RevokeKeyRequest) (*apiv1.KeyChange, error) {
	return &apiv1.KeyChange{}, n.onKeys()
}

func (n *fakeNode) Rebind(context.Context, *apiv1.RebindRequest) (*apiv1.RebindResponse, error) {
	return &apiv1.RebindResponse{}, n.onRebind()
}

// RebindBatch makes the first rebind, and has no room for the second.
func (n *fakeNode) RebindBatch(context.Context, *apiv1.RebindBatchRequest) (*apiv1.RebindBatchResponse, error) {
	answers := []*apiv1.RebindAnswer{{}, {Error: reason.ToProto(reason.Overloaded.Errorf("no room"))}}
	return &apiv1.RebindBatchResponse{Answers: answers}, n.onRebind()
}

var errSwallow = fmt.Errorf("no answer")

func newFakeCluster(t testing.TB, setUp func(*fakeNode)) (*fakeCluster, *Client) {
	t.Helper()
	f, m := &fakeCluster{}, &apiv1.ClusterMap{ClusterId: "c", Version: 1}
	m.Groups = []*apiv1.Group{{Id: 1, Kind: "authority", LastSlot: uint32(ident.LastSlot), Members: []uint64{1, 2, 3}}}
	addService(m, "pay")
	addService(m, "mail")
	for id := uint64(1); id <= 3; id++ {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		n := &fakeNode{cluster: f, id: id}
		n.server = fakenode.New(t, n.take)
		n.url = "http://" + listener.Addr().String()
		n.leader.Store(1)
		if setUp != nil {
			setUp(n)
		}
		apiv1.RegisterAuthorityServer(n.server, n)
		apiv1.RegisterClusterServer(n.server, n)
		apiv1.RegisterSinkServer(n.server, apiv1.UnimplementedSinkServer{})
		n.server.Serve(pausable{listener, &n.paused})
		f.nodes, m.Nodes = append(f.nodes, n), append(m.Nodes, &apiv1.Node{Id: id, Name: n.name(), Url: n.url})
	}
	f.current.Store(m)
	c, err := New(t.Context(), Config{URLs: []string{m.Nodes[0].Url}, Key: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return f, c
}

// pausable is a listener whose connections send nothing while the node is paused, not even the answer to a ping.
type pausable struct {
	net.Listener
	paused *atomic.Bool
}

func (l pausable) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return pausableConn{conn, l.paused}, err
}

type pausableConn struct {
	net.Conn
	paused *atomic.Bool
}

func (c pausableConn) Write(p []byte) (int, error) {
	if c.paused.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func addService(m *apiv1.ClusterMap, name string) {
	m.Version++
	m.Services = append(m.Services, &apiv1.Service{Name: name})
	m.Groups = append(m.Groups, &apiv1.Group{
		Id: uint32(len(m.Groups) + 1), Kind: "sink", Service: name, LastSlot: uint32(ident.LastSlot),
		Members: []uint64{1, 2, 3},
	})
}

func (f *fakeCluster) addService(name string) {
	m := proto.CloneOf(f.current.Load())
	addService(m, name)
	f.current.Store(m)
}

// elect makes n3 the leader for n2 and n3.
func (f *fakeCluster) elect() {
	f.nodes[1].leader.Store(3)
	f.nodes[2].leader.Store(3)
}

func (n *fakeNode) kill() { n.server.Kill() }

func (n *fakeNode) name() string { return fmt.Sprint("n", n.id) }

// answers is false also while the node passes calls on to a leader that does not.
func (n *fakeNode) answers() bool {
	silent := func(n *fakeNode) bool { return n.paused.Load() || n.cutOff.Load() }
	return !silent(n) && !silent(n.cluster.nodes[n.leader.Load()-1])
}

func (n *fakeNode) leaders() map[uint32]uint64 {
	leader := n.leader.Load()
	return map[uint32]uint64{1: leader, 2: leader, 3: leader, 4: leader}
}

func (n *fakeNode) hints() map[uint32]uint64 {
	if n.leader.Load() == n.id {
		return nil
	}
	return n.leaders()
}

func (n *fakeNode) GetMap(ctx context.Context, _ *apiv1.GetMapRequest) (*apiv1.GetMapResponse, error) {
	if n.paused.Load() {
		<-ctx.Done()
	}
	if n.edge.Load() {
		m := proto.CloneOf(n.cluster.current.Load())
		for _, listed := range m.Nodes {
			listed.Url = n.url
		}
		return &apiv1.GetMapResponse{Map: m, Edge: n.name()}, ctx.Err()
	}
	return &apiv1.GetMapResponse{Map: n.cluster.current.Load(), Leaders: n.leaders(), Node: n.id}, ctx.Err()
}

// take answers a spawn with the token that it was sent.
func (n *fakeNode) take(batch *intake.Batch) {
	if batch.Calls[0].Op == framing.Spawn {
		for _, call := range batch.Calls {
			token, _ := call.Credential()
			fakenode.Answer(&call, &apiv1.SpawnAnswer{Carriers: []*apiv1.SpawnedCarrier{{Token: string(token)}}}, nil)
		}
		return
	}
	receipt := &apiv1.Receipt{Id: n.name(), Root: "run", Epoch: 1, Outcome: "committed"}
	answers := map[int]*apiv1.SinkAnswer{}
	for i, call := range batch.Calls {
		var commit apiv1.CommitRequest
		err := proto.Unmarshal(call.Request, &commit)
		if !n.answers() {
			err = errSwallow
		} else if err == nil && n.onCommit != nil {
			err = n.onCommit(cmp.Or(batch.Service, onlyAudience(commit.Token)), &commit)
		}
		if err != errSwallow { //nolint:errorlint // it is never wrapped
			answers[i] = &apiv1.SinkAnswer{Receipt: receipt, Error: reason.ToProto(err)}
		}
	}
	n.batches.Add(1)
	n.calls.Add(int64(len(batch.Calls)))
	for i, call := range batch.Calls {
		if answer := answers[i]; answer != nil {
			fakenode.Answer(&call, answer, n.hints())
		} else {
			fakenode.Swallow(&call)
		}
	}
}

// onlyAudience returns the service of a narrowed token.
func onlyAudience(text string) (service string) {
	parsed, _ := token.Parse(text)
	for audience := range parsed.Audiences() {
		if audience != token.Authority {
			service += audience
		}
	}
	return service
}

func (n *fakeNode) Revoke(ctx context.Context, r *apiv1.RevokeRequest) (*apiv1.RevokeResponse, error) {
	answers := n.answers()
	n.calls.Add(1)
	if !answers {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if n.onRevoke != nil {
		if err := n.onRevoke(ctx, r); err != nil {
			return nil, err
		}
	}
	return &apiv1.RevokeResponse{Revocations: []*apiv1.Revocation{{RevokedBy: n.name()}}}, nil
}

// ListPermits has two pages, and the first misses a partition.
func (n *fakeNode) ListPermits(_ context.Context, r *apiv1.ListPermitsRequest) (*apiv1.ListPermitsResponse, error) {
	if r.PageToken == "" {
		return &apiv1.ListPermitsResponse{
			Permits: []*apiv1.Permit{{Key: "a"}, {Key: "b"}}, NextPageToken: "more", Unreachable: []string{"mail.1"},
		}, nil
	}
	return &apiv1.ListPermitsResponse{Permits: []*apiv1.Permit{{Key: "c"}}}, nil
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("waited in vain until " + what)
		}
	}
}

// patient ends well before the last resort of answerLimit, so a test fails if it comes to that.
func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), answerLimit*2/3)
	t.Cleanup(cancel)
	return ctx
}

type result struct {
	response *apiv1.CommitResponse
	err      error
}

func start(
	ctx context.Context, c *Client, service string, request *apiv1.CommitRequest, options Options,
) <-chan result {
	done := make(chan result, 1)
	c.CommitFunc(ctx, service, request, options, func(response *apiv1.CommitResponse, err error) {
		done <- result{response, err}
	})
	return done
}
