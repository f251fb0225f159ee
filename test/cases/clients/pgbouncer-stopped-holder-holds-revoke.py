# mark: sometimes
"""Behind PgBouncer, a process that stops in a transaction must not hold up a revoke.

It stops in a CopyFrom, with a row locked. A healthy process's transactions wait for that row, and fill the pooler.
With --control it stops between two statements. With `aborted` no row is hot: its transactions, which fill the pooler,
meet their lock_timeout behind a migration just after it has stopped; in that control the migration ends in time.
"""

import glob
import os
import shutil
import signal
import subprocess
import sys
import time

from dbrig import CONTROL, run, wait

from ports import claim_ports

POOL = 5
ABORTED = "aborted" in sys.argv

POOLER = """[databases]
postgres = host=127.0.0.1 port={server} user=postgres
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {port}
unix_socket_dir =
auth_type = any
pool_mode = transaction
default_pool_size = {size}
"""

PROGRAM = """package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	ctx, token, then := context.Background(), os.Args[1], os.Args[2]
	calls, _ := strconv.Atoi(os.Args[3])
	pool, err := pgxpool.New(ctx, os.Getenv("DATABASE_URL"))
	check(err)
	check(pgguard.Migrate(ctx, pool))
	c, err := client.Open(ctx, os.Getenv("ROOTFENCE_CLUSTER"))
	check(err)
	db, err := pgguard.Open(ctx, pool, c, "billing")
	check(err)
	fmt.Println("open")
	work := func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
		_, err := tx.Exec(ctx, "UPDATE accounts SET owed = owed + 1")
		switch {
		case err != nil:
		case then == "think":
			time.Sleep(3 * time.Second)
		case then == "copy":
			rows := pgx.CopyFromSlice(3000, func(i int) ([]any, error) {
				time.Sleep(time.Millisecond)
				return []any{i}, nil
			})
			_, err = tx.CopyFrom(ctx, pgx.Identifier{"lines"}, []string{"n"}, rows)
		}
		return guard.Result{}, err
	}
	fmt.Scanln()
	for i := range calls {
		go func() {
			_, err := db.Do(ctx, guard.Effect{Token: token, Key: fmt.Sprint(i)}, pgx.TxOptions{}, work)
			fmt.Println("done", err)
		}()
	}
	time.Sleep(time.Hour)
}
"""


def scene(rig):
    program, pg, port = rig.build("app", PROGRAM), rig.postgres(), claim_ports()
    pg.sql("CREATE TABLE accounts AS SELECT 0 AS owed; CREATE TABLE lines (n int)")
    if ABORTED:
        pg.sql("ALTER ROLE postgres SET lock_timeout = '3s'")
    with open(rig.path("pooler.ini"), "w") as f:
        f.write(POOLER.format(server=pg.port, port=port, size=POOL))
    pooler = shutil.which("pgbouncer") or glob.glob("/usr/sbin/pgbouncer")[0]
    rig.launch([pooler, rig.path("pooler.ini")], "pooler", **pg.user)
    rig.await_log("pooler", "process up")
    rig.env["DATABASE_URL"] = pg.url.replace(f":{pg.port}", f":{port}") + "&default_query_exec_mode=exec"
    rig.env["DATABASE_URL"] += f"&pool_max_conns={POOL}"
    rig.cluster("--services", "billing", "--partitions", "1")

    def start(name, then, calls):
        root = rig.cli("root", "create", name, "--service", "billing")
        token = rig.cli("spawn", "a", "--service", "billing", "--token", root)
        process = rig.launch([program, token, then, str(calls)], name, stdin=subprocess.PIPE, bufsize=0)
        rig.await_log(name, "open")
        return process

    def await_sessions(where, count):
        ask = f"SELECT count(*) FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND {where}"
        wait(lambda: pg.sql(ask) == str(count), 10, where)

    healthy = start("healthy", "nothing", POOL)
    if ABORTED:
        stopped = start("stopped", "nothing", POOL)
        migration = f"BEGIN; LOCK accounts; SELECT pg_sleep({1.5 if CONTROL else 5}); COMMIT"
        rig.launch([os.path.join(pg.bin, "psql"), "-X", pg.url, "-c", migration], "migration")
        await_sessions("wait_event = 'PgSleep'", 1)
        stopped.stdin.write(b"\n")
        await_sessions("wait_event_type = 'Lock'", POOL)
        stopped.send_signal(signal.SIGSTOP)
    else:
        stopped = start("stopped", "think" if CONTROL else "copy", 1)
        stopped.stdin.write(b"\n")
        await_sessions("state = 'idle in transaction' AND query LIKE 'UPDATE%'" if CONTROL else "query ~ '^copy'", 1)
        stopped.send_signal(signal.SIGSTOP)
        healthy.stdin.write(b"\n")
        await_sessions("wait_event_type = 'Lock'", POOL - 1)
    began = time.monotonic()
    acknowledged = rig.revoke("stopped", 25) or rig.revoke("stopped", 25)
    sessions = pg.sql("SELECT state, wait_event, count(*) FROM pg_stat_activity WHERE state <> 'idle' GROUP BY 1, 2")
    return not acknowledged, f"acknowledged: {acknowledged}, after {time.monotonic() - began:.0f} s; {sessions!r}"


run(scene)
