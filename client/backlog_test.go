package client

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// soleService has only the node that is behind. A call would otherwise go to another whenever a probe is late.
const soleService = "later"

// behindNode answers probes, and reads nothing past the first call until it catches up.
type behindNode struct {
	*Client
	catchUp func()
	read    sync.Map
}

// newBehindNode returns once the client holds calls back.
func newBehindNode(t *testing.T) (*behindNode, *stream) {
	behind := make(chan struct{})
	b := &behindNode{catchUp: sync.OnceFunc(func() { close(behind) })}
	var f *fakeCluster
	f, b.Client = newFakeCluster(t, func(n *fakeNode) {
		n.onCommit = func(_ string, r *apiv1.CommitRequest) error {
			<-behind
			b.read.Store(r.Key, true)
			return nil
		}
	})
	t.Cleanup(b.catchUp)
	m := proto.CloneOf(f.current.Load())
	addService(m, soleService)
	m.Groups[len(m.Groups)-1].Members = []uint64{1}
	f.current.Store(m)
	var s *stream
	eventually(t, "calls are held back", func() bool {
		start(t.Context(), b.Client, soleService, commit("earlier"), Options{})
		s = b.routes.Load().byName["n1"].batcherFor(&group{client: b.Client, service: soleService}).stream.Load()
		return s != nil && s.holds(b.now(), 0)
	})
	return b, s
}

func TestNoBacklogGrowsAtANodeThatIsBehind(t *testing.T) {
	// A call waits out its time for a node that has only stalled.
	for crowding, want := range map[time.Duration]reason.Reason{0: reason.Unavailable, tick: reason.Overloaded} {
		b, s := newBehindNode(t)
		s.last.Store(&markerAnswer{at: b.now() + time.Hour, restUntil: b.now() + time.Hour, crowding: crowding})
		got := <-start(patient(t), b.Client, soleService, commit("held"), Options{Once: true, Timeout: 4 * time.Second})
		if reason.Of(got.err) != want {
			t.Errorf("with a crowding of %v it got %v, want %s", crowding, got.err, want)
		}
		waiting := start(patient(t), b.Client, soleService, commit("patient"), Options{})
		s.last.Store(nil)
		b.catchUp()
		if got := <-waiting; got.err != nil {
			t.Errorf("once the node has caught up: %v", got.err)
		}
		if _, sent := b.read.Load("held"); sent {
			t.Error("a call was refused, and sent all the same")
		}
	}
}

func TestUnansweredCallsAtANodeThatReadsHoldNothingBack(t *testing.T) {
	_, c := newFakeCluster(t, func(n *fakeNode) {
		n.onCommit = func(service string, _ *apiv1.CommitRequest) error {
			return map[string]error{"mail": errSwallow}[service]
		}
	})
	ctx := patient(t)
	for i := range 3 {
		start(ctx, c, "mail", commit(fmt.Sprint(i)), Options{})
		time.Sleep(stallAfter)
	}
	if got := <-start(ctx, c, "pay", commit("other"), Options{}); got.err != nil {
		t.Error(got.err)
	}
}

func TestOnlyAThinStreamRestsAndOnlyAfterTwoLateMarkers(t *testing.T) {
	const late = 50 * time.Millisecond
	for calls, want := range map[int]time.Duration{1: restDelays * late, thinCalls: 0} {
		var b backlog
		now := time.Second
		if b.send(now, calls, 0) {
			t.Fatal("a first batch has a marker")
		}
		now += stallAfter
		for _, rest := range []time.Duration{0, want} {
			if !b.send(now, calls, 0) {
				t.Fatal("a batch behind an unread one has no marker")
			}
			if now += calmDelay + late; !b.holds(now, 0) || b.holds(now+markerLapse, 0) {
				t.Error("a late marker must hold calls back, until it lapses")
			}
			if b.answerMarker(now, 0, true); b.holds(now+rest, 0) || rest > 0 && !b.holds(now+rest-1, 0) {
				t.Errorf("a stream with batches of %d does not rest for %v", calls, rest)
			}
			now += rest
		}
		b.send(now, calls, 0)
		if b.answerMarker(now, 0, true); b.holds(now, 0) || b.send(now, calls, 0) {
			t.Error("a prompt answer does not end the markers")
		}
	}
}

func TestALinkThatHasBecomeSlowHoldsNothingBack(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	var b backlog
	now := time.Second
	for round := range 4 {
		b.send(now, 1, 0)
		if now += stallAfter; !b.send(now, 1, 0) {
			t.Fatal("a batch behind an unread one has no marker")
		}
		if now += roundTrip; round > 0 && b.holds(now, 0) {
			t.Fatal("a marker that is as slow as the last holds calls back")
		}
		if b.answerMarker(now, 0, false); b.holds(now, 0) {
			t.Fatal("the stream rests, though its node is calm")
		}
	}
}
