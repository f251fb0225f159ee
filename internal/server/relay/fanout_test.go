package relay

import (
	"testing"

	"github.com/rootfence/rootfence/reason"
)

func TestAPanicFailsOnlyItsPartOfACall(t *testing.T) {
	failures := Concurrently(2, func(i int) error {
		if i == 0 {
			panic("a planted bug")
		}
		return nil
	})
	if reason.Of(failures[0]) != reason.OutcomeUnknown || failures[1] != nil {
		t.Errorf("got %v", failures)
	}
}
