//go:build integration

package postgres

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// statements is work that runs each, whatever the one before returned, and then returns end.
func statements(end error, sql ...string) pgguard.Work {
	return func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
		for _, statement := range sql {
			_, _ = tx.Exec(ctx, statement)
		}
		return guard.Result{}, end
	}
}

func TestWorkCannotEndItsTransaction(t *testing.T) {
	r := start(t)
	db := r.open(r.pg.Pool)
	r.pg.Exec("CREATE TABLE marks (root text)")
	for i, c := range []struct{ before, after string }{
		{"SELECT", "SELECT; COMMIT"},
		{"SELECT", "COMMIT AND CHAIN"},
		{"SELECT", "COMMIT; BEGIN"},
		{"SET CONSTRAINTS ALL IMMEDIATE", "END AND CHAIN"},
		{"SELECT", "ROLLBACK AND CHAIN"},
		{"ROLLBACK AND CHAIN", "COMMIT AND CHAIN"},
		{"ABORT", "SELECT"},
		{"PREPARE TRANSACTION 'later'", "SELECT"},
	} {
		for j, ending := range []struct {
			sql string
			err error
		}{{"SELECT", nil}, {"SELECT", errors.New("no")}, {"SELECT 1/0", errors.New("no")}, {"SELECT 1/0", nil}} {
			root := fmt.Sprint("run-", i, "-", j)
			carrier := r.Root(root, 1, service)[0]
			work := statements(ending.err, c.before, "INSERT INTO marks VALUES ('"+root+"')", c.after, ending.sql)
			for range 2 {
				_, err := r.do(db, carrier, "k", work)
				r.Want(err, reason.Unavailable)
			}
			r.pg.Want("0", "SELECT count(*) FROM marks WHERE root = $1", root)
			r.Acknowledge(root)
			r.Certified(root, carrier, certificate.Rejected, 0)
		}
	}
}

func TestWorkFindsNoWayRoundItsTransactionAfterTheAcknowledgement(t *testing.T) {
	r := start(t)
	ctx := r.Ctx
	ways := map[string]func(tx pgx.Tx, sql string){
		"Exec":     func(tx pgx.Tx, sql string) { _, _ = tx.Exec(ctx, sql) },
		"QueryRow": func(tx pgx.Tx, sql string) { _ = tx.QueryRow(ctx, sql).Scan() },
		"Query": func(tx pgx.Tx, sql string) {
			rows, _ := tx.Query(ctx, sql)
			rows.Close()
			_, _ = rows.Conn().Exec(ctx, sql)
		},
		"Prepare": func(tx pgx.Tx, sql string) {
			name := fmt.Sprint("s", len(sql))
			_, _ = tx.Prepare(ctx, name, sql)
			_, _ = tx.Exec(ctx, name)
		},
		"SendBatch": func(tx pgx.Tx, sql string) {
			_ = tx.SendBatch(ctx, &pgx.Batch{QueuedQueries: []*pgx.QueuedQuery{{SQL: sql}}}).Close()
		},
		"BatchRows": func(tx pgx.Tx, sql string) {
			var batch pgx.Batch
			var conn *pgx.Conn
			batch.Queue("SELECT").Query(func(rows pgx.Rows) error {
				conn = rows.Conn()
				return nil
			})
			r.Must(tx.SendBatch(ctx, &batch).Close())
			_, _ = conn.Exec(ctx, sql)
		},
		"Begin": func(tx pgx.Tx, sql string) {
			if nested, err := tx.Begin(ctx); err == nil {
				_, _ = nested.Exec(ctx, sql)
			}
		},
		"Conn": func(tx pgx.Tx, sql string) { _, _ = tx.Conn().Exec(ctx, sql) },
	}
	for route, pool := range map[string]*pgxpool.Pool{"direct": r.pg.Pool, "pooled": r.pg.StartPooler(4)()} {
		db := r.open(pool)
		for way, run := range ways {
			root := route + "-" + way
			carrier := r.Root(root, 1, service)[0]
			_, err := r.do(db, carrier, "k", func(_ context.Context, tx pgx.Tx) (guard.Result, error) {
				r.Acknowledge(root)
				run(tx, "ROLLBACK")
				run(tx, "INSERT INTO notes VALUES ('"+root+"')")
				return guard.Result{}, nil
			})
			r.Want(err, reason.Unavailable)
		}
	}
	r.pg.Want("NULL", "SELECT array_agg(body) FROM notes")
}

// The server is the judge of how SQL is split into statements.
func TestTheGuardRefusesJustTheSQLThatEndsATransaction(t *testing.T) {
	r := start(t)
	db, random := r.open(r.pg.Pool), rand.New(rand.NewPCG(1, 2))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	noise := func() (text string) {
		for range random.IntN(4) {
			text += pick("'", "''", `\`, `\'`, `"`, "$$", "$a$", "$1", "/*", "*/", "--", "\n", "\r", "'\n'", ";",
				"; END ", ";commit;", "é", "e")
		}
		return text
	}
	ended, kept := 0, 0
	for i := range 4000 {
		setting, sql := "SET LOCAL standard_conforming_strings = "+pick("on", "on", "off"), ""
		for range 1 + random.IntN(3) {
			sql += strings.ReplaceAll(pick(
				"SELECT '?'", "SELECT E'?'", "SELECT text'?'", `SELECT 1 "a?"`, "SELECT $$?$$",
				"SELECT $a$?$a$", "SELECT $é1$?$é1$", "SELECT 1 a$$", "SELECT 1 -- ?\n", "/*?*/ commit", "--?\nAbort",
				"ROLLBACK/*?*/WORK TO s", "ROLLBACK --?\nTO s", "SELECT CASE WHEN true THEN 1 END"), "?", noise()) + ";"
		}
		tx := must.Get(r.pg.Pool.Begin(r.Ctx))
		must.Get(tx.Exec(r.Ctx, setting+"; SAVEPOINT s"))
		_, invalid := tx.Exec(r.Ctx, sql)
		ends := tx.Conn().PgConn().TxStatus() == 'I'
		r.Must(tx.Rollback(r.Ctx))
		if invalid != nil && !ends {
			continue
		}
		err := r.act(db, fmt.Sprint(i), func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
			must.Get(tx.Exec(ctx, setting+"; SAVEPOINT s"))
			_, err := tx.Exec(ctx, sql)
			return guard.Result{}, err
		})
		refusal, _ := errors.AsType[*pgconn.PgError](err)
		switch {
		case ends && refusal != nil && refusal.Code == "2D000":
			ended++
		case !ends && err == nil:
			kept++
		default:
			t.Errorf("after %s, %q ends the transaction: %t; the guard said %v", setting, sql, ends, err)
		}
	}
	t.Logf("%d texts ended the transaction, and %d did not", ended, kept)
	if min(ended, kept) < 500 {
		t.Error("too few were valid")
	}
}

func TestWorkCannotCommitByItselfAfterTheAcknowledgement(t *testing.T) {
	r := start(t)
	db, carrier := r.open(r.pg.Pool), r.Root("run", 1, service)[0]
	_, err := r.do(db, carrier, "k", func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
		r.Acknowledge("run")
		return statements(nil, "INSERT INTO notes VALUES ('late')", "COMMIT AND CHAIN")(ctx, tx)
	})
	if err == nil {
		t.Error("the effect succeeded")
	}
	r.pg.Want("0", "SELECT count(*) FROM notes")
}

func TestWorkKeepsItsOptionsAndSavepoints(t *testing.T) {
	r := start(t)
	options := pgx.TxOptions{IsoLevel: pgx.Serializable, AccessMode: pgx.ReadWrite, DeferrableMode: pgx.NotDeferrable}
	effect := guard.Effect{Token: r.Root("run", 1, service)[0].Token, Key: "k"}
	_, err := r.open(r.pg.Pool).Do(r.Ctx, effect, options, statements(nil,
		"SAVEPOINT mine", "SELECT 1/0", "ROLLBACK TO mine",
		"INSERT INTO notes VALUES (current_setting('transaction_isolation'))"))
	r.Must(err)
	r.pg.Want("serializable", "SELECT body FROM notes")
}

func TestWorkCanSetItsIsolationLevel(t *testing.T) {
	r := start(t)
	for i, pool := range []*pgxpool.Pool{r.pg.Pool, r.pg.StartPooler(4)()} {
		r.Must(r.act(r.open(pool), fmt.Sprint(i), statements(nil, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")))
	}
}
