//go:build integration

package postgres

import (
	"context"
	"net"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/thismachine"
	"github.com/rootfence/rootfence/test/pgtest"
)

// throughSocket restarts the server on a Unix socket of the default port, and returns a pool of connections to that.
// Two such servers see their sessions arrive at one address, as two machines do on loopback.
func (r *rig) throughSocket(server *pgtest.Database) *pgxpool.Pool {
	r.Must(server.ListenOnlyOnSocket(r.Ctx))
	return server.Connect(nil)
}

func (r *rig) awaitVoid(db *pgguard.DB, attempt guard.Attempt) {
	r.Helper()
	r.Until("the attempt is void", func() bool {
		found, _ := db.Resolve(r.Ctx, attempt)
		return found.Outcome == ident.Failed
	})
}

func TestACopyAtTheSameAddressDoesNotSpeakForAnAttemptThatWasOpenWhenItWasTaken(t *testing.T) {
	r := start(t)
	other := r.pg.StartStandby()
	pool := r.throughSocket(r.pg)
	original := r.open(pool)
	attempt := guard.Attempt{ID: "a", VoidScope: scopeOf(original)}
	r.Must(other.Crash(r.Ctx, "-c", "primary_conninfo=user=postgres port=5432 host="+r.pg.Dir()+
		" password="+pool.Config().ConnConfig.Password))
	other.Pool.Reset()
	var written string
	r.Must(pool.QueryRow(r.Ctx, "SELECT pg_current_wal_lsn()::text").Scan(&written))
	other.Await("true", "SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn", written)
	r.Must(other.Detach(r.Ctx))
	atCopy := r.open(r.throughSocket(other))

	if found, err := atCopy.Resolve(r.Ctx, attempt); err == nil {
		t.Errorf("the copy calls the attempt %s", found.Outcome)
	}
	if _, err := atCopy.Transaction(pgx.TxOptions{}, note("x")).Act(r.Ctx, attempt, nil); !guard.IsNotDone(err) {
		t.Errorf("at the copy the attempt got %v", err)
	}
	_, err := original.Transaction(pgx.TxOptions{}, note("x")).Act(r.Ctx, attempt, nil)
	r.Must(err)
}

func TestAfterARestartANewProcessVoidsOnlyOnTheHoldersMachine(t *testing.T) {
	r := start(t)
	scope := scopeOf(r.open(r.pg.Pool))
	r.Must(r.pg.Crash(r.Ctx))
	db := r.open(r.pg.Connect(nil))
	machine, err := thismachine.Name()
	r.Must(err)
	elsewhere := strings.Replace(scope, " "+url.PathEscape(machine)+"@", " elsewhere@", 1)
	if found, err := db.Resolve(r.Ctx, guard.Attempt{ID: "a", VoidScope: elsewhere}); err == nil {
		t.Errorf("another machine's loopback was taken for this one's, and the attempt is %s", found.Outcome)
	}
	r.awaitVoid(db, guard.Attempt{ID: "a", VoidScope: scope})
}

func TestAHostNameThatHasMovedToAnotherMachineVoidsNothingAfterARestart(t *testing.T) {
	t.Setenv("ROOTFENCE_MACHINE", "the first")
	r := startAlone(t)
	attempt := guard.Attempt{ID: "a", VoidScope: scopeOf(r.open(r.pg.Pool))}
	r.Must(r.pg.Crash(r.Ctx))
	t.Setenv("ROOTFENCE_MACHINE", "the second")
	db := r.open(r.pg.Connect(nil))
	if found, err := db.Resolve(r.Ctx, attempt); err == nil {
		t.Errorf("the second machine's loopback was taken for the first's, and the attempt is %s", found.Outcome)
	}
	t.Setenv("ROOTFENCE_MACHINE", "the first")
	r.awaitVoid(db, attempt)
}

func TestAnIdleProcessAtAnotherAddressVoidsAfterEachRestart(t *testing.T) {
	r := start(t)
	r.Must(r.pg.Crash(r.Ctx, "-k", r.pg.Dir()))
	var looks atomic.Int64
	idle := r.open(r.pg.Connect(func(c *pgxpool.Config) {
		c.ConnConfig.Host = r.pg.Dir()
		dial := c.ConnConfig.DialFunc
		c.ConnConfig.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			return &countsLooks{Conn: conn, looks: &looks}, err
		}
	}))
	opened := guard.Attempt{ID: "of the run that it opened at", VoidScope: scopeOf(r.open(r.pg.Connect(nil)))}
	r.Must(r.pg.Crash(r.Ctx))
	r.awaitVoid(idle, opened)

	looked := guard.Attempt{ID: "of a run that it only looked at", VoidScope: scopeOf(r.open(r.pg.Connect(nil)))}
	// The first look has been noted when the second is answered.
	before := looks.Load()
	r.Until("the idle process has looked", func() bool { return looks.Load() >= before+2 })
	r.Must(r.pg.Crash(r.Ctx))
	r.awaitVoid(idle, looked)
}

// countsLooks counts the answers to queries that only ask which run the server is.
type countsLooks struct {
	net.Conn
	looks *atomic.Int64
	asked atomic.Bool
}

func (c *countsLooks) Write(message []byte) (int, error) {
	text := string(message)
	c.asked.Store(strings.Contains(text, "pg_postmaster_start_time") && !strings.Contains(text, "attempts"))
	return c.Conn.Write(message)
}

func (c *countsLooks) Read(answer []byte) (int, error) {
	n, err := c.Conn.Read(answer)
	if strings.Contains(string(answer[:n]), "postgres/") && c.asked.Swap(false) {
		c.looks.Add(1)
	}
	return n, err
}
