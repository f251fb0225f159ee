//go:build integration

package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
)

// bookkeeping has a deferred trigger that books an order as two legs, and a deferred check that those balance.
// An order's fee is in one leg only. Booking then waits for the advisory lock of the order's id.
const bookkeeping = `
CREATE TABLE orders (id int, fee int); CREATE TABLE legs (id int, cents int, author text DEFAULT current_user);
GRANT ALL ON orders, legs TO PUBLIC;
CREATE FUNCTION balanced() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
	IF (SELECT sum(cents) FROM legs WHERE id = new.id) <> 0 THEN RAISE 'unbalanced'; END IF; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON legs INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balanced();
CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
	INSERT INTO legs VALUES (new.id, 1); INSERT INTO legs VALUES (new.id, new.fee - 1);
	PERFORM pg_advisory_xact_lock(new.id); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER book AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION book()`

func TestWorkCanTakeAnotherRole(t *testing.T) {
	r := start(t)
	r.pg.Exec(bookkeeping)
	r.pg.Exec(`CREATE ROLE app LOGIN PASSWORD 'app'; CREATE ROLE tenant ROLE app;
		CREATE ROLE login LOGIN NOINHERIT PASSWORD 'app' IN ROLE app; GRANT INSERT ON notes TO tenant;
		GRANT USAGE ON SCHEMA rootfence TO app; GRANT SELECT, INSERT, UPDATE, DELETE ON rootfence.attempts_v1 TO app`)
	for user, setup := range map[string]string{"app": "SELECT", "login": "SET ROLE app"} {
		pool := r.pg.Connect(func(c *pgxpool.Config) {
			c.ConnConfig.User, c.ConnConfig.Password, c.MaxConns = user, "app", 1
			c.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
				_, err := conn.Exec(ctx, setup)
				return err
			}
		})
		db := r.open(pool)
		r.Must(r.act(db, user, statements(nil, "SET LOCAL ROLE tenant", "INSERT INTO notes VALUES ('"+user+"')")))
		r.Must(r.act(db, user+" books", statements(nil, "SET LOCAL ROLE tenant", "INSERT INTO orders VALUES (1, 0)")))
		var role string
		r.Must(pool.QueryRow(r.Ctx, "SELECT current_user::text").Scan(&role))
		if role != "app" {
			t.Errorf("the session of %s is left as %s", user, role)
		}
	}
	r.pg.Want("2", "SELECT count(*) FROM notes")
	r.pg.Want("{tenant,tenant,tenant,tenant}", "SELECT array_agg(author) FROM legs")
}

func TestDeferredTriggersThatPassOnlyAtCommitAreCommittedAndFenced(t *testing.T) {
	r := start(t)
	r.pg.Exec(bookkeeping)
	for route, pool := range map[string]*pgxpool.Pool{"direct": r.pg.Connect(nil), "pooled": r.pg.StartPooler(4)()} {
		db := r.open(pool)
		r.Must(r.act(db, route, statements(nil, "INSERT INTO orders VALUES (1, 0)")))
		r.resolves(db, route, ident.Committed)

		err := r.act(db, route+" fee", statements(nil, "INSERT INTO orders VALUES (2, 5)"))
		if !guard.IsNotDone(err) || !strings.Contains(err.Error(), "unbalanced") {
			t.Errorf("%s: an order that does not balance got %v", route, err)
		}
	}
	db := r.open(r.pg.Connect(nil))
	wake := r.hold(db, "voided", statements(nil, "INSERT INTO orders VALUES (4, 0)"))
	r.resolves(db, "voided", ident.Failed)
	if err := wake(); !errors.Is(err, guard.ErrVoided) {
		t.Errorf("the holder got %v", err)
	}
	r.pg.Want("{1,1}", "SELECT array_agg(id) FROM orders")
	r.pg.Want("{1,1,1,1}", "SELECT array_agg(id) FROM legs")
}

func TestAStatementsNameMayBeginLikeTheEndOfATransaction(t *testing.T) {
	r := start(t)
	db := r.open(r.pg.Pool)
	for _, name := range []string{"end-session", "commit order", "abort.job", "rollback:release"} {
		r.Must(r.act(db, name, func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
			_, err := tx.Prepare(ctx, name, "INSERT INTO notes VALUES ($1)")
			if err == nil {
				_, err = tx.Exec(ctx, name, name)
			}
			return guard.Result{}, err
		}))
	}
	r.pg.Want("4", "SELECT count(*) FROM notes")
	for _, verb := range []string{"COMMIT", "END", "ABORT", "ROLLBACK"} {
		for _, noun := range []string{"", "work", "TRANSACTION"} {
			for _, chain := range []string{"", "and chain", "AND NO CHAIN"} {
				sql := fmt.Sprintf("%s/**/%s %s;", verb, noun, chain)
				if err := r.act(db, sql, statements(nil, sql)); !guard.IsNotDone(err) {
					t.Errorf("%q got %v", sql, err)
				}
			}
		}
	}
}

func TestBehindAPoolerABatchCanSetItsIsolationLevel(t *testing.T) {
	r := start(t)
	r.Must(r.act(r.open(r.pg.StartPooler(2)()), "a", func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
		var batch pgx.Batch
		batch.Queue("/* first */ set transaction isolation level serializable")
		batch.Queue("INSERT INTO notes VALUES (current_setting('transaction_isolation'))")
		return guard.Result{}, tx.SendBatch(ctx, &batch).Close()
	}))
	r.pg.Want("serializable", "SELECT body FROM notes")
}

// History triggers know their own transaction's rows by xmin, which a savepoint would change.
func TestBehindAPoolerWorkWritesAsItsTransaction(t *testing.T) {
	r := start(t)
	r.Must(r.act(r.open(r.pg.StartPooler(2)()), "a", statements(nil, "INSERT INTO notes VALUES ('')",
		"UPDATE notes SET body = (xmin = pg_current_xact_id()::xid)::text")))
	r.pg.Want("true", "SELECT body FROM notes")
}

func TestAResultIsFoundWhateverTheServersFormatForBytes(t *testing.T) {
	r := start(t, "bytea_output=escape")
	db := r.open(r.pg.StartPooler(2)())
	r.Must(r.act(db, "a", note("text")))
	if found := r.resolves(db, "a", ident.Committed); found.ExternalRef != "text" || string(found.Body) != "text" {
		t.Errorf("found %+v", found)
	}
}
