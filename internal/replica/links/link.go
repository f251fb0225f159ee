package links

import (
	"math"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// A link is judged by its last window of samples. It is proven as slow as provenBy of them are, so no single
	// stall or cut proves anything. It is trusted to be only as fast as all but a few of them are.
	window, provenBy, trustedBut = 16, 6, 2
	// recent is how many samples show the present round trip.
	recent = 4
	// A link with no answer for silentAfter leads nowhere.
	silentAfter = 2 * resendAfter
	// usualFor is how long a link's best round trip is remembered at least. After that a longer route is no fault.
	usualFor = 12 * time.Hour
	// margin keeps differences that a crowded machine could cause from counting.
	margin = 50 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

func isMuchSlower(slow, fast time.Duration) bool { return (slow-margin)/2 > fast }

type sample struct {
	// gross is the time that a ping took. net is the part that the two nodes' own delays do not explain.
	gross, net time.Duration
}

// link is what this node knows of the way to another.
type link struct {
	// samples has the newest last.
	samples []sample
	// proven and trusted are the least and the most that its round trip is taken for.
	proven, trusted time.Duration
	// askedAt is the first ping that is unanswered, or 0. sentAt is the last.
	askedAt, sentAt instant
	// best has the shortest round trips of the last period of usualFor, and of the one since bestSince.
	best      [2]time.Duration
	bestSince instant
	// degradedSince is 0 unless it is proven much slower than its best.
	degradedSince instant
	// wait is the most that the other node takes its wait for a processor for (starvation.go), or 0 if it has not said.
	wait time.Duration
	// onward has the round trips that the other node trusts its own links to make.
	onward map[topology.NodeID]time.Duration
}

func newLink(now instant) *link {
	return &link{best: [2]time.Duration{never, never}, bestSince: now, onward: map[topology.NodeID]time.Duration{}}
}

func (l *link) add(s sample, now instant) {
	if len(l.samples) == window {
		l.samples = slices.Delete(l.samples, 0, 1)
	}
	l.samples, l.askedAt = append(l.samples, s), 0
	l.proven = l.slowest(provenBy, func(s sample) time.Duration { return s.net })
	l.trusted = l.slowest(min(trustedBut+1, len(l.samples)), func(s sample) time.Duration { return s.gross })
	if now-l.bestSince > usualFor {
		l.best, l.bestSince = [2]time.Duration{l.best[1], never}, now
	}
	l.best[1] = min(l.best[1], s.gross)
	if !isMuchSlower(l.proven, l.usual()) {
		l.degradedSince = 0
	} else if l.degradedSince == 0 {
		l.degradedSince = now
	}
}

func (l *link) answers(now instant) bool {
	return l != nil && len(l.samples) > 0 && (l.askedAt == 0 || now-l.askedAt < silentAfter)
}

func (l *link) onwardTo(id topology.NodeID) time.Duration {
	if took, answers := l.onward[id]; answers {
		return took
	}
	return never
}

func (l *link) usual() time.Duration { return min(l.best[0], l.best[1]) }

func (l *link) present() time.Duration {
	least := never
	for _, s := range l.samples[max(len(l.samples)-recent, 0):] {
		least = min(least, s.gross)
	}
	return least
}

// slowest returns the nth longest time, counted from 1, or 0 if there are fewer samples.
func (l *link) slowest(n int, of func(sample) time.Duration) time.Duration {
	var times [window]time.Duration
	for i, s := range l.samples {
		times[i] = of(s)
	}
	slices.Sort(times[:])
	return times[window-n]
}
