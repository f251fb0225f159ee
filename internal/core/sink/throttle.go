package sink

import (
	"strings"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
)

const (
	throttleWindow = 50 * time.Millisecond
	// One operation in sampleEvery is counted by root.
	sampleEvery = 16
	// leastAllowance is for one window: 2,000 effects a second. No root gets fewer.
	leastAllowance = 100
	// A partition is congested when its batches take half as long again as usual, and at least this long.
	leastCongestion = 2 * time.Millisecond
	// One stall spoils up to two windows, and is nobody's fault. So throttling begins only after this many in a row.
	congestedWindows = 3
)

// throttle keeps a runaway root from using up the machine.
//
// The queue's bounds do not: a root can slow everyone long before a queue forms.
// So a root that asks for over a third of a shared partition gets an allowance
// while the partition is congested. That halves in each window until the
// congestion ends, and then grows again, so spare capacity is still used. It never
// takes the partition below what that usually carries, so a root that is merely
// always busy does not pay for a slow disk.
type throttle struct {
	windowEnd replica.Instant
	offered   int
	sampled   map[ident.Root]int
	// waited is the sum of the times that this window's batches took.
	waited  time.Duration
	batches int
	// usual is the mean of that time when no root runs away.
	usual time.Duration
	// carried is the mean of offered in the windows without congestion or limits.
	carried int
	// streak counts the congested windows in a row.
	streak  int
	limited map[ident.Root]*allowance
}

type allowance struct{ size, used int }

// admit counts one operation, and reports whether its root may make it.
func (t *throttle) admit(root ident.Root) bool {
	if t.offered++; isSample(uint64(t.offered)) {
		t.sampled[ident.Root(strings.Clone(string(root)))] += sampleEvery
	}
	a := t.limited[root]
	if a == nil {
		return true
	}
	a.used++
	return a.used <= a.size
}

// isSample picks one of each sampleEvery operations. Always the last would keep meeting the same few of many roots that take turns.
func isSample(n uint64) bool {
	const golden = 0x9e3779b97f4a7c15 // Its multiples spread evenly, and never fall into a short cycle.
	return n%sampleEvery == n/sampleEvery*golden/(1<<64/sampleEvery)
}

func (t *throttle) observe(took time.Duration) { t.waited, t.batches = t.waited+took, t.batches+1 }

// advance begins a new window if one is due.
func (t *throttle) advance(now replica.Instant) {
	if now < t.windowEnd {
		return
	}
	mean := t.waited / time.Duration(max(t.batches, 1))
	if t.streak++; mean <= max(t.usual+t.usual/2, leastCongestion) || t.usual == 0 {
		t.streak = 0
	}
	var limited map[ident.Root]*allowance
	runaway := false
	for root, asked := range t.sampled {
		if 3*asked <= t.offered || asked <= leastAllowance || t.offered-asked <= leastAllowance {
			continue
		}
		runaway = true
		size := asked
		if a := t.limited[root]; a != nil {
			size = min(a.size, asked)
		}
		if t.streak >= congestedWindows || t.streak > 0 && t.limited[root] != nil {
			size /= 2
		} else {
			size += size / 16
		}
		if size = max(size, leastAllowance, t.carried+t.carried/4-(t.offered-asked)); size >= asked {
			continue
		}
		if limited == nil {
			limited = map[ident.Root]*allowance{}
		}
		limited[root] = &allowance{size: size}
	}
	switch {
	case t.batches == 0:
	case t.usual == 0:
		t.usual = mean
	case !runaway || mean < t.usual:
		t.usual += (min(mean, 2*t.usual) - t.usual) / 16
	}
	if t.streak == 0 && t.limited == nil {
		t.carried += (t.offered - t.carried) / 16
	}
	*t = throttle{windowEnd: now + throttleWindow, sampled: map[ident.Root]int{}, usual: t.usual, carried: t.carried, streak: t.streak, limited: limited}
}
