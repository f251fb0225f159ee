package pgguard

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rootfence/rootfence/guard"
)

// recordAndCommit must travel as one message.
// Outside the attempt's timeline the column committed is null, which the table refuses.
// The work may have taken a role that cannot write the row. It has that role again for whatever COMMIT runs.
const recordAndCommit = durably + `
SELECT set_config('rootfence.role', current_setting('role'), true);
SELECT set_config('role', %s, true);
INSERT INTO rootfence.attempts_v1 (id, service, committed, external_ref, result) VALUES
	(%s, %s, CASE WHEN %s = ` + currentTimeline + ` THEN true END, %s, %s);
SELECT WHERE set_config('role', current_setting('rootfence.role'), true) IS NULL;
COMMIT`

// checkFirst runs deferred triggers before the row is written,
// because they can wait for the locks of another process that is stopped.
const checkFirst = "SAVEPOINT rootfence_check; SET CONSTRAINTS ALL IMMEDIATE; RELEASE rootfence_check;"

// checkAtCommit undoes a checkFirst that failed. That also checks what a deferred trigger writes after each of its
// statements, which COMMIT does not. The triggers now run while the row is held, so they must not wait for long.
const checkAtCommit = "ROLLBACK TO rootfence_check; RELEASE rootfence_check; SET LOCAL lock_timeout = '1s';"

var errUnconfirmed = errors.New("the commit was not confirmed")

// commit writes the attempt's row and commits. After an error, only the table knows whether it did.
func (db *DB) commit(ctx context.Context, conn *pgconn.PgConn, attempt guard.Attempt, result guard.Result) error {
	record := fmt.Sprintf(recordAndCommit, textLiteral(db.session.role),
		textLiteral(attempt.ID), textLiteral(db.service), textLiteral(timelineOf(attempt.VoidScope)),
		bytesLiteral([]byte(result.ExternalRef)), bytesLiteral(result.Body))
	err := commitDurably(ctx, conn, checkFirst+record)
	if !mayBeFailedCheck(err) || conn.TxStatus() != aborted {
		return err
	}
	switch again := commitDurably(ctx, conn, checkAtCommit+record); {
	case again == nil:
		// The triggers ran after durably, and may have undone it. Asking the table makes the commit durable.
		return errUnconfirmed
	case hasCode(again, noSuchSavepoint):
		return err
	default:
		return again
	}
}

// mayBeFailedCheck leaves out the row's own refusals, conflicts with other transactions, timeouts and cancellations.
func mayBeFailedCheck(err error) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && refusal.SchemaName != "rootfence" && refusal.Code != lockNotAvailable &&
		!strings.HasPrefix(refusal.Code, classRollback) && !strings.HasPrefix(refusal.Code, classIntervention)
}
