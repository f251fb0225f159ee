package client

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// The test plays the watcher, and the node. The link's writer is stuck, as at a full socket.
func TestAnEdgeRefusesNewWorkWhileItsNodeIsSlowToRead(t *testing.T) {
	t.Parallel()
	_, c := newFramesNode(t)
	g := c.routes.Load().shard(0)
	l := &link{port: g.lead.Load().members[0].main, state: serving, wire: socketWire{}, calls: map[uint32]*call{}}
	l.sending = writing
	now, refused := c.now(), 0
	forward := func(op framing.Op, home ident.Slot) {
		l.add(&call{
			ctx: t.Context(), options: Options{Once: true}, group: g, relayed: true, op: op, home: home,
			body: must.Get(proto.Marshal(&apiv1.CommitRequest{})), attempt: attempt{port: l.port, routedAt: now},
			done: func(_ []byte, err error) {
				if refused++; reason.Of(err) != reason.Overloaded {
					t.Errorf("a call got %v", err)
				}
			},
		})
	}
	want := func(when string, n int) {
		t.Helper()
		if refused != n {
			t.Errorf("%s, %d calls were refused, want %d", when, refused, n)
		}
		refused = 0
	}
	const flood, quiet = 1, 2
	for i := range 150 {
		if forward(framing.Commit, flood); i < 50 {
			l.calls[l.lastID].sentAt = now // The node may carry these out, so they cannot be refused.
		}
	}
	forward(framing.Settle, flood)
	for range 7 {
		now += 50 * time.Millisecond
		l.sweep(now)
	}
	want("at a silent node", 0)

	must.Get(l.receive(framing.Frame{Kind: framing.SinkAnswers}, nil))
	l.sweep(now)
	want("at a node that answers and has not reached the ping", 100)
	for _, op := range []framing.Op{framing.Commit, framing.Admit, framing.Spawn} {
		forward(op, flood)
	}
	want("of the flood's new work", 3)
	forward(framing.Settle, flood)
	forward(framing.Check, flood)
	forward(framing.Commit, quiet)
	want("of a settlement, a check and a quiet root's work", 0)

	must.Get(l.receive(framing.Frame{Kind: framing.Pong}, nil))
	forward(framing.Commit, flood)
	want("after the pong", 0)
}
