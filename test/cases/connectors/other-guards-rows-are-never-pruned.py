# mark: open
"""The rows of settled attempts must be pruned.

A process has one DB, of `mail`, and runs 20 of its transactions under the guard of `billing`, which has no DB of its own.
All of them settle, and the DB prunes. With --control the guard is mail's.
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
	must(0, pgguard.Migrate(ctx, pool))
	connect := func(service string) *client.Client {
		config := client.Config{URLs: strings.Split(os.Getenv("URLS"), ","), Key: os.Getenv("KEY_" + service)}
		return must(client.New(ctx, config))
	}
	db := must(pgguard.Open(ctx, pool, connect("mail"), "mail"))
	g := connect(os.Args[1]).Guard(os.Args[1])
	go g.RunResolver(ctx, db)
	tx := db.Transaction(pgx.TxOptions{}, func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
		_, err := tx.Exec(ctx, "INSERT INTO done VALUES ('acme')")
		return guard.Result{}, err
	})
	for n := range 20 {
		must(g.Do(ctx, guard.Effect{Token: os.Args[2], Key: fmt.Sprint(n)}, tx))
	}
	must(db.Prune(ctx))
}
"""


def scene(rig):
    program, pg = rig.build("service", SOURCE), rig.postgres()
    rig.cluster("--services", "billing,mail", "--partitions", "1", "--shards", "1")
    rig.env["URLS"] = ",".join(n["url"] for n in rig.nodes)
    for service in "billing", "mail":
        rig.env["KEY_" + service] = rig.cli("key", "create", service, "--role", "service:" + service).split()[-1]
    pg.sql("CREATE TABLE done (customer text)")
    service = "mail" if CONTROL else "billing"
    root = rig.cli("root", "create", "run", "--service", service)
    token = rig.cli("spawn", "agent", "--service", service, "--token", root)
    done = subprocess.run([program, service, token], capture_output=True, text=True, env=rig.env, timeout=PATIENCE)
    if done.returncode or pg.sql("SELECT count(*) FROM done") != "20":
        raise Broken("the transactions did not commit: " + done.stderr[-400:])
    left = pg.sql("SELECT count(*) FROM rootfence.attempts_v1 WHERE committed")
    return left != "0", f"20 attempts have settled, and {left} of their rows are left after Prune"


run(scene)
