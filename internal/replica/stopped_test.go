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

// A firewall that rejects one link has each dial report a stop, though the leader is alive.
func TestCallsGoAroundALinkThatRefuses(t *testing.T) {
	for _, caller := range []nodeID{C, D} {
		w := newWorld(t, 1, 4, A, B, C)
		w.resumes(caller)
		w.dropLinks([2]nodeID{caller, A}, [2]nodeID{A, caller})
		keepRefusing := func() {
			for range 20 {
				w.node(caller).PeerStopped(A)
				w.run(100*time.Millisecond, w.everyone()...)
			}
		}
		w.submit(caller)
		w.node(caller).PeerStopped(A)
		w.submit(caller)
		keepRefusing()
		held := w.call(caller, replicatest.Wait(time.Second), time.Hour)
		keepRefusing()
		if !held.done || held.err != nil {
			t.Errorf("node %d's call is %+v, with the error %v", caller, held, held.err)
		}
	}
}

// Every follower is told that A has stopped, so B leads while A still thinks that it does.
func TestALiveLeaderThatWasTakenForStoppedAnswersNoRead(t *testing.T) {
	for _, members := range [][]nodeID{{A, B, C}, {A, B, C, D, E}} {
		w := newWorld(t, 1, len(members), members...)
		w.run(time.Second, members...)
		w.cutOff(A)
		for _, id := range members[1:] {
			w.node(id).PeerStopped(A)
		}
		value := w.submit(B)
		w.run(100*time.Millisecond, members...)
		if !w.confirmed(value) || !w.leads(A) {
			t.Fatalf("the write got %v, and A is a %s", w.outcomes[value], w.node(A).status().Role)
		}
		read := w.call(A, replicatest.Read(), time.Second)
		if w.run(2*time.Second, members...); !read.done || read.err == nil {
			t.Errorf("the read at A is %+v", read)
		}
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
