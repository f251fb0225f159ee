package pgguard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/traits"
)

// finishTimeout bounds each step after the work. These outlive the caller's
// context, so that an agent that hangs up leaves no permit open.
const finishTimeout = 10 * time.Second

// SQLSTATEs.
const (
	divisionByZero   = "22012"
	notNullViolation = "23502"
	lockNotAvailable = "55P03"
	queryCanceled    = "57014"
)

// The protocol's statuses of a session.
const (
	idle    = 'I'
	aborted = 'E'
)

var errSwallowed = errors.New("a statement of the work failed, and the work did not return its error")

// Work is an effect. All that it does must be in tx, which commits if it returns
// nil and is rolled back if not. It may use savepoints, and cannot end tx: COMMIT or ROLLBACK in its SQL fails.
// tx.Conn is closed, and only shows the connection's settings.
type Work func(ctx context.Context, tx pgx.Tx) (guard.Result, error)

// Transaction returns the upstream that runs work and records the attempt, in one transaction.
// An error leaves the permit open only if the reply to COMMIT is lost and the database cannot be asked.
// options.CommitQuery is not used.
func (db *DB) Transaction(options pgx.TxOptions, work Work) guard.Upstream {
	return transaction{db, options, work}
}

// transaction is a guard.Resolver and guard.Scoped too, so a guard admits its attempts as voidable in this database.
type transaction struct {
	*DB
	options pgx.TxOptions
	work    Work
}

func (t transaction) VoidScope() string { return t.nextScope() }

func (transaction) Traits() traits.Traits { return traits.Traits{Adapter: traits.Postgres} }

func (transaction) SendsNoKey() {}

func (t transaction) Act(ctx context.Context, attempt guard.Attempt, _ []byte) (guard.Result, error) {
	if attempt.VoidScope == "" { // A caller has made it without a guard.
		attempt.VoidScope = t.nextScope()
	}
	result, commitErr, err := t.transact(ctx, attempt, t.options, t.work)
	if commitErr != nil {
		return t.afterFailedCommit(ctx, attempt, commitErr)
	}
	if err != nil {
		return guard.Result{}, err
	}
	// The transaction has committed, whatever kind of answer the work calls its result.
	return guard.Result{ExternalRef: result.ExternalRef, Body: result.Body}, nil
}

// transact returns commitErr if COMMIT may have been sent, and else err, marked for the guard.
func (db *DB) transact(
	ctx context.Context, attempt guard.Attempt, options pgx.TxOptions, work Work,
) (result guard.Result, commitErr, err error) {
	if strings.HasSuffix(attempt.VoidScope, unmarked) {
		return result, nil, guard.NotDone(cmp.Or(finish(ctx, db.learnScope), errUnmarked))
	}
	// After recordAndCommit, tx.Commit only has to retire the handle and return its connection.
	options.CommitQuery = ";"
	if db.session.limitsIdleTime {
		options.BeginQuery = cmp.Or(options.BeginQuery, beginQuery(options)) + "\n" + limitIdleTime
	}
	if check := requireRowOf(attempt.VoidScope); check != "" {
		options.BeginQuery = check + cmp.Or(options.BeginQuery, beginQuery(options))
	}
	tx, err := db.pool.BeginTx(ctx, options)
	if hasCode(err, divisionByZero) {
		err = cmp.Or(finish(ctx, db.learnScope), errOtherServer)
	}
	if err != nil {
		return result, nil, guard.NotDone(err)
	}
	defer finish(ctx, tx.Rollback) //nolint:errcheck // pgx closes the connection if this fails, which rolls back too.

	result, err = work(ctx, lentTx{Tx: tx, spare: db.reserved})
	switch status := tx.Conn().PgConn().TxStatus(); {
	case status == idle:
		return result, nil, guard.ResultLost(errors.Join(errEndedByWork, err))
	case err != nil || status == aborted:
		return result, nil, guard.NotDone(cmp.Or(err, errSwallowed))
	}
	if commitErr = db.commit(ctx, tx.Conn().PgConn(), attempt, result); commitErr == nil {
		_ = finish(ctx, tx.Commit)
	}
	return result, commitErr, nil
}

func beginQuery(options pgx.TxOptions) string {
	if options.IsoLevel != "" {
		options.IsoLevel = "ISOLATION LEVEL " + options.IsoLevel
	}
	return fmt.Sprintf("BEGIN %s %s %s", options.IsoLevel, options.AccessMode, options.DeferrableMode)
}

func hasCode(err error, sqlState string) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && refusal.Code == sqlState
}

// afterFailedCommit asks the table, since an error does not always mean that nothing was committed.
func (db *DB) afterFailedCommit(ctx context.Context, attempt guard.Attempt, commitErr error) (guard.Result, error) {
	var refusal *pgconn.PgError
	if errors.As(commitErr, &refusal) && refusal.SchemaName == "rootfence" {
		if refusal.Code == notNullViolation && refusal.ColumnName == "committed" {
			return guard.Result{}, guard.NotDone(cmp.Or(finish(ctx, db.learnScope), errOtherServer))
		}
		if refusal.ConstraintName == primaryKey {
			commitErr = guard.ErrVoided
		}
	}
	var found guard.Resolution
	err := finish(ctx, func(ctx context.Context) (err error) {
		found, err = db.Resolve(ctx, attempt)
		return err
	})
	switch {
	case err != nil:
		return guard.Result{}, fmt.Errorf("the commit failed (%w), and so did asking about it: %w", commitErr, err)
	case found.Outcome == ident.Committed && !errors.Is(commitErr, guard.ErrVoided):
		return found.Result, nil
	case found.Outcome == ident.Committed:
		return guard.Result{}, fmt.Errorf("attempt %s has already committed a transaction; use one for each attempt",
			attempt.ID)
	case hasCode(commitErr, queryCanceled):
		commitErr = fmt.Errorf("%w: %w", guard.ErrVoided, commitErr)
	}
	return guard.Result{}, guard.NotDone(commitErr)
}

func finish(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finishTimeout)
	defer cancel()
	return step(ctx)
}
