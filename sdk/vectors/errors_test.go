package vectors

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fakenode"
)

type callVector struct {
	Answers       []string
	Once          bool
	Forever, Want string
}

func TestKinds(t *testing.T) {
	var vectors struct{ Kinds map[reason.Reason]string }
	load(t, "errors.json", &vectors)
	for r, kind := range vectors.Kinds {
		if r.Temporary() != (kind == "retryable") || r.Uncertain() != (kind == "unknown") {
			t.Errorf("%s is not %s", r, kind)
		}
	}
}

func TestCalls(t *testing.T) {
	var vectors struct{ Calls []callVector }
	var tokens tokenVectors
	load(t, "errors.json", &vectors)
	load(t, "tokens.json", &tokens)
	for _, v := range vectors.Calls {
		ctx, timeIsUp := context.WithTimeout(t.Context(), time.Minute)
		node := &scriptedNode{callVector: v, timeIsUp: timeIsUp}
		result := make(chan string)
		node.connect(t).CommitFunc(ctx, "mail", &apiv1.CommitRequest{Token: tokens.Parse[0].Token, Key: "k"},
			client.Options{Once: v.Once},
			func(done *apiv1.CommitResponse, err error) {
				go func() { result <- told(done.GetReceipt().GetOutcome(), err) }()
			})
		got := <-result
		timeIsUp()
		if attempts := int(node.attempts.Load()); got != v.Want || v.Forever == "" && attempts != len(v.Answers) {
			t.Errorf("%+v: got %s after %d attempts", v, got, attempts)
		}
	}
}

func TestScopes(t *testing.T) {
	var vectors struct {
		Scopes []struct {
			Allow []string
			Sent  bool
		}
	}
	var tokens tokenVectors
	load(t, "errors.json", &vectors)
	load(t, "tokens.json", &tokens)
	for _, v := range vectors.Scopes {
		spec := &apiv1.CarrierSpec{Name: "child", Kind: "task", Services: []string{"mail"}, Allow: v.Allow}
		request := &apiv1.SpawnRequest{Token: tokens.Parse[0].Token, Carriers: []*apiv1.CarrierSpec{spec}}
		ctx, stop := context.WithCancel(t.Context())
		c := new(scriptedNode).connect(t)
		// With its time up, a spawn that passes the client's own checks fails for that reason.
		stop()
		_, err := c.Spawn(ctx, request)
		if refused := reason.Of(err) == reason.Invalid; refused == v.Sent {
			t.Errorf("%+v: got %v", v, err)
		}
	}
}

// scriptedNode is a cluster of one node.
type scriptedNode struct {
	server *fakenode.Node
	callVector
	timeIsUp func()
	attempts atomic.Int32
}

type fixedMap struct {
	apiv1.UnimplementedClusterServer
	url string
}

func (m fixedMap) GetMap(context.Context, *apiv1.GetMapRequest) (*apiv1.GetMapResponse, error) {
	return &apiv1.GetMapResponse{Node: 1, Leaders: map[uint32]uint64{1: 1, 2: 1}, Map: &apiv1.ClusterMap{
		ClusterId: "c", Version: 1,
		Nodes:    []*apiv1.Node{{Id: 1, Name: "n", Url: m.url}},
		Services: []*apiv1.Service{{Name: "mail"}},
		Groups: []*apiv1.Group{
			{Id: 1, Kind: "authority", LastSlot: uint32(ident.LastSlot), Members: []uint64{1}},
			{Id: 2, Kind: "sink", Service: "mail", LastSlot: uint32(ident.LastSlot), Members: []uint64{1}},
		},
	}}, nil
}

func (n *scriptedNode) connect(t *testing.T) *client.Client {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	url := "http://" + listener.Addr().String()
	n.server = fakenode.New(t, n.take)
	apiv1.RegisterClusterServer(n.server, fixedMap{url: url})
	n.server.Serve(listener)
	c, err := client.New(t.Context(), client.Config{URLs: []string{url}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func (n *scriptedNode) take(batch *intake.Batch) {
	for _, call := range batch.Calls {
		answer := n.next()
		if answer == "hang up" {
			batch.Conn.Close()
			return
		}
		reply := &apiv1.SinkAnswer{Error: reason.ToProto(errorOf(answer)), Receipt: &apiv1.Receipt{Outcome: answer}}
		fakenode.Answer(&call, reply, nil)
	}
}

func (n *scriptedNode) next() string {
	if attempt := int(n.attempts.Add(1)); attempt <= len(n.Answers) {
		return n.Answers[attempt-1]
	}
	n.timeIsUp()
	return n.Forever
}
