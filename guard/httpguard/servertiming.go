package httpguard

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/base/timing"
)

// stopwatch divides an exchange's time among its steps. A redirected call has several admissions and acts.
type stopwatch struct{ began, upstream, actedAt time.Duration }

func (s *stopwatch) endAct(began time.Duration) {
	s.actedAt = timing.Now()
	s.upstream += s.actedAt - began
}

// describe adds the steps to an answer's header, after any that the upstream has named. A replay has only the first.
func (s *stopwatch) describe(a *answer) {
	if a == nil || a.header == nil {
		return
	}
	var room [64]byte
	now := timing.Now()
	var text []byte
	if s.actedAt == 0 {
		text = timing.AppendEntry(room[:0], "admit", now-s.began)
	} else {
		text = timing.AppendEntry(room[:0], "admit", s.actedAt-s.upstream-s.began)
		text = timing.AppendEntry(timing.AppendEntry(text, ", upstream", s.upstream), ", settle", now-s.actedAt)
	}
	a.header[timing.Header] = append(slices.Clip(a.header[timing.Header]), string(text))
}
