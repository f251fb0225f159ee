//go:build integration

package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

func TestAnEffectCommitsOnceAndNotAfterTheRevoke(t *testing.T) {
	r := start(t)
	db, carrier := r.open(r.pg.Pool), r.Root("run", 1, service)[0]
	first, err := r.do(db, carrier, "k", note("one"))
	r.Must(err)
	r.Acknowledge("run")
	again, err := r.do(db, carrier, "k", note("two"))
	r.Must(err)
	if !again.Replayed || again.Receipt.Id != first.Receipt.Id || string(again.Receipt.Result) != "one" {
		t.Errorf("the replay is %v, after %v", again, first)
	}
	_, err = r.do(db, carrier, "new", note("three"))
	r.Want(err, reason.Revoked)
	r.pg.Want("{one}", "SELECT array_agg(body) FROM notes")
	r.Certified("run", carrier, certificate.AcceptedBeforeCut, 1)
}

func TestWorkThatFailsLeavesNoEffectAndNoPermit(t *testing.T) {
	r := start(t)
	db, carrier := r.open(r.pg.Pool), r.Root("run", 1, service)[0]
	r.pg.Exec("CREATE TABLE replies (note text REFERENCES notes DEFERRABLE INITIALLY DEFERRED)")
	run := func(sql string) func(context.Context, pgx.Tx) error {
		return func(ctx context.Context, tx pgx.Tx) error {
			_, err := tx.Exec(ctx, sql)
			return err
		}
	}
	for name, fail := range map[string]func(context.Context, pgx.Tx) error{
		"its own error": func(context.Context, pgx.Tx) error { return errors.New("no") },
		"a swallowed error": func(ctx context.Context, tx pgx.Tx) error {
			_ = run("SELECT 1/0")(ctx, tx)
			return nil
		},
		"a swallowed timeout": func(ctx context.Context, tx pgx.Tx) error {
			ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
			defer cancel()
			// Unless the statement has begun, the timeout leaves the transaction sound.
			if err := run("SELECT pg_sleep(5)")(ctx, tx); pgconn.SafeToRetry(err) {
				return err
			}
			return nil
		},
		"rows left open": func(ctx context.Context, tx pgx.Tx) error {
			_, err := tx.Query(ctx, "SELECT 1")
			return err
		},
		"a call of Commit":      func(ctx context.Context, tx pgx.Tx) error { return tx.Commit(ctx) },
		"a deferred constraint": run("INSERT INTO replies VALUES ('missing')"),
		"a session that ends":   run("SELECT pg_terminate_backend(pg_backend_pid())"),
	} {
		_, err := r.do(db, carrier, "k", func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
			result, err := note(name)(ctx, tx)
			return result, errors.Join(err, fail(ctx, tx))
		})
		if reason.Of(err) != reason.Unavailable || errors.Is(err, guard.ErrVoided) {
			t.Errorf("%s: got %v, want UNAVAILABLE", name, err)
		}
	}
	_, err := r.do(db, carrier, "k", note("at last"))
	r.Must(err)
	r.pg.Want(`{"at last"}`, "SELECT array_agg(body) FROM notes")
}

func TestAResultStaysDataWhateverTheSessionSays(t *testing.T) {
	r := start(t)
	db := r.open(r.pg.Pool)
	id, want := `it's $1 \`, guard.Result{
		ExternalRef: "'); COMMIT; -- $2 \\ é",
		Body:        bytes.Repeat([]byte{0, '\'', 0xff}, guard.MaxResult/3),
	}
	r.Must(r.act(db, id, func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
		_, err := tx.Exec(ctx, "SET LOCAL search_path = ''")
		return want, err
	}))
	if got := r.resolves(
		db,
		id,
		ident.Committed,
	); got.ExternalRef != want.ExternalRef ||
		!bytes.Equal(got.Body, want.Body) {
		t.Errorf("got %q and %d bytes", got.ExternalRef, len(got.Body))
	}
}

func TestResolversThatRaceAHolderAgreeWithIt(t *testing.T) {
	r := start(t)
	for _, level := range []string{"read committed", "repeatable read", "serializable"} {
		pool := r.pg.Connect(
			func(c *pgxpool.Config) { c.ConnConfig.RuntimeParams["default_transaction_isolation"] = level },
		)
		dbs := []*pgguard.DB{r.open(pool), r.open(pool), r.open(pool)}

		wake := r.hold(dbs[0], level, note(level))
		r.resolves(dbs[1], level, ident.Failed)
		if err := wake(); !errors.Is(err, guard.ErrVoided) {
			t.Errorf("%s: a holder whose snapshot is older than the void got %v", level, err)
		}
		r.pg.Want("0", "SELECT count(*) FROM notes WHERE body = $1", level)

		seen := map[ident.Outcome]int{}
		for i := range 100 {
			id := fmt.Sprint(level, i)
			wait := background(r.hold(dbs[0], id, note(id)))
			answers := make([]ident.Outcome, len(dbs))
			var resolvers errgroup.Group
			for n, db := range dbs {
				resolvers.Go(func() error {
					for {
						// An error decides nothing, and a slow disk can cause one.
						found, err := db.Resolve(r.Ctx, guard.Attempt{ID: id})
						answers[n] = found.Outcome
						if err == nil || r.Ctx.Err() != nil {
							return err
						}
					}
				})
			}
			r.Must(resolvers.Wait())
			err, committed := wait(), answers[0] == ident.Committed
			if answers[1] != answers[0] || answers[2] != answers[0] || committed && errors.Is(err, guard.ErrVoided) ||
				!committed && err == nil {
				t.Fatalf("%s: the resolvers said %v, and the holder %v", id, answers, err)
			}
			r.pg.Want(fmt.Sprint(committed), "SELECT count(*) = 1 FROM notes WHERE body = $1", id)
			seen[answers[0]]++
		}
		t.Logf("%s: %v", level, seen)
	}
}

func TestADeferredCheckBehindAStoppedHolderDoesNotHoldUpTheResolver(t *testing.T) {
	r := start(t)
	db := r.open(r.pg.Pool)
	r.pg.Exec("CREATE TABLE seats (number int UNIQUE DEFERRABLE INITIALLY DEFERRED)")
	book := func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
		_, err := tx.Exec(ctx, "INSERT INTO seats VALUES (7)")
		return guard.Result{}, err
	}
	wake := r.hold(db, "stopped", book)
	wait := background(func() error { return r.act(db, "behind", book) })
	r.pg.Await("1", "SELECT count(*) FROM pg_locks WHERE NOT granted")
	r.resolves(db, "behind", ident.Failed)
	r.resolves(db, "stopped", ident.Failed)
	if first, second := wake(), wait(); first == nil || second == nil {
		t.Errorf("the holders got %v and %v", first, second)
	}
	r.pg.Want("0", "SELECT count(*) FROM seats")
}

func TestAResolverNeedsNoConnectionOfTheBusyPool(t *testing.T) {
	r := start(t)
	db := r.open(r.pg.Connect(func(c *pgxpool.Config) { c.MaxConns = 1 }))
	wake := r.hold(db, "a", note("a"))
	r.resolves(db, "a", ident.Failed)
	r.pg.Want("1", "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction'")
	if err := wake(); !errors.Is(err, guard.ErrVoided) {
		t.Errorf("the holder got %v", err)
	}
}

func TestAResolverDoesNotGuessWhileTheServerIsCommitting(t *testing.T) {
	r := start(t)
	db, gate := r.open(r.pg.Pool), r.pg.Gate("rootfence.attempts_v1", "NEW.committed")
	wait := background(func() error { return r.act(db, "a", note("a")) })
	gate.Reached()
	found, err := db.Resolve(r.Ctx, guard.Attempt{ID: "a"})
	if timeout := new(pgconn.PgError); !errors.As(err, &timeout) || timeout.Code != "55P03" {
		t.Errorf("got %v and %v, want a lock timeout", found, err)
	}
	gate.Open()
	r.Must(wait())
	r.resolves(db, "a", ident.Committed)
}

func TestAnswersSurviveACrashOfAServerThatCommitsAsynchronously(t *testing.T) {
	r := start(t, "synchronous_commit=off", "wal_writer_delay=10s", "autovacuum=off", "bgwriter_delay=10s")
	db := r.open(r.pg.Pool)
	const unflushed = "INSERT INTO rootfence.attempts_v1 (id, service, committed) VALUES ($1, '', true)"
	// Each has a crash of its own, since a later flush would save it too.
	for id, write := range map[string]func(id string){
		"committed": func(id string) { r.Must(r.act(db, id, note(id))) },
		"voided":    func(id string) { r.resolves(db, id, ident.Failed) },
		"found":     func(id string) { r.pg.Exec(unflushed, id); r.resolves(db, id, ident.Committed) },
	} {
		r.Until("the resolver has a connection again", func() bool {
			_, err := db.Resolve(r.Ctx, guard.Attempt{ID: "probe"})
			return err == nil
		})
		write(id)
		r.Must(r.pg.Crash(r.Ctx))
		r.pg.Pool.Reset()
		r.pg.Want("1", "SELECT count(*) FROM rootfence.attempts_v1 WHERE id = $1", id)
	}
}

func TestNothingIsDecidedWhileFsyncIsOff(t *testing.T) {
	r := start(t)
	db := r.open(r.pg.Pool)
	r.pg.Exec("ALTER SYSTEM SET fsync = off")
	r.pg.Exec("SELECT pg_reload_conf()")
	r.pg.Await("off", "SELECT current_setting('fsync')")
	_, openErr := pgguard.Open(r.Ctx, r.pg.Pool, r.Client, service)
	for _, err := range []error{openErr, r.act(db, "a", note("a"))} {
		if err == nil || !strings.Contains(err.Error(), "fsync off") {
			t.Errorf("got %v", err)
		}
	}
	if found, err := db.Resolve(r.Ctx, guard.Attempt{ID: "b"}); err == nil {
		t.Errorf("an attempt resolves as %s", found.Outcome)
	}
	r.pg.Want("0", "SELECT count(*) FROM notes")
}

func TestTheDocumentedPrivilegesAreCheckedAndEnough(t *testing.T) {
	r := start(t)
	r.pg.Exec("CREATE ROLE app LOGIN PASSWORD 'app'; GRANT INSERT ON notes TO app; DROP SCHEMA rootfence CASCADE")
	pool := r.pg.Connect(func(c *pgxpool.Config) { c.ConnConfig.User, c.ConnConfig.Password = "app", "app" })
	refused := func(advice string) {
		t.Helper()
		if _, err := pgguard.Open(
			r.Ctx,
			pool,
			r.Client,
			service,
		); err == nil ||
			!strings.Contains(err.Error(), advice) {
			t.Fatalf("got %v, want %q", err, advice)
		}
	}
	refused("run pgguard.Migrate")
	var migrations errgroup.Group
	for range 8 {
		migrations.Go(func() error { return pgguard.Migrate(r.Ctx, r.pg.Pool) })
	}
	r.Must(migrations.Wait())
	refused("USAGE on the schema")
	r.pg.Exec("GRANT USAGE ON SCHEMA rootfence TO app; GRANT SELECT, INSERT, DELETE ON rootfence.attempts_v1 TO app")
	refused("SELECT, INSERT, UPDATE and DELETE")
	r.pg.Exec("GRANT UPDATE ON rootfence.attempts_v1 TO app")

	db := r.open(pool)
	r.Must(r.act(db, "mine", note("mine")))
	r.resolves(db, "mine", ident.Committed)
	wake := r.hold(r.open(r.pg.Pool), "superuser's", note("theirs"))
	r.resolves(db, "superuser's", ident.Failed)
	if err := wake(); !errors.Is(err, guard.ErrVoided) {
		t.Errorf("the superuser got %v", err)
	}
	_, err := db.Prune(r.Ctx)
	r.Must(err)
}

func TestPruningKeepsEveryRowThatCanStillDecide(t *testing.T) {
	r := start(t)
	db, carrier := r.open(r.pg.Pool), r.Root("run", 1, service, "other")[0]
	_, err := r.do(db, carrier, "settled", note("settled"))
	r.Must(err)
	r.pg.Exec(
		"INSERT INTO rootfence.attempts_v1 (id, service, committed) " +
			"SELECT id || 100000 + n, service, true " +
			"FROM rootfence.attempts_v1, generate_series(1, 25000) n WHERE committed",
	)
	r.Must(r.act(r.openService(r.pg.Pool, "other"), "another service's", note("other")))
	wake := r.hold(db, "asleep", note("asleep"))
	r.resolves(db, "asleep", ident.Failed)

	prune := func(ctx context.Context, a guard.Attempt, _ []byte) (guard.Result, error) {
		r.Must(r.act(db, a.ID, note("open")))
		// To the nodes, this is a row of a partition that was added while they were cut off.
		unknown := strings.Replace(a.ID, service+".", service+".10", 1)
		r.Must(r.act(db, unknown, note("of a new partition")))
		defer r.pg.Exec("DELETE FROM rootfence.attempts_v1 WHERE id = $1", unknown)
		// The sink does not list these either: their services have names that begin with its own.
		for _, longer := range []string{service + "-eu.", service + ".0-eu."} {
			foreign := strings.Replace(a.ID, service+".", longer, 1)
			r.Must(r.act(db, foreign, note("of "+longer)))
			defer r.pg.Exec("DELETE FROM rootfence.attempts_v1 WHERE id = $1", foreign)
		}
		if deleted, err := db.Prune(ctx); err != nil || deleted != 25001 {
			t.Errorf("deleted %d rows, want 25001: %v", deleted, err)
		}
		return r.resolves(db, a.ID, ident.Committed), nil
	}
	_, err = db.Guard().Do(r.Ctx, guard.Effect{Token: carrier.Token, Key: "open"}, guard.Func(prune))
	r.Must(err)
	if err := wake(); !errors.Is(err, guard.ErrVoided) {
		t.Errorf("the holder got %v", err)
	}
	r.pg.Want("3", "SELECT count(*) FROM rootfence.attempts_v1 WHERE service <> ''")

	r.Each(r.Cluster.Kill, r.Nodes(service)[:2]...)
	if deleted, err := db.Prune(r.Ctx); err == nil || deleted != 0 {
		t.Errorf("without the sink's word it deleted %d rows: %v", deleted, err)
	}
}
