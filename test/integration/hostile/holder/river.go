package main

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivertype"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/riverguard"
	"github.com/rootfence/rootfence/test/must"
)

type job struct{ Cell string }

func (job) Kind() string { return "job" }

// onRiver inserts a job for each call, and answers once that has been delivered and has ended.
func onRiver(fence *client.Client, style string) adapter {
	jobs := &riverguard.Fence{Client: fence, Service: service, Guard: fence.Guard(service)}
	// River's own retry of a worker with no Act is another effect, with another key.
	options := &river.InsertOpts{Queue: service, MaxAttempts: 1}
	work := callForError
	if style == "river-only-act" {
		jobs.OnlyAct = []string{job{}.Kind()}
	}
	if style != "river" {
		options.MaxAttempts = 0
		work = func(ctx context.Context, cell string) error {
			act := func(ctx context.Context, _ guard.Attempt, _ []byte) (guard.Result, error) {
				return post(ctx, "/api", cell)
			}
			return riverguard.Act(ctx, guard.Func(act))
		}
	}
	workers := riverguard.NewWorkers()
	riverguard.AddWorker(workers, river.WorkFunc(func(ctx context.Context, j *river.Job[job]) error {
		return work(ctx, j.Args.Cell)
	}))
	pool := must.Get(pgxpool.New(context.Background(), os.Getenv("DATABASE_URL")+"&pool_max_conns=8"))
	queue := must.Get(riverguard.NewClient(riverpgxv5.New(pool), &river.Config{
		JobTimeout: timeout,
		Queues:     map[string]river.QueueConfig{service: {MaxWorkers: 256}}, Logger: slog.New(slog.DiscardHandler),
		FetchCooldown: 10 * time.Millisecond, FetchPollInterval: 100 * time.Millisecond,
	}, workers, jobs))
	var ends sync.Map
	endOf := func(id int64) chan *rivertype.JobRow {
		end, _ := ends.LoadOrStore(id, make(chan *rivertype.JobRow, 1))
		return end.(chan *rivertype.JobRow)
	}
	events, _ := queue.Subscribe(river.EventKindJobCompleted, river.EventKindJobFailed,
		river.EventKindJobCancelled, river.EventKindJobSnoozed)
	go func() {
		for event := range events {
			select {
			case endOf(event.Job.ID) <- event.Job:
			default:
			}
		}
	}()
	if err := queue.Start(context.Background()); err != nil {
		panic(err)
	}
	return func(ctx context.Context, _ http.ResponseWriter, effect guard.Effect) (any, error) {
		cell := string(effect.Payload)
		inserted, err := queue.Insert(riverguard.WithParent(ctx, effect.Token, effect.Key), job{cell}, options)
		if err != nil {
			return nil, err
		}
		cancels.LoadOrStore(cell, func() { must.Get(queue.JobCancel(context.Background(), inserted.Job.ID)) })
		ended := <-endOf(inserted.Job.ID)
		return []any{ended.State, ended.Errors, string(ended.Metadata)}, nil
	}
}
