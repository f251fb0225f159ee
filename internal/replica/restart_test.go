package replica_test

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/reason"
)

// Each script is a way in which plain Raft diverges, panics or sticks when a disk comes back old.

func TestADeposedLeaderIsNotAcknowledged(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	old := w.node(C).clone()
	w.elect(B, C)
	w.mustWrite(1, B, B, C)
	w.restore(C, old, A, B)
	if w.write(A, A, C) {
		t.Fatal("the deposed leader committed")
	}
	w.heal(A, B, C)
}

func TestAnEmptyDiskGetsAHeartbeat(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.mustWrite(1, A, A, B, C)
	w.restore(C, w.node(C).emptied(), A, B)
	w.write(A, A, B, C)
	w.heal(A, B, C)
}

func TestAHeartbeatDoesNotCommitAnOldTail(t *testing.T) {
	w := newWorld(t, 1, 3, C, A, B)
	w.write(C, C)
	w.write(C, C)
	old := w.node(C).clone()
	w.elect(A, B)
	w.mustWrite(1, A, A, B, C)
	w.tick(A, A, B, C)
	w.restore(C, old, A, B)
	w.tick(A, A, B, C)
	w.heal(C, A, B)
}

func TestTheBestLogHeardVanishes(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	old := w.node(A).clone()
	w.write(A, A)
	w.restore(B, w.node(B).disks, A, C)
	w.restore(C, w.node(C).disks, A, B)
	w.restore(A, old, B, C)
	w.heal(A, B, C)
}

func TestAForgottenAcknowledgementAmongFive(t *testing.T) {
	w := newWorld(t, 1, 5, A, B, C, D, E)
	old := w.node(C).clone()
	value := w.submit(A)
	w.pump(A, C)
	w.restore(C, old, B, D, E)
	w.tick(A, A, B)
	if !w.confirmed(value) {
		t.Fatal("the script did not commit on the forgotten acknowledgement")
	}
	w.elect(D, C, E)
	w.write(D, C, D, E)
	w.heal(A, B, C, D, E)
}

func TestAnOldDiskNamesOldMembers(t *testing.T) {
	w := newWorld(t, 1, 5, C, A, B)
	old := w.node(C).clone()
	w.setMap(newMap(2, 5, C, B, D), C, D)
	w.run(2*time.Second, A, B, C, D)
	w.setMap(newMap(3, 5, C, D, E), C, D, E)
	w.carry = func(p packet) []packet { // A and B answer E's poll, and hear of no more changes.
		return slices.DeleteFunc([]packet{p}, func(p packet) bool { return p.to <= B && p.from != E })
	}
	w.run(2*time.Second, A, B, C, D, E)
	w.carry = nil
	if voters := w.node(C).status().Voters; !slices.Equal(voters, []nodeID{C, D, E}) {
		t.Fatalf("the voters are %v", voters)
	}
	w.mustWrite(1, C, C, D, E)
	w.restore(C, old, A, B)
	w.elect(B, C)
	w.elect(B, C) // The first try may only teach B a higher term.
	if w.write(B, B, C) {
		t.Fatal("the old members committed")
	}
	w.heal(C, D, E)
}

func TestAForgetfulMemberDoesNotElectALogThatLacksACommit(t *testing.T) {
	w := newWorld(t, 1, 3, B, A, C)
	w.elect(A, B, C)
	old := w.node(C).clone()
	w.mustWrite(1, A, A, C)
	w.crash(A)
	w.start(A)
	w.restore(C, old, A, B)
	w.run(3*time.Second, B, C)
	if w.write(B, B, C) {
		t.Fatal("B leads without the committed entry")
	}
	w.heal(A, B, C)
}

func TestAnAcknowledgementFromAnEarlierRunDoesNotCount(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	old := w.node(C).clone()
	var delayed []packet
	w.carry = func(p packet) []packet {
		if p.from == C {
			delayed = append(delayed, p)
			return nil
		}
		return []packet{p}
	}
	value := w.submit(A)
	w.pump(A, C)
	w.carry = nil
	w.restore(C, old, A, B)
	w.packets = delayed
	w.round(A, C)
	if w.node(A).work() && w.confirmed(value) {
		t.Fatal("an entry that only the leader has was confirmed")
	}
	w.heal(A, B, C)
}

func TestALearnersTailDoesNotBarTheVoters(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.setMap(newMap(2, 4, A, B, C, D), w.everyone()...)
	w.await("D to catch up", func() bool { return w.ready(D) })
	w.node(A).stalled = true
	w.write(A, A, D)
	if w.node(D).status().Role != replica.RoleLearner {
		t.Fatalf("D is %+v", w.node(D).status())
	}
	for _, id := range []nodeID{A, B, C} {
		w.crash(id)
	}
	w.heal(A, B, C, D)
}

func TestASecondRestartWaitsUntilAnOperatorVouches(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.mustWrite(3, A, A, B, C)
	w.crash(A)
	w.restore(B, w.node(B).disks, C)
	w.run(5*time.Second, B, C)
	if s := w.node(B).status(); s.Role != replica.RoleWaiting || !slices.Equal(s.WaitingFor, []nodeID{A}) {
		t.Fatalf("B is %+v", s)
	}
	if err := w.node(B).Vouch(group, A); err != nil {
		t.Fatal(err)
	}
	w.resumes(B)
	w.heal(A, B, C)
}

// The replica would join and lead, and its first entry would stop that member.
func TestAVouchPassesAnOlderReleaseOnlyOnceThatIsSilent(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.mustWrite(3, A, A, B, C)
	w.carry = func(p packet) []packet {
		if p.from == A {
			p.frame = replica.AsOlderRelease(p.frame)
		}
		return []packet{p}
	}
	w.restore(B, w.node(B).disks, A, C)
	w.run(5*time.Second, A, B, C)
	if err := w.node(B).Vouch(group, A); !errors.Is(err, reason.Invalid) {
		t.Errorf("vouching: %v", err)
	}
	if w.run(time.Second, A, B, C); w.node(B).status().Role != replica.RoleWaiting {
		t.Fatalf("B is %+v", w.node(B).status())
	}
	w.crash(A)
	w.run(5*time.Second, B, C)
	if err := w.node(B).Vouch(group, A); err != nil {
		t.Fatal(err)
	}
	w.resumes(B)
	w.heal(A, B, C)
}

func TestNobodyCanVouchForAnEmptyDisk(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.mustWrite(1, A, A, B)
	w.crash(A)
	w.restore(B, w.node(B).emptied(), C)
	if err := w.node(B).Vouch(group); !errors.Is(err, reason.Invalid) {
		t.Fatalf("vouching: %v", err)
	}
	w.heal(A, B, C)
}

func TestAWrongVouchDoesNotCrashTheNode(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	old := w.node(C).clone()
	w.mustWrite(2, A, A, B, C)
	w.restore(C, old, B)
	if err := w.node(C).Vouch(group, A); err != nil {
		t.Fatal(err)
	}
	w.heal(A, B, C)
}

func TestEmptyDisksNeverStartAGroup(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	for _, id := range w.everyone() {
		w.crash(id)
		w.node(id).disks = w.node(id).emptied()
	}
	for _, id := range w.everyone() {
		w.start(id)
	}
	value := w.submit(A)
	w.run(5*time.Second, A, B, C)
	if !errors.Is(w.outcomes[value], reason.Unavailable) {
		t.Fatalf("the append ended with %v", w.outcomes[value])
	}
}

func TestOneGoodCopyRepairsTwoEmptyDisks(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.mustWrite(100, A, A, B, C)
	w.crash(B)
	w.restore(A, w.node(A).emptied())
	w.restore(B, w.node(B).emptied())
	w.heal(A, B, C)
}

// C runs on a backup, which has had elections of its own, when A and B get their newest disks back.
func TestAMemberOnOldDisksOverwritesNoCommittedEntry(t *testing.T) {
	for _, lost := range []int{3, 200} {
		w := newWorld(t, 1, 3, A, B, C)
		putBack := func(from map[nodeID]disks, ids ...nodeID) {
			for _, id := range ids {
				w.crash(id)
			}
			for _, id := range ids {
				w.restore(id, from[id])
			}
		}
		copies := func() map[nodeID]disks {
			return map[nodeID]disks{A: w.node(A).clone(), B: w.node(B).clone(), C: w.node(C).clone()}
		}
		old := copies()
		w.mustWrite(lost+10, A, A, B, C)
		newest, applied := copies(), maps.Clone(w.applied)
		clear(w.applied)
		putBack(old, A, B, C)
		w.await("the backup", func() bool { return w.ready(A, B, C) })
		w.run(5*time.Second, A, B, C)

		putBack(newest, A, B)
		w.run(5*time.Second, A, B, C)
		if _, forked := errors.AsType[*replica.ForkedError](cmp.Or(w.node(A).failed, w.node(B).failed)); !forked {
			t.Errorf("with %d entries lost, A is %+v", lost, w.node(A).status())
		}
		w.applied = applied
		putBack(map[nodeID]disks{A: w.node(A).disks, B: w.node(B).disks, C: newest[C].emptied()}, A, B, C)
		w.heal(A, B, C)
	}
}

func TestAStartHoldsNothingOfTheLogThatTheStoreHas(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.mustWrite(300, A, A, B, C)
	w.run(10*time.Second, A, B, C)
	w.mustWrite(3, A, A, B, C)
	w.crash(B)
	w.start(B)
	if held := w.node(B).RecoveredBeforeOpening(group); held > 10 {
		t.Errorf("for 3 entries, it holds %d records and entries", held)
	}
	w.heal(A, B, C)
}

func TestACleanStopDoesNotWaitForALearnerThatIsDown(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.crash(D)
	w.carry = dropPasses // So only the farewell can let B join.
	w.setMap(newMap(2, 4, A, B, D), w.everyone()...)
	w.await("the learner", func() bool { return len(w.node(B).status().Learners) == 1 })
	w.node(B).SayFarewell()
	w.await("the farewell", func() bool { return !w.node(B).Parting() })
	stopped := w.node(B).clone()
	w.restore(B, stopped)
	w.await("B to be ready", func() bool { return w.ready(B) })
	w.mustWrite(3, A, A, B)
	w.restore(B, stopped)
	w.run(3*time.Second, w.everyone()...)
	if s := w.node(B).status(); s.Role != replica.RoleWaiting {
		t.Fatalf("a backup of the stop has used the farewell again: %+v", s)
	}
	w.heal(A, B, D)
}

// C and D witness B's stop. B later runs with a pass, and meets neither. D has seen the members change, so it names
// only the run that it last met, and that must not count as giving the farewell back.
func TestAWitnessThatHasSeenAMoveLetsNoBackupJoin(t *testing.T) {
	const F = E + 1
	w := newWorld(t, 1, 6, A, B, C, D, E)
	w.mustWrite(1, A, w.everyone()...)
	w.node(B).SayFarewell()
	w.run(400*time.Millisecond, B, C, D)
	stopped := w.node(B).clone()
	w.crash(B)

	w.setMap(newMap(2, 6, A, B, F, D, E), A, D, E, F)
	w.run(3*time.Second, A, D, E, F)
	w.mustHaveVoters(D, A, B, D, E, F)
	w.start(B)
	w.run(3*time.Second, A, B, E, F)
	w.mustWrite(1, A, A, B, F)

	w.restore(B, stopped)
	w.run(100*time.Millisecond, B, D)
	w.run(100*time.Millisecond, B, C)
	if s := w.node(B).status(); s.Role != replica.RoleWaiting {
		t.Fatalf("the backup has joined: %+v", s)
	}
	w.heal(A, B, F, D, E)
}

func TestNoVouchLetsAnEmptyDiskPassALostMember(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.mustWrite(3, A, A, B, C)
	w.mustWrite(1, A, A, B)
	w.crash(A)
	w.restore(B, w.node(B).emptied())
	w.run(2*time.Second, B, C)
	err := w.node(B).Vouch(group, A)
	if w.run(3*time.Second, B, C); !errors.Is(err, reason.Invalid) || w.ready(B, C) {
		t.Fatalf("the vouch says %v, and B is %+v", err, w.node(B).status())
	}
	w.heal(A, B, C)
}
