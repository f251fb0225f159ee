// Command postgres is a billing service on stateless processes, whose charges are fenced transactions.
// docs/guides/postgres.md runs it. It reads DATABASE_URL and ROOTFENCE_CLUSTER.
package main

import (
	"context"
	"errors"
	"flag"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/pgguard"
)

const tables = `
SELECT pg_advisory_xact_lock(hashtext('billing'));
CREATE TABLE IF NOT EXISTS accounts (name text PRIMARY KEY, owed bigint NOT NULL);
CREATE TABLE IF NOT EXISTS charges (id bigserial PRIMARY KEY, account text NOT NULL, cents bigint NOT NULL)`

const timeout = 10 * time.Second

func main() {
	listen := flag.String("listen", "127.0.0.1:0", "the address to serve on")
	slow := flag.Duration("slow", 0, "wait this long inside each transaction, to leave time for a fault")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if err := serve(ctx, *listen, *slow); err != nil {
		slog.Error("billing failed", "err", err)
		os.Exit(1)
	}
}

func serve(ctx context.Context, address string, slow time.Duration) error {
	pool, err := pgxpool.New(ctx, os.Getenv("DATABASE_URL"))
	if err != nil {
		return err
	}
	defer pool.Close()
	if _, err := pool.Exec(ctx, tables); err != nil {
		return err
	}
	if err := pgguard.Migrate(ctx, pool); err != nil {
		return err
	}
	fence, err := client.Open(ctx, os.Getenv("ROOTFENCE_CLUSTER"))
	if err != nil {
		return err
	}
	defer fence.Close()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	db, err := pgguard.Open(ctx, pool, fence, "billing")
	if err != nil {
		return err
	}

	routes := http.NewServeMux()
	routes.Handle("POST /charges", &billing{db: db, slow: slow})
	server := &http.Server{Handler: routes, ReadHeaderTimeout: timeout}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	slog.Info("listening on http://" + listener.Addr().String() + "/charges")
	select {
	case err = <-failed:
	case <-ctx.Done():
	}
	closing, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return errors.Join(err, server.Shutdown(closing), db.Close(closing))
}
