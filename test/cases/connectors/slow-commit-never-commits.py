# mark: fixed
"""pgguard must commit what a plain transaction would. A deferred trigger takes 12 s. With --control it takes 2 s."""

import subprocess

from dbrig import CONTROL, run, wait

PROGRAM = """package main

import (
	"context"
	"fmt"
	"os"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	ctx := context.Background()
	pool := must(pgxpool.New(ctx, os.Getenv("DATABASE_URL")))
	must(0, pgguard.Migrate(ctx, pool))
	db := must(pgguard.Open(ctx, pool, must(client.Open(ctx, os.Getenv("ROOTFENCE_CLUSTER"))), "billing"))
	_, err := db.Do(ctx, guard.Effect{Token: os.Args[1], Key: "k"}, pgx.TxOptions{},
		func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
			_, err := tx.Exec(ctx, "INSERT INTO charges VALUES (1)")
			return guard.Result{}, err
		})
	fmt.Println(err)
	db.Close(ctx)
	pool.Close()
}
"""


def scene(rig):
    program, pg = rig.build("app", PROGRAM), rig.postgres()
    pg.sql(f"""CREATE TABLE charges (n int);
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_sleep({2 if CONTROL else 12}); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON charges INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()""")
    rig.cluster("--services", "billing", "--partitions", "1")
    root = rig.cli("root", "create", "run", "--service", "billing")
    token = rig.cli("spawn", "a", "--service", "billing", "--token", root)
    said = subprocess.run([program, token], env=rig.env, capture_output=True, text=True, timeout=60, check=True).stdout
    made = wait(lambda: pg.sql("SELECT count(*) FROM charges") == "1", 6)
    return not made, f"committed: {made}; Do returned {said.strip()}"


run(scene)
