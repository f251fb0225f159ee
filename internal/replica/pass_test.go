package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

func dropPasses(p packet) []packet {
	if replica.GrantsPass(p.frame) {
		return nil
	}
	return []packet{p}
}

func (w *world) mustHaveVoters(on nodeID, voters ...nodeID) {
	w.t.Helper()
	if s := w.node(on).status(); !s.Ready || !slices.Equal(s.Voters, voters) || len(s.WaitingFor) > 0 {
		w.t.Fatalf("node %d is %+v", on, s)
	}
}

func TestMembersThatWereOnlyCutOffReturnAfterTwoMoves(t *testing.T) {
	w := newWorld(t, 1, 5, A, B, C)
	w.mustWrite(100, A, A, B, C)
	w.setMap(newMap(2, 5, A, B, D), A, B, D, E)
	w.run(3*time.Second, A, B, D)
	w.mustHaveVoters(D, A, B, D)
	w.setMap(newMap(3, 5, A, E, D), A, D, E)
	w.run(3*time.Second, A, D, E)
	w.mustHaveVoters(E, A, D, E)
	w.mustWrite(1, A, A, D, E)

	w.run(3*time.Second, B, C)
	if w.write(B, B, C) || w.write(C, B, C) {
		t.Fatal("the former members committed")
	}
	w.heal(A, E, D)
	w.await("the former members to leave", func() bool { return len(w.stores(B))+len(w.stores(C)) == 0 })
}

func TestOneOfFiveRestartsWhileAnotherIsGone(t *testing.T) {
	w := newWorld(t, 1, 5, A, B, C, D, E)
	old := w.node(C).clone()
	w.crash(E)
	for _, d := range []disks{w.node(C).disks, old, old.emptied()} {
		w.resumes(A)
		w.restore(C, d)
		w.await("C to be ready", func() bool { return w.ready(C) })
	}
	w.crash(D)
	w.resumes(A)

	// With two gone, no majority is left that did not restart.
	w.restore(C, old)
	if w.run(5*time.Second, A, B, C); w.node(C).status().Role != replica.RoleWaiting {
		t.Fatalf("C is %+v", w.node(C).status())
	}
	w.heal(A, B, C, D, E)
}

// E has C's vote, which C forgets. A still leads B and D, so a leader that is merely confirmed would let C back in.
// B's vote would then elect E, while A, C and D went on committing.
func TestAForgottenVoteAmongFive(t *testing.T) {
	w := newWorld(t, 1, 5, A, B, C, D, E)
	w.mustWrite(1, A, w.everyone()...)
	old := w.node(C).clone()
	var delayed []packet
	w.carry = func(p packet) []packet {
		if p.to == B && replica.AsksForVote(p.frame) {
			delayed = append(delayed, p)
			return nil
		}
		return []packet{p}
	}
	w.elect(E, B, C)
	w.carry = nil
	w.restore(C, old, A, B, D)
	if w.run(time.Second, A, B, C, D); len(delayed) == 0 || !w.ready(C) {
		t.Fatalf("the script held %d requests for a vote, and C is %+v", len(delayed), w.node(C).status())
	}
	w.node(B).ExpireLeader(group, false)
	w.pump(B)
	w.packets = delayed
	w.pump(B, E)
	if w.node(E).status().Role == replica.RoleLeader {
		t.Fatal("E leads by a vote that was forgotten")
	}
	w.heal(A, B, C, D, E)
}

// C has helped D to a later term, and forgets that. A has not heard of it, and is the only leader that C hears.
func TestADeposedLeaderGivesNoPass(t *testing.T) {
	w := newWorld(t, 1, 5, A, B, C, D, E)
	old := w.node(C).clone()
	w.elect(D, C, E)
	w.mustWrite(1, D, C, D, E)
	w.restore(C, old, B, E)
	w.run(time.Second, C)
	w.tick(C, B, C, E)
	for range 5 {
		w.tick(A, A, B, C)
		w.tick(C, A, B, C)
	}
	if a, c := w.node(A).status(), w.node(C).status(); a.Role != replica.RoleLeader ||
		!slices.Equal(c.WaitingFor, []nodeID{D}) || c.Role != replica.RoleWaiting {
		t.Fatalf("A is %+v, and C is %+v", a, c)
	}
	w.heal(A, B, C, D, E)
}
