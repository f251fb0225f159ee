package host

import (
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

const (
	// The next round begins gapPerCall after the last for each call in that but the first, up to maxGap.
	// So a lone caller never waits, and many share each round's messages and syncs.
	// maxGap is a little less than a busy client's linger, so that its batch begins a round at once.
	gapPerCall, maxGap = 500 * time.Microsecond, 2500 * time.Microsecond
	// On a crowded machine, each round takes a processor from work that is waiting for one. So where threads usually
	// wait longer than calmWait, maxGap grows in proportion, up to maxStretch times its length.
	// See journal/rounds-on-a-crowded-machine.md.
	calmWait, maxStretch = 100 * time.Microsecond, 3
)

// noteWait takes one sample of how long the machine has kept a thread from running. A stall counts for little.
func (r *runners) noteWait(wait time.Duration) {
	const weight, most = 32, 20 * calmWait
	r.mu.Lock()
	defer r.mu.Unlock()
	r.usualWait += (min(wait, most) - r.usualWait) / weight
}

// The methods from here on need the runners' mutex.

// gather enlists an actor for the next round. A runner begins that, so calls that are posted together share it.
func (r *runners) gather(m *mailbox) {
	if r.calls++; m.called {
		return
	}
	if !m.gathering {
		m.gathering, r.gathering = true, append(r.gathering, m)
	}
	r.askForRound()
}

func (r *runners) askForRound() {
	if r.inPrelude {
		return
	}
	now := r.now()
	r.earliest = min(r.earliest, r.nextRound)
	if r.earliest > now {
		r.setTimer(min(r.timerAt, r.earliest), now)
	}
	r.summon(now)
}

func (r *runners) wantsRound() bool { return len(r.gathering)+len(r.preludes) > 0 && !r.inPrelude }

func (r *runners) beginRound(now replica.Instant) {
	r.nextRound, r.calls = now+r.gapAfter(r.calls), 0
	for _, m := range r.gathering {
		m.gathering, m.called = false, true
		r.schedule(m)
	}
	r.gathering = r.gathering[:0]
}

// gapAfter stretches only the longest gap, so a light load has the same pace on any machine.
func (r *runners) gapAfter(calls int) time.Duration {
	longest := min(max(maxGap*r.usualWait/calmWait, maxGap), maxGap*maxStretch)
	return min(time.Duration(calls-1)*gapPerCall, longest)
}
