//go:build integration

package river

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/riverqueue/river"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/guard/riverguard"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/guides"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/test/pgtest"
)

const (
	onlyActWorker = "github.com/rootfence/rootfence/examples/river"
	defaultWorker = "github.com/rootfence/rootfence/test/integration/river/worker"
)

func (r *rig) process() *pgtest.Program {
	program := r.pg.Run(r.Cluster, cmp.Or(r.program, onlyActWorker), "work")
	program.Printed("working")
	return program
}

// inMidEffect strikes a worker whose transaction has just inserted into a table, and leaves another worker running.
func (r *rig) inMidEffect(table, condition string, strike func(*pgtest.Program)) (job int64, worker *pgtest.Program) {
	gate := r.pg.Gate(table, condition)
	job, worker = r.enqueue(r.agent("run"), "acme", nil), r.process()
	gate.Reached()
	r.process()
	strike(worker)
	gate.Open()
	return job, worker
}

func TestAJobWhoseWorkerDiedAfterActingGetsItsFirstReceipt(t *testing.T) {
	r := start(t)
	job, _ := r.inMidEffect("rootfence.attempts_v1", "NEW.committed", (*pgtest.Program).Kill)
	r.Acknowledge("run")
	r.Certified("run", r.carrier(job), certificate.AcceptedBeforeCut, 1)
	r.reaches(
		job,
		"state = 'completed' AND attempt = 2 AND metadata #>> '{rootfence_receipt,externalRef}' = 'invoice 1'",
	)
	for first, err := range r.Client.Acceptances(r.Ctx, fleet.First("run")) {
		r.Must(err)
		r.pg.Want(first.Id, "SELECT "+receiptID+" FROM river_job")
	}
	r.pg.Want("1", "SELECT count(*) FROM invoices")
}

func TestAJobWhoseWorkerDiedBeforeActingActsOnce(t *testing.T) {
	r := start(t)
	job, _ := r.inMidEffect("invoices", "true", (*pgtest.Program).Kill)
	r.reaches(job, "state = 'completed' AND attempt = 2")
	r.pg.Want("1", "SELECT count(*) FROM invoices")
	r.Acknowledge("run")
	r.Certified("run", r.carrier(job), certificate.AcceptedBeforeCut, 1)
}

func TestAStoppedWorkerIsFencedAndItsJobCancelled(t *testing.T) {
	r := start(t)
	job, worker := r.inMidEffect("invoices", "true", (*pgtest.Program).Pause)
	began := time.Now()
	r.Acknowledge("run")
	r.Logf("acknowledged in %v", time.Since(began).Round(time.Millisecond))
	r.Certified("run", r.carrier(job), certificate.Rejected, 0)
	worker.Resume()
	r.reaches(job, cancelledAsRevoked)
	r.pg.Await("0", "SELECT count(*) FROM pg_locks WHERE relation = 'invoices'::regclass")
	r.pg.Want("0", "SELECT count(*) FROM invoices")
}

// A worker that is not in OnlyAct may do anything after its transaction, so no resolver speaks for it.
func TestAStoppedWholeWorkerHoldsTheRevokeUntilItHasEnded(t *testing.T) {
	r := start(t)
	r.program = defaultWorker
	job, worker := r.inMidEffect("invoices", "true", (*pgtest.Program).Pause)
	r.Pending(fleet.Revocation("run"))
	r.pg.Want("0", "SELECT count(*) FROM rootfence.attempts_v1 WHERE service <> ''")
	worker.Resume()
	r.Acknowledge("run")
	r.pg.Want("1", "SELECT count(*) FROM invoices")
	r.Certified("run", r.carrier(job), certificate.AcceptedBeforeCut, 1)
	r.reaches(job, "state = 'completed'")
}

func TestAKilledWholeWorkerHoldsTheRevokeAndDoesNotActAgain(t *testing.T) {
	t.Parallel()
	for table, invoices := range map[string]string{"invoices": "0", "rootfence.attempts_v1": "1"} {
		t.Run(table, func(t *testing.T) {
			r := start(t)
			r.program = defaultWorker
			// The mark of the server's run is no part of the effect.
			job, _ := r.inMidEffect(table, "NEW.id::text NOT LIKE 'postgres/%'", (*pgtest.Program).Kill)
			r.reaches(job, snoozed)
			r.Pending(fleet.Revocation("run"))
			r.pg.Want(invoices, "SELECT count(*) FROM invoices")
			for permit, err := range r.Client.Permits(r.Ctx, &apiv1.ListPermitsRequest{Root: "run"}) {
				r.Must(err)
				must.Get(r.Client.SettlePermit(r.Ctx, &apiv1.SettlePermitRequest{
					Permit: permit.Permit, Outcome: "unknown", UpstreamFinished: true, Note: "the worker is dead",
				}))
			}
			r.Acknowledge("run")
			r.Certified("run", r.carrier(job), certificate.Indeterminate, 0)
			r.reaches(job, "state = 'cancelled'")
			r.pg.Want(invoices, "SELECT count(*) FROM invoices")
		})
	}
}

func TestAKilledWholeWorkersJobIsCancelledIfAPersonFindsItsEffect(t *testing.T) {
	r := start(t)
	r.program = defaultWorker
	job, _ := r.inMidEffect("rootfence.attempts_v1", "NEW.id::text NOT LIKE 'postgres/%'", (*pgtest.Program).Kill)
	r.reaches(job, snoozed)
	for permit, err := range r.Client.Permits(r.Ctx, &apiv1.ListPermitsRequest{Root: "run"}) {
		r.Must(err)
		must.Get(r.Client.SettlePermit(r.Ctx, &apiv1.SettlePermitRequest{
			Permit: permit.Permit, Outcome: "committed", ExternalRef: "invoice 1",
			UpstreamFinished: true, Note: "it is there",
		}))
	}
	r.reaches(job, "finalized_at IS NOT NULL")
	r.pg.Want("cancelled true", "SELECT state || ' ' || (errors::text LIKE '%rest of its worker%') FROM river_job")
	r.pg.Want("1", "SELECT count(*) FROM invoices")
}

func TestRevokesRaceABusyQueueWhileWorkersStopAndDie(t *testing.T) {
	r := start(t)
	const roots, each = 4, 500
	var jobs []river.InsertManyParams
	for root := range roots {
		jobs = jobs[:0]
		for n := range each {
			jobs = append(jobs, river.InsertManyParams{Args: invoice{fmt.Sprintf("run-%d/%d", root, n)}})
		}
		_, err := r.inserter.InsertMany(
			riverguard.WithParent(r.Ctx, r.agent(fmt.Sprint("run-", root)).Token, "batch"),
			jobs,
		)
		r.Must(err)
	}
	// River fetches in order of time, so this interleaves the roots.
	r.pg.Exec("UPDATE river_job SET scheduled_at = now() - (id % $1) * interval '1 ms'", each)
	stopped, killed := r.process(), r.process()
	const invoices = "SELECT count(*) FROM invoices WHERE customer LIKE $1 || '/%'"
	atAcknowledgement := map[string]string{}
	for i, strike := range []func(){func() {}, func() { stopped.Pause(); r.process() }, killed.Kill} {
		root := fmt.Sprint("run-", i)
		r.pg.Await("true", "SELECT count(*) > $1 FROM invoices", 100*(i+1))
		r.pg.Await("true", "SELECT count(*) > 0 FROM river_job WHERE state = 'running'")
		strike()
		r.Acknowledge(root)
		atAcknowledgement[root] = r.pg.Text(invoices, root)
	}
	stopped.Resume()
	r.pg.Await("0", "SELECT count(*) FROM river_job WHERE finalized_at IS NULL")
	r.Acknowledge("run-3")
	atAcknowledgement["run-3"] = fmt.Sprint(each)

	for root, count := range atAcknowledgement {
		r.pg.Want(count, invoices, root)
		accepted := uint64(0)
		for _, c := range r.Certificate(root).Carriers {
			accepted += c.Accepted
		}
		r.pg.Want(fmt.Sprint(accepted), invoices, root)
	}
	r.pg.Want(
		"0",
		`SELECT count(*) FROM river_job,
		LATERAL (SELECT count(*) FROM invoices WHERE customer = args ->> 'customer') AS issued
		WHERE NOT (state = 'completed' AND issued.count = 1 OR `+cancelledAsRevoked+` AND issued.count = 0)`,
	)
	t.Logf(
		"invoices: %v; jobs rescued: %s",
		atAcknowledgement,
		r.pg.Text("SELECT count(*) FROM river_job WHERE errors::text LIKE '%rescued%'"),
	)
}

func TestTheGuide(t *testing.T) {
	t.Parallel()
	guides.Run(t, "docs/guides/river.md", "DATABASE_URL="+pgtest.Start(t).URL)
}
