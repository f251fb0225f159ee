package relay

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func TestARefusalThatMayPassDoesNotSpeakForAnUnansweredWrite(t *testing.T) {
	for _, c := range []struct {
		writes            bool
		first, last, want reason.Reason
	}{
		{true, reason.OutcomeUnknown, reason.TooLarge, reason.OutcomeUnknown},
		{true, reason.OutcomeUnknown, reason.Forbidden, reason.OutcomeUnknown},
		{true, reason.OutcomeUnknown, reason.NotFound, reason.OutcomeUnknown},
		{true, reason.OutcomeUnknown, reason.Revoked, reason.Revoked},
		{true, reason.Unavailable, reason.TooLarge, reason.TooLarge},
		{false, reason.OutcomeUnknown, reason.NotFound, reason.NotFound},
	} {
		call, answer := &Call{To: &topology.Group{}, Writes: c.writes}, c.first
		err := Retry(t.Context(), call, func(time.Duration) error {
			defer func() { answer = c.last }()
			return answer.Errorf("no")
		})
		if reason.Of(err) != c.want {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
