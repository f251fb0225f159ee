//go:build integration

package postgres

import (
	"testing"
	"unicode"

	"github.com/jackc/pgx/v5"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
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
	scope := r.scopeWithLateMark(db)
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

func TestWithNoPoolerAnAttemptWhoseMarkIsLateCannotActAndIsVoidedAfterARestart(t *testing.T) {
	r := start(t)
	db := r.open(r.pg.Connect(nil))
	hang, err := r.pg.Pool.Begin(r.Ctx)
	r.Must(err)
	_, err = hang.Exec(r.Ctx, "LOCK rootfence.attempts_v1")
	r.Must(err)
	attempt := guard.Attempt{ID: "late", VoidScope: r.scopeWithLateMark(db)}
	r.Must(hang.Rollback(r.Ctx))
	if _, err := db.Transaction(pgx.TxOptions{}, note("x")).Act(r.Ctx, attempt, nil); !guard.IsNotDone(err) {
		t.Errorf("the attempt got %v", err)
	}

	r.Must(r.pg.Crash(r.Ctx))
	if found, err := r.open(r.pg.Connect(nil)).Resolve(r.Ctx, attempt); found.Outcome != ident.Failed {
		t.Errorf("after the restart the attempt is %q: %v", found.Outcome, err)
	}
}

func (r *rig) scopeWithLateMark(db *pgguard.DB) (scope string) {
	r.Until("a mark cannot be written", func() bool {
		scope = scopeOf(db)
		return !unicode.IsDigit(rune(scope[len(scope)-1]))
	})
	return scope
}
