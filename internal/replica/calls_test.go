package replica_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/reason"
)

func (w *world) cutOff(id nodeID) {
	w.carry = func(p packet) []packet {
		if p.from == id || p.to == id {
			return nil
		}
		return []packet{p}
	}
}

// The times here are the simulated clock's, so they do not depend on the machine.
func TestFailoverFitsItsBudget(t *testing.T) {
	faults := map[string]func(*world){
		"killed":  func(w *world) { w.crash(A) },
		"cut off": func(w *world) { w.cutOff(A) },
		"deaf": func(w *world) {
			w.carry = func(p packet) []packet {
				return slices.DeleteFunc([]packet{p}, func(p packet) bool { return p.to == A })
			}
		},
		"disk stalled": func(w *world) { w.node(A).stalled = true },
		"restarted":    func(w *world) { w.restore(A, w.node(A).disks) },
		"member wiped": func(w *world) { w.restore(C, w.node(C).emptied(), A, B) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			var worst time.Duration
			for seed := range uint64(40) {
				w := newWorld(t, seed, 4, A, B, C)
				w.resumes(D)
				w.run(time.Second+time.Duration(seed)*pace, w.everyone()...)
				w.mustWrite(1, A, A, B+nodeID(seed%2))
				fault(w)
				worst = max(worst, w.resumes(D))
			}
			t.Log("the longest outage:", worst)
			if worst > time.Second {
				t.Fail()
			}
		})
	}
}

func TestTheLeadershipReturnsWithoutFailingACall(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.elect(B, A, C)
	w.await("A to lead", func() bool {
		w.submit(D)
		w.submit(B)
		w.round(w.everyone()...)
		return w.node(D).LeaderOf(group) == A
	})
	w.run(2*time.Second, w.everyone()...)
	for value, err := range w.outcomes {
		if err != nil {
			t.Errorf("%s: %v", value, err)
		}
	}
	w.heal(A, B, C)
}

// A member that has synced its log may still have seconds of it to apply, and serves nobody until it has.
func TestTheLeadershipDoesNotReturnToAMemberThatIsStillApplying(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.catchUpBytes = 1 << 30
	w.crash(B)
	w.start(B)
	w.await("B to be ready", func() bool { return w.ready(B) })
	w.elect(B, A, C)
	w.node(A).applyCost = 100 * time.Nanosecond
	for range 40 {
		w.submitPadded(B, 900<<10)
	}
	w.await("B to give up the lead", func() bool { return w.node(B).status().Role != replica.RoleLeader })
	if took := w.resumes(D); took > 200*time.Millisecond {
		t.Errorf("nothing was confirmed for %v of simulated time", took)
	}
	if leader := w.node(D).LeaderOf(group); leader != A {
		t.Errorf("node %d leads, and the map prefers %d", leader, A)
	}
}

func TestALongPollOutlastsTheSilenceLimit(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	poll := w.call(D, replicatest.Wait(4*time.Second), 5*time.Second)
	w.await("the answer", func() bool { return poll.done })
	if poll.err != nil {
		t.Fatal(poll.err)
	}
}

func TestACallToADeadLeaderEndsPromptlyAsUnknown(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	poll := w.call(D, replicatest.Wait(time.Minute), time.Minute)
	w.run(time.Second, w.everyone()...)
	w.crash(A)
	if took := w.await("the answer", func() bool { return poll.done }); took > time.Second ||
		!errors.Is(poll.err, reason.OutcomeUnknown) {
		t.Fatalf("after %v: %v", took, poll.err)
	}
}

func TestACallWaitsThroughAnElection(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.crash(A)
	value := w.submit(D)
	w.run(time.Second, w.everyone()...)
	if !w.confirmed(value) {
		t.Fatalf("the append ended with %v", w.outcomes[value])
	}
}

func TestACopyOfARefusedRequestIsNeverTaken(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.node(A).log.Space = 0
	w.run(time.Second, w.everyone()...)
	var copies []packet
	w.carry = func(p packet) []packet {
		if p.from == D && p.lane == replica.LaneCalls {
			copies = append(copies, p)
		}
		return []packet{p}
	}
	value := w.submit(D)
	w.pump(w.everyone()...)
	if !errors.Is(w.outcomes[value], reason.Overloaded) {
		t.Fatalf("the append ended with %v", w.outcomes[value])
	}
	w.carry, w.node(A).log.Space = nil, 1<<30
	w.resumes(A)
	w.packets = append(w.packets, copies...)
	w.pump(w.everyone()...)
	w.restore(A, w.node(A).disks, B, C)
	w.await("A to lead again", func() bool { return len(w.node(A).status().Progress) > 0 })
	w.packets = append(w.packets, copies...)
	w.heal(A, B, C)
}

func TestACopyOfATakenRequestIsNotRefusedAfterARestart(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.resumes(D)
	value := w.submit(D)
	copies := slices.Clone(w.packets)
	w.round(A, D)
	w.pump(A, B, C) // It commits, and the answer is lost.
	w.restore(A, w.node(A).disks, B, C)
	w.packets = copies
	w.pump(w.everyone()...)
	if !errors.Is(w.outcomes[value], reason.OutcomeUnknown) {
		t.Fatalf("the append ended with %v", w.outcomes[value])
	}
	w.heal(A, B, C)
}

func TestADeposedLeaderAnswersNoRead(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.elect(B, C)
	w.mustWrite(1, B, B, C)
	read := w.call(A, replicatest.Read(), time.Second)
	w.pump(A)
	w.await("the answer", func() bool { return read.done })
	if read.err == nil {
		t.Fatalf("it answered %v", replicatest.Values(read.reply))
	}
}

func TestAnAnswerWaitsForTwoSyncs(t *testing.T) {
	for _, stalled := range [][]nodeID{{A, B}, {A, C}, {B, C}} {
		w := newWorld(t, 1, 3, A, B, C)
		for _, id := range stalled {
			w.node(id).stalled = true
		}
		if w.write(A, A, B, C) {
			t.Fatalf("the append was confirmed with the disks of %v stalled", stalled)
		}
		w.heal(A, B, C)
	}
}

func TestAnAnswerThatOnlyTheFollowersSyncedOutlivesALossOfPower(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.node(A).stalled = true
	w.mustWrite(3, A, A, B, C)
	for _, id := range w.everyone() {
		w.crash(id)
	}
	w.heal(A, B, C)
}

func TestABusyLeaderSendsTwoFramesForEachAppendAndTheSpareCatchesUp(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.mustWrite(1, A, A, B, C)
	frames := 0
	w.carry = func(p packet) []packet {
		frames++
		return []packet{p}
	}
	for range 10 {
		for range 3 {
			w.submit(A)
		}
		w.pump(A, B, C)
	}
	// The first append goes to both followers. One empty append in each heartbeat may pass, and is answered.
	if frames < 22 || frames > 26 {
		t.Fatalf("ten rounds took %d frames", frames)
	}
	w.heal(A, B, C)
}

func TestTheSpareStepsInWithinMillisecondsForASilentFollower(t *testing.T) {
	for _, left := range []nodeID{B, C} {
		w := newWorld(t, 1, 3, A, B, C)
		for range 3 {
			w.submit(A)
			w.pump(A, B, C)
		}
		value := w.submit(A)
		w.pump(A, left)
		w.node(A).now += 3 * time.Millisecond
		w.pump(A, left)
		if !w.confirmed(value) {
			t.Fatalf("with only node %d left, the append was not confirmed", left)
		}
	}
}

func TestAReadSurvivesAGroupShrinkingToOne(t *testing.T) {
	w := newWorld(t, 1, 2, A, B)
	w.run(time.Second, A, B)
	w.setMap(newMap(2, 2, A), A)
	w.node(A).now += 5 * pace
	w.round(A, B) // The removal reaches B, and the read's heartbeat does not.
	w.node(B).work()
	read := w.call(A, replicatest.Read(), time.Second)
	w.carry = func(p packet) []packet {
		return slices.DeleteFunc([]packet{p}, func(p packet) bool { return p.to == B })
	}
	w.await("the answer", func() bool { return read.done })
	if read.err != nil {
		t.Fatal(read.err)
	}
}

func TestAGroupOfOne(t *testing.T) {
	w := newWorld(t, 1, 1, A)
	w.mustWrite(100, A, A)
	w.crash(A)
	w.heal(A)
}

func TestACallFindsALeaderWhoseTermHasFallen(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	before := []disks{w.node(A).clone(), w.node(B).clone(), w.node(C).clone()}
	for range 5 {
		w.elect(B, A, C)
		w.elect(A, B, C)
	}
	w.resumes(D)
	for _, id := range []nodeID{A, B, C} {
		w.crash(id)
	}
	clear(w.applied) // The history is another from here on.
	for i, id := range []nodeID{A, B, C} {
		w.restore(id, before[i])
	}
	w.resumes(D)
}

func TestAHandoverWaitsForACommitOnSlowDisks(t *testing.T) {
	for _, commit := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond} {
		t.Run(commit.String(), func(t *testing.T) { handOverDuring(t, commit) })
	}
}

func handOverDuring(t *testing.T, commit time.Duration) {
	w := newWorld(t, 1, 4, A, B, C)
	w.resumes(D)
	w.run(time.Second, w.everyone()...)
	w.node(B).stalled, w.node(C).stalled = true, true
	values := []string{w.submit(D), w.submit(A)}
	w.pump(w.everyone()...)
	w.node(A).Resign()
	w.pump(w.everyone()...)
	values = append(values, w.submit(D), w.submit(A)) // Their refusals tell the callers that A has stopped serving.
	w.run(commit, w.everyone()...)
	if got := w.node(A).TimeToFinish(); got < commit-5*pace {
		t.Errorf("the node's host would allow %s for a commit of %s", got, commit)
	}
	w.node(B).stalled, w.node(C).stalled = false, false
	w.run(time.Second, w.everyone()...)
	for _, value := range values {
		if !w.confirmed(value) {
			t.Errorf("%s ended with %v", value, w.outcomes[value])
		}
	}
}

func TestALeaderThatStopsHandsOverThoughEveryOtherDiskIsSlow(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.resumes(D)
	w.run(time.Second, w.everyone()...)
	slowly := func(rounds int) {
		for range rounds {
			w.node(B).stalled, w.node(C).stalled = true, true
			w.submit(D)
			w.run(200*time.Millisecond, w.everyone()...)
			w.node(B).stalled, w.node(C).stalled = false, false
			w.pump(w.everyone()...)
		}
	}
	slowly(5)
	w.node(A).Resign()
	slowly(4)
	if status := w.node(A).status(); status.Role == replica.RoleLeader {
		t.Errorf("the node would stop with requests under way: %+v", status)
	}
}

func TestALeaderThatStopsWaitsOutAStallThatAllDisksShare(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.resumes(D)
	w.run(time.Second, w.everyone()...)
	value := w.submit(D)
	for _, n := range w.nodes {
		n.stalled = true
	}
	w.pump(w.everyone()...)
	w.node(A).Resign()
	w.run(800*time.Millisecond, w.everyone()...)
	for _, n := range w.nodes {
		n.stalled = false
	}
	if w.run(time.Second, w.everyone()...); !w.confirmed(value) {
		t.Errorf("the call ended with %v", w.outcomes[value])
	}
}

func TestALeaderThatStopsServesOnIfAllTheOthersStopToo(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.resumes(D)
	w.node(B).Resign()
	w.node(C).Resign()
	w.run(time.Second, w.everyone()...)
	w.node(A).Resign()
	for range 40 {
		value := w.submit(D)
		if w.run(50*time.Millisecond, w.everyone()...); !w.confirmed(value) {
			t.Fatalf("%s waits for a handover that nobody will take: %v", value, w.outcomes[value])
		}
	}
}

func TestAnIdleCallerSendsNothingToALeaderThatHasResignedAndStopped(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.run(time.Second, w.everyone()...)
	w.resumes(D)
	w.node(A).Resign()
	w.await("the handover", func() bool { return !w.node(A).Lingers() })
	w.crash(A)
	value := w.submit(D)
	w.run(time.Second, w.everyone()...)
	if !w.confirmed(value) {
		t.Errorf("the append ended with %v", w.outcomes[value])
	}
}

func TestANodeThatHasResignedRefusesWhatWasOnItsWay(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.run(time.Second, w.everyone()...)
	w.resumes(D)
	value := w.submit(D)
	delayed := w.packets
	w.packets = nil
	w.node(A).Resign()
	w.run(5*pace, w.everyone()...)
	if w.node(A).status().Role == replica.RoleLeader || !w.node(A).Lingers() {
		t.Fatalf("the node would not be there to refuse it: %+v", w.node(A).status())
	}
	w.packets = delayed
	w.run(time.Second, w.everyone()...)
	if !w.confirmed(value) || w.node(A).Lingers() {
		t.Errorf("the append ended with %v", w.outcomes[value])
	}
}
