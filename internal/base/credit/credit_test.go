package credit

import (
	"testing"
	"time"
)

// leader answers perPeriod calls in each period, the oldest first.
type leader struct {
	Limit
	Tally
	now   time.Time
	queue []queued
	own   map[int]int
}

type queued struct {
	root int
	at   time.Time
}

const perPeriod, steps = 100, 10

// offer lets some time pass, in which root 0 offers flood calls in each period, and other roots ten between them.
func (l *leader) offer(flood int, lasts time.Duration) (served, quietRefused int, waited time.Duration) {
	for end := l.now.Add(lasts); l.now.Before(end); l.now = l.now.Add(Period / steps) {
		for i := range flood/steps + 1 {
			root := i / (flood / steps) * int(l.now.UnixMilli())
			if l.Admits(l.own[root], len(l.queue), l.now) {
				l.queue, l.own[root] = append(l.queue, queued{root, l.now}), l.own[root]+1
				l.Note(len(l.queue))
			} else if root != 0 {
				quietRefused++
			}
		}
		for range min(perPeriod/steps, len(l.queue)) {
			served, waited = served+1, l.now.Sub(l.queue[0].at)
			l.own[l.queue[0].root]--
			l.queue = l.queue[1:]
			if v, hasEnded := l.End(l.now); hasEnded {
				l.Judge(v == Late, 32, len(l.queue), l.now)
			}
			l.Add(Of(waited, false))
		}
	}
	return served, quietRefused, waited
}

func TestCreditKeepsALeaderBusyAndItsAnswersTimelyAndRefusesTheFloodingRoot(t *testing.T) {
	l := &leader{now: time.Unix(1, 0), own: map[int]int{}}
	l.offer(4*perPeriod, 8*time.Second)
	for range 10 {
		served, quietRefused, waited := l.offer(4*perPeriod, time.Second)
		if served < 9*perPeriod || quietRefused > 0 || waited > 2*LateAfter {
			t.Fatalf("in a second %d calls were served, %d of quiet roots refused, and the last waited for %v",
				served, quietRefused, waited)
		}
	}
	if l.offer(perPeriod/2, 3*time.Second); l.limit != 0 {
		t.Errorf("after the flood the limit is still %d", l.limit)
	}
}

func TestAStallBringsNoLimit(t *testing.T) {
	l := &leader{now: time.Unix(1, 0), own: map[int]int{}}
	l.offer(perPeriod/2, time.Second)
	for range 3 * perPeriod {
		l.queue = append(l.queue, queued{at: l.now})
	}
	l.now = l.now.Add(time.Second)
	for range 20 {
		if l.offer(perPeriod/10, Period); l.limit != 0 {
			t.Fatalf("the limit is %d", l.limit)
		}
	}
}

func TestAPeriodsVerdict(t *testing.T) {
	for name, c := range map[string]struct {
		timely, late, upstreams int
		want                    Verdict
	}{
		"mostly timely":            {3, 2, 0, Timely},
		"mostly late":              {2, 3, 0, Late},
		"slow upstreams":           {1, 0, 9, None},
		"a node that sheds theirs": {1, 2, 9, Late},
	} {
		var tally Tally
		now := time.Unix(1, 0)
		tally.End(now)
		tally.counts = [...]int{None: c.upstreams, Timely: c.timely, Late: c.late}
		if got, hasEnded := tally.End(now.Add(Period)); got != c.want || !hasEnded {
			t.Errorf("%s got the verdict %d, and should get %d", name, got, c.want)
		}
	}
}
