package pgguard

import (
	"context"
	"errors"
	"fmt"

	"github.com/rootfence/rootfence/guard"
)

// currentScope is an SQL expression that names a session's database: "postgres/SYSTEM/TIMELINE/DATABASE".
// It survives a restart. A promoted standby and a recovered backup have a new timeline, and a logical replica
// has another system identifier. On a standby the expression fails.
//
// The timeline is that of the write-ahead log, since the control file keeps the old one for a while after a promotion.
const currentScope = `(SELECT 'postgres/' || system_identifier
		|| '/' || pg_catalog.left(pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_insert_lsn()), 8)
		|| '/' || (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database())
	FROM pg_catalog.pg_control_system())`

var errOtherServer = errors.New("the database has failed over since the attempt was admitted, so it was rolled back")

// learnScope asks which database the next attempts will be admitted for.
func (db *DB) learnScope(ctx context.Context) error {
	var scope string
	if err := db.pool.QueryRow(ctx, "SELECT "+currentScope).Scan(&scope); err != nil {
		return fmt.Errorf("cannot read the server's identity; connect to the primary, and let this role "+
			"call pg_control_system, pg_current_wal_insert_lsn and pg_walfile_name: %w", err)
	}
	db.scope.Store(&scope)
	return nil
}

// scopeOf returns the one database in which the attempt may commit, and so the one in which it can be voided.
// An attempt that a caller made without a guard belongs to the database that this DB last saw.
func (db *DB) scopeOf(attempt guard.Attempt) string {
	if attempt.VoidScope != "" {
		return attempt.VoidScope
	}
	return *db.scope.Load()
}
