# mark: fixed
"""A committed transaction must be in the ledger.

Two services share a database. A transaction from the DB of `mail` runs under the guard of `billing`, and its process dies
after the COMMIT. The DB of `mail` then prunes, and the root is revoked. With --control the transaction is billing's own.
"""

import subprocess

from dbrig import CONTROL, Broken, run

from patience import PATIENCE

SOURCE = r"""package main

import (
	"context"
	"log"
	"os"
	"strings"
	"time"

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
	open := func(service string) *pgguard.DB {
		config := client.Config{URLs: strings.Split(os.Getenv("URLS"), ","), Key: os.Getenv("KEY_" + service)}
		return must(pgguard.Open(ctx, pool, must(client.New(ctx, config)), service))
	}
	billing := open("billing")
	if os.Args[1] == "resolve" {
		time.Sleep(time.Hour)
	}
	mail := open("mail")
	db := map[string]*pgguard.DB{"billing": billing, "mail": mail}[os.Args[1]]
	tx := db.Transaction(pgx.TxOptions{}, func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
		_, err := tx.Exec(ctx, "INSERT INTO done VALUES ('acme')")
		return guard.Result{}, err
	})
	dying := func(ctx context.Context, attempt guard.Attempt, payload []byte) (guard.Result, error) {
		must(tx.Act(ctx, attempt, payload))
		must(mail.Prune(ctx))
		os.Exit(0)
		panic("not reached")
	}
	must(billing.Guard().Do(ctx, guard.Effect{Token: os.Args[2], Key: "charge"}.For(tx), guard.Func(dying)))
}
"""


def scene(rig):
    program, pg = rig.build("service", SOURCE), rig.postgres()
    rig.cluster("--services", "billing,mail", "--partitions", "1", "--shards", "2")
    rig.env["URLS"] = ",".join(n["url"] for n in rig.nodes)
    for service in "billing", "mail":
        rig.env["KEY_" + service] = rig.cli("key", "create", service, "--role", "service:" + service).split()[-1]
    pg.sql("CREATE TABLE done (customer text)")
    root = rig.cli("root", "create", "run", "--service", "billing")
    token = rig.cli("spawn", "agent", "--service", "billing", "--token", root)
    argv = [program, "billing" if CONTROL else "mail", token]
    done = subprocess.run(argv, capture_output=True, text=True, env=rig.env, timeout=PATIENCE)
    if done.returncode or pg.sql("SELECT customer FROM done") != "acme":
        raise Broken("the transaction did not commit: " + done.stderr[-400:])
    rig.launch([program, "resolve"], "resolver")
    if not rig.revoke("run", PATIENCE):
        raise Broken("the revoke was not acknowledged")
    outcomes = [row["outcome"] for row in rig.ledger("run")]
    return outcomes != ["committed"], f"the transaction has committed, and the ledger has {outcomes}"


run(scene)
