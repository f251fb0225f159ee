//go:build integration

package postgres

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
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

func TestWorkThatEndsItsTransactionIsNotRunAgain(t *testing.T) {
	r := start(t)
	db := r.open(r.pg.Pool)
	r.pg.Exec("CREATE TABLE marks (root text)")
	for i, c := range []struct{ before, after, rows string }{
		{"SELECT", "COMMIT AND CHAIN", "0"},
		{"SELECT", "COMMIT; BEGIN", "0"},
		{"SET CONSTRAINTS ALL IMMEDIATE", "END AND CHAIN", "0"},
		{"SELECT", "ROLLBACK AND CHAIN", "0"},
		{"ROLLBACK AND CHAIN", "COMMIT AND CHAIN", "1"},
	} {
		for j, ending := range []struct {
			sql string
			err error
		}{{"SELECT", nil}, {"SELECT", errors.New("no")}, {"SELECT 1/0", errors.New("no")}, {"SELECT 1/0", nil}} {
			root := fmt.Sprint("run-", i, "-", j)
			carrier := r.Root(root, 1, service)[0]
			work := statements(ending.err, c.before, "INSERT INTO marks VALUES ('"+root+"')", c.after, ending.sql)
			for range 2 {
				if done, err := r.do(db, carrier, "k", work); done.GetReceipt().GetOutcome() != "unknown" {
					t.Errorf("%v, %v: got %v and %v", c, ending, done, err)
				}
			}
			r.pg.Want(c.rows, "SELECT count(*) FROM marks WHERE root = $1", root)
			r.Acknowledge(root)
			r.Certified(root, carrier, certificate.Indeterminate, 0)
		}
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
