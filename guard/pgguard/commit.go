package pgguard

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/base/pause"
)

// The work's deferred triggers and checks run in COMMIT, once, with the work's own role and settings, as in a plain
// transaction. To run them any earlier, in a savepoint or with a timeout, would change what they write.
//
// They thus run while the transaction has the attempt's row, and may wait for the locks of a process that is stopped.
// So a transaction that is about to commit takes an advisory lock that names its attempt. A resolver that cannot get
// the row cancels the COMMIT of whoever has that lock and waits for another, or has worked for finishTimeout.
// Only the row decides the outcome.
//
// A role that may cancel another's sessions need not be allowed to see what they do, but every role sees all locks.
// So the transaction also shows its progress as advisory locks with two keys. The first key is taken from the attempt's
// lock. The second is the time at which the deferred work began, and in a further lock -1 once that work has ended.

// recordAndCommit must travel as one message.
// Outside the attempt's timeline the column committed is null, which the table refuses.
// The work may have taken a role that cannot write the row. It has that role again for whatever COMMIT runs.
// COMMIT reads a held cursor after the deferred triggers, so none of those can undo what the cursor's query sets.
const recordAndCommit = `SELECT set_config('rootfence.role', current_setting('role'), true);
SELECT set_config('role', %[1]s, true);
INSERT INTO rootfence.attempts_v1 (id, service, committed, external_ref, result) VALUES
	(%[2]s, %[3]s, CASE WHEN %[4]s = ` + currentTimeline + ` THEN true END, %[5]s, %[6]s);
SELECT WHERE pg_catalog.pg_try_advisory_xact_lock_shared(%019[7]d) IS NULL
	OR pg_catalog.pg_try_advisory_xact_lock_shared(%010[8]d, ` + secondsNow + `) IS NULL;
DECLARE rootfence_%019[7]d NO SCROLL CURSOR WITH HOLD FOR ` + durably + `,
	pg_catalog.pg_try_advisory_xact_lock_shared(%010[8]d, -1);
SELECT WHERE set_config('role', current_setting('rootfence.role'), true) IS NULL;
COMMIT;
CLOSE rootfence_%019[7]d`

// secondsNow is the server's time as an integer, which counts from 2020.
const secondsNow = `(pg_catalog.date_part('epoch', pg_catalog.clock_timestamp()) - 1577836800)::int`

// committers has the session that is in an attempt's COMMIT. Its argument is the key of the attempt's lock.
// A session is working unless it waits for a lock, a standby or its client.
// A role may see and cancel the sessions that it has logged in.
const committers = `(SELECT pid, blocked, query_start, NOT blocked AND state = 'active'
		AND wait_event IS DISTINCT FROM 'SyncRep' AND wait_event_type IS DISTINCT FROM 'Client' AS working
	FROM (SELECT pid, bool_or(NOT granted) AS blocked FROM pg_catalog.pg_locks GROUP BY pid HAVING
		bool_or(granted AND locktype = 'advisory' AND objsubid = 1 AND (classid::bigint << 32 | objid::bigint) = %d)
	) AS holders LEFT JOIN pg_catalog.pg_stat_get_activity(NULL) USING (pid)) AS committers`

const beginAsLogin = `BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL ROLE NONE;`

const findRunningCommit = beginAsLogin + `SELECT FROM ` + committers + ` WHERE working OR blocked; COMMIT`

// cancelBlockedCommit follows a voidUnlessFound that timed out. Its further arguments are finishTimeout in seconds,
// and the first key of the attempt's progress. A commit that waits for a standby is left alone.
// PostgreSQL lists the key -1 as the greatest oid, and so as no time in the past.
const cancelBlockedCommit = `ROLLBACK; ` + beginAsLogin + `
SELECT WHERE EXISTS (SELECT FROM (SELECT pid FROM ` + committers + `
	WHERE blocked OR working AND query_start < pg_catalog.now() - interval '%[2]d s'
	OR query_start IS NULL AND ` + secondsNow + ` - %[2]d > (SELECT max(objid::bigint) FROM pg_catalog.pg_locks AS l
		WHERE l.pid = committers.pid AND locktype = 'advisory' AND objsubid = 2 AND classid::bigint = %[3]d)
	OFFSET 0) AS slow WHERE pg_catalog.pg_cancel_backend(pid));
COMMIT`

// lockOf returns the key of an attempt's advisory lock.
func lockOf(attempt string) uint64 {
	sum := sha256.Sum256([]byte("rootfence " + attempt))
	return binary.BigEndian.Uint64(sum[:]) >> 1
}

// progressOf returns the first key of the locks that show an attempt's progress.
func progressOf(attempt string) uint64 { return lockOf(attempt) >> 32 }

// commit writes the attempt's row and commits. After an error, only the table knows whether it did.
func (db *DB) commit(ctx context.Context, conn *pgconn.PgConn, attempt guard.Attempt, result guard.Result) error {
	ctx, stop := db.whileCommitting(ctx, attempt.ID)
	defer stop()
	// Release 0.6.0 prunes by the column service, so the column must name the service that can see the permit.
	issuer, _ := issuerOf(attempt.ID)
	return commitDurably(ctx, conn, fmt.Sprintf(recordAndCommit, textLiteral(db.session.role),
		textLiteral(attempt.ID), textLiteral(cmp.Or(issuer, db.service)), textLiteral(timelineOf(attempt.VoidScope)),
		bytesLiteral([]byte(result.ExternalRef)), bytesLiteral(result.Body),
		lockOf(attempt.ID), progressOf(attempt.ID)))
}

// whileCommitting returns the context for a COMMIT. It lasts for finishTimeout, and for as long again whenever the
// caller still waits and the server is seen to work, or to wait for a lock. Silence alone may be a lost reply.
func (db *DB) whileCommitting(caller context.Context, attempt string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(caller))
	go pause.Every(ctx, finishTimeout, func() {
		if caller.Err() != nil || !db.isCommitting(ctx, attempt) {
			cancel()
		}
	})
	return ctx, cancel
}

func (db *DB) isCommitting(ctx context.Context, attempt string) (found bool) {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	err := db.reserved.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		results, err := conn.Conn().PgConn().Exec(ctx, fmt.Sprintf(findRunningCommit, lockOf(attempt))).ReadAll()
		found = slices.ContainsFunc(results, func(r *pgconn.Result) bool { return r.CommandTag.RowsAffected() > 0 })
		return err
	})
	return found && err == nil
}

// cancelCommit rolls the attempt's transaction back if its COMMIT waits for a lock, or is slow.
func cancelCommit(ctx context.Context, conn *pgconn.PgConn, attempt string) error {
	cancel := fmt.Sprintf(cancelBlockedCommit, lockOf(attempt), finishTimeout/time.Second, progressOf(attempt))
	if _, err := conn.Exec(ctx, cancel).ReadAll(); err != nil {
		return fmt.Errorf("cannot cancel its COMMIT, which may wait for another transaction's lock; "+
			"end that transaction, or run a process that logs in with the holder's role: %w", err)
	}
	return nil
}
