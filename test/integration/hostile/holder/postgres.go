package main

import (
	"context"
	"net/http"
	"os"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/test/must"
)

// onPostgres makes a row the effect, and calls the upstream only to learn when and how the work ends.
func onPostgres(fence *client.Client) adapter {
	// whileCommitting has a function for each cell. A trigger's notice calls it, and the server goes on meanwhile.
	var whileCommitting sync.Map
	config := must.Get(pgxpool.ParseConfig(os.Getenv("DATABASE_URL") + "&pool_max_conns=40"))
	config.ConnConfig.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		if call, ok := whileCommitting.LoadAndDelete(notice.Message); ok {
			call.(func())()
		}
	}
	pool := must.Get(pgxpool.NewWithConfig(context.Background(), config))
	db := must.Get(pgguard.Open(context.Background(), pool, fence, service))

	return func(ctx context.Context, _ http.ResponseWriter, effect guard.Effect) (any, error) {
		cell := string(effect.Payload)
		ending, landing := strings.Split(cell, ".")[0], strings.Split(cell, ".")[1]
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		return db.Do(ctx, effect, pgx.TxOptions{}, func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
			ctx, _ = limited(ctx, cell)
			result := guard.Result{ExternalRef: cell}
			if _, err := tx.Exec(ctx, "INSERT INTO effects VALUES ($1)", cell); err != nil {
				return result, err
			}
			switch {
			case landing == "never":
				return result, callForError(ctx, cell)
			case landing == "after" && (ending == "answer" || ending == "error"):
				// Work that has an answer can land late only by leaving its transaction.
				err := callForError(ctx, cell)
				_, _ = tx.Exec(context.WithoutCancel(ctx),
					"ROLLBACK; INSERT INTO effects VALUES (await_release('"+cell+"'))")
				return result, err
			}
			whileCommitting.Store(cell, func() { _ = callForError(ctx, cell) })
			return result, nil
		})
	}
}
