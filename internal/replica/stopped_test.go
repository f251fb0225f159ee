package replica_test

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/reason"
)

// The members hear of the stop up to 20 ms apart, and some lack the last entry.
func TestALeaderThatHasStoppedIsReplacedAtOnce(t *testing.T) {
	for _, members := range [][]nodeID{{A, B, C}, {A, B, C, D, E}} {
		for seed := range uint64(40) {
			caller := nodeID(len(members) + 1)
			w := newWorld(t, seed, int(caller), members...)
			w.resumes(caller)
			w.run(time.Second+time.Duration(seed)*pace, w.everyone()...)
			majority := []nodeID{A}
			for _, i := range w.random.Perm(len(members) - 1)[:len(members)/2] {
				majority = append(majority, members[i+1])
			}
			w.mustWrite(1, A, majority...)
			w.crash(A)
			for at, i := range w.random.Perm(len(members)) {
				w.node(B + nodeID(i)).PeerStopped(A)
				if at < 2 {
					w.run(pace, w.everyone()...)
				}
			}
			if took := w.resumes(caller); took > 100*time.Millisecond {
				t.Errorf("%d members, seed %d: it took %v", len(members), seed, took)
			}
		}
	}
}

func TestOneMembersWrongReportOfAStopMovesNoLeader(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	term := w.node(A).status().Term
	for range 100 {
		w.node(B).PeerStopped(A)
		w.run(3*pace, A, B, C)
	}
	if now := w.node(A).status().Term; now != term || !w.leads(A) {
		t.Errorf("the term went from %d to %d", term, now)
	}
	w.heal(A, B, C)
}

func TestACallToANodeThatHasStoppedEndsAtOnceAsUnknown(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.resumes(D)
	held := w.call(D, replicatest.Wait(time.Minute), time.Hour)
	w.pump(w.everyone()...)
	w.crash(A)
	w.node(D).PeerStopped(A)
	if reason.Of(held.err) != reason.OutcomeUnknown {
		t.Errorf("the call is %+v", held)
	}
}

func TestAMemberThatIsCutOffNamesNoLeader(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.run(time.Second, A, B, C)
	w.cutOff(C)
	w.run(700*time.Millisecond, A, B, C)
	if b, c := w.node(B).LeaderOf(group), w.node(C).LeaderOf(group); b != A || c != 0 {
		t.Errorf("B names %d, and C names %d", b, c)
	}
}
