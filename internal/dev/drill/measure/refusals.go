package measure

import (
	"cmp"
	"maps"
	"slices"

	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// Refusal is one reason why attempts of live effects did not succeed.
type Refusal struct {
	Why string `json:"why"`
	// Failed counts the live effects whose last attempt ended so.
	Failed int64 `json:"failed"`
	// Attempts counts every attempt that did, by service, whatever became of its effect.
	Attempts map[string]int64 `json:"attempts"`
}

// AllAttempts adds up the services' attempts.
func (r Refusal) AllAttempts() (n int64) {
	for _, attempts := range r.Attempts {
		n += attempts
	}
	return n
}

func (s *Samples) addRefusal(r Refusal) {
	sum := s.Refused[r.Why]
	if sum.Attempts == nil {
		sum = Refusal{Why: r.Why, Attempts: map[string]int64{}}
	}
	sum.Failed += r.Failed
	for service, attempts := range r.Attempts {
		sum.Attempts[service] += attempts
	}
	s.Refused[r.Why] = sum
}

func describe(r *record.Refusal) string {
	if r.Spawn {
		return "spawn: " + r.Why
	}
	return r.Why
}

func (t *taker) takeRefusedAttempts(s *Samples) {
	for _, r := range t.Refusals.List() {
		s.addRefusal(Refusal{
			Why: describe(r), Attempts: map[string]int64{t.Services[r.Service].Name: r.Attempts.Load()},
		})
	}
}

func (t *taker) takeFailures(s *Samples, failures map[record.Cause]int64) {
	for cause, failed := range failures {
		why := "REVOKED, though no operator had asked for that"
		if cause != 0 {
			why = describe(t.Refusals.List()[cause-1])
		}
		s.addRefusal(Refusal{Why: why, Failed: failed})
	}
}

// Refusals returns the reasons, first those that failed the most effects.
func (s *Samples) Refusals() []Refusal {
	return slices.SortedFunc(maps.Values(s.Refused), func(a, b Refusal) int {
		return cmp.Or(cmp.Compare(b.Failed, a.Failed), cmp.Compare(b.AllAttempts(), a.AllAttempts()),
			cmp.Compare(a.Why, b.Why))
	})
}
