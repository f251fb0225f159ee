package pgguard

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/guard"
)

// currentScope is an SQL expression that names a session's database: "postgres/SYSTEM/TIMELINE/DATABASE".
// It survives a restart. A promoted standby and a recovered backup have a new timeline, and a logical replica
// has another system identifier. On a standby the expression fails.
// While fsync is off it is null, so nothing commits or is voided that a loss of power could undo.
//
// The timeline is that of the write-ahead log, since the control file keeps the old one for a while after a promotion.
const currentScope = `(SELECT '` + scopePrefix + `' || system_identifier
		|| '/' || pg_catalog.left(pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_insert_lsn()), 8)
		|| '/' || (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database())
	FROM pg_catalog.pg_control_system() WHERE pg_catalog.current_setting('fsync') = 'on')`

const scopePrefix = "postgres/"

// limitIdleTime has the server end the transaction of a process that has stopped.
// Behind a pooler such transactions can hold every connection to the server, and then no resolver gets through.
const limitIdleTime = ";SET LOCAL idle_in_transaction_session_timeout = '5s'"

var (
	errOtherServer = errors.New("the database has failed over since the attempt was admitted, so it was rolled back")
	errNoFsync     = errors.New("the server has fsync off, so a loss of power could undo what the ledger says; " +
		"turn it on")
)

// learnScope asks which database the next attempts will be admitted for.
func (db *DB) learnScope(ctx context.Context) error {
	var scope *string
	if err := db.pool.QueryRow(ctx, "SELECT "+currentScope).Scan(&scope); err != nil {
		return fmt.Errorf("cannot read the server's identity; connect to the primary, and let this role "+
			"call pg_control_system, pg_current_wal_insert_lsn and pg_walfile_name: %w", err)
	}
	if scope == nil {
		return errNoFsync
	}
	db.scope.Store(scope)
	return nil
}

// needsIdleLimit reports whether a pooler, such as PgBouncer, stands before the server, and the role has no
// limit of its own. A pooler gives clients ids of its own.
func needsIdleLimit(ctx context.Context, pool *pgxpool.Pool) (needs bool, err error) {
	err = pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		return conn.QueryRow(ctx, `SELECT pg_catalog.pg_backend_pid() <> $1::bigint
			AND pg_catalog.current_setting('idle_in_transaction_session_timeout') = '0'`,
			conn.Conn().PgConn().PID()).Scan(&needs)
	})
	return needs, err
}

// serversOf returns a pool that connects to whichever of the caller's hosts has the scope, even if it is read-only.
func (db *DB) serversOf(ctx context.Context, scope string) (*pgxpool.Pool, error) {
	config := db.reserved.Config()
	config.MinConns = 0
	config.ConnConfig.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		results, err := conn.Exec(ctx, "SELECT WHERE "+currentScope+" = "+textLiteral(scope)).ReadAll()
		if err == nil && results[0].CommandTag.RowsAffected() == 0 {
			return errors.New("the attempt was not admitted for this server")
		}
		return err
	}
	return pgxpool.NewWithConfig(ctx, config)
}

// scopeOf returns the one database in which the attempt may commit, and so the one in which it can be voided.
// An attempt that a caller made without a guard belongs to the database that this DB last saw.
func (db *DB) scopeOf(attempt guard.Attempt) string {
	if attempt.VoidScope != "" {
		return attempt.VoidScope
	}
	return *db.scope.Load()
}
