package hosting

import (
	"testing"
	"testing/synctest"

	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/test/must"
)

func TestAKeyThatNamesAnotherEdgesHolderGetsNoneOfItsQuestions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all attendees
		poll := &pb.Attendance{Edge: &pb.EdgeHolder{Holder: "the shared edge"}}
		enterFor := func(own string) *attendee {
			return must.Get(all.enter(own+"-key", poll, func(service string) bool { return service == own }, nil))
		}
		crm := enterFor("crm")
		enterFor("payments")
		go all.ask(t.Context(), "crm", "", &pb.Probe{}, nil)
		synctest.Wait()
		if own, other := all.unanswered(crm), all.unanswered(enterFor("payments")); len(own) != 1 || len(other) != 0 {
			t.Errorf("the service's edge has %d questions, and the other key %d", len(own), len(other))
		}
	})
}
