package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

func TestAPreludesCallsAreInTimeForItsRoundAndSetThePace(t *testing.T) {
	onBench(t, func(t *testing.T, b *bench) {
		var m *mailbox
		wants := false
		m = b.spawn("group", func() replica.Instant {
			if wants && m.Round() {
				wants = false
				b.note("propose")()
			}
			return replica.Never
		})
		synctest.Wait()
		callFor := func(spared int) Prelude {
			return func() int {
				m.Post(replica.Gathered, func() { wants = true })
				return spared
			}
		}
		for range 3 {
			b.beforeRound(callFor(0))
			b.expect(t, 0, "propose")
		}
		b.beforeRound(callFor(100))
		b.expect(t, 0, "propose")
		b.beforeRound(callFor(0))
		b.expect(t, maxGap-1, "")
		b.expect(t, 1, "propose")
	})
}

func TestANodeThatStopsLeavesNoPreludeWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		life, end := context.WithCancel(t.Context())
		b, began := &bench{}, time.Now()
		now := func() replica.Instant { return time.Since(began) }
		b.runners = newRunners(life, now, b, func(run func()) { go run() })
		noting := func(what string) Prelude {
			return func() int {
				b.note(what)()
				return 100
			}
		}
		b.beforeRound(noting("first"))
		b.expect(t, 0, "first")
		b.beforeRound(noting("waiting"))
		b.expect(t, 0, "")
		end()
		b.expect(t, 0, "waiting")
		b.beforeRound(noting("late"))
		b.expect(t, 0, "late")
	})
}
