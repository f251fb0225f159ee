//go:build integration

package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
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

// signaller opens a DB whose role may cancel other sessions, and cannot see what they do.
func (r *rig) signaller() (holder, resolver *pgguard.DB) {
	r.pg.Exec(`CREATE ROLE app LOGIN PASSWORD 'app';
		CREATE ROLE signaller LOGIN PASSWORD 'app' IN ROLE pg_signal_backend;
		GRANT USAGE ON SCHEMA rootfence TO app, signaller; GRANT ALL ON notes, rootfence.attempts_v1 TO app, signaller`)
	as := func(role string) *pgguard.DB {
		return r.open(r.pg.Connect(func(c *pgxpool.Config) { c.ConnConfig.User, c.ConnConfig.Password = role, "app" }))
	}
	return as("app"), as("signaller")
}

func TestAResolverThatMayOnlySignalCancelsASlowCommit(t *testing.T) {
	r := start(t)
	r.pg.Exec(`CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql
			AS 'BEGIN PERFORM pg_sleep(3600); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()`)
	holder, resolver := r.signaller()
	ended := background(func() error { return r.act(holder, "a", statements(nil, "INSERT INTO notes VALUES ('a')")) })
	r.pg.Await("1", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	r.Until("the attempt is voided", func() bool {
		found, _ := resolver.Resolve(r.Ctx, guard.Attempt{ID: "a"})
		return found.Outcome == ident.Failed
	})
	if ended() == nil {
		t.Error("the holder reports success")
	}
}

// A resolver that cannot see the session goes by this lock to leave the wait alone.
func TestACommitThatWaitsForAStandbyShowsThatItsWorkHasEnded(t *testing.T) {
	r := start(t, "synchronous_commit=local", "synchronous_standby_names=absent")
	db := r.open(r.pg.Pool)
	ended := make(chan error, 1)
	go func() { ended <- r.act(db, "a", note("a")) }()
	r.pg.Await("1", `SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE wait_event = 'SyncRep' AND locktype = 'advisory' AND objsubid = 2 AND objid::bigint = 4294967295`)
	r.Until("the call has ended", func() bool {
		r.pg.Exec("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
		return len(ended) > 0
	})
}
