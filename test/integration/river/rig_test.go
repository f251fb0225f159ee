//go:build integration

// Package river tests riverguard and its example against River on a real server, on a running cluster.
package river

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivermigrate"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/guard/riverguard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/pgtest"
)

const service = "invoices"

// invoice is the example's job.
type invoice struct {
	Customer string `json:"customer"`
}

func (invoice) Kind() string { return "invoice" }

type queue = *river.Client[pgx.Tx]

type rig struct {
	*fleet.Fleet
	pg *pgtest.Database
	// inserter works no jobs.
	inserter queue
	// runs counts the calls of the workers in this process.
	runs atomic.Int64
	// jobTimeout is that of the workers started next. Zero means River's default.
	jobTimeout time.Duration
	// program is the package that process runs. The default is the example.
	program string
}

func start(t *testing.T) *rig {
	t.Parallel()
	r := &rig{Fleet: fleet.Start(t, local.Spec{Services: fleet.StandIns(service)}), pg: pgtest.Start(t)}
	r.Must(migrate(r.Ctx, r.pg.Pool))
	var err error
	r.inserter, err = riverguard.NewClient(riverpgxv5.New(r.pg.Pool), &river.Config{}, nil,
		&riverguard.Fence{Client: r.Client, Service: service})
	r.Must(err)
	return r
}

func migrate(ctx context.Context, pool *pgxpool.Pool) error {
	migrator, err := rivermigrate.New(riverpgxv5.New(pool), &rivermigrate.Config{Logger: slog.New(slog.DiscardHandler)})
	if err == nil {
		_, err = migrator.Migrate(ctx, rivermigrate.DirectionUp, nil)
	}
	if err == nil {
		_, err = pool.Exec(
			ctx,
			pgguard.Schema+"CREATE TABLE invoices (id bigserial PRIMARY KEY, customer text NOT NULL)",
		)
	}
	return err
}

// startWorker works invoices in this process until the test ends. With no fence it uses River alone.
func startWorker(
	t testing.TB, pool *pgxpool.Pool, worker river.Worker[invoice], config *river.Config, fences ...*riverguard.Fence,
) (q queue) {
	config.Logger = slog.New(slog.DiscardHandler)
	config.Queues = map[string]river.QueueConfig{river.QueueDefault: {MaxWorkers: 256}}
	config.FetchCooldown, config.FetchPollInterval = time.Millisecond, 50*time.Millisecond
	var err error
	if len(fences) == 0 {
		config.Workers = river.NewWorkers()
		river.AddWorker(config.Workers, worker)
		q, err = river.NewClient(riverpgxv5.New(pool), config)
	} else {
		workers := riverguard.NewWorkers()
		riverguard.AddWorker(workers, worker)
		q, err = riverguard.NewClient(riverpgxv5.New(pool), config, workers, fences...)
	}
	if err == nil {
		err = q.Start(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { <-q.Stopped() })
	return q
}

// openDB starts the resolver of pgguard.
func (r *rig) openDB() *pgguard.DB {
	db, err := pgguard.Open(r.Ctx, r.pg.Pool, r.Client, service)
	r.Must(err)
	r.Cleanup(func() { r.Must(db.Close(context.Background())) })
	return db
}

// plainWorker works jobs under a guard that has no resolver.
func (r *rig) plainWorker(work func(context.Context, *river.Job[invoice]) error, exempt ...string) queue {
	g := r.Client.Guard(service)
	r.Cleanup(func() { r.Must(g.Close(context.Background())) })
	return r.worker(&riverguard.Fence{Client: r.Client, Service: service, Guard: g, Exempt: exempt}, work)
}

func (r *rig) worker(m *riverguard.Fence, work func(context.Context, *river.Job[invoice]) error) queue {
	return startWorker(r.T, r.pg.Pool, river.WorkFunc(func(ctx context.Context, job *river.Job[invoice]) error {
		r.runs.Add(1)
		return work(ctx, job)
	}), &river.Config{JobTimeout: r.jobTimeout}, m)
}

func succeed(context.Context, *river.Job[invoice]) error { return nil }

// answer is an effect with a known end.
func answer(result guard.Result, err error) guard.Upstream {
	return guard.Func(func(context.Context, guard.Attempt, []byte) (guard.Result, error) { return result, err })
}

func (r *rig) agent(root string) *apiv1.SpawnedCarrier { return r.Root(root, 1, service)[0] }

// enqueue inserts the customer's invoice, and returns its job's id.
func (r *rig) enqueue(agent *apiv1.SpawnedCarrier, customer string, options *river.InsertOpts) int64 {
	r.Helper()
	inserted, err := r.inserter.Insert(riverguard.WithParent(r.Ctx, agent.Token, "order"), invoice{customer}, options)
	r.Must(err)
	return inserted.Job.ID
}

// field returns an SQL expression's value for a job.
func (r *rig) field(job int64, expression string) string {
	r.Helper()
	return r.pg.Text("SELECT "+expression+" FROM river_job WHERE id = $1", job)
}

// reaches waits until an SQL condition holds for a job.
func (r *rig) reaches(job int64, condition string) {
	r.Helper()
	r.pg.Await(
		"true",
		"SELECT CASE WHEN "+condition+" THEN 'true' ELSE river_job::text END FROM river_job WHERE id = $1",
		job,
	)
}

func (r *rig) carrier(job int64) *apiv1.SpawnedCarrier {
	return &apiv1.SpawnedCarrier{Id: r.field(job, "metadata #>> '{rootfence_carrier,id}'")}
}

func (r *rig) ran(want int64) {
	r.Helper()
	if got := r.runs.Load(); got != want {
		r.Fatalf("workers ran %d times, want %d", got, want)
	}
}

const (
	cancelledAsRevoked = "state = 'cancelled' AND errors[cardinality(errors)] ->> 'error' LIKE '%REVOKED%'"
	receiptID          = "metadata #>> '{rootfence_receipt,id}'"
	snoozed            = "(metadata ->> 'snoozes')::int >= 2"
)
