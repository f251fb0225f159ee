package pgguard

import (
	"context"

	"github.com/jackc/pgx/v5/pgxpool"
)

// limitIdleTime has the server end the transaction of a process that has stopped.
// Behind a pooler such transactions can hold every connection to the server, and then no resolver gets through.
const limitIdleTime = ";SET LOCAL idle_in_transaction_session_timeout = '5s'"

// session is what Open found out about the pool's sessions.
type session struct {
	// role is the setting of that name, under which the privileges were checked.
	role string
	// pooled says that a pooler, such as PgBouncer, stands before the server.
	pooled bool
	// limitsIdleTime says that each effect begins with limitIdleTime: it is pooled, and the role has no limit.
	limitsIdleTime bool
}

// readSession knows a pooler by this: it gives clients ids of its own.
func readSession(ctx context.Context, pool *pgxpool.Pool) (s session, err error) {
	var unlimited bool
	err = pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		return conn.QueryRow(ctx, `SELECT pg_catalog.encode(pg_catalog.convert_to(
				pg_catalog.current_setting('role'), 'UTF8'), 'hex'),
			pg_catalog.pg_backend_pid() <> $1::bigint,
			pg_catalog.current_setting('idle_in_transaction_session_timeout') = '0'`,
			conn.Conn().PgConn().PID()).Scan((*hexText)(&s.role), &s.pooled, &unlimited)
	})
	s.limitsIdleTime = s.pooled && unlimited
	return s, err
}
