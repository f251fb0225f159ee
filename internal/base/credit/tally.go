package credit

import "time"

// LateAfter is less than a node lets work wait before it sheds it, and far less than a caller's timeout.
// A shorter time costs more than it gains, since an edge and a node work in larger batches when calls wait.
const LateAfter = 200 * time.Millisecond

// Verdict says how an answer came, or how most of a period's did.
type Verdict uint8

const (
	// None is for an answer that an upstream may have delayed, which says nothing about its leader.
	None Verdict = iota
	// Timely answers took at most LateAfter.
	Timely
	// Late answers took longer.
	Late
)

// Tally counts verdicts for one period after another. The zero value is ready.
type Tally struct {
	began  time.Time
	counts [Late + 1]int
}

// Add counts a verdict in the present period.
func (t *Tally) Add(v Verdict) { t.counts[v]++ }

// End returns the verdict on the present period, if that has run its time, and then begins the next.
func (t *Tally) End(now time.Time) (v Verdict, hasEnded bool) {
	elapsed, c := now.Sub(t.began), t.counts
	switch {
	case elapsed < Period:
		return None, false
	case elapsed > lapseAfter:
	case c[Late] > c[Timely]:
		v = Late
	case c[Timely] > c[None]:
		v = Timely
	}
	*t = Tally{began: now}
	return v, true
}

// Of returns the verdict on an answer that took so long, apart from the way there and back.
func Of(waited time.Duration, hasUpstream bool) Verdict {
	switch {
	case waited <= LateAfter:
		return Timely
	case hasUpstream:
		return None
	}
	return Late
}
