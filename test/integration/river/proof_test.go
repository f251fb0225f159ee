//go:build integration

package river

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/riverqueue/river"
	"google.golang.org/grpc/status"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/riverguard"
	"github.com/rootfence/rootfence/test/fleet"
)

func TestNoUnmarkedEndOfAWorkerLetsTheRevokeGoOn(t *testing.T) {
	r := start(t)
	api := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.(http.Flusher).Flush()
		<-t.Context().Done()
	}))
	t.Cleanup(api.Close)
	gaveUp := errors.New("it gave up on a call")
	ends := map[string]func(context.Context) error{
		"body": func(ctx context.Context) error {
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, api.URL, nil)
			response, err := http.DefaultClient.Do(request)
			if err == nil {
				defer response.Body.Close()
				_, err = io.ReadAll(response.Body)
			}
			return fmt.Errorf("reading the answer: %w", err)
		},
		"grpc": func(ctx context.Context) error {
			<-ctx.Done()
			return fmt.Errorf("calling: %w", status.FromContextError(ctx.Err()).Err())
		},
		"text":          func(context.Context) error { return gaveUp },
		"joined":        func(context.Context) error { return errors.Join(guard.NotDone(gaveUp), gaveUp) },
		"cancel":        func(context.Context) error { return river.JobCancel(gaveUp) },
		"snooze":        func(context.Context) error { return river.JobSnooze(time.Hour) },
		"panic":         func(context.Context) error { panic("a bug") },
		"only-a-status": answers(guard.Result{Status: http.StatusAccepted}, nil),
		"unknown-kind":  answers(guard.Result{Kind: "later"}, nil),
		"after-act": func(ctx context.Context) error {
			return errors.Join(riverguard.Act(ctx, answer(guard.Result{}, nil)), gaveUp)
		},
		"after-a-failed-act": func(ctx context.Context) error {
			_ = riverguard.Act(ctx, answer(guard.Result{}, guard.NotDone(gaveUp)))
			return gaveUp
		},
	}
	jobs := map[string]int64{}
	for name := range ends {
		jobs[name] = r.enqueue(r.agent(name), name, &river.InsertOpts{MaxAttempts: 1})
	}
	r.jobTimeout = time.Second
	r.plainWorker(func(ctx context.Context, job *river.Job[invoice]) error { return ends[job.Args.Customer](ctx) })
	for name, job := range jobs {
		r.reaches(job, "attempted_at IS NOT NULL AND state <> 'running'")
		r.Pending(fleet.Revocation(name))
	}
}

func TestAWorkerThatHasStartedIsNeverRejected(t *testing.T) {
	r := start(t)
	db := r.openDB()
	revoked := r.enqueue(r.agent("revoked"), "revoked", nil)
	rolledBack := r.enqueue(r.agent("rolled-back"), "rolled back", &river.InsertOpts{MaxAttempts: 1})
	fenced, goOn := context.WithCancel(t.Context())
	r.worker(&riverguard.Fence{Service: service, Guard: db.Guard()},
		func(ctx context.Context, job *river.Job[invoice]) error {
			// Here the worker has sent mail.
			if job.ID == revoked {
				<-fenced.Done()
				return issue(db)(ctx, job)
			}
			return riverguard.Act(ctx, db.Transaction(pgx.TxOptions{},
				func(context.Context, pgx.Tx) (guard.Result, error) { return guard.Result{}, errors.New("no") }))
		})
	r.Until("both workers have started", func() bool { return r.runs.Load() == 2 })
	r.Pending(fleet.Revocation("revoked"))
	goOn()
	r.reaches(revoked, cancelledAsRevoked)
	r.reaches(rolledBack, "state = 'discarded'")
	for root, job := range map[string]int64{"revoked": revoked, "rolled-back": rolledBack} {
		r.Acknowledge(root)
		r.Certified(root, r.carrier(job), certificate.Indeterminate, 0)
	}
	r.pg.Want("0", "SELECT count(*) FROM invoices")
}

func TestARevokeWaitsForWhatAWorkerDoesAfterItsAct(t *testing.T) {
	r := start(t)
	db, job := r.openDB(), r.enqueue(r.agent("run"), "acme", nil)
	mailing, sent := context.WithCancel(t.Context())
	r.worker(&riverguard.Fence{Service: service, Guard: db.Guard()},
		func(ctx context.Context, job *river.Job[invoice]) error {
			err := issue(db)(ctx, job)
			<-mailing.Done()
			return err
		})
	r.pg.Await("1", "SELECT count(*) FROM invoices")
	r.Pending(fleet.Revocation("run"))
	sent()
	r.Acknowledge("run")
	r.Certified("run", r.carrier(job), certificate.AcceptedBeforeCut, 1)
}

func TestATwinDoesNotRepeatARunThatFailed(t *testing.T) {
	r := start(t)
	failure, agent := errors.New("it broke halfway"), r.agent("run")
	q := r.plainWorker(func(_ context.Context, job *river.Job[invoice]) error {
		if job.Args.Customer == "cancelled by its worker" {
			return river.JobCancel(failure)
		}
		if job.Args.Customer == "cancelled from outside" {
			return river.JobSnooze(time.Hour)
		}
		return failure
	})
	for name, attempts := range map[string]int{
		"cancelled by its worker": 5, "cancelled from outside": 5, "one attempt": 1,
	} {
		r.runs.Store(0)
		options := &river.InsertOpts{MaxAttempts: attempts}
		first := r.enqueue(agent, name, options)
		r.reaches(first, "attempted_at IS NOT NULL AND state <> 'running'")
		_, err := q.JobCancel(r.Ctx, first)
		r.Must(err)
		twin := r.enqueue(agent, name, options)
		r.reaches(twin, "attempted_at IS NOT NULL AND state <> 'running'")
		r.ran(1)
		r.reaches(twin, fmt.Sprintf("state = 'cancelled' AND errors::text LIKE '%%job %d%%'", first))
	}
}
