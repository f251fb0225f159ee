# mark: fixed
"""A committed transaction must be in the ledger.

Two clusters share a database. Transactions from other DBs run under the guard of west's `billing`, and each process dies
after its COMMIT. Every other service then prunes, and the root is revoked. With --control each DB is the guard's own.
"""

import contextlib
import subprocess

from dbrig import CONTROL, Broken, run
from earlier import checkout_of_0_6_0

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
	connect := func(name string) *client.Client { // The name is CLUSTER_SERVICE.
		config := client.Config{URLs: strings.Split(os.Getenv("URLS_"+name), ","), Key: os.Getenv("KEY_" + name)}
		return must(client.New(ctx, config))
	}
	open := func(name string) *pgguard.DB {
		return must(pgguard.Open(ctx, pool, connect(name), name[strings.Index(name, "_")+1:]))
	}
	switch os.Args[1] {
	case "resolve":
		open(os.Args[2])
		time.Sleep(time.Hour)
	case "prune":
		for _, name := range os.Args[2:] {
			must(open(name).Prune(ctx))
		}
		return
	}
	tx := open(os.Args[2]).Transaction(pgx.TxOptions{}, func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
		_, err := tx.Exec(ctx, "INSERT INTO done VALUES ('acme')")
		return guard.Result{}, err
	})
	dying := func(ctx context.Context, attempt guard.Attempt, payload []byte) (guard.Result, error) {
		if os.Args[5] == "id" { // As in a backend that is sent the id.
			attempt = guard.Attempt{ID: attempt.ID}
		}
		must(tx.Act(ctx, attempt, payload))
		os.Exit(0)
		panic("not reached")
	}
	must(open(os.Args[3]).Guard().Do(ctx, guard.Effect{Token: os.Args[4], Key: "charge"}.For(tx), guard.Func(dying)))
}
"""


def scene(rig):
    new, pg = rig.build("service", SOURCE), rig.postgres()
    with contextlib.chdir(checkout_of_0_6_0(rig)):
        old = rig.build("old", SOURCE)
    for name in "east", "west":
        rig.cluster("--services", "billing,mail", "--partitions", "1", "--shards", "1", name=name)
        for service in "billing", "mail":
            rig.env[f"URLS_{name}_{service}"] = ",".join(n["url"] for n in rig.nodes)
            key = rig.cli("key", "create", service, "--role", "service:" + service)
            rig.env[f"KEY_{name}_{service}"] = key.split()[-1]

    def call(*argv):
        done = subprocess.run(argv, capture_output=True, text=True, env=rig.env, timeout=PATIENCE)
        if done.returncode:
            raise Broken(f"{argv[1]}: {done.stderr[-400:]}")

    # Each root has its holder, the DB of its transaction, what the transaction is given, and its pruner.
    roots = {
        "other-service": (new, "west_mail", "attempt", new),
        "other-cluster": (new, "east_billing", "attempt", new),
        "namesake": (new, "east_mail", "attempt", new),
        "only-the-id": (new, "west_mail", "id", new),
        "old-pruner": (new, "east_mail", "id", old),
        "old-holder": (old, "west_mail", "attempt", new),  # It is last, since 0.6.0 prunes the row that it wrote.
    }
    pg.sql("CREATE TABLE done (customer text)")
    for name, (holder, db, given, pruner) in roots.items():
        root = rig.cli("root", "create", name, "--service", "billing")
        token = rig.cli("spawn", "agent", "--service", "billing", "--token", root)
        call(holder, "act", "west_billing" if CONTROL else db, "west_billing", token, given)
        call(pruner, "prune", "east_billing", "east_mail", "west_mail")
    if pg.sql("SELECT count(*) FROM done") != str(len(roots)):
        raise Broken("a transaction did not commit")
    rig.launch([new, "resolve", "west_billing"], "resolver")
    for name in roots:
        if not rig.revoke(name, PATIENCE):
            raise Broken(f"the revoke of {name} was not acknowledged")
    wrong = [name for name in roots if [row["outcome"] for row in rig.ledger(name)] != ["committed"]]
    return bool(wrong), f"every transaction has committed, and these ledgers say otherwise: {wrong}"


run(scene)
