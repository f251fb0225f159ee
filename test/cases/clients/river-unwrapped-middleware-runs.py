"""A job of a revoked root runs none of its worker's own middleware.

The worker is added without riverguard.Worker. --control adds it with that.
"""

from dbrig import CONTROL, run, wait

SOURCE = r"""package main

import (
	"context"
	"log"
	"os"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivermigrate"
	"github.com/riverqueue/river/rivertype"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/riverguard"
)

type mail struct{ To string }

func (mail) Kind() string { return "mail" }

type mailer struct {
	river.WorkerDefaults[mail]
}

func (*mailer) Work(context.Context, *river.Job[mail]) error { return nil }

func (*mailer) Middleware(*rivertype.JobRow) []rivertype.WorkerMiddleware {
	return []rivertype.WorkerMiddleware{river.WorkerMiddlewareFunc(
		func(ctx context.Context, _ *rivertype.JobRow, work func(context.Context) error) error {
			log.Print("a notice was sent")
			return work(ctx)
		})}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	ctx := context.Background()
	c := must(client.Open(ctx, os.Getenv("ROOTFENCE_CLUSTER")))
	pool := must(pgxpool.New(ctx, os.Getenv("DATABASE_URL")))
	must(must(rivermigrate.New(riverpgxv5.New(pool), nil)).Migrate(ctx, rivermigrate.DirectionUp, nil))
	fences := []rivertype.Middleware{&riverguard.Middleware{Client: c, Service: "mail", Guard: c.Guard("mail")}}
	workers := river.NewWorkers()
	if os.Getenv("WRAPPED") != "" {
		river.AddWorker(workers, riverguard.Worker[mail](&mailer{}))
	} else {
		river.AddWorker(workers, &mailer{})
	}
	queue := must(river.NewClient(riverpgxv5.New(pool), &river.Config{
		Middleware: fences, Workers: workers, Queues: map[string]river.QueueConfig{river.QueueDefault: {MaxWorkers: 4}},
	}))
	must(queue.Insert(riverguard.WithParent(ctx, os.Args[1], "now"), mail{"a"}, nil))
	log.Print("inserted")
	for _, err := os.Stat(os.Getenv("GO")); err != nil; _, err = os.Stat(os.Getenv("GO")) {
		time.Sleep(50 * time.Millisecond)
	}
	must(0, queue.Start(ctx))
	<-queue.Stopped()
}
"""


def scene(rig):
    program, pg = rig.build("worker", SOURCE), rig.postgres()
    rig.cluster("--services", "mail", "--partitions", "1")
    token = rig.cli("root", "create", "run", "--service", "mail")
    rig.launch([program, token], "worker", {"WRAPPED": "1" * CONTROL, "GO": rig.path("go")})
    rig.await_log("worker", "inserted", 120)
    wait(lambda: rig.revoke("run"), 60, "the acknowledgement")
    open(rig.path("go"), "w").close()
    wait(lambda: pg.sql("SELECT state FROM river_job") == "cancelled", 120, "the job's end")
    notices = rig.log("worker").count("a notice was sent")
    return notices > 0, f"after the acknowledgement the middleware sent {notices} notices"


run(scene)
