// Command worker works invoices as examples/river does, but with the fence's defaults: its kind is not in
// OnlyAct, so each job runs whole under one permit. The tests kill and pause it.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/guard/riverguard"
	"github.com/rootfence/rootfence/test/must"
)

const (
	service    = "invoices"
	jobTimeout = 10 * time.Second
)

type invoice struct {
	Customer string `json:"customer"`
}

func (invoice) Kind() string { return "invoice" }

func (i invoice) issue(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
	var id int64
	err := tx.QueryRow(ctx, "INSERT INTO invoices (customer) VALUES ($1) RETURNING id", i.Customer).Scan(&id)
	return guard.Result{ExternalRef: fmt.Sprint("invoice ", id)}, err
}

func main() {
	ctx := context.Background()
	fence := must.Get(client.Open(ctx, os.Getenv("ROOTFENCE_CLUSTER")))
	pool := must.Get(pgxpool.New(ctx, os.Getenv("DATABASE_URL")))
	db := must.Get(pgguard.Open(ctx, pool, fence, service))
	workers := riverguard.NewWorkers()
	riverguard.AddWorker(workers, river.WorkFunc(func(ctx context.Context, job *river.Job[invoice]) error {
		return riverguard.Act(ctx, db.Transaction(pgx.TxOptions{}, job.Args.issue))
	}))
	queue := must.Get(riverguard.NewClient(riverpgxv5.New(pool), &river.Config{
		Queues:     map[string]river.QueueConfig{river.QueueDefault: {MaxWorkers: 16}},
		JobTimeout: jobTimeout, RescueStuckJobsAfter: jobTimeout,
	}, workers, &riverguard.Fence{Client: fence, Service: service, Guard: db.Guard()}))
	if err := queue.Start(ctx); err != nil {
		log.Fatal(err)
	}
	log.Print("working")
	<-queue.Stopped()
}
