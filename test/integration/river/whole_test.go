//go:build integration

package river

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/riverqueue/river"
	"github.com/riverqueue/river/rivertype"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/riverguard"
	"github.com/rootfence/rootfence/test/fleet"
)

// awaitedPermit returns the permit that a job's run has left open, once the job has been snoozed for it.
// Snoozes for an outage may come before that run.
func (r *rig) awaitedPermit(job int64) string {
	r.Helper()
	var open *apiv1.ListPermitsResponse
	r.Until("the job's run has a permit", func() bool {
		if r.runs.Load() == 0 {
			return false
		}
		var err error
		if open, err = r.Client.ListPermits(r.Ctx, &apiv1.ListPermitsRequest{Service: service}); !fleet.Passing(err) {
			r.Must(err)
		}
		return len(open.GetPermits()) > 0
	})
	const snoozes = "coalesce((metadata ->> 'snoozes')::int, 0)"
	r.reaches(job, snoozes+" >= 2 + "+r.field(job, snoozes+"::text"))
	return open.Permits[0].Permit
}

// inSteps is a worker whose second step ends with the error.
func inSteps(stepErr, workErr error) func(context.Context) error {
	return func(ctx context.Context) error {
		river.ResumableStep(ctx, "pay", nil, func(context.Context) error { return nil })
		river.ResumableStep(ctx, "ship", nil, func(context.Context) error { return stepErr })
		return workErr
	}
}

func TestAStepThatGaveUpOnACallHoldsTheRevoke(t *testing.T) {
	r := start(t)
	ends := map[string]func(context.Context) error{
		"nil-after-it":      inSteps(errBroke, nil),
		"not-done-after-it": inSteps(errBroke, guard.NotDone(errBroke)),
	}
	jobs := map[string]int64{}
	for name := range ends {
		jobs[name] = r.enqueue(r.agent(name), name, &river.InsertOpts{MaxAttempts: 1})
	}
	r.plainWorker(func(ctx context.Context, job *river.Job[invoice]) error { return ends[job.Args.Customer](ctx) })
	for name, job := range jobs {
		r.reaches(job, "state = 'discarded'")
		r.Pending(fleet.Revocation(name))
	}
}

func TestAJobResumesAtItsFailedStepAndThenNeverRunsAgain(t *testing.T) {
	r := start(t)
	job := r.enqueue(r.agent("run"), "acme", nil)
	var paid, shipped atomic.Int64
	q := r.plainWorker(func(ctx context.Context, job *river.Job[invoice]) error {
		river.ResumableStep(ctx, "pay", nil, func(context.Context) error { paid.Add(1); return nil })
		river.ResumableStep(ctx, "ship", nil, func(context.Context) error {
			if job.Attempt == 1 {
				return guard.NotDone(errBroke)
			}
			shipped.Add(1)
			return nil
		})
		return nil
	})
	r.reaches(job, "state = 'completed' AND attempt = 2")
	_, err := q.JobRetry(r.Ctx, job)
	r.Must(err)
	r.reaches(job, "state = 'completed' AND attempt = 3")
	if paid.Load() != 1 || shipped.Load() != 1 {
		t.Errorf("it paid %d times, and shipped %d times", paid.Load(), shipped.Load())
	}
	r.Acknowledge("run")
	r.Certified("run", r.carrier(job), certificate.Indeterminate, 1)
}

// layered is a worker with middleware of its own.
type layered struct {
	river.Worker[invoice]
	around river.WorkerMiddlewareFunc
}

func (w layered) Middleware(*rivertype.JobRow) []rivertype.WorkerMiddleware {
	return []rivertype.WorkerMiddleware{w.around}
}

func (r *rig) startFenced(worker river.Worker[invoice]) {
	startWorker(r.T, r.pg.Pool, worker, &river.Config{}, &riverguard.Fence{Service: service, Guard: r.openDB().Guard()})
}

func TestAWorkersOwnMiddlewareRunsUnderThePermit(t *testing.T) {
	r := start(t)
	queued, running := r.enqueue(r.agent("queued"), "acme", nil), r.enqueue(r.agent("running"), "globex", nil)
	r.Acknowledge("queued")
	committing, commit := context.WithCancel(t.Context())
	r.startFenced(layered{
		river.WorkFunc(succeed),
		func(ctx context.Context, _ *rivertype.JobRow, work func(context.Context) error) error {
			err := work(ctx)
			r.runs.Add(1)
			<-committing.Done()
			return err
		},
	})
	r.reaches(queued, cancelledAsRevoked)
	r.Until("the work is done", func() bool { return r.runs.Load() > 0 })
	r.Pending(fleet.Revocation("running"))
	commit()
	r.Acknowledge("running")
	r.ran(1)
	r.Certified("running", r.carrier(running), certificate.AcceptedBeforeCut, 1)
}

func TestAStepWhoseActWasNotDoneRunsAgain(t *testing.T) {
	for name, c := range map[string]struct {
		onlyAct []string
		status  int
	}{
		"turned away":                {[]string{"invoice"}, 429},
		"failed":                     {nil, 503},
		"accepted, and then dropped": {nil, 202},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t)
			job := r.enqueue(r.agent("run"), "acme", nil)
			var asked, shippedUnpaid atomic.Int64
			pay := guard.Func(func(context.Context, guard.Attempt, []byte) (guard.Result, error) {
				if asked.Add(1) == 1 {
					return guard.Result{Status: c.status}, nil
				}
				return guard.Result{Status: 201}, nil
			})
			fence := &riverguard.Fence{Service: service, Guard: r.openDB().Guard(), OnlyAct: c.onlyAct}
			r.worker(fence, func(ctx context.Context, _ *river.Job[invoice]) error {
				river.ResumableStep(ctx, "pay", nil, func(ctx context.Context) error {
					return riverguard.Act(ctx, pay)
				})
				river.ResumableStep(ctx, "ship", nil, func(context.Context) error {
					if asked.Load() == 1 && c.status != 202 {
						shippedUnpaid.Add(1)
					}
					return nil
				})
				return nil
			})
			if c.onlyAct == nil {
				permit := r.awaitedPermit(job)
				_, err := r.Client.SettlePermit(r.Ctx, &apiv1.SettlePermitRequest{
					Permit: permit, Outcome: "failed", Note: "the bank has not paid",
				})
				r.Must(err)
			}
			r.reaches(job, "state = 'completed'")
			if asked.Load() != 2 || shippedUnpaid.Load() != 0 {
				t.Errorf("it asked to pay %d times, and shipped %d times unpaid", asked.Load(), shippedUnpaid.Load())
			}
		})
	}
}

func TestAKindThatOnlyActsDoesNotStartAfterTheRevoke(t *testing.T) {
	r := start(t)
	db, agent := r.openDB(), r.agent("run")
	done := r.enqueue(agent, "acme", nil)
	later := r.enqueue(agent, "globex", &river.InsertOpts{ScheduledAt: time.Now().Add(time.Hour)})
	q := r.worker(&riverguard.Fence{Service: service, Guard: db.Guard(), OnlyAct: []string{"invoice"}}, issue(db))
	r.reaches(done, "state = 'completed'")
	r.Acknowledge("run")
	for _, job := range []int64{done, later} {
		_, err := q.JobRetry(r.Ctx, job)
		r.Must(err)
	}
	r.reaches(done, "state = 'completed' AND attempt = 2")
	r.reaches(later, cancelledAsRevoked)
	r.ran(1)
}

func TestADeclaredStatusDoesNotUndoWhatTheRestOfAWorkerDid(t *testing.T) {
	r := start(t)
	_, err := r.Client.Cluster(client.Options{}).Declare(r.Ctx, &apiv1.DeclareRequest{
		Service: service, Declarations: &apiv1.Declarations{NotProcessedStatuses: []int32{503}},
	})
	r.Must(err)
	job := r.enqueue(r.agent("run"), "acme", &river.InsertOpts{MaxAttempts: 1})
	r.plainWorker(func(ctx context.Context, _ *river.Job[invoice]) error {
		// Here the worker has sent mail.
		return riverguard.Act(ctx, answer(guard.Result{Status: 503}, nil))
	})
	r.reaches(job, "state = 'discarded'")
	r.Acknowledge("run")
	r.Certified("run", r.carrier(job), certificate.Indeterminate, 0)
}

func TestARepeatedInsertIsATwinWheneverItIsScheduledFor(t *testing.T) {
	r := start(t)
	agent := r.agent("run")
	first := r.enqueue(agent, "acme", &river.InsertOpts{ScheduledAt: time.Now().Add(time.Hour)})
	again, err := r.inserter.InsertMany(riverguard.WithParent(r.Ctx, agent.Token, "order"),
		[]river.InsertManyParams{{Args: invoice{"globex"}}, {Args: invoice{"acme"}}, {Args: invoice{"initech"}}})
	r.Must(err)
	if got, want := r.carrier(again[1].Job.ID).Id, r.carrier(first).Id; got != want {
		t.Errorf("the twins have the carriers %s and %s", want, got)
	}
}

// laterInvoice is an invoice of a release in which its field has another type.
type laterInvoice struct {
	Customer int `json:"customer"`
}

func (laterInvoice) Kind() string { return "invoice" }

func TestAJobWhoseArgumentsCannotBeReadHoldsNoRevoke(t *testing.T) {
	r := start(t)
	inserted, err := r.inserter.Insert(riverguard.WithParent(r.Ctx, r.agent("run").Token, "order"), laterInvoice{17},
		&river.InsertOpts{MaxAttempts: 2})
	r.Must(err)
	r.plainWorker(succeed)
	r.reaches(inserted.Job.ID, "state = 'discarded' AND errors::text LIKE '%cannot unmarshal%'")
	r.Acknowledge("run")
	r.ran(0)
}

func TestAJobDoesNotCompleteWithoutTheRestOfItsWorker(t *testing.T) {
	inOrder := func(ctx context.Context, pay, ship func(context.Context) error) error {
		if err := pay(ctx); err != nil {
			return err
		}
		return ship(ctx)
	}
	inSteps := func(ctx context.Context, pay, ship func(context.Context) error) error {
		river.ResumableStep(ctx, "pay", nil, pay)
		river.ResumableStep(ctx, "ship", nil, ship)
		return nil
	}
	failFirst := func(_ context.Context, _, _ func(context.Context) error) error { return errBroke }
	const cancelled = "state = 'cancelled' AND errors::text LIKE '%rest of its worker%'"
	for name, c := range map[string]struct {
		work    func(ctx context.Context, pay, ship func(context.Context) error) error
		bank    guard.Upstream
		shipErr error
		want    string
	}{
		"no answer":                    {inOrder, answer(guard.Result{}, errBroke), nil, cancelled},
		"503":                          {inOrder, answer(guard.Result{Status: 503}, nil), nil, cancelled},
		"503 in a step":                {inSteps, answer(guard.Result{Status: 503}, nil), nil, cancelled},
		"the rest failed":              {inOrder, answer(guard.Result{}, nil), errBroke, cancelled},
		"the worker failed before Act": {failFirst, nil, nil, cancelled},
		"202":                          {inOrder, answer(guard.Result{Status: 202}, nil), nil, "state = 'completed'"},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t)
			job := r.enqueue(r.agent("run"), "acme", nil)
			r.plainWorker(func(ctx context.Context, _ *river.Job[invoice]) error {
				return c.work(ctx, func(ctx context.Context) error { return riverguard.Act(ctx, c.bank) },
					func(context.Context) error { return c.shipErr })
			})
			permit := r.awaitedPermit(job)
			_, err := r.Client.SettlePermit(r.Ctx, &apiv1.SettlePermitRequest{
				Permit: permit, Outcome: "committed", ExternalRef: "payment 7", Note: "it was paid",
			})
			r.Must(err)
			r.reaches(job, "finalized_at IS NOT NULL")
			r.pg.Want("true", "SELECT ("+c.want+")::text FROM river_job WHERE id = $1", job)
			r.ran(1)
		})
	}
}
