package pgguard

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	// searchPause is how long a server that was not found is not looked for. Each search connects to every host.
	searchPause = time.Second
	// otherIdleTime is how long a connection to another server is kept.
	otherIdleTime = 10 * time.Second
)

var errNotThisServer = errors.New("the attempt was not admitted for this server, or not at this address; " +
	"after a restart of the server, run a process on the holder's machine, with its connection string")

// otherServers reaches the servers that attempts were admitted for, when the reserved connections lead elsewhere.
// Each has one connection, so however many attempts an old primary has left, there is one search for it at a time.
type otherServers struct {
	config func() *pgxpool.Config
	isAt   func(scope string, conn *pgconn.PgConn) string

	mu      sync.Mutex
	byScope map[string]*otherServer
}

type otherServer struct {
	pool *pgxpool.Pool
	// missed is the last search, if it failed.
	missed atomic.Pointer[miss]
}

type miss struct {
	at  time.Time
	err error
}

// use calls do with a connection to whichever of the caller's hosts has the scope, even if it is read-only.
func (o *otherServers) use(ctx context.Context, scope string, do func(*pgxpool.Conn) error) error {
	server, err := o.find(ctx, scope)
	if err != nil {
		return err
	}
	if err := server.recentMiss(); err != nil {
		return err
	}
	conn, err := server.pool.Acquire(ctx)
	if err != nil {
		if server.recentMiss() == nil {
			server.missed.Store(&miss{time.Now(), err})
		}
		return err
	}
	defer conn.Release()
	if err = do(conn); err != nil && !hasCode(err, lockNotAvailable) {
		_ = conn.Conn().Close(ctx)
	}
	return err
}

func (s *otherServer) recentMiss() error {
	if last := s.missed.Load(); last != nil && time.Since(last.at) < searchPause {
		return last.err
	}
	return nil
}

func (o *otherServers) find(ctx context.Context, scope string) (*otherServer, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if server := o.byScope[scope]; server != nil {
		return server, nil
	}
	server, config := &otherServer{}, o.config()
	config.MinConns, config.MaxConns, config.MaxConnIdleTime = 0, 1, otherIdleTime
	callers := config.BeforeConnect
	config.BeforeConnect = func(ctx context.Context, c *pgx.ConnConfig) error {
		// Those that have queued behind a search share its end.
		if err := server.recentMiss(); err != nil || callers == nil {
			return err
		}
		return callers(ctx, c)
	}
	config.ConnConfig.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		results, err := conn.Exec(ctx, "SELECT WHERE "+o.isAt(scope, conn)).ReadAll()
		if err == nil && results[0].CommandTag.RowsAffected() == 0 {
			return errNotThisServer
		}
		return err
	}
	var err error
	if server.pool, err = pgxpool.NewWithConfig(context.WithoutCancel(ctx), config); err == nil {
		o.byScope[scope] = server
	}
	return server, err
}

func (o *otherServers) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, server := range o.byScope {
		server.pool.Close()
	}
}
