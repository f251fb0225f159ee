//go:build integration

package river

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/riverqueue/river"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/guard/riverguard"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
)

func TestARevokeCancelsJobsAndCallbacksAndSparesReboundOnes(t *testing.T) {
	r := start(t)
	agent, soon := r.agent("run"), &river.InsertOpts{ScheduledAt: time.Now().Add(time.Second)}
	r.agent("heir")
	doomed := []int64{r.enqueue(agent, "job", nil), r.enqueue(agent, "callback", soon)}
	spared := map[int64]string{r.enqueue(agent, "rebound job", nil): "", r.enqueue(agent, "rebound callback", soon): ""}
	for job := range spared {
		spared[job] = r.field(job, "metadata -> 'rootfence_carrier'")
		r.Must(r.Rebind(r.carrier(job), "heir"))
	}
	r.Acknowledge("run")
	r.plainWorker(succeed)
	for _, job := range doomed {
		r.reaches(job, cancelledAsRevoked)
		r.Certified("run", r.carrier(job), certificate.Rejected, 0)
	}
	for job, carrier := range spared {
		r.reaches(job, "state = 'completed' AND attempt = 1 AND metadata #>> '{rootfence_receipt,root}' = 'heir'")
		r.pg.Want(carrier, "SELECT metadata -> 'rootfence_carrier' FROM river_job WHERE id = $1", job)
		r.Certified("run", r.carrier(job), certificate.Rebound, 0)
	}
	r.ran(2)
	if kind := r.Certificate("run").Carriers[2].Kind; kind != "callback" {
		t.Errorf("a scheduled job is a %s", kind)
	}
}

func TestAStaleViewSnoozesWithoutSpendingAnAttempt(t *testing.T) {
	r := start(t)
	agent := r.agent("run")
	job := r.enqueue(agent, "acme", &river.InsertOpts{MaxAttempts: 1})
	probe := r.Client.Guard(service)
	defer probe.Close(r.Ctx)
	r.Each(r.Cluster.Pause, r.Nodes("authority")...)
	r.Until("the view is stale", func() bool {
		_, err := probe.Do(
			r.Ctx,
			guard.Effect{Token: agent.Token, Key: "probe"},
			answer(guard.Result{}, guard.NotDone(errors.New("only asking"))),
		)
		return errors.Is(err, reason.StaleView)
	})
	r.plainWorker(succeed)
	r.reaches(job, snoozed)
	r.ran(0)
	r.Each(r.Cluster.Resume, r.Nodes("authority")...)
	r.reaches(job, "state = 'completed' AND attempt = 1 AND errors IS NULL")
	r.ran(1)
}

func TestAJobReboundInMidEffectActsOnceUnderItsNewRoot(t *testing.T) {
	r := start(t)
	r.agent("heir")
	job, gate := r.enqueue(r.agent("run"), "acme", &river.InsertOpts{MaxAttempts: 1}), r.pg.Gate("invoices", "true")
	db := r.openDB()
	r.worker(&riverguard.Fence{Service: service, Guard: db.Guard(), OnlyAct: []string{"invoice"}}, issue(db))
	gate.Reached()
	r.Must(r.Rebind(r.carrier(job), "heir"))
	r.Acknowledge("run")
	gate.Open()
	r.reaches(job, "state = 'completed' AND errors IS NULL AND metadata #>> '{rootfence_receipt,root}' = 'heir'")
	r.pg.Want("1", "SELECT count(*) FROM invoices")
	r.Certified("run", r.carrier(job), certificate.Rebound, 0)
}

func TestAWholeWorkerReboundInMidEffectActsOnceUnderItsOldRoot(t *testing.T) {
	r := start(t)
	r.agent("heir")
	job, gate := r.enqueue(r.agent("run"), "acme", &river.InsertOpts{MaxAttempts: 1}), r.pg.Gate("invoices", "true")
	db := r.openDB()
	r.worker(&riverguard.Fence{Service: service, Guard: db.Guard()}, issue(db))
	gate.Reached()
	r.Must(r.Rebind(r.carrier(job), "heir"))
	r.Pending(fleet.Revocation("run"))
	gate.Open()
	r.Acknowledge("run")
	r.pg.Want("1", "SELECT count(*) FROM invoices")
	r.Certified("run", r.carrier(job), certificate.Rebound, 1)
	r.reaches(job, "state = 'completed'")
	r.ran(1)
}

func issue(db *pgguard.DB) func(context.Context, *river.Job[invoice]) error {
	return func(ctx context.Context, job *river.Job[invoice]) error {
		return riverguard.Act(
			ctx,
			db.Transaction(pgx.TxOptions{}, func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
				_, err := tx.Exec(ctx, "INSERT INTO invoices (customer) VALUES ($1)", job.Args.Customer)
				return guard.Result{}, err
			}),
		)
	}
}

// firstRun is how a job's first run ends, and what follows. A later one succeeds.
type firstRun struct {
	first     func(context.Context) error
	job       string
	runs      int64
	bucket    certificate.Bucket
	committed uint64
}

var errBroke = errors.New("it broke")

func answers(result guard.Result, err error) func(context.Context) error {
	return func(ctx context.Context) error { return riverguard.Act(ctx, answer(result, err)) }
}

func swallowsAFailure(ctx context.Context) error {
	_ = riverguard.Act(ctx, answer(guard.Result{}, guard.NotDone(errBroke)))
	return nil
}

func TestTheAnswerOfActAloneDecidesAKindThatOnlyActs(t *testing.T) {
	const retried = "state = 'completed' AND attempt = 2"
	checkFirstRuns(start(t), []string{"invoice"}, map[string]firstRun{
		"a refusal": {answers(guard.Result{Kind: guard.Refusal, Status: 404}, nil),
			"state = 'cancelled' AND errors::text LIKE '%upstream refused%'", 1, certificate.AcceptedBeforeCut, 0},
		"send again": {answers(guard.Result{Kind: guard.SendAgain, Status: 429}, nil),
			retried, 2, certificate.AcceptedBeforeCut, 1},
		"a swallowed failure": {swallowsAFailure, retried, 2, certificate.AcceptedBeforeCut, 1},
		"finished": {answers(guard.Result{}, riverguard.Finished(errBroke)),
			retried, 2, certificate.Indeterminate, 1},
	})
}

func TestAWorkersAnswerDecidesTheJobAndThePermit(t *testing.T) {
	checkFirstRuns(start(t), nil, map[string]firstRun{
		"not done": {func(context.Context) error { return guard.NotDone(errBroke) },
			"state = 'completed' AND attempt = 2", 2, certificate.AcceptedBeforeCut, 1},
		"cancelled": {func(context.Context) error { return guard.NotDone(river.JobCancel(errBroke)) },
			"state = 'cancelled'", 1, certificate.Rejected, 0},
		"result lost": {
			func(context.Context) error { return guard.ResultLost(errBroke) },
			"state = 'cancelled' AND metadata #>> '{rootfence_receipt,outcome}' = 'unknown'",
			1,
			certificate.Indeterminate,
			0,
		},
		"an error after the effect": {func(ctx context.Context) error {
			return guard.NotDone(
				errors.Join(riverguard.Act(ctx, answer(guard.Result{ExternalRef: "sent"}, nil)), errBroke),
			)
		}, "state = 'cancelled' AND metadata #>> '{rootfence_receipt,externalRef}' = 'sent'",
			1, certificate.Indeterminate, 0},
		"a lost result after the effect": {func(ctx context.Context) error {
			return guard.ResultLost(errors.Join(riverguard.Act(ctx, answer(guard.Result{}, nil)), errBroke))
		}, "state = 'cancelled' AND errors::text LIKE '%it broke%'", 1, certificate.Indeterminate, 0},
		"a refusal": {answers(guard.Result{Kind: guard.Refusal, Status: 404}, nil),
			"state = 'cancelled' AND errors::text LIKE '%may have acted%'", 1, certificate.Indeterminate, 0},
		"send again": {answers(guard.Result{Kind: guard.SendAgain, Status: 429}, nil),
			"state = 'completed' AND attempt = 2", 2, certificate.Indeterminate, 1},
		"a swallowed failure": {swallowsAFailure,
			"state = 'completed' AND attempt = 2", 2, certificate.Indeterminate, 1},
		"a failure that the worker calls its only one": {func(ctx context.Context) error {
			return guard.NotDone(riverguard.Act(ctx, answer(guard.Result{}, guard.NotDone(errBroke))))
		}, "state = 'completed' AND attempt = 2", 2, certificate.AcceptedBeforeCut, 1},
		"two effects": {func(ctx context.Context) error {
			return riverguard.Finished(
				errors.Join(riverguard.Act(ctx, answer(guard.Result{}, nil)), riverguard.Act(ctx, nil)))
		}, "state = 'cancelled' AND errors::text LIKE '%called twice%'", 1, certificate.Indeterminate, 0},
	})
}

func checkFirstRuns(r *rig, onlyAct []string, cases map[string]firstRun) {
	agent, jobs, runs := r.agent("run"), map[string]int64{}, int64(0)
	for name := range cases {
		jobs[name] = r.enqueue(agent, name, nil)
	}
	r.worker(&riverguard.Fence{Service: service, Guard: r.openDB().Guard(), OnlyAct: onlyAct},
		func(ctx context.Context, job *river.Job[invoice]) error {
			if job.Attempt > 1 {
				return riverguard.Act(ctx, answer(guard.Result{}, nil))
			}
			return cases[job.Args.Customer].first(ctx)
		})
	for name, c := range cases {
		r.reaches(jobs[name], c.job)
		runs += c.runs
	}
	r.ran(runs)
	r.Acknowledge("run")
	for name, c := range cases {
		r.Certified("run", r.carrier(jobs[name]), c.bucket, c.committed)
	}
}

func TestACallThatMayStillLandWaitsForAnOperator(t *testing.T) {
	r := start(t)
	job := r.enqueue(r.agent("run"), "acme", nil)
	r.plainWorker(func(ctx context.Context, _ *river.Job[invoice]) error {
		return riverguard.Act(ctx, answer(guard.Result{}, errors.New("timeout")))
	})
	r.reaches(job, snoozed)
	r.Pending(fleet.Revocation("run"))
	for permit, err := range r.Client.Permits(r.Ctx, &apiv1.ListPermitsRequest{}) {
		r.Must(err)
		_, err = r.Client.AbandonPermits(
			r.Ctx,
			&apiv1.AbandonPermitsRequest{Permits: []string{permit.Permit}, Note: "nobody knows"},
		)
		r.Must(err)
	}
	r.reaches(job, "state = 'cancelled' AND metadata #>> '{rootfence_receipt,outcome}' = 'abandoned'")
	r.ran(1)
	r.Certified("run", r.carrier(job), certificate.Indeterminate, 0)
}

func TestACallbackThatAJobSchedulesEndsWithItsRoot(t *testing.T) {
	r := start(t)
	first := r.enqueue(r.agent("run"), "acme", nil)
	r.plainWorker(func(ctx context.Context, job *river.Job[invoice]) error {
		ctx = riverguard.WithParent(ctx, riverguard.Token(ctx), "next month")
		_, err := river.ClientFromContext[pgx.Tx](
			ctx,
		).Insert(ctx, job.Args, &river.InsertOpts{ScheduledAt: time.Now().AddDate(0, 1, 0)})
		return err
	})
	r.reaches(first, "state = 'completed'")
	r.Acknowledge("run")
	for _, job := range []int64{first, first + 1} {
		_, err := r.inserter.JobRetry(r.Ctx, job)
		r.Must(err)
	}
	r.reaches(first, "state = 'completed' AND attempt = 2")
	r.reaches(first+1, cancelledAsRevoked)
	r.ran(1)
	if c := r.Certified(
		"run",
		r.carrier(first+1),
		certificate.Rejected,
		0,
	); c.Carriers[2].Parent != r.carrier(
		first,
	).Id {
		t.Errorf("the manifest is %+v", c.Carriers)
	}
}
