package main

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/riverqueue/river"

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
	db *pgguard.DB
}

// Work makes its effect a pgguard transaction, so a resolver can decide it if this process stops or dies.
func (w *invoicer) Work(ctx context.Context, job *river.Job[invoice]) error {
	issue := func(ctx context.Context, tx pgx.Tx) (result guard.Result, err error) {
		const insert = "INSERT INTO invoices (customer) VALUES ($1) RETURNING 'invoice ' || id"
		err = tx.QueryRow(ctx, insert, job.Args.Customer).Scan(&result.ExternalRef)
		return result, err
	}
	return riverguard.Act(ctx, w.db.Transaction(pgx.TxOptions{}, issue))
}
