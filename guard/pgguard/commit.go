package pgguard

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rootfence/rootfence/guard"
)

// The work's deferred triggers and checks run in COMMIT, once, with the work's own role and settings, as in a plain
// transaction. To run them any earlier, in a savepoint or with a timeout, would change what they write.
//
// They thus run while the transaction has the attempt's row, and may wait for the locks of a process that is stopped.
// So a transaction that is about to commit takes an advisory lock that names its attempt. A resolver that cannot get
// the row cancels the COMMIT of whoever has that lock and waits for another. Only the row decides the outcome.

// recordAndCommit must travel as one message.
// Outside the attempt's timeline the column committed is null, which the table refuses.
// The work may have taken a role that cannot write the row. It has that role again for whatever COMMIT runs.
// COMMIT reads a held cursor after the deferred triggers, so none of those can undo what the cursor's query sets.
const recordAndCommit = `SELECT set_config('rootfence.role', current_setting('role'), true);
SELECT set_config('role', %[1]s, true);
INSERT INTO rootfence.attempts_v1 (id, service, committed, external_ref, result) VALUES
	(%[2]s, %[3]s, CASE WHEN %[4]s = ` + currentTimeline + ` THEN true END, %[5]s, %[6]s);
SELECT WHERE pg_catalog.pg_try_advisory_xact_lock_shared(%019[7]d) IS NULL;
DECLARE rootfence_%019[7]d NO SCROLL CURSOR WITH HOLD FOR ` + durably + `
SELECT WHERE set_config('role', current_setting('rootfence.role'), true) IS NULL;
COMMIT;
CLOSE rootfence_%019[7]d`

// cancelBlockedCommit follows a voidUnlessFound that timed out. A role may cancel the sessions that it has logged in.
// A commit that waits for a standby has no lock to wait for, and so is left alone.
const cancelBlockedCommit = `ROLLBACK; BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL ROLE NONE;
SELECT WHERE EXISTS (SELECT FROM (
	SELECT pid FROM pg_catalog.pg_locks GROUP BY pid HAVING bool_or(NOT granted)
		AND bool_or(granted AND locktype = 'advisory' AND objsubid = 1 AND (classid::bigint << 32 | objid::bigint) = %d)
	OFFSET 0) AS blocked WHERE pg_catalog.pg_cancel_backend(pid));
COMMIT`

// lockOf returns the key of an attempt's advisory lock.
func lockOf(attempt string) uint64 {
	sum := sha256.Sum256([]byte("rootfence " + attempt))
	return binary.BigEndian.Uint64(sum[:]) >> 1
}

// commit writes the attempt's row and commits. After an error, only the table knows whether it did.
func (db *DB) commit(ctx context.Context, conn *pgconn.PgConn, attempt guard.Attempt, result guard.Result) error {
	return commitDurably(ctx, conn, fmt.Sprintf(recordAndCommit, textLiteral(db.session.role),
		textLiteral(attempt.ID), textLiteral(db.service), textLiteral(timelineOf(attempt.VoidScope)),
		bytesLiteral([]byte(result.ExternalRef)), bytesLiteral(result.Body), lockOf(attempt.ID)))
}

// cancelCommit rolls the attempt's transaction back if its COMMIT waits for a lock.
func cancelCommit(ctx context.Context, conn *pgconn.PgConn, attempt string) error {
	if _, err := conn.Exec(ctx, fmt.Sprintf(cancelBlockedCommit, lockOf(attempt))).ReadAll(); err != nil {
		return fmt.Errorf("cannot cancel its COMMIT, which may wait for another transaction's lock; "+
			"end that transaction, or run a process that logs in with the holder's role: %w", err)
	}
	return nil
}
