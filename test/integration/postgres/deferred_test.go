//go:build integration

package postgres

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
)

// deferredOn returns SQL that runs the statements at COMMIT, for each row that was inserted into the table.
func deferredOn(table, statements string) string {
	return `CREATE FUNCTION after_` + table + `() RETURNS trigger LANGUAGE plpgsql
			AS $$ BEGIN ` + statements + `; RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER later AFTER INSERT ON ` + table + ` INITIALLY DEFERRED
			FOR EACH ROW EXECUTE FUNCTION after_` + table + `();`
}

func TestDeferredTriggersCommitWhatAPlainTransactionWould(t *testing.T) {
	r := start(t, "synchronous_commit=local")
	pools := map[string]*pgxpool.Pool{"direct": r.pg.Connect(nil), "pooled": r.pg.StartPooler(2)()}
	dbs, insert := map[string]guard.Upstream{}, statements(nil, "INSERT INTO lines VALUES (1), (2), (3)")
	for route, pool := range pools {
		dbs[route] = r.open(pool).Transaction(pgx.TxOptions{}, insert)
	}
	for name, triggers := range map[string]string{
		"one that knows its transaction's rows by xmin": deferredOn("lines", `INSERT INTO seen SELECT 'a fee'
			WHERE NOT EXISTS (SELECT FROM seen WHERE xmin = pg_current_xact_id()::xid)`),
		"one that counts what another has written": deferredOn("lines", "INSERT INTO legs VALUES (1); "+
			"INSERT INTO legs VALUES (2)") + deferredOn("legs", "INSERT INTO seen SELECT count(*) FROM legs"),
		"one that catches errors": deferredOn("lines", "BEGIN INSERT INTO legs VALUES (1); "+
			"EXCEPTION WHEN OTHERS THEN INSERT INTO seen VALUES (SQLERRM); END; DELETE FROM legs") +
			deferredOn("legs", "IF EXISTS (SELECT FROM legs) THEN RAISE 'too early'; END IF; "+
				"INSERT INTO seen VALUES ('ok')"),
		"one that takes numbers, before a check that passes only at the end": deferredOn("lines",
			"INSERT INTO seen VALUES (nextval('numbers')); INSERT INTO legs VALUES (1); INSERT INTO legs VALUES (-1)") +
			deferredOn("legs", "IF (SELECT sum(n) FROM legs) <> 0 THEN RAISE 'unbalanced'; END IF"),
		"one that reads its settings": deferredOn("lines", `INSERT INTO seen SELECT current_setting(name)
			FROM unnest(ARRAY['lock_timeout', 'synchronous_commit', 'role']) AS name`),
	} {
		outcome := func(run func()) string {
			r.pg.Exec(`DROP TABLE IF EXISTS lines, legs, seen; DROP FUNCTION IF EXISTS after_lines, after_legs;
				DROP SEQUENCE IF EXISTS numbers; CREATE SEQUENCE numbers;
				CREATE TABLE lines (n int); CREATE TABLE legs (n int); CREATE TABLE seen (what text);` + triggers)
			run()
			return r.pg.Text("SELECT array_agg(what ORDER BY what) FROM seen")
		}
		plain := outcome(func() { r.pg.Exec("BEGIN; INSERT INTO lines VALUES (1), (2), (3); COMMIT") })
		for route, work := range dbs {
			guarded := outcome(func() {
				_, err := work.Act(r.Ctx, guard.Attempt{ID: route + name}, nil)
				r.Must(err)
			})
			if guarded != plain || plain == "NULL" {
				t.Errorf("%s: %s wrote %s, and in a plain transaction %s", route, name, guarded, plain)
			}
		}
	}
	var left int
	r.Must(pools["direct"].QueryRow(r.Ctx, "SELECT count(*) FROM pg_cursors WHERE is_holdable").Scan(&left))
	if left > 0 {
		t.Errorf("the session is left with %d cursors", left)
	}
}

func TestADeferredTriggerWaitsForItsLockUntilAResolverComes(t *testing.T) {
	r := start(t)
	r.pg.Exec(bookkeeping)
	// Only a session's login role may cancel its statements.
	r.pg.Exec(`CREATE ROLE app; CREATE ROLE login LOGIN NOINHERIT PASSWORD 'app' IN ROLE app;
		GRANT USAGE ON SCHEMA rootfence TO app; GRANT SELECT, INSERT, UPDATE, DELETE ON rootfence.attempts_v1 TO app`)
	withRole := r.pg.Connect(func(c *pgxpool.Config) {
		c.ConnConfig.User, c.ConnConfig.Password = "login", "app"
		c.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, "SET ROLE app")
			return err
		}
	})
	for route, pool := range map[string]*pgxpool.Pool{"direct": withRole, "pooled": r.pg.StartPooler(4)()} {
		db := r.open(pool)
		blocker, err := r.pg.Pool.Begin(r.Ctx)
		r.Must(err)
		defer blocker.Rollback(r.Ctx) //nolint:errcheck // Only a failed test still has it open.
		_, err = blocker.Exec(r.Ctx, "SELECT pg_advisory_xact_lock(3)")
		r.Must(err)
		book := func(id string) func() error {
			work := statements(nil, "INSERT INTO orders VALUES (3, 0)")
			return background(func() error { return r.act(db, id, work) })
		}
		patient, voided := book(route+" patient"), book(route+" voided")
		r.pg.Await("2", "SELECT count(*) FROM pg_locks WHERE NOT granted AND waitstart < now() - interval '1.2 s'")
		r.resolves(db, route+" voided", ident.Failed)
		if err := voided(); !guard.IsNotDone(err) || !errors.Is(err, guard.ErrVoided) {
			t.Errorf("%s: the voided holder got %v", route, err)
		}
		r.Must(blocker.Rollback(r.Ctx))
		r.Must(patient())
	}
	r.pg.Want("2", "SELECT count(*) FROM orders")
}

func TestADeferredTriggerCannotMakeTheCommitLessDurable(t *testing.T) {
	r := start(t, "synchronous_commit=local", "synchronous_standby_names=absent")
	r.pg.Exec(deferredOn("notes", "SET LOCAL synchronous_commit = off; SET LOCAL client_min_messages = error"))
	db, ended := r.open(r.pg.Pool), make(chan error, 1)
	go func() { ended <- r.act(db, "a", note("a")) }()
	r.Until("the call has ended", func() bool {
		r.pg.Exec("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
		return len(ended) > 0
	})
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "standby") {
		t.Errorf("with no standby the attempt ended with %v", err)
	}
}
