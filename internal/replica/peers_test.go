package replica_test

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// enforce restarts nodes with the real rules, under which only the map gives a node any right.
func (w *world) enforce(ids ...nodeID) {
	for _, id := range ids {
		n := w.node(id)
		n.peers = access.Peers{
			Map:       func() *topology.Map { return n.clusterMap },
			Certified: func(nodeID) []string { return nil },
		}
		w.crash(id)
		w.start(id)
	}
	w.await("the restarted nodes", func() bool { return w.ready(ids...) })
}

func TestANodeOutsideAGroupCannotClaimToLeadIt(t *testing.T) {
	const term = 99
	for _, enforced := range []bool{false, true} {
		w := newWorld(t, 1, 4, A, B, C)
		if enforced {
			w.enforce(A, B, C)
		}
		// With a map of its own, D polls B as a new member would.
		w.setMap(newMap(2, 4, D, B), D)
		w.run(time.Second, w.everyone()...)
		w.node(D).ClaimToLead(group, B, term)
		w.pump(B, D)
		followed, routed := w.node(B).status().Term >= term, w.node(B).LeaderOf(group) == D
		if followed == enforced || routed == enforced {
			t.Errorf("with the rules enforced: %t, B took the term: %t, and sends calls to D: %t",
				enforced, followed, routed)
		}
	}
}

// A map from version 1 does not list former members, so the leader that is moving out is known only from the polls.
func TestAMoveFinishesWithoutTheMapsWordForTheOldMember(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.enforce(A, B, C)
	w.await("A to lead", func() bool { return len(w.node(A).status().Progress) > 0 })
	w.mustWrite(50, A, A, B, C)
	w.setMap(newMap(2, 4, B, C, D), w.everyone()...)
	w.enforce(D)
	w.heal(B, C, D)
}

func TestARequestThatIsNotAllowedOrNotUnderstoodChangesNothing(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.enforce(A, B, C)
	w.resumes(B)
	follower := B
	if w.node(B).status().Leader == B {
		follower = C
	}
	newer := replicatest.Append("newer")
	newer.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	results := map[string]*result{
		"outsider": w.call(D, replicatest.Append("outsider"), time.Second),
		"newer":    w.call(follower, newer, time.Second),
	}
	w.run(100*time.Millisecond, w.everyone()...)
	for value, r := range results {
		if !r.done || !errors.Is(r.err, reason.Unavailable) {
			t.Errorf("the %s request ended with %+v", value, r)
		}
		w.outcomes[value] = r.err
	}
	w.heal(A, B, C)
}
