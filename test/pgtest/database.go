package pgtest

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

// Database is a test's own server. Its methods act as the superuser, and fail the test on an error.
type Database struct {
	*Server
	Pool *pgxpool.Pool
	t    testing.TB
}

// Start launches a server that ends with the test. A failed test shows its log.
func Start(t testing.TB, settings ...string) *Database {
	t.Helper()
	server, err := Launch(t.Context(), settings...)
	return adopt(t, server, err)
}

// StartStandby launches an asynchronous standby that ends with the test.
func (d *Database) StartStandby() *Database {
	d.t.Helper()
	server, err := d.Standby(d.t.Context(), nil)
	return adopt(d.t, server, err)
}

// Promote makes a standby a primary. The old primary runs on.
func (d *Database) Promote() {
	d.t.Helper()
	d.Want("true", "SELECT pg_promote()")
}

func adopt(t testing.TB, server *Server, err error) *Database {
	t.Helper()
	d := &Database{Server: server, t: t}
	d.must(err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the log of PostgreSQL ends with:\n%s", server.Log())
		}
		d.must(server.Stop())
	})
	d.Pool = d.Connect(nil)
	return d
}

func (d *Database) must(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}

// Connect returns another pool, which is closed when the test ends. configure may be nil.
func (d *Database) Connect(configure func(*pgxpool.Config)) *pgxpool.Pool {
	d.t.Helper()
	config, err := pgxpool.ParseConfig(d.URL + "&pool_max_conns=16")
	d.must(err)
	if configure != nil {
		configure(config)
	}
	pool, err := pgxpool.NewWithConfig(d.t.Context(), config)
	d.must(err)
	d.t.Cleanup(pool.Close)
	return pool
}

// Exec runs SQL.
func (d *Database) Exec(sql string, args ...any) {
	d.t.Helper()
	_, err := d.Pool.Exec(d.t.Context(), sql, args...)
	d.must(err)
}

// Text returns the value of a query for one row and one column.
func (d *Database) Text(query string, args ...any) string {
	d.t.Helper()
	value, err := d.text(query, args)
	d.must(err)
	return value
}

func (d *Database) text(query string, args []any) (value string, err error) {
	err = d.Pool.QueryRow(d.t.Context(), "SELECT coalesce(("+query+")::text, 'NULL')", args...).Scan(&value)
	return value, err
}

func (d *Database) check(want, query string, args []any) error {
	got, err := d.text(query, args)
	if err == nil && got != want {
		err = fmt.Errorf("%s %v: got %s, want %s", query, args, got, want)
	}
	return err
}

// Want requires that the query has this value now.
func (d *Database) Want(want, query string, args ...any) {
	d.t.Helper()
	d.must(d.check(want, query, args))
}

// Await polls until the query has this value.
func (d *Database) Await(want, query string, args ...any) {
	d.t.Helper()
	localtest.Eventually(d.t, func() error { return d.check(want, query, args) })
}

// Gate holds transactions inside the server, just after they have inserted a row into one table.
// A test can so stop a program at a known point, with no hook in the program.
type Gate struct {
	d    *Database
	conn *pgxpool.Conn
}

// Gate returns a closed gate on the table, for the rows that meet a condition such as "NEW.committed".
// A database has one gate.
func (d *Database) Gate(table, condition string) *Gate {
	d.t.Helper()
	conn, err := d.Pool.Acquire(d.t.Context())
	d.must(err)
	d.t.Cleanup(conn.Release)
	_, err = conn.Exec(d.t.Context(), `SELECT pg_advisory_lock(1);
		CREATE FUNCTION gate() RETURNS trigger LANGUAGE plpgsql
			AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN NULL; END';
		CREATE TRIGGER gate AFTER INSERT ON `+table+` FOR EACH ROW WHEN (`+condition+`) EXECUTE FUNCTION gate()`)
	d.must(err)
	return &Gate{d, conn}
}

// Reached waits until a transaction is held.
func (g *Gate) Reached() {
	g.d.t.Helper()
	g.d.Await("true", "SELECT count(*) > 0 FROM pg_locks WHERE locktype = 'advisory' AND objid = 1 AND NOT granted")
}

// Open lets all transactions pass from now on.
func (g *Gate) Open() {
	g.d.t.Helper()
	_, err := g.conn.Exec(g.d.t.Context(), "SELECT pg_advisory_unlock(1)")
	g.d.must(err)
}
