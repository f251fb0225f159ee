//go:build integration

package river

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivertype"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/riverguard"
	"github.com/rootfence/rootfence/test/fleet"
)

// counting is middleware that counts as a run.
func (r *rig) counting(ctx context.Context, _ *rivertype.JobRow, work func(context.Context) error) error {
	r.runs.Add(1)
	return work(ctx)
}

func TestNoMiddlewareRunsForARevokedJob(t *testing.T) {
	r := start(t)
	revoked := r.enqueue(r.agent("revoked"), "acme", nil)
	r.Acknowledge("revoked")
	counting := river.WorkerMiddlewareFunc(r.counting)
	config := &river.Config{Plugins: []rivertype.Plugin{counting}, Middleware: []rivertype.Middleware{counting}}
	startWorker(t, r.pg.Pool, layered{river.WorkFunc(succeed), counting}, config,
		&riverguard.Fence{Service: service, Guard: r.openDB().Guard()})
	r.reaches(revoked, cancelledAsRevoked)
	r.ran(0)
	r.reaches(r.enqueue(r.agent("live"), "acme", nil), "state = 'completed'")
	r.ran(3)
}

// patient is a worker with a NextRetry of its own.
type patient struct {
	river.Worker[invoice]
	nextRetry func() time.Time
}

func (w patient) NextRetry(*river.Job[invoice]) time.Time { return w.nextRetry() }

func TestAWorkersNextRetryRunsUnderThePermit(t *testing.T) {
	r := start(t)
	job := r.enqueue(r.agent("run"), "acme", nil)
	planning, plan := context.WithCancel(t.Context())
	r.startFenced(patient{
		river.WorkFunc(func(context.Context, *river.Job[invoice]) error { return guard.NotDone(errBroke) }),
		func() time.Time {
			r.runs.Add(1)
			<-planning.Done()
			return time.Now().Add(1000 * time.Hour)
		},
	})
	r.Until("the worker plans its retry", func() bool { return r.runs.Load() > 0 })
	r.Pending(fleet.Revocation("run"))
	plan()
	r.Acknowledge("run")
	r.reaches(job, "state = 'retryable' AND scheduled_at > now() + interval '900 hours'")
	r.ran(1)
}

type (
	reporter struct{ river.ErrorHandler }
	backoff  struct{ river.ClientRetryPolicy }
)

func TestCodeThatRiverRunsOutsideTheFenceIsRefused(t *testing.T) {
	t.Parallel()
	stuck := func(context.Context, river.JobStuckHandlerParams) (_ river.JobStuckHandlerResult) { return }
	for field, config := range map[string]*river.Config{
		"ErrorHandler": {ErrorHandler: reporter{}}, "RetryPolicy": {RetryPolicy: backoff{}},
		"JobStuckHandler": {JobStuckHandler: stuck}, "Workers": {Workers: river.NewWorkers()},
	} {
		_, err := riverguard.NewClient(riverpgxv5.New(nil), config, nil, &riverguard.Fence{Service: service})
		if err == nil || !strings.Contains(err.Error(), "Config."+field) {
			t.Errorf("a client with its own %s got %v", field, err)
		}
		_, err = riverguard.NewClient(riverpgxv5.New(nil), config, nil,
			&riverguard.Fence{Service: service, HandlersHaveNoEffects: true})
		if (err != nil) != (field == "Workers") {
			t.Errorf("on its owner's word, a client with its own %s got %v", field, err)
		}
	}
	if _, err := riverguard.NewClient(riverpgxv5.New(nil), &river.Config{}, nil); err == nil {
		t.Error("a client with no fence was made")
	}
}

func TestAJobHasTheOneFenceThatDoesNotExemptIt(t *testing.T) {
	invoices := []string{"invoice"}
	for name, c := range map[string]struct {
		first, second []string
		want          string
		runs          int64
	}{
		"the second fences it": {invoices, nil, cancelledAsRevoked, 0},
		"both exempt it":       {invoices, invoices, "state = 'completed'", 1},
		"both take it":         {nil, nil, "state = 'discarded' AND errors::text LIKE '%both take%'", 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t)
			job := r.enqueue(r.agent("run"), "acme", &river.InsertOpts{MaxAttempts: 1})
			r.Acknowledge("run")
			startWorker(t, r.pg.Pool, layered{river.WorkFunc(succeed), r.counting}, &river.Config{},
				&riverguard.Fence{Service: "mail", Exempt: c.first},
				&riverguard.Fence{Service: service, Guard: r.openDB().Guard(), Exempt: c.second})
			r.reaches(job, c.want)
			r.ran(c.runs)
		})
	}
}
