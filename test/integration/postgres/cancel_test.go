//go:build integration

package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
)

func TestAResolverThatMayNotCancelACommitWaitsForIt(t *testing.T) {
	r := start(t)
	r.pg.Exec(bookkeeping)
	r.pg.Exec(`CREATE ROLE stranger LOGIN PASSWORD 'app'; GRANT USAGE ON SCHEMA rootfence TO stranger;
		GRANT SELECT, INSERT, UPDATE, DELETE ON rootfence.attempts_v1 TO stranger`)
	holder, stranger := r.open(r.pg.Connect(nil)), r.open(r.pg.Connect(func(c *pgxpool.Config) {
		c.ConnConfig.User, c.ConnConfig.Password = "stranger", "app"
	}))
	blocker, err := r.pg.Pool.Begin(r.Ctx)
	r.Must(err)
	defer blocker.Rollback(r.Ctx) //nolint:errcheck // Only a failed test still has it open.
	_, err = blocker.Exec(r.Ctx, "SELECT pg_advisory_xact_lock(3)")
	r.Must(err)
	work := statements(nil, "INSERT INTO orders VALUES (3, 0)")
	booked := background(func() error { return r.act(holder, "a", work) })
	r.pg.Await("1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
	found, err := stranger.Resolve(r.Ctx, guard.Attempt{ID: "a"})
	if !strings.Contains(fmt.Sprint(err), "holder's role") {
		t.Errorf("the attempt is %q, with the error %v", found.Outcome, err)
	}
	r.Must(blocker.Rollback(r.Ctx))
	r.Must(booked())
	r.resolves(stranger, "a", ident.Committed)
}
