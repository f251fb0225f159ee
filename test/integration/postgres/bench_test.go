//go:build integration

package postgres

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/pgtest"
)

func startBenchmark(b *testing.B) (*client.Client, *pgxpool.Pool, *pgguard.DB) {
	pg := pgtest.Start(b)
	operator := localtest.Connect(
		b,
		localtest.Start(b, local.Spec{Services: fleet.StandIns(service), Colocate: true}).File,
	)
	pg.Exec(pgguard.Schema + "CREATE TABLE notes (body text PRIMARY KEY)")
	pool := pg.Connect(func(c *pgxpool.Config) { c.MaxConns = 64 })
	db, err := pgguard.Open(b.Context(), pool, operator, service)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { db.Close(context.Background()) })
	return operator, pool, db
}

// BenchmarkInsert times a transaction of one row: alone, with the attempt's record, and with the permit too.
func BenchmarkInsert(b *testing.B) {
	operator, pool, db := startBenchmark(b)
	ctx, token := b.Context(), localtest.Carrier(b, operator, "run", service)
	ways := []struct {
		name   string
		insert func(key string) error
	}{
		{"plain", func(key string) error {
			return pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error { _, err := note(key)(ctx, tx); return err })
		}},
		{"recorded", func(key string) error {
			_, err := db.Transaction(pgx.TxOptions{}, note(key)).Act(ctx, guard.Attempt{ID: key}, nil)
			return err
		}},
		{"fenced", func(key string) error {
			_, err := db.Do(ctx, guard.Effect{Token: token, Key: key}, pgx.TxOptions{}, note(key))
			return err
		}},
	}
	for _, callers := range []int{1, 64, 1024} {
		for _, way := range ways {
			b.Run(fmt.Sprintf("%s/callers=%d", way.name, callers), func(b *testing.B) {
				var started atomic.Int64
				var group errgroup.Group
				for range callers {
					group.Go(func() (err error) {
						for err == nil && started.Add(1) <= int64(b.N) {
							err = way.insert(rand.Text())
						}
						return err
					})
				}
				if err := group.Wait(); err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "effects/s")
			})
		}
	}
}

// BenchmarkRevoke times the acknowledgement of a root whose holder is asleep in its transaction.
func BenchmarkRevoke(b *testing.B) {
	ctx := b.Context()
	operator, _, db := startBenchmark(b)
	var times []time.Duration
	for b.Loop() {
		root, reached := rand.Text(), make(chan struct{})
		effect := guard.Effect{Token: localtest.Carrier(b, operator, root, service), Key: "k"}
		asleep, wake := context.WithCancel(ctx)
		wait := background(func() error {
			_, err := db.Do(ctx, effect, pgx.TxOptions{}, held(note(root), reached, asleep.Done()))
			return err
		})
		<-reached
		began := time.Now()
		_, err := operator.RevokeAndWait(ctx, fleet.Revocation(root))
		times = append(times, time.Since(began))
		wake()
		if woke := wait(); err != nil || !errors.Is(woke, guard.ErrVoided) {
			b.Fatalf("the revoke returned %v, and the holder %v", err, woke)
		}
	}
	slices.Sort(times)
	b.ReportMetric(times[len(times)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(times[len(times)-1].Seconds()*1000, "max-ms")
}
