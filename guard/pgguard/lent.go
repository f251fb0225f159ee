package pgguard

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

const mustNotEnd = "the work must not end its transaction; return nil to commit it, or an error to roll it back"

var errEndedByWork = errors.New(mustNotEnd)

// refusedStatement is sent in place of SQL that would end the transaction. It fails as any statement does.
const refusedStatement = "DO $$ BEGIN RAISE invalid_transaction_termination USING MESSAGE = '" +
	mustNotEnd + "'; END $$"

// lentTx is a transaction that its borrower can neither end nor get round. Whatever the work wrote
// outside it would be tied to no attempt's row, and could land after a resolver had voided the attempt.
type lentTx struct {
	pgx.Tx
	// spare gives the connections that Conn returns.
	spare *pgxpool.Pool
	// nested says that it is a savepoint.
	nested bool
}

func (t lentTx) Commit(ctx context.Context) error {
	if !t.nested {
		return errEndedByWork
	}
	return t.Tx.Commit(ctx)
}

func (t lentTx) Rollback(ctx context.Context) error {
	if !t.nested {
		return errEndedByWork
	}
	return t.Tx.Rollback(ctx)
}

func (t lentTx) Begin(ctx context.Context) (pgx.Tx, error) {
	savepoint, err := t.Tx.Begin(ctx)
	if err != nil {
		return nil, err
	}
	return lentTx{savepoint, t.spare, true}, nil
}

// checked returns the statement to send.
func (t lentTx) checked(sql string, args []any) (string, []any) {
	if endsTransaction(sql, t.Tx.Conn().PgConn().ParameterStatus("standard_conforming_strings") != "on") {
		return refusedStatement, nil
	}
	return sql, args
}

func (t lentTx) Exec(ctx context.Context, sql string, args ...any) (pgconn.CommandTag, error) {
	sql, args = t.checked(sql, args)
	return t.Tx.Exec(ctx, sql, args...)
}

func (t lentTx) Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error) {
	sql, args = t.checked(sql, args)
	rows, err := t.Tx.Query(ctx, sql, args...) //nolint:sqlclosecheck // The caller closes them.
	return lentRows{rows, t}, err
}

func (t lentTx) QueryRow(ctx context.Context, sql string, args ...any) pgx.Row {
	sql, args = t.checked(sql, args)
	return t.Tx.QueryRow(ctx, sql, args...)
}

func (t lentTx) Prepare(ctx context.Context, name, sql string) (*pgconn.StatementDescription, error) {
	sql, _ = t.checked(sql, nil)
	return t.Tx.Prepare(ctx, name, sql)
}

func (t lentTx) SendBatch(ctx context.Context, batch *pgx.Batch) pgx.BatchResults {
	for _, query := range batch.QueuedQueries {
		query.SQL, query.Arguments = t.checked(query.SQL, query.Arguments)
		if read := query.Fn; read != nil {
			query.Fn = func(results pgx.BatchResults) error { return read(lentResults{results, t}) }
		}
	}
	return lentResults{t.Tx.SendBatch(ctx, batch), t}
}

// Conn returns a closed connection with the same settings and types, which is all that libraries such as River
// want of it, or nil if none can be made. Statements on the real one would go unchecked.
func (t lentTx) Conn() *pgx.Conn {
	const key = "rootfence closed connection"
	kept := t.Tx.Conn().PgConn().CustomData()
	if kept[key] == nil {
		_ = finish(context.Background(), func(ctx context.Context) error {
			spare, err := t.spare.Acquire(ctx)
			if err != nil {
				return err
			}
			conn := spare.Hijack()
			kept[key] = conn
			return conn.Close(ctx)
		})
	}
	conn, _ := kept[key].(*pgx.Conn)
	return conn
}

type lentResults struct {
	pgx.BatchResults
	tx lentTx
}

func (r lentResults) Query() (pgx.Rows, error) {
	rows, err := r.BatchResults.Query() //nolint:sqlclosecheck // The caller closes them.
	return lentRows{rows, r.tx}, err
}

type lentRows struct {
	pgx.Rows
	tx lentTx
}

func (r lentRows) Conn() *pgx.Conn { return r.tx.Conn() }
