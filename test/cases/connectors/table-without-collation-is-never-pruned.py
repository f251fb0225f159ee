# mark: fixed
"""The rows of settled attempts must be pruned, or Open must refuse the table.

The table comes from the user's own migration, which leaves out COLLATE "C". The database's collation passes over
punctuation, as glibc's en_US.UTF-8 does. 20 attempts settle, and the DB prunes. With --control the column has COLLATE "C".
"""

import subprocess

from dbrig import CONTROL, Broken, run

from patience import PATIENCE

SOURCE = r"""package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	ctx := context.Background()
	pool := must(pgxpool.New(ctx, os.Getenv("DATABASE_URL")))
	config := client.Config{URLs: strings.Split(os.Getenv("URLS"), ","), Key: os.Getenv("KEY")}
	db := must(pgguard.Open(ctx, pool, must(client.New(ctx, config)), "mail"))
	work := func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
		_, err := tx.Exec(ctx, "INSERT INTO done VALUES ('acme')")
		return guard.Result{}, err
	}
	for n := range 20 {
		must(db.Do(ctx, guard.Effect{Token: os.Args[1], Key: fmt.Sprint(n)}, pgx.TxOptions{}, work))
	}
	must(db.Prune(ctx))
}
"""


TABLE = """CREATE SCHEMA rootfence;
CREATE TABLE rootfence.attempts_v1 (
    id text {} CONSTRAINT rootfence_attempt_once PRIMARY KEY, service text NOT NULL, committed boolean NOT NULL,
    external_ref bytea, result bytea, recorded_at timestamptz NOT NULL DEFAULT clock_timestamp());
CREATE TABLE done (customer text)"""


def scene(rig):
    program, pg = rig.build("service", SOURCE), rig.postgres()
    # ICU stands in for en_US.UTF-8, which a machine need not have.
    pg.sql("CREATE DATABASE app TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US-u-ka-shifted' LOCALE 'C'")
    pg.url = rig.env["DATABASE_URL"] = pg.url.replace("/postgres?", "/app?")
    pg.sql(TABLE.format('COLLATE "C"' if CONTROL else ""))
    rig.cluster("--services", "mail", "--partitions", "1", "--shards", "1")
    rig.env["URLS"] = ",".join(n["url"] for n in rig.nodes)
    rig.env["KEY"] = rig.cli("key", "create", "mail", "--role", "service:mail").split()[-1]
    root = rig.cli("root", "create", "run", "--service", "mail")
    token = rig.cli("spawn", "agent", "--service", "mail", "--token", root)
    done = subprocess.run([program, token], capture_output=True, text=True, env=rig.env, timeout=PATIENCE)
    if done.returncode and "collat" in done.stderr.lower() and not CONTROL:
        return False, "Open refused the table"
    if done.returncode or pg.sql("SELECT count(*) FROM done") != "20":
        raise Broken("the transactions did not commit: " + done.stderr[-400:])
    left = pg.sql("SELECT count(*) FROM rootfence.attempts_v1 WHERE committed")
    return left != "0", f"20 attempts have settled, and {left} of their rows are left after Prune"


run(scene)
