//go:build integration

package postgres

import (
	"testing"
	"unicode"

	"github.com/jackc/pgx/v5"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
)

func TestAnAttemptWhoseMarkIsLateActsAndOnlyItsOwnRunVoidsIt(t *testing.T) {
	r := start(t)
	pool := r.pg.StartPooler(1)()
	db := r.open(pool)
	other := r.pg.StartStandby()
	r.Must(other.Detach(r.Ctx))
	atCopy := r.open(other.Connect(nil))

	busy, err := pool.Begin(r.Ctx)
	r.Must(err)
	var scope string
	r.Until("a mark cannot be written", func() bool {
		scope = scopeOf(db)
		return !unicode.IsDigit(rune(scope[len(scope)-1]))
	})
	r.Must(busy.Rollback(r.Ctx))

	acts, voided := guard.Attempt{ID: "acts", VoidScope: scope}, guard.Attempt{ID: "voided", VoidScope: scope}
	if found, err := atCopy.Resolve(r.Ctx, acts); err == nil {
		t.Errorf("the copy calls the attempt %s", found.Outcome)
	}
	if _, err := atCopy.Transaction(pgx.TxOptions{}, note("x")).Act(r.Ctx, acts, nil); !guard.IsNotDone(err) {
		t.Errorf("at the copy the attempt got %v", err)
	}
	_, err = db.Transaction(pgx.TxOptions{}, note("x")).Act(r.Ctx, acts, nil)
	r.Must(err)
	if found, err := db.Resolve(r.Ctx, voided); found.Outcome != ident.Failed {
		t.Errorf("its own server calls an attempt %q: %v", found.Outcome, err)
	}
}
