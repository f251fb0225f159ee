package replica_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// worldBeforeUpgrade is at the fourth version, and has confirmed some values that begin with a number of its own.
func worldBeforeUpgrade(t *testing.T, number, writes int, idle time.Duration) *world {
	w := newWorldAt(t, 1, topology.FourthVersion, 3, A, B, C)
	w.appends = 1000 * number
	w.mustWrite(writes, A, A, B, C)
	w.run(idle, A, B, C)
	return w
}

func (d disks) unclaimed() disks {
	d.marks = replicatest.Marks{Nameless: true}
	return d
}

func TestADiskThatNamesNoClusterIsNotBelievedIfItIsAnothers(t *testing.T) {
	for _, victim := range []nodeID{A, B} {
		for _, writes := range []int{3, 9} {
			for _, idle := range []time.Duration{pace, 10 * time.Second} {
				t.Run(fmt.Sprint(victim, writes, idle), func(t *testing.T) {
					other, w := worldBeforeUpgrade(t, 1, writes, idle), worldBeforeUpgrade(t, 2, 5, pace)
					w.catchUpBytes, w.trusting = 1<<20, victim
					w.restore(victim, other.node(victim).unclaimed())
					n := w.node(victim)
					w.await("the refusal", func() bool {
						if s := n.status(); s.Ready || s.Role == replica.RoleLeader || !n.Unclaimed() {
							t.Fatalf("the disk was believed: %+v", s)
						}
						if n.now%(20*pace) == 0 {
							w.submit(C)
						}
						return n.failed != nil
					})
					_, foreign := errors.AsType[*replica.ForeignError](n.failed)
					if _, forked := errors.AsType[*replica.ForkedError](n.failed); !foreign && !forked {
						t.Fatal(n.failed)
					}
					w.restore(victim, n.emptied())
					w.heal(A, B, C)
				})
			}
		}
	}
}

// A leader sends nothing again that it knows a member to have, and a farewell names only where a log ends.
func TestAnotherClustersLogOfEqualLengthIsNotBelieved(t *testing.T) {
	for _, up := range [][]nodeID{{A, B, C}, {A, B}} {
		for _, idle := range []time.Duration{pace, 10 * time.Second} {
			t.Run(fmt.Sprint(up, idle), func(t *testing.T) {
				other, w := worldBeforeUpgrade(t, 1, 5, idle), worldBeforeUpgrade(t, 2, 5, pace)
				w.catchUpBytes, w.trusting = 1<<20, B
				n := w.node(B)
				n.SayFarewell()
				w.run(400*time.Millisecond, up...)
				w.restore(B, other.node(B).unclaimed())
				w.run(10*time.Second, up...)
				if _, foreign := errors.AsType[*replica.ForeignError](n.failed); !foreign || !n.Unclaimed() {
					t.Fatalf("the disk was believed: %+v, %v", n.status(), n.failed)
				}
				w.restore(B, n.emptied())
				w.heal(A, B, C)
			})
		}
	}
}

// A member that has restarted has no entry before its checkpoint, so as leader it offers a snapshot for the sample.
func TestAnotherClustersLogIsNotBelievedForHoldingTheLeadersCheckpoint(t *testing.T) {
	for _, idle := range []time.Duration{pace, 10 * time.Second} {
		t.Run(fmt.Sprint(idle), func(t *testing.T) {
			other, w := worldBeforeUpgrade(t, 1, 5, idle), worldBeforeUpgrade(t, 2, 5, 10*time.Second)
			w.trusting = A
			for _, id := range []nodeID{C, B} {
				w.restore(id, w.node(id).disks)
				w.await("the restart", func() bool { return w.ready(id) })
			}
			w.restore(A, other.node(A).unclaimed())
			w.await("the claim", func() bool { return w.ready(A) && !w.node(A).Unclaimed() })
			w.heal(A, B, C)
			w.restore(A, w.node(A).disks)
			w.heal(A, B, C)
		})
	}
}

func TestAnotherClustersDiskDoesNotLeadWhenAllHaveRestarted(t *testing.T) {
	for _, othersAreUpgraded := range []bool{false, true} {
		other, w := worldBeforeUpgrade(t, 1, 30, 10*time.Second), worldBeforeUpgrade(t, 2, 5, pace)
		w.trusting = A
		w.restore(A, other.node(A).unclaimed())
		for _, id := range []nodeID{B, C} {
			w.node(id).marks.Nameless = othersAreUpgraded
			w.restore(id, w.node(id).disks)
		}
		w.expectDoubted(A)
		w.restore(A, w.node(A).emptied())
		w.heal(A, B, C)
	}
}

func (w *world) expectDoubted(id nodeID) {
	w.t.Helper()
	w.run(10*time.Second, A, B, C)
	if s := w.node(id).status(); !s.Doubted || s.Role == replica.RoleLeader {
		w.t.Fatalf("the disk was believed: %+v", s)
	}
}

// No record names the foreign log's last entry as committed, and the others would compare nothing.
func TestAnotherClustersLogWithOneEntryMoreDoesNotLead(t *testing.T) {
	other, w := worldBeforeUpgrade(t, 1, 6, pace), worldBeforeUpgrade(t, 2, 5, pace)
	w.trusting = B
	w.restore(B, other.node(B).unclaimed())
	for _, id := range []nodeID{A, C} {
		w.restore(id, w.node(id).disks)
	}
	w.expectDoubted(B)
	w.restore(B, w.node(B).emptied())
	w.heal(A, B, C)
}

// C lags, and A falls silent once it has answered, so only B could be elected.
func TestAnotherClustersLogDoesNotLeadWhileItsEqualIsAway(t *testing.T) {
	other, w := worldBeforeUpgrade(t, 1, 6, pace), worldBeforeUpgrade(t, 2, 5, pace)
	w.mustWrite(1, A, A, B)
	w.trusting = B
	w.restore(A, w.node(A).disks)
	w.restore(B, other.node(B).unclaimed())
	for range 20 {
		w.tick(B, A, B, C)
	}
	w.run(10*time.Second, B, C)
	if s := w.node(B).status(); !s.Doubted || s.Role == replica.RoleLeader {
		t.Fatalf("the disk was believed: %+v", s)
	}
	w.restore(B, w.node(B).emptied())
	w.heal(A, B, C)
}

func TestTheirOwnDisksAreClaimedHoweverTheNodesAreUpgraded(t *testing.T) {
	orders := [][][]nodeID{{{A}, {B}, {C}}, {{C}, {B}, {A}}, {{A, B}, {C}}, {{A, B, C}}}
	for _, order := range orders {
		for _, idle := range []time.Duration{0, 10 * time.Second} {
			for _, othersRestart := range []bool{false, true} {
				t.Run(fmt.Sprint(order, idle, othersRestart), func(t *testing.T) {
					w := worldBeforeUpgrade(t, 1, 5, idle)
					for _, step := range order {
						// Only it can then lead, and another cluster's disk would look the same.
						needsVouch := w.node(step[0]).status().Role == replica.RoleLeader &&
							(len(step) == 2 || len(step) == 1 && othersRestart)
						w.submit(step[0])
						w.pump(step[0]) // If it leads, it has one entry more than the others.
						for _, id := range step {
							w.restore(id, w.node(id).unclaimed())
						}
						for _, id := range w.everyone() {
							if othersRestart {
								w.restore(id, w.node(id).disks)
							}
						}
						if needsVouch {
							w.expectDoubted(step[0])
							if err := w.node(step[0]).Vouch(group); err != nil {
								t.Fatal(err)
							}
						}
						for _, id := range step {
							w.await("the claim", func() bool { return w.ready(id) && !w.node(id).Unclaimed() })
						}
					}
					w.heal(A, B, C)
				})
			}
		}
	}
}

func TestRandomFaultsOnDisksThatNameNoCluster(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorldAt(t, seed, topology.FourthVersion, 5, A, B, C)
			w.nameless = true
			playChaos(w)
		})
	}
}

// The shared log of a busy node has no record left of a group that has long been idle.
func TestAnotherClustersStoreIsNotBelievedForWantOfASample(t *testing.T) {
	for _, writes := range []int{3, 5} {
		t.Run(fmt.Sprint(writes), func(t *testing.T) {
			other, w := worldBeforeUpgrade(t, 1, writes, 10*time.Second), worldBeforeUpgrade(t, 2, 5, pace)
			other.rollLogs()
			w.trusting = A
			w.restore(A, other.node(A).unclaimed())
			w.await("the claim", func() bool { return w.ready(A) && !w.node(A).Unclaimed() })
			w.heal(A, B, C)
		})
	}
}

// rollLogs has every node write until its log has no entry of the idle group left.
func (w *world) rollLogs() {
	for range 300 {
		for _, n := range w.nodes {
			n.TryDisk(func() {})
		}
		w.run(pace, w.everyone()...)
	}
}

func TestTheirOwnDisksAreClaimedWithNoSample(t *testing.T) {
	for _, order := range [][][]nodeID{{{A}, {B}, {C}}, {{C}, {B}, {A}}, {{A, B}, {C}}, {{A, B, C}}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			w := worldBeforeUpgrade(t, 1, 5, 10*time.Second)
			w.rollLogs()
			for _, step := range order {
				for _, id := range step {
					w.restore(id, w.node(id).unclaimed())
				}
				for _, id := range step {
					w.await("the claim", func() bool { return w.ready(id) && !w.node(id).Unclaimed() })
				}
			}
			w.heal(A, B, C)
		})
	}
}

// Each member has checkpointed, so a leader would have only a snapshot to send.
func TestAnotherClustersLogDoesNotLeadWhenAllAreUpgradedAtOnce(t *testing.T) {
	for _, victim := range []nodeID{A, B, C} {
		for _, lags := range []bool{false, true} {
			t.Run(fmt.Sprint(victim, lags), func(t *testing.T) {
				other, w := worldBeforeUpgrade(t, 1, 6, 10*time.Second), worldBeforeUpgrade(t, 2, 5, pace)
				if lags && victim != B {
					w.mustWrite(1, A, A, B)
					w.run(10*time.Second, A, B)
				} else {
					w.mustWrite(1, A, A, B, C)
					w.run(10*time.Second, A, B, C)
				}
				w.trusting = victim
				w.node(victim).disks = other.node(victim).clone()
				for _, id := range w.everyone() {
					w.crash(id)
					w.node(id).disks = w.node(id).unclaimed()
				}
				w.heal(A, B, C)
			})
		}
	}
}

// C has nothing left to compare, so nobody can tell which of A and B has this cluster's log.
func TestNeitherOfTwoLogsThatDifferLeadsWithoutAMajority(t *testing.T) {
	other, w := worldBeforeUpgrade(t, 1, 5, 10*time.Second), worldBeforeUpgrade(t, 2, 5, 10*time.Second)
	w.trusting = A
	w.restore(C, w.node(C).emptied())
	w.restore(A, other.node(A).unclaimed())
	w.restore(B, w.node(B).unclaimed())
	w.restore(A, other.node(A).unclaimed())
	w.expectDoubted(A)
	w.expectDoubted(B)
	w.restore(A, w.node(A).emptied())
	w.restore(B, w.node(B).disks)
	w.heal(A, B, C)
}
