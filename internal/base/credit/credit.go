// Package credit has the one rule by which an edge admits new work: no more may be under way than is answered in time.
//
// A Tally judges the answers of one leader. A Limit follows such verdicts, for that leader or for the whole edge.
// While answers are timely there is no limit. journal/admission.md has the figures.
package credit

import (
	"time"

	"github.com/rootfence/rootfence/internal/base/share"
)

const (
	// Period is the time between two verdicts, and between two changes of a limit.
	Period = 100 * time.Millisecond
	// LastingPeriods late ones in a row begin a limit. A stall leaves a backlog that is gone sooner, and to
	// refuse that would only bring it back as retries.
	LastingPeriods = 5
	// A limit ends when nothing has been refused for lapseAfter.
	lapseAfter = time.Second
)

// Limit bounds the weight of the calls under way. The zero value has no bound. Its user guards it.
type Limit struct {
	limit               int
	refusedAt, judgedAt time.Time
	// latePeriods counts those in a row. most is the largest weight that was under way since the last verdict.
	latePeriods, most int
}

// Bound returns 0 while there is none.
func (l *Limit) Bound() int { return l.limit }

// Note takes the weight that is under way after an admission.
func (l *Limit) Note(used int) { l.most = max(l.most, used) }

// Admits reports whether a call may join the weight that is used. Its root has own under way.
func (l *Limit) Admits(own, used int, now time.Time) bool {
	if l.limit == 0 || used == 0 || share.Fits(1, min(own, used), used, l.limit) {
		return true
	}
	l.refusedAt = now
	return false
}

// NoteRefusal keeps the bound in force, and lets it grow, as a refusal by Admits does.
func (l *Limit) NoteRefusal(at time.Time) { l.refusedAt = at }

// Judge ends a period. It lowers the bound to no less than least.
func (l *Limit) Judge(isLate bool, least, used int, now time.Time) {
	if now.Sub(l.judgedAt) > lapseAfter || !isLate {
		l.latePeriods = 0
	}
	switch {
	case l.limit > 0 && now.Sub(l.refusedAt) > lapseAfter:
		l.limit = 0
	case l.limit > 0 && used > l.limit*3/2: // The last cut has yet to take effect.
	case l.limit > 0 && isLate:
		l.limit = max(l.limit*7/8, min(l.limit, least))
	case l.limit > 0 && !l.refusedAt.Before(l.judgedAt):
		l.limit += l.limit / 8
	case isLate:
		if l.latePeriods++; l.latePeriods >= LastingPeriods {
			l.limit, l.refusedAt, l.latePeriods = max(l.most*5/8, least), now, 0
		}
	}
	l.judgedAt, l.most = now, used
}
