// Command river enqueues and works fenced jobs, each of which issues an invoice.
// docs/guides/river.md runs it. It reads DATABASE_URL and ROOTFENCE_CLUSTER, and to enqueue ROOTFENCE_TOKEN.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivermigrate"
	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/guard/riverguard"
)

const (
	service = "invoices"
	// jobTimeout is short, so that a killed worker's job comes back within a minute and not after River's usual hour.
	jobTimeout = 10 * time.Second
)

// app is what every subcommand uses.
type app struct {
	pool  *pgxpool.Pool
	fence *client.Client
	key   string
	delay time.Duration
}

func main() {
	var a app
	enqueue := &cobra.Command{
		Use:   "enqueue CUSTOMER --key KEY",
		Short: "Enqueue an invoice",
		Args:  cobra.ExactArgs(1),
		RunE:  a.connected(a.enqueue),
	}
	enqueue.Flags().StringVar(&a.key, "key", "", "names this request, so that it can be repeated")
	enqueue.Flags().DurationVar(&a.delay, "in", 0, "schedule it for this much later")
	root := &cobra.Command{Use: "river", SilenceUsage: true}
	root.AddCommand(
		enqueue,
		&cobra.Command{Use: "migrate", Short: "Create the tables", Args: cobra.NoArgs, RunE: a.connected(a.migrate)},
		&cobra.Command{
			Use:   "work",
			Short: "Work jobs until interrupted",
			Args:  cobra.NoArgs,
			RunE:  a.connected(a.work),
		},
	)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

func (a *app) connected(run func(context.Context, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) (err error) {
		ctx := command.Context()
		if a.fence, err = client.Open(ctx, os.Getenv("ROOTFENCE_CLUSTER")); err != nil {
			return err
		}
		defer a.fence.Close()
		if a.pool, err = pgxpool.New(ctx, os.Getenv("DATABASE_URL")); err != nil {
			return err
		}
		defer a.pool.Close()
		return run(ctx, args)
	}
}

func (a *app) migrate(ctx context.Context, _ []string) error {
	migrator, err := rivermigrate.New(riverpgxv5.New(a.pool), nil)
	if err != nil {
		return err
	}
	if _, err := migrator.Migrate(ctx, rivermigrate.DirectionUp, nil); err != nil {
		return err
	}
	if _, err := a.pool.Exec(
		ctx,
		"CREATE TABLE IF NOT EXISTS invoices (id bigserial PRIMARY KEY, customer text NOT NULL)",
	); err != nil {
		return err
	}
	if err := pgguard.Migrate(ctx, a.pool); err != nil {
		return err
	}
	fmt.Println("the tables are ready")
	return nil
}

func (a *app) enqueue(ctx context.Context, args []string) error {
	queue, err := riverguard.NewClient(riverpgxv5.New(a.pool), &river.Config{}, nil,
		&riverguard.Fence{Client: a.fence, Service: service})
	if err != nil {
		return err
	}
	var options river.InsertOpts
	if a.delay > 0 {
		options.ScheduledAt = time.Now().Add(a.delay)
	}
	inserted, err := queue.Insert(
		riverguard.WithParent(ctx, os.Getenv("ROOTFENCE_TOKEN"), a.key),
		invoice{Customer: args[0]},
		&options,
	)
	if err != nil {
		return err
	}
	fmt.Printf("job %d is %s\n", inserted.Job.ID, inserted.Job.State)
	return nil
}

func (a *app) work(ctx context.Context, _ []string) (err error) {
	db, err := pgguard.Open(ctx, a.pool, a.fence, service)
	if err != nil {
		return err
	}
	defer func() {
		closing, cancel := context.WithTimeout(context.Background(), jobTimeout)
		defer cancel()
		err = errors.Join(err, db.Close(closing))
	}()
	workers := riverguard.NewWorkers()
	riverguard.AddWorker(workers, &invoicer{db: db})
	queue, err := riverguard.NewClient(riverpgxv5.New(a.pool), &river.Config{
		Queues:     map[string]river.QueueConfig{river.QueueDefault: {MaxWorkers: 16}},
		JobTimeout: jobTimeout, RescueStuckJobsAfter: jobTimeout,
	}, workers, &riverguard.Fence{
		Client: a.fence, Service: service, Guard: db.Guard(), OnlyAct: []string{invoice{}.Kind()},
	})
	if err != nil {
		return err
	}
	if err := queue.Start(ctx); err != nil {
		return err
	}
	slog.Info("working")
	<-queue.Stopped()
	return nil
}
