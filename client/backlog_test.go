package client

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// agent calls through a door, as an edge's callers do. It is that door's backend too, and keeps the calls.
type agent struct {
	door  *intake.Door
	taken intake.Call
	gone  bool
	// ends counts the answers by their reason.
	ends map[reason.Reason]int
}

func newAgent() *agent {
	a := &agent{ends: map[reason.Reason]int{}}
	a.door = intake.NewDoor(a)
	return a
}

func (a *agent) Take(batch *intake.Batch)        { a.taken = batch.Calls[0] }
func (*agent) Leader(framing.Op, uint32, uint64) {}
func (*agent) Flush()                            {}
func (a *agent) Gone() bool                      { return a.gone }

func (a *agent) Answer(_ framing.Op, _ uint64, answer []byte) {
	a.ends[reason.Of(errorIn(framing.SinkBatch, answer))]++
}

// commit returns a forwarded call of that root.
func (a *agent) commit(t *testing.T, root string, payload []byte) *call {
	text := keyring.Mint(ident.Carrier{Birth: ident.NewRoot(root, 1), Ordinal: 1}, []string{"pay"})
	request := must.Get((&apiv1.CommitRequest{Token: text, Payload: payload}).MarshalVT())
	ticket := intake.Ticket{Caller: a, Op: framing.Commit}
	a.door.Take(&intake.Batch{Calls: []intake.Call{{Ticket: ticket, Request: request}}})
	return &call{
		ctx: t.Context(), options: Options{Once: true}, op: framing.Commit, body: request, ticket: a.taken.Ticket,
		relayed: true, newWork: true,
	}
}

// slowLink is an edge's link to a node that is alive, and answers nothing. The test moves its clock.
type slowLink struct {
	*link
	group *group
	now   instant
}

func newSlowLink(t *testing.T, roundTrip time.Duration) *slowLink {
	c := newClient(Config{})
	t.Cleanup(func() { c.Close() })
	c.watcher.armed.Store(true) // So it never wakes, and only pass sweeps.
	l := &link{port: c.nodeAt("http://127.0.0.1:1").main, calls: map[uint32]*call{}, state: serving}
	l.wire, l.quickest = &wire{Writer: io.Discard}, roundTrip
	l.sending = writing // So only tick writes.
	return &slowLink{link: l, group: c.ungrouped, now: time.Hour}
}

func (l *slowLink) forward(c *call) *call {
	c.group, c.attempt = l.group, attempt{port: l.port, routedAt: l.now}
	l.add(c)
	return c
}

func (l *slowLink) pass(length time.Duration) {
	for end := l.now + length; l.now < end; l.now += watchTick {
		l.arrived.Store(true)
		l.sweep(l.now)
		l.mu.Lock()
		for l.write(l.now) { //nolint:revive // It writes all that it may.
		}
		l.mu.Unlock()
	}
}

// fallBehind leaves a flood's calls sent and unread.
func (l *slowLink) fallBehind(t *testing.T, a *agent, calls int) {
	for range calls {
		l.forward(a.commit(t, "loud", make([]byte, 4<<10)))
	}
	l.pass(2 * readLimit)
}

func TestANodeThatIsBehindGetsNoStaleCalls(t *testing.T) {
	l, a := newSlowLink(t, time.Millisecond), newAgent()
	l.fallBehind(t, a, 2*busyLink)
	flood, quiet := l.forward(a.commit(t, "loud", nil)), l.forward(a.commit(t, "quiet", nil))
	settlement := l.forward(&call{ctx: t.Context(), op: framing.Settle, done: func([]byte, error) {}})
	check := l.forward(&call{ctx: t.Context(), op: framing.Check, done: func([]byte, error) {}})
	if l.pass(heavyQueueLimit + 2*watchTick); a.ends[reason.Overloaded] != 1 || l.calls[l.queue[0]] != quiet {
		t.Fatalf("only the flood's call should be refused yet, and the answers are %v", a.ends)
	}
	if flood.sentAt != 0 || settlement.sentAt == 0 {
		t.Errorf("the flood's call left at %v, and the settlement at %v", flood.sentAt, settlement.sentAt)
	}
	if l.pass(queueLimit); a.ends[reason.Overloaded] != 2 || len(l.queue) != 1 {
		t.Fatalf("only the check should still wait, and the answers are %v", a.ends)
	}
	for range 2 { // The first ping left before the flood.
		must.Get(l.receive(framing.Frame{Kind: framing.Pong}, nil))
		l.pass(watchTick)
	}
	if check.sentAt == 0 {
		t.Error("the node has caught up, and the check still waits")
	}
}

func TestAnUnsentCallIsDroppedWhenItsCallerHasGone(t *testing.T) {
	l, a := newSlowLink(t, time.Millisecond), newAgent()
	l.fallBehind(t, a, 2*busyLink)
	l.forward(a.commit(t, "quiet", nil))
	a.gone = true
	if l.pass(heavyQueueLimit + 2*watchTick); len(l.queue) != 0 || len(l.calls) != 2*busyLink {
		t.Errorf("%d calls are open, and %d of them unsent", len(l.calls), len(l.queue))
	}
}

func TestAFarOrLightLinkHoldsNothingBack(t *testing.T) {
	for roundTrip, calls := range map[time.Duration]int{2 * readLimit: 2 * busyLink, time.Millisecond: busyLink - 1} {
		l, a := newSlowLink(t, roundTrip), newAgent()
		l.fallBehind(t, a, calls)
		next := l.forward(a.commit(t, "loud", nil))
		if l.pass(watchTick); next.sentAt == 0 {
			t.Errorf("a call waits behind %d others, at a round trip of %v", calls, roundTrip)
		}
	}
}

func TestAQuietRootsCallPassesAFlood(t *testing.T) {
	l, a := newSlowLink(t, time.Millisecond), newAgent()
	for _, root := range []string{"loud", "loud", "loud", "quiet"} {
		l.forward(a.commit(t, root, nil))
	}
	if !slices.Equal(l.queue, []uint32{1, 4, 2, 3}) {
		t.Errorf("the calls would leave in the order %v", l.queue)
	}
}

func TestAFloodLeavesOtherRootsRoomInAGroup(t *testing.T) {
	a, payload := newAgent(), make([]byte, 256<<10)
	for kind, next := range map[string]func(root string) *call{
		"commits": func(root string) *call { return a.commit(t, root, payload) },
		"calls that wait": func(root string) *call {
			return &call{unary: &unary{agent: ident.NewRoot(root, 1)}, relayed: true}
		},
	} {
		var r room
		for held := 0; r.hold(next("loud")) == nil; held++ {
			if held > agentPlaces/2 {
				t.Fatalf("one root has %d %s", held, kind)
			}
		}
		for range 3 {
			if err := r.hold(next("quiet")); err != nil {
				t.Errorf("another root's %s get %v", kind, err)
			}
		}
	}
}

func TestALinkFollowsALastingChangeOfItsRoundTrip(t *testing.T) {
	const near, far = time.Millisecond, 2 * readLimit
	l := newSlowLink(t, near)
	l.window = leastWindow
	for step, row := range []struct {
		took, quickest time.Duration
		window         int
	}{
		{far, near, 1}, {far, near, 1}, {near, near, 2},
		{far, near, 2}, {far, near, 2}, {far, far, 4}, {far, far, 8},
		{near, near, 16}, {far, near, 16},
	} {
		l.ping(l.now)
		l.now += row.took
		if l.notePong(l.now); l.quickest != row.quickest || l.window != row.window*leastWindow {
			t.Fatalf("after pong %d, the round trip is %v and the window %d", step, l.quickest, l.window)
		}
	}
}
