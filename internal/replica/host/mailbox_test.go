package host

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

func TestABacklogIsBoundedAndDoesNotDelayUrgentEvents(t *testing.T) {
	m, limit := newMailbox(), queueOf[replica.Normal].limit
	var ran []int
	accepted := 0
	for i := 0; m.Post(replica.Normal, func() { ran = append(ran, i) }); i++ {
		accepted++
	}
	if accepted != limit || !m.Post(replica.Urgent, func() { ran = append(ran, -1) }) {
		t.Fatalf("it took %d normal events, or refused an urgent one", accepted)
	}
	clock := func() replica.Instant { return time.Duration(len(ran)) * 10 * time.Microsecond }
	for before := 0; !m.idle(); before = len(ran) {
		m.round(clock)
		if len(ran)-before > 257 {
			t.Fatalf("a round has %d events", len(ran)-before)
		}
	}
	if len(ran) != limit+1 || !slices.IsSorted(ran) {
		t.Fatalf("%d events ran, beginning with %v", len(ran), ran[:3])
	}
}

func TestEachClassKeepsAFloorBehindRaft(t *testing.T) {
	m := newMailbox()
	var ran strings.Builder
	for range 3 {
		for name, priority := range map[string]replica.Priority{
			"b": replica.Background, "n": replica.Normal, "u": replica.Urgent, "R": replica.Consensus,
		} {
			m.Post(priority, func() { ran.WriteString(name) })
		}
	}
	for !m.idle() {
		m.round(func() replica.Instant { return time.Duration(ran.Len()) * time.Second })
	}
	if ran.String() != "RRRunbunbunb" {
		t.Fatalf("slow events ran as %s", &ran)
	}
}

func TestAQuietEventWakesNobody(t *testing.T) {
	m, ran := newMailbox(), 0
	m.idle()
	m.Post(replica.Quiet, func() { ran++ })
	if len(m.signal) > 0 {
		t.Fatal("a quiet event woke the actor")
	}
	m.Post(replica.Internal, func() { ran++ })
	m.round(func() replica.Instant { return 0 })
	if len(m.signal) == 0 || ran != 2 {
		t.Fatal("an internal event did not wake the actor, or an event was lost")
	}
}
