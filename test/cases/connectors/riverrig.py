"""A user's program on River and riverguard. Its job writes one row to the table `done`."""

import json
import subprocess

from dbrig import Broken, wait

from patience import PATIENCE

SOURCE = r"""package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivermigrate"
	"github.com/riverqueue/river/rivertype"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/guard/riverguard"
)

type invoice struct {
	Customer string `json:"customer"`
}

func (invoice) Kind() string { return "invoice" }

type invoicer struct {
	river.WorkerDefaults[invoice]
	db   *pgguard.DB
	pool *pgxpool.Pool
}

func (w *invoicer) Work(ctx context.Context, job *river.Job[invoice]) error {
	act := func() error {
		return riverguard.Act(ctx, w.db.Transaction(pgx.TxOptions{}, func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
			_, err := tx.Exec(ctx, "INSERT INTO done VALUES ($1)", job.Args.Customer)
			//IN THE TRANSACTION
			return guard.Result{}, err
		}))
	}
	//BEFORE ACT
	return act()
}

// envelope stands in for a plugin that encrypts arguments, and so gives each insert a nonce of its own.
type envelope struct{ river.PluginDefaults }

type sealed struct {
	Nonce string `json:"nonce"`
	Text  []byte `json:"text"`
}

func (envelope) InsertMany(ctx context.Context, jobs []*rivertype.JobInsertParams, next func(context.Context) ([]*rivertype.JobInsertResult, error)) ([]*rivertype.JobInsertResult, error) {
	for _, job := range jobs {
		job.EncodedArgs = must(json.Marshal(sealed{rand.Text(), job.EncodedArgs}))
	}
	return next(ctx)
}

func (envelope) WorkBegin(_ context.Context, job *rivertype.JobRow) error {
	var s sealed
	err := json.Unmarshal(job.EncodedArgs, &s)
	job.EncodedArgs = s.Text
	return err
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	ctx := context.Background()
	pool := must(pgxpool.New(ctx, os.Getenv("DATABASE_URL")))
	driver := riverpgxv5.New(pool)
	if os.Args[1] == "migrate" {
		must(must(rivermigrate.New(driver, nil)).Migrate(ctx, rivermigrate.DirectionUp, nil))
		must(0, pgguard.Migrate(ctx, pool))
		return
	}
	c := must(client.New(ctx, client.Config{URLs: strings.Split(os.Getenv("URLS"), ","), Key: os.Getenv("KEY")}))
	fence := &riverguard.Fence{Client: c, Service: "invoices", OnlyAct: []string{"invoice"}}
	if os.Getenv("WHOLE") != "" {
		fence.OnlyAct = nil
	}
	config := &river.Config{}
	switch os.Getenv("ENVELOPE") {
	case "plugin":
		config.Plugins = []rivertype.Plugin{&envelope{}}
	case "middleware":
		config.Middleware, config.Hooks = []rivertype.Middleware{river.JobInsertMiddlewareFunc(envelope{}.InsertMany)}, []rivertype.Hook{river.HookWorkBeginFunc(envelope{}.WorkBegin)}
	}
	if os.Args[1] == "insert" {
		queue := must(riverguard.NewClient(driver, config, nil, fence))
		options := &river.InsertOpts{UniqueOpts: river.UniqueOpts{ByArgs: os.Getenv("UNIQUE") != ""}}
		fmt.Sscan(os.Getenv("ATTEMPTS"), &options.MaxAttempts)
		got := must(queue.Insert(riverguard.WithParent(ctx, os.Args[2], os.Args[3]), invoice{os.Args[4]}, options))
		fmt.Printf(`{"job": %d}`, got.Job.ID)
		return
	}
	db := must(pgguard.Open(ctx, pool, c, "invoices"))
	fence.Guard = db.Guard()
	workers := riverguard.NewWorkers()
	riverguard.AddWorker(workers, &invoicer{db: db, pool: pool})
	config.Queues = map[string]river.QueueConfig{river.QueueDefault: {MaxWorkers: 10}}
	must(0, must(riverguard.NewClient(driver, config, workers, fence)).Start(ctx))
	time.Sleep(4 * time.Minute)
}
"""


class Queue:
    def __init__(self, rig, source=SOURCE):
        self.rig, self.program, self.pg = rig, rig.build("queue", source), rig.postgres()
        rig.cluster("--services", "invoices", "--partitions", "1", "--shards", "2")
        key = rig.cli("key", "create", "queue", "--role", "service:invoices").split()[-1]
        rig.env.update(URLS=",".join(n["url"] for n in rig.nodes), KEY=key)
        self.accepted_unique = False
        self.run("migrate")
        self.pg.sql("CREATE TABLE done (customer text)")

    def run(self, *args, **env):
        done = subprocess.run(
            [self.program, *args], capture_output=True, text=True, env={**self.rig.env, **env}, timeout=PATIENCE
        )
        if done.returncode:
            raise Broken(f"{args[0]}: {done.stderr[-600:]}")
        return done.stdout

    def root(self, name):
        return self.rig.cli("root", "create", name, "--service", "invoices")

    def spawn(self, parent, name):
        got = json.loads(self.rig.cli("spawn", name, "--service", "invoices", "--token", parent, "--json"))
        return (got["carriers"] if "carriers" in got else got)[0]

    def insert(self, token, key, customer, **env):
        return json.loads(self.run("insert", token, key, customer, **env))

    def insert_once(self, asker, customer, parent=None, key=None, **env):
        """The asker's unique job must be refused. It is then inserted as the guide says, under a key that names it.

        Its parent is the asker, or else the common parent of the agents that share the job.
        """
        rows = self.pg.sql("SELECT count(*) FROM river_job")
        try:
            self.insert(asker["token"], "order", customer, UNIQUE="1", **env)
            self.accepted_unique = True
        except Broken as refusal:
            if "cannot have UniqueOpts" not in str(refusal) or "INVALID" not in str(refusal):
                raise
            self.accepted_unique |= self.pg.sql("SELECT count(*) FROM river_job") != rows
        return self.insert((parent or asker)["token"], key or f"invoice {customer}", customer, **env)

    def team(self, *names):
        """Returns a common parent under the root `run`, and its agents of those names."""
        team = self.spawn(self.root("run"), "team")
        return team, *(self.spawn(team["token"], name) for name in names)

    def carrier(self, inserted):
        return self.pg.sql(
            f"SELECT metadata #>> '{{rootfence_carrier,id}}' FROM river_job WHERE id = {inserted['job']}"
        )

    def stop(self, carrier):
        self.rig.cli("revoke", "--carrier", carrier, "--reason", "it loops", "--yes")

    def verdict(self, *want, cancelled=None):
        """Once the jobs have ended, the table must have exactly those rows. `cancelled` must not pass for done."""
        states, done = self.drain(PATIENCE), sorted(self.done())
        wrong = self.accepted_unique or done != sorted(want) or not set(states) <= {"completed", "cancelled"}
        if cancelled:
            wrong |= self.pg.sql(f"SELECT state FROM river_job WHERE id = {cancelled['job']}") != "cancelled"
        return wrong, f"jobs: {states[:8]}; invoices: {done}; a unique job was accepted: {self.accepted_unique}"

    def work(self, seconds=30, **env):
        """Starts a worker, and returns the jobs' states once all have ended, or after that time."""
        self.worker = self.rig.launch([self.program, "work"], "worker", env)
        return self.drain(seconds)

    def drain(self, seconds=30):
        wait(lambda: self.pg.sql("SELECT count(*) FROM river_job WHERE finalized_at IS NULL") == "0", seconds)
        return self.pg.sql("SELECT state FROM river_job ORDER BY id").split()

    def done(self):
        return self.pg.sql("SELECT customer FROM done").split()
