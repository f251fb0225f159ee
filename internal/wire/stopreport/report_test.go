package stopreport

import (
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
)

func TestWhatIsNotKnownIsNotCalledStopped(t *testing.T) {
	suspended := func(hold string) epochs {
		return epochs{{Root: "a", Epoch: 1, State: "live", Shared: 1, Suspension: &apiv1.Suspension{State: hold}}}
	}
	silent := &apiv1.SharedCarrier{
		Id: "a/1/1", ListedBy: []*apiv1.RootEpoch{{Root: "a", Epoch: 1}},
		Keeper: &apiv1.Holder{Root: "b", Epoch: 1, State: UnknownHolder},
	}
	for want, report := range map[string]Report{
		"0 of 1 acknowledged, 1 not known to be cut":         {Epochs: suspended("")},
		"1 shared carrier that may go on under another root": {Epochs: suspended("acknowledged")},
		"may still act, since the shard of b/1 does not answer": {
			Epochs: suspended("acknowledged"), Shared: []*apiv1.SharedCarrier{silent},
		},
	} {
		if got := report.Summary() + "\n" + strings.Join(report.Findings(), "\n"); !strings.Contains(got, want) {
			t.Errorf("got %s\nwant %s", got, want)
		}
	}
}
