package cli

import (
	"context"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/wire/stopreport"
	"github.com/rootfence/rootfence/test/must"
)

func TestEarlierEpochsThatCannotBeReadAreAFailure(t *testing.T) {
	cluster := localtest.Start(t, local.Spec{Colocate: true, Services: []local.Service{local.StandIn("payments")}})
	list := incident.Named([]string{"run"}, 0)
	set := must.Get(list.Resolve(t.Context(), func(context.Context, *apiv1.RootEpoch) (*apiv1.Revocation, error) {
		return &apiv1.Revocation{Root: "run", Epoch: 2, State: "acknowledged", Acknowledged: true}, nil
	}))
	ended, end := context.WithCancel(t.Context())
	end()
	report := &stopReport{known: stopreport.Report{Epochs: set}}
	if err := report.checkList(ended, localtest.Connect(t, cluster.File), list); err == nil || exitStatus(err) != 1 {
		t.Errorf("the status is %d: %v", exitStatus(err), err)
	}
}
