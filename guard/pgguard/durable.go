package pgguard

import (
	"cmp"
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// durably keeps a crash or a failover from undoing what the sink is about to be told.
// It also lets through the warning that commitDurably looks for, which a role's settings may hide.
const durably = `SELECT
	CASE WHEN current_setting('synchronous_commit') <> 'remote_apply'
		THEN set_config('synchronous_commit', 'on', true) END,
	CASE WHEN current_setting('client_min_messages') = 'error'
		THEN set_config('client_min_messages', 'warning', true) END`

// standbyWaitFile is the server's source file that warns of a wait that was cut short. Its text may be translated.
const standbyWaitFile = "syncrep.c"

var (
	errNotReplicated = errors.New("the commit was cancelled while it waited for a standby, so a failover may undo it")
	errBusy          = errors.New("the work has left rows or a batch open, so it was not committed; close them")
)

// commitDurably sends one message of statements that has a COMMIT. A COMMIT that is cancelled while it waits for a
// standby reports success, with a warning. pgx shows warnings only to a handler that the pool's owner sets,
// so this reads the server's messages itself.
func commitDurably(ctx context.Context, conn *pgconn.PgConn, statements string) error {
	// pgx makes these checks only for what it sends itself. A closed connection's socket may still be open.
	switch {
	case conn.IsBusy():
		return errBusy
	case conn.IsClosed():
		return pgconn.ErrConnClosed
	}
	// Closing the socket ends a write too.
	socket := conn.Conn()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	conn.Frontend().SendQuery(&pgproto3.Query{String: statements})
	var failure error
	broken := conn.Frontend().Flush()
	for broken == nil {
		var message pgproto3.BackendMessage
		message, broken = conn.ReceiveMessage(context.WithoutCancel(ctx))
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			failure = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.NoticeResponse:
			if message.File == standbyWaitFile {
				failure = errNotReplicated
			}
		case *pgproto3.ReadyForQuery:
			return failure
		}
	}
	_ = conn.Close(ctx)
	return cmp.Or(failure, ctx.Err(), broken)
}
