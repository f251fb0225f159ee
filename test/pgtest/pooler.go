package pgtest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

const poolerConfig = `[databases]
postgres = host=127.0.0.1 port=%d user=postgres password=%s
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %d
unix_socket_dir =
auth_type = scram-sha-256
auth_file = pgbouncer.users
pool_mode = transaction
default_pool_size = %d
`

// StartPooler launches a PgBouncer in transaction mode, with so many connections to the server.
// It ends with the test. The function that it returns makes a pool of connections to it.
func (d *Database) StartPooler(size int) (connect func() *pgxpool.Pool) {
	d.t.Helper()
	ports, claim, err := local.ClaimPorts(1)
	d.must(err)
	d.t.Cleanup(func() { claim.Close() })
	server := d.Pool.Config().ConnConfig
	config := fmt.Appendf(nil, poolerConfig, server.Port, server.Password, ports.First, size)
	d.must(os.WriteFile(filepath.Join(d.dir, "pgbouncer.ini"), config, 0o644))
	users := fmt.Appendf(nil, "%q %q\n", server.User, server.Password)
	d.must(os.WriteFile(filepath.Join(d.dir, "pgbouncer.users"), users, 0o644))
	// Debian puts it in /usr/sbin.
	script := strings.Replace(supervise, "QUIT", "KILL", 1)
	pooler := d.command("/bin/sh", "-c", script, "sh", "pgbouncer", "pgbouncer.ini")
	pooler.Env = append(os.Environ(), "PATH="+os.Getenv("PATH")+":/usr/sbin")
	lifeline, err := pooler.StdinPipe()
	d.must(err)
	d.must(pooler.Start())
	d.t.Cleanup(func() {
		lifeline.Close()
		_ = pooler.Wait() // It was told to quit.
	})
	return func() *pgxpool.Pool {
		pool := d.Connect(func(c *pgxpool.Config) {
			c.ConnConfig.Port, c.ConnConfig.DefaultQueryExecMode = uint16(ports.First), pgx.QueryExecModeExec
		})
		localtest.Eventually(d.t, func() error { return pool.Ping(d.t.Context()) })
		return pool
	}
}
