//go:build integration

package river

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/riverqueue/river"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/riverguard"
	"github.com/rootfence/rootfence/reason"
)

var onePerQueue = &river.InsertOpts{UniqueOpts: river.UniqueOpts{ByQueue: true}}

func TestAUniqueJobPassesToTheFirstLiveDuplicateWithItsArguments(t *testing.T) {
	r := start(t)
	agents := r.Root("run", 4, service)
	job := r.enqueue(agents[0], "first", onePerQueue)
	for i, customer := range []string{"again", "second", "third", "fourth"} {
		r.enqueue(agents[i], customer, onePerQueue)
	}
	r.reaches(job, "jsonb_array_length(metadata -> 'rootfence_heirs') = 3")
	r.StopCarrier(agents[0].Id)
	r.StopCarrier(agents[1].Id)
	r.plainWorker(func(_ context.Context, job *river.Job[invoice]) error {
		if job.Args.Customer != "third" {
			t.Errorf("the job ran for %q, want the first live parent's arguments", job.Args.Customer)
		}
		return nil
	})
	r.reaches(job, "state = 'completed' AND attempt = 1")
	r.ran(1)
}

func TestAParentWhoseDuplicateWasStoppedLeavesOneMoreHeir(t *testing.T) {
	for stopped, path := range []string{"rootfence_carrier,id", "rootfence_heirs,0,id"} {
		t.Run(path, func(t *testing.T) {
			r := start(t)
			agents := r.Root("run", 3, service)
			job := r.enqueue(agents[0], "first", onePerQueue)
			r.enqueue(agents[1], "second", onePerQueue)
			r.enqueue(agents[2], "third", onePerQueue)
			r.StopCarrier(r.field(job, "metadata #>> '{"+path+"}'"))
			r.enqueue(agents[stopped], "again", onePerQueue)
			r.enqueue(agents[stopped], "once more", onePerQueue)
			if heirs := r.field(job, "jsonb_array_length(metadata -> 'rootfence_heirs')::text"); heirs != "3" {
				t.Fatalf("the row has %s heirs, want 3", heirs)
			}
			r.StopCarrier(agents[1-stopped].Id)
			r.StopCarrier(agents[2].Id)
			r.plainWorker(func(_ context.Context, job *river.Job[invoice]) error {
				if job.Args.Customer != "again" {
					t.Errorf("the job ran for %q, want the first duplicate after the stop", job.Args.Customer)
				}
				return nil
			})
			r.reaches(job, "state = 'completed'")
			r.ran(1)
		})
	}
}

func TestAJobWhoseTokenIsRefusedStandsForNoDuplicateDespiteALiveHeir(t *testing.T) {
	r := start(t)
	agents := r.Root("run", 2, service)
	job := r.enqueue(agents[0], "first", onePerQueue)
	r.enqueue(agents[1], "second", onePerQueue)
	_, err := r.pg.Pool.Exec(r.Ctx, `UPDATE river_job SET metadata = jsonb_set(metadata,
		'{rootfence_carrier,sealed}', to_jsonb(left(metadata #>> '{rootfence_carrier,sealed}', -8) || 'AAAAAAAA'))`)
	r.Must(err)
	r.reaches(job, "jsonb_array_length(metadata -> 'rootfence_heirs') = 1")
	_, err = r.inserter.Insert(riverguard.WithParent(r.Ctx, agents[0].Token, "again"), invoice{"again"}, onePerQueue)
	r.Want(err, reason.KeyReused)
}

func TestAnHeirResumesOnlyWithTheSameArguments(t *testing.T) {
	for customer, want := range map[string]string{"acme": "ship from 7", "globex": "reserve, ship from 0"} {
		t.Run(customer, func(t *testing.T) {
			r := start(t)
			agents := r.Root("run", 2, service)
			job := r.enqueue(agents[0], "acme", onePerQueue)
			r.enqueue(agents[1], customer, onePerQueue)
			_, err := r.pg.Pool.Exec(r.Ctx, `UPDATE river_job SET metadata = metadata ||
				'{"river:resumable_step": "reserve", "river:resumable_cursor": {"ship": 7}}'`)
			r.Must(err)
			r.StopCarrier(agents[0].Id)
			r.plainWorker(func(ctx context.Context, _ *river.Job[invoice]) error {
				got := ""
				river.ResumableStep(ctx, "reserve", nil, func(context.Context) error {
					got = "reserve, "
					return nil
				})
				river.ResumableStepCursor(ctx, "ship", nil, func(_ context.Context, cursor int) error {
					got += fmt.Sprint("ship from ", cursor)
					return nil
				})
				if got != want {
					t.Errorf("the heir did %q, want %q", got, want)
				}
				return nil
			})
			r.reaches(job, "state = 'completed'")
			r.ran(1)
		})
	}
}

func TestAUniqueJobEndsWithItsLastHeir(t *testing.T) {
	r := start(t)
	agents := r.Root("run", 2, service)
	job := r.enqueue(agents[0], "acme", onePerQueue)
	r.enqueue(agents[1], "acme", onePerQueue)
	r.Acknowledge("run")
	r.plainWorker(succeed)
	r.reaches(job, cancelledAsRevoked)
	r.ran(0)
}

func TestAnHeirThatComesDuringARunTakesOver(t *testing.T) {
	r := start(t)
	agents := r.Root("run", 2, service)
	job, began, goOn := r.enqueue(agents[0], "acme", onePerQueue), make(chan struct{}), make(chan struct{})
	begin := sync.OnceFunc(func() { close(began) })
	r.worker(r.onlyActs(), func(ctx context.Context, _ *river.Job[invoice]) error {
		begin()
		<-goOn
		return riverguard.Act(ctx, answer(guard.Result{}, nil))
	})
	<-began
	r.enqueue(agents[1], "acme", onePerQueue)
	r.StopCarrier(agents[0].Id)
	close(goOn)
	r.reaches(job, "state = 'completed' AND metadata #>> '{rootfence_carrier,parent}' = '"+agents[1].Id+"'")
}

func TestNoHeirTakesOverWhileTheFirstCallMayLand(t *testing.T) {
	r := start(t)
	agents := r.Root("run", 2, service)
	job := r.enqueue(agents[0], "acme", onePerQueue)
	r.enqueue(agents[1], "acme", onePerQueue)
	first := r.carrier(job).Id
	r.worker(r.onlyActs(), func(ctx context.Context, _ *river.Job[invoice]) error {
		return riverguard.Act(ctx, answer(guard.Result{}, errors.New("a timeout")))
	})
	r.reaches(job, snoozed)
	r.Until("the stop is pending", func() bool {
		_, err := r.Client.RevokeCarrier(r.Ctx,
			&apiv1.RevokeCarrierRequest{Carrier: agents[0].Id, Reason: "test", WaitMs: new(uint32(500))})
		return reason.Of(err) == reason.Pending
	})
	r.reaches(job, "(metadata ->> 'snoozes')::int >= 4 + "+r.field(job, "metadata ->> 'snoozes'"))
	if now := r.carrier(job).Id; now != first {
		t.Fatalf("the job has passed from %s to %s", first, now)
	}
}

func TestAFollowUpWithoutACarrierEndsWithItsRoot(t *testing.T) {
	r := start(t)
	parent, acted, goOn := r.enqueue(r.agent("run"), "acme", nil), make(chan struct{}), make(chan struct{})
	r.plainWorker(func(ctx context.Context, _ *river.Job[invoice]) error {
		r.Must(riverguard.Act(ctx, answer(guard.Result{}, nil)))
		close(acted)
		<-goOn
		next := riverguard.WithParent(ctx, riverguard.Token(ctx), "mail")
		_, err := river.ClientFromContext[pgx.Tx](ctx).Insert(next, invoice{"follow-up"}, onePerQueue)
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

func (r *rig) onlyActs() *riverguard.Fence {
	g := r.Client.Guard(service)
	r.Cleanup(func() { r.Must(g.Close(context.Background())) })
	return &riverguard.Fence{Client: r.Client, Service: service, Guard: g, OnlyAct: []string{"invoice"}}
}
