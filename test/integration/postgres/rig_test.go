//go:build integration

// Package postgres tests pgguard and its example against a real server, on a running cluster.
package postgres

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/pgtest"
)

const service = "billing"

type rig struct {
	*fleet.Fleet
	pg *pgtest.Database
}

func start(t *testing.T, settings ...string) *rig {
	t.Parallel()
	return startAlone(t, settings...)
}

// startAlone is for a test that changes the environment.
func startAlone(t *testing.T, settings ...string) *rig {
	r := &rig{
		fleet.Start(t, local.Spec{Services: fleet.StandIns(service, "other"), Colocate: true}),
		pgtest.Start(t, settings...),
	}
	r.Must(pgguard.Migrate(r.Ctx, r.pg.Pool))
	r.pg.Exec("CREATE TABLE notes (body text PRIMARY KEY)")
	return r
}

func (r *rig) open(pool *pgxpool.Pool) *pgguard.DB { return r.openService(pool, service) }

func (r *rig) openService(pool *pgxpool.Pool, name string) *pgguard.DB {
	db, err := pgguard.Open(r.Ctx, pool, r.Client, name)
	r.Must(err)
	r.Cleanup(func() { r.Must(db.Close(context.Background())) })
	return db
}

// note is an effect that inserts the text, and has it as its result.
func note(text string) pgguard.Work {
	return func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
		_, err := tx.Exec(ctx, "INSERT INTO notes VALUES ($1)", text)
		return guard.Result{ExternalRef: text, Body: []byte(text)}, err
	}
}

// do makes an effect through the sink.
func (r *rig) do(
	db *pgguard.DB,
	carrier *apiv1.SpawnedCarrier,
	key string,
	work pgguard.Work,
) (*apiv1.CommitResponse, error) {
	return db.Do(r.Ctx, guard.Effect{Token: carrier.Token, Key: key}, pgx.TxOptions{}, work)
}

// act runs an attempt that the sink has not heard of, so that only the test resolves it.
func (r *rig) act(db *pgguard.DB, id string, work pgguard.Work) error {
	_, err := db.Transaction(pgx.TxOptions{}, work).Act(r.Ctx, guard.Attempt{ID: id}, nil)
	return err
}

func (r *rig) resolves(db *pgguard.DB, id string, want ident.Outcome) guard.Result {
	r.Helper()
	found, err := db.Resolve(r.Ctx, guard.Attempt{ID: id})
	r.Must(err)
	if found.Outcome != want {
		r.Fatalf("attempt %s resolves as %s, want %s", id, found.Outcome, want)
	}
	return found.Result
}

// background starts a call, and returns the function that waits for it.
func background(call func() error) func() error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	return func() error { return <-done }
}

// held wraps work so that it stays in its transaction afterwards. It closes reached, and goes on when released.
func held(work pgguard.Work, reached chan<- struct{}, release <-chan struct{}) pgguard.Work {
	return func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
		result, err := work(ctx, tx)
		close(reached)
		<-release
		return result, err
	}
}

// hold starts an attempt that stops after its work, and returns the function that lets it go on to its end.
func (r *rig) hold(db *pgguard.DB, id string, work pgguard.Work) (wake func() error) {
	reached := make(chan struct{})
	asleep, release := context.WithCancel(r.Ctx)
	wait := background(func() error { return r.act(db, id, held(work, reached, asleep.Done())) })
	<-reached
	return func() error {
		release()
		return wait()
	}
}
