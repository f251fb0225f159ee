package host

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// bench is a node's runners on a fake clock. It notes what happens, in order.
type bench struct {
	*runners
	noting sync.Mutex
	notes  []string
}

func (b *bench) Queue(topology.NodeID, replica.Lane, []byte) {}
func (b *bench) Flush()                                      { b.note("flush")() }

func (b *bench) note(what string) func() {
	return func() {
		b.noting.Lock()
		defer b.noting.Unlock()
		b.notes = append(b.notes, what)
	}
}

func (b *bench) expect(t *testing.T, after time.Duration, want string) {
	t.Helper()
	time.Sleep(after)
	synctest.Wait()
	b.noting.Lock()
	defer b.noting.Unlock()
	if got := strings.Join(b.notes, " "); got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
	b.notes = nil
}

func (b *bench) actor(name string) *mailbox {
	m := b.spawn(name, func() replica.Instant { return replica.Never })
	synctest.Wait()
	return m
}

func onBench(t *testing.T, test func(*testing.T, *bench)) {
	synctest.Test(t, func(t *testing.T) {
		life, end := context.WithCancel(t.Context())
		defer end()
		b, began := &bench{}, time.Now()
		now := func() replica.Instant { return time.Since(began) }
		b.runners = newRunners(life, now, b, func(run func()) { go run() })
		test(t, b)
	})
}

func TestTheGroupsOfARoundShareOneFlushAndOneSync(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		log := b.spawn(replica.LogActor, func() replica.Instant {
			b.block(b.note("sync"))
			return replica.Never
		})
		first, groups := b.actor("first"), []*mailbox{b.actor("a"), b.actor("b"), b.actor("c")}
		b.expect(t, 0, "sync")
		first.Post(replica.Urgent, func() {
			for _, m := range groups {
				m.Post(replica.Gathered, func() {
					b.compute(func() {
						b.note("propose")()
						log.Post(replica.Internal, func() {})
						b.hold(b.note("reply"))
					})
				})
			}
		})
		b.expect(t, 0, "propose propose propose flush reply reply reply sync")
	})
}

func TestALoneCallerNeverWaitsAndManyGather(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		m := b.actor("group")
		for range 3 {
			m.Post(replica.Gathered, b.note("lone"))
			b.expect(t, 0, "lone")
		}
		m.Post(replica.Urgent, func() {
			for range 100 {
				m.Post(replica.Gathered, func() {})
			}
		})
		synctest.Wait()
		m.Post(replica.Gathered, b.note("effect"))
		b.expect(t, maxGap-1, "")
		b.expect(t, 1, "effect")
	})
}

func TestAFenceDoesNotWaitForTheRoundAndItsGroupStillGetsOne(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		b.nextRound = maxGap
		var m *mailbox
		waiting := false
		m = b.spawn("group", func() replica.Instant {
			if waiting && m.Round() {
				waiting = false
				b.note("entry")()
			}
			return replica.Never
		})
		m.Post(replica.Gathered, func() { waiting = true })
		m.Post(replica.Urgent, b.note("fence"))
		b.expect(t, 0, "fence")
		b.expect(t, maxGap, "entry")
	})
}

func TestAQuietEventWakesNobody(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		m := b.actor("group")
		m.Post(replica.Quiet, b.note("quiet"))
		b.expect(t, time.Minute, "")
		m.Post(replica.Internal, b.note("internal"))
		b.expect(t, 0, "quiet internal")
	})
}

func TestAStalledDiskHoldsUpNoOtherActor(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		m, disk := b.actor("group"), make(chan struct{})
		defer close(disk)
		b.spawn(replica.LogActor, func() replica.Instant {
			b.block(func() { <-disk })
			return replica.Never
		})
		synctest.Wait()
		m.Post(replica.Urgent, b.note("fence"))
		b.expect(t, 0, "fence")
	})
}

func TestAStuckTurnHoldsUpOthersAndTheirFramesOnlyBriefly(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		stuck, other, release := b.actor("stuck"), b.actor("other"), make(chan struct{})
		defer close(release)
		stuck.Post(replica.Normal, func() { <-release })
		synctest.Wait()
		other.Post(replica.Urgent, func() {
			b.note("fence")()
			b.hold(nil)
		})
		b.expect(t, stuckAfter, "fence flush")
	})
}

// Each hop of another group's call would otherwise wait for the timer again.
func TestASlowHandlerHoldsUpOthersOnlyOnce(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		other, release := b.actor("other"), make(chan struct{})
		defer close(release)
		b.compute(func() { <-release })
		b.expect(t, stuckAfter, "")
		for range 3 {
			other.Post(replica.Urgent, b.note("hop"))
			b.expect(t, 0, "hop")
		}
	})
}

func TestActorsWakeAtTheirOwnTimes(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		var wakes [2][]replica.Instant
		for i, period := range []time.Duration{20, 30} {
			b.spawn("group", func() replica.Instant {
				b.noting.Lock()
				defer b.noting.Unlock()
				wakes[i] = append(wakes[i], b.now()/time.Millisecond)
				return b.now() + period*time.Millisecond
			})
		}
		b.expect(t, 70*time.Millisecond, "")
		if !slices.Equal(slices.Concat(wakes[:]...), []replica.Instant{0, 20, 40, 60, 0, 30, 60}) {
			t.Fatalf("they woke at %d ms", wakes)
		}
	})
}

func TestRoundsAreRarerOnlyWhileTheMachineIsCrowded(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		m := b.actor("group")
		expectGap := func(calls int, gap time.Duration) {
			t.Helper()
			time.Sleep(time.Second)
			m.Post(replica.Urgent, func() {
				for range calls {
					m.Post(replica.Gathered, func() {})
				}
			})
			synctest.Wait()
			m.Post(replica.Gathered, b.note("effect"))
			if gap > 0 {
				b.expect(t, gap-1, "")
			}
			b.expect(t, min(gap, 1), "effect")
		}
		for range 100 {
			b.noteWait(2 * time.Millisecond)
		}
		expectGap(100, maxStretch*maxGap)
		expectGap(1, 0)
		expectGap(3, 2*gapPerCall)
		for range 1000 {
			b.noteWait(0)
		}
		expectGap(100, maxGap)
		b.noteWait(time.Minute)
		expectGap(100, maxGap)
	})
}
