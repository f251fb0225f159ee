package host

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

// handDriven returns a mailbox that no runner serves, and what gives it turns until it needs no more.
func handDriven(t *testing.T, clock func() replica.Instant) (m *mailbox, drive func(afterTurn func())) {
	life, end := context.WithCancel(t.Context())
	end() // Otherwise the real timer would read the clock and the mailbox beside the test.
	r := newRunners(life, clock, nil, func(func()) {})
	m = r.spawn("actor", func() replica.Instant { return replica.Never })
	return m, func(afterTurn func()) {
		for more := true; more; afterTurn() {
			m.begin()
			m.turn(clock(), clock)
			more = m.end(0)
		}
	}
}

func TestABacklogIsBoundedAndDoesNotDelayUrgentEvents(t *testing.T) {
	var ran []int
	m, drive := handDriven(t, func() replica.Instant { return time.Duration(len(ran)) * 10 * time.Microsecond })
	accepted, limit := 0, queueOf[replica.Normal].limit
	for i := 0; m.Post(replica.Normal, func() { ran = append(ran, i) }); i++ {
		accepted++
	}
	if accepted != limit || !m.Post(replica.Urgent, func() { ran = append(ran, -1) }) {
		t.Fatalf("it took %d normal events, or refused an urgent one", accepted)
	}
	before := 0
	drive(func() {
		if len(ran)-before > 257 {
			t.Fatalf("a turn has %d events", len(ran)-before)
		}
		before = len(ran)
	})
	if len(ran) != limit+1 || !slices.IsSorted(ran) {
		t.Fatalf("%d events ran, beginning with %v", len(ran), ran[:3])
	}
}

func TestEachClassKeepsAFloorBehindRaft(t *testing.T) {
	var ran strings.Builder
	m, drive := handDriven(t, func() replica.Instant { return time.Duration(ran.Len()) * time.Second })
	for range 3 {
		for name, priority := range map[string]replica.Priority{
			"b": replica.Background, "n": replica.Normal, "u": replica.Urgent, "R": replica.Consensus,
		} {
			m.Post(priority, func() { ran.WriteString(name) })
		}
	}
	drive(func() {})
	if ran.String() != "RRRunbunbunb" {
		t.Fatalf("slow events ran as %s", &ran)
	}
}

func TestAfterALongStepTheUrgentQueueGetsAsLong(t *testing.T) {
	var now replica.Instant
	m, _ := handDriven(t, func() replica.Instant { return now })
	m.step = func() replica.Instant {
		now += 50 * time.Millisecond
		return replica.Never
	}
	m.turn(now, m.runners.now)
	for range 100 {
		m.Post(replica.Urgent, func() { now += time.Millisecond })
	}
	m.begin()
	if m.turn(now, m.runners.now); len(m.taken[urgentQueue]) != 50 {
		t.Fatalf("%d of 100 events are left", len(m.taken[urgentQueue]))
	}
}
