package pgguard

import (
	"context"
	"net/url"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/base/thismachine"
)

// A server that has restarted, and a copy of its files that has been started beside it, have the same data.
// Only the first proves that the earlier run has ended, by listening where that run did. But an address means
// nothing by itself: every machine has 127.0.0.1, and private networks repeat each other's addresses.
//
// So a later run speaks for an attempt only to a process that reaches it just as the attempt's own run was reached:
// from the same machine, at the same end of the connection, and at the same address of the server.
// The process knows how that run was reached from its own sighting of it, or else from the holder's, in the scope.

// lookInterval is how often a process notes which run it reaches, so that an idle one can resolve after a restart.
const lookInterval = 5 * time.Second

const readRun = `SELECT ` + currentTimeline + ` || ` + runSuffix + `, ` + sessionAddress

// routeOf names this machine and the other end of the connection, which may be a pooler. It has no spaces.
func routeOf(conn *pgconn.PgConn) string {
	machine, _ := thismachine.Name()
	peer := ""
	if address := conn.Conn().RemoteAddr(); address != nil {
		peer = address.String()
	}
	return url.PathEscape(machine + "@" + peer)
}

// sightings has the address of the server at which each run took this process's sessions, by the route to it.
type sightings struct{ addresses sync.Map }

type sighting struct{ run, route string }

func (s *sightings) note(run, route, address string) {
	s.addresses.Store(sighting{run, route}, address)
}

// formerAddress returns the address at which the connection's route led to the attempt's run, or noAddress.
func (s *sightings) formerAddress(scope string, conn *pgconn.PgConn) string {
	holders, route := markOf(scope), routeOf(conn)
	if address, saw := s.addresses.Load(sighting{holders.run, route}); saw {
		return address.(string)
	}
	if holders.route == route {
		return holders.address
	}
	return noAddress
}

func (db *DB) keepLooking(ctx context.Context) {
	pause.Every(ctx, lookInterval, func() {
		ctx, cancel := context.WithTimeout(ctx, markTimeout)
		defer cancel()
		// A look that fails only leaves a run unseen, and the next may succeed.
		_ = db.reserved.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
			results, err := conn.Conn().PgConn().Exec(ctx, readRun).ReadAll()
			if err == nil {
				row := results[0].Rows[0]
				db.seen.note(string(row[0]), routeOf(conn.Conn().PgConn()), string(row[1]))
			}
			return err
		})
	})
}
