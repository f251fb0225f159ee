//go:build integration

package river

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/riverqueue/river"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/riverguard"
	"github.com/rootfence/rootfence/reason"
)

func TestAFollowUpWithoutACarrierEndsWithItsRoot(t *testing.T) {
	r := start(t)
	parent, acted, goOn := r.enqueue(r.agent("run"), "acme", nil), make(chan struct{}), make(chan struct{})
	r.plainWorker(func(ctx context.Context, _ *river.Job[invoice]) error {
		r.Must(riverguard.Act(ctx, answer(guard.Result{}, nil)))
		close(acted)
		<-goOn
		next := riverguard.WithParent(ctx, riverguard.Token(ctx), "mail")
		_, err := river.ClientFromContext[pgx.Tx](ctx).Insert(next, invoice{"follow-up"}, nil)
		return err
	})
	<-acted
	r.Until("the suspension is pending", func() bool {
		_, err := r.Client.Suspend(r.Ctx, &apiv1.SuspendRequest{
			Roots: []*apiv1.RootEpoch{{Root: "run", Epoch: 1}}, Reason: "test", WaitMs: new(uint32(500)),
		})
		return reason.Of(err) == reason.Pending
	})
	close(goOn)
	r.reaches(parent, "state = 'completed'")
	r.reaches(parent+1, snoozed+" AND metadata #> '{rootfence_carrier,spawn}' IS NOT NULL")
	r.Acknowledge("run")
	r.reaches(parent+1, cancelledAsRevoked)
	r.ran(1)
}
