//go:build integration

package river

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/riverqueue/river"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/riverguard"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
)

func TestAWorkerThatNeverCallsActIsNotVoidedByTheDatabasesResolver(t *testing.T) {
	r := start(t)
	db, gate := r.openDB(), r.pg.Gate("invoices", "true")
	agent := r.agent("run")
	mail := r.enqueue(agent, "mail", nil)
	running, release := make(chan struct{}), make(chan struct{})
	m := &riverguard.Fence{Service: service, Guard: db.Guard()}
	r.worker(m,
		func(ctx context.Context, job *river.Job[invoice]) error {
			if job.ID != mail {
				return issue(db)(ctx, job)
			}
			// The next job's kind only acts.
			m.OnlyAct = []string{"invoice"}
			close(running)
			select {
			case <-release:
			case <-t.Context().Done():
			}
			return nil
		})
	<-running
	transaction := r.enqueue(agent, "transaction", nil)
	gate.Reached()

	r.Pending(fleet.Revocation("run"))
	// The resolver has been at work, and has voided the transaction alone.
	r.pg.Await("1", "SELECT count(*) FROM rootfence.attempts_v1 WHERE service <> ''")
	r.Pending(fleet.Revocation("run"))
	close(release)
	r.Acknowledge("run")
	gate.Open()
	r.reaches(mail, "state = 'completed'")
	r.reaches(transaction, cancelledAsRevoked)
	r.Certified("run", r.carrier(mail), certificate.AcceptedBeforeCut, 1)
	r.Certified("run", r.carrier(transaction), certificate.Rejected, 0)
	r.pg.Want("0", "SELECT count(*) FROM invoices")
}

// keysOf returns the key and the outcome of each acceptance of a job's carrier.
func (r *rig) keysOf(job int64) (rows []string) {
	carrier := r.carrier(job).Id
	for row, err := range r.Client.Acceptances(r.Ctx, fleet.First("run")) {
		r.Must(err)
		if row.Carrier == carrier {
			rows = append(rows, row.Key+" "+row.Outcome)
		}
	}
	return rows
}

// snoozedAgain holds once a job has been delivered after its first run, even if that was snoozed too.
const snoozedAgain = "(metadata ->> 'snoozes')::int >= 2"

func TestAWorkerThatFailsRunsAgainUnderItsNextKey(t *testing.T) {
	r := start(t)
	nobody := "http://" + localtest.Address(t)
	firstRuns := map[string]func(context.Context) error{
		"error":    func(context.Context) error { return errors.New("it broke") },
		"snooze":   func(context.Context) error { return river.JobSnooze(0) },
		"panic":    func(context.Context) error { panic("a bug") },
		"finished": func(context.Context) error { return riverguard.Finished(errors.New("it broke")) },
		"timeout": func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		},
		"nobody listens": func(ctx context.Context) error { return post(ctx, nobody) },
		"snooze in Act": func(ctx context.Context) error {
			return riverguard.Act(ctx, answer(guard.Result{}, riverguard.Finished(river.JobSnooze(0))))
		},
	}
	agent, jobs := r.agent("run"), map[string]int64{}
	for name := range firstRuns {
		jobs[name] = r.enqueue(agent, name, nil)
	}
	var begun sync.Map
	r.jobTimeout = time.Second
	r.plainWorker(func(ctx context.Context, job *river.Job[invoice]) error {
		if _, again := begun.LoadOrStore(job.ID, true); again {
			return nil
		}
		return firstRuns[job.Args.Customer](ctx)
	})
	isMarked := func(name string) bool { return name == "finished" || name == "snooze in Act" }
	for name, job := range jobs {
		if isMarked(name) {
			r.reaches(job, "state = 'completed'")
		} else {
			r.reaches(job, snoozedAgain)
		}
	}
	r.ran(int64(len(jobs)) + 2)
	holding := map[string]bool{}
	for permit, err := range r.Client.Permits(r.Ctx, &apiv1.ListPermitsRequest{Root: "run"}) {
		r.Must(err)
		holding[permit.Carrier] = true
	}
	for name, job := range jobs {
		if marked := isMarked(name); holding[r.carrier(job).Id] == marked {
			t.Errorf("%s: its permit is open: %t", name, marked)
		}
	}
	r.declareATime()
	for name, job := range jobs {
		r.reaches(job, "state = 'completed'")
		// A twin knows nothing of the used keys, and must find the same success.
		twin := r.enqueue(agent, name, nil)
		r.reaches(twin, "state = 'completed' AND "+receiptID+" = '"+r.field(job, receiptID)+"'")
	}
	r.ran(2 * int64(len(jobs)))
	r.Acknowledge("run")
	for name, job := range jobs {
		r.Certified("run", r.carrier(job), certificate.Indeterminate, 1)
		if got := r.keysOf(job); !slices.Equal(slices.Sorted(slices.Values(got)),
			[]string{"work unknown", "work#2 committed"}) {
			t.Errorf("%s: the ledger has %q", name, got)
		}
	}
}

// declareATime ends the permits that workers have left open.
func (r *rig) declareATime() {
	_, err := r.Client.Cluster(client.Options{}).Declare(r.Ctx,
		&apiv1.DeclareRequest{Service: service, Declarations: &apiv1.Declarations{FinishedWithinMs: 100}})
	r.Must(err)
}

func post(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return fmt.Errorf("sending the invoice: %w", err)
	}
	return response.Body.Close()
}

func TestAWorkerWhoseRequestMayStillLandDoesNotRunAgainAndHoldsTheRevoke(t *testing.T) {
	r := start(t)
	waiting, giveUp := context.WithCancel(r.Ctx)
	api := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		giveUp()
		<-t.Context().Done()
	}))
	t.Cleanup(api.Close)
	job := r.enqueue(r.agent("run"), "acme", nil)
	r.plainWorker(func(_ context.Context, job *river.Job[invoice]) error {
		if job.Attempt > 1 {
			return nil
		}
		return post(waiting, api.URL)
	})
	r.reaches(job, snoozedAgain)
	r.ran(1)
	r.Pending(fleet.Revocation("run"))

	// A twin would find the first key free, and act once more.
	open, err := r.Client.ListPermits(r.Ctx, &apiv1.ListPermitsRequest{Root: "run"})
	r.Must(err)
	_, err = r.Client.SettlePermit(r.Ctx,
		&apiv1.SettlePermitRequest{Permit: open.Permits[0].AttemptId, Outcome: "failed", Note: "it is in no log"})
	if !errors.Is(err, reason.Invalid) || !strings.Contains(err.Error(), "amend") {
		t.Errorf("freeing the first key gave %v", err)
	}

	r.declareATime()
	r.Acknowledge("run")
	r.reaches(job, cancelledAsRevoked)
	r.ran(1)
	r.Certified("run", r.carrier(job), certificate.Indeterminate, 0)
}

func TestACancelledWorkerHoldsNoRevokeAndCanBeRetriedUntilThen(t *testing.T) {
	r := start(t)
	job := r.enqueue(r.agent("run"), "acme", nil)
	q := r.plainWorker(func(ctx context.Context, _ *river.Job[invoice]) error {
		<-ctx.Done()
		return riverguard.Finished(ctx.Err())
	})
	for run := range int64(2) {
		r.Until("the worker runs", func() bool { return r.runs.Load() > run })
		_, err := q.JobCancel(r.Ctx, job)
		r.Must(err)
		r.reaches(job, "state = 'cancelled'")
		if run == 1 {
			r.Acknowledge("run")
		}
		_, err = q.JobRetry(r.Ctx, job)
		r.Must(err)
	}
	r.reaches(job, cancelledAsRevoked)
	r.ran(2)
	r.Certified("run", r.carrier(job), certificate.Indeterminate, 0)
}

func TestCopiedMetadataDoesNotSkipAnotherCarriersKeys(t *testing.T) {
	r := start(t)
	agent := r.agent("run")
	first := r.enqueue(agent, "acme", &river.InsertOpts{Metadata: []byte(`{"rootfence_used_keys": 3}`)})
	twin := r.enqueue(agent, "acme", nil)
	r.plainWorker(succeed)
	r.reaches(first, "state = 'completed'")
	r.reaches(twin, "state = 'completed'")
	r.ran(1)
}

func TestAKindThatOnlyActsHoldsNoPermitBeforeAct(t *testing.T) {
	r := start(t)
	db := r.openDB()
	job := r.enqueue(r.agent("run"), "acme", nil)
	r.worker(&riverguard.Fence{Service: service, Guard: db.Guard(), OnlyAct: []string{"invoice"}},
		func(ctx context.Context, job *river.Job[invoice]) error {
			if _, err := r.Client.RevokeAndWait(ctx, fleet.Revocation("run")); err != nil {
				return err
			}
			return issue(db)(ctx, job)
		})
	r.reaches(job, cancelledAsRevoked+" AND attempt = 1")
	r.ran(1)
	r.pg.Want("0", "SELECT count(*) FROM invoices")
	r.Certified("run", r.carrier(job), certificate.Rejected, 0)
}
