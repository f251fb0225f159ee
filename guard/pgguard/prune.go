package pgguard

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
)

const (
	pruneInterval = time.Minute
	pruneBatch    = 10_000
)

func (db *DB) keepPruning(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pruneInterval):
		}
		if _, err := db.Prune(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("could not prune rootfence.attempts_v1; trying again in a minute", "err", err)
		}
	}
}

// Prune deletes the service's committed rows whose permits have settled, and returns how many.
// Open has it called every minute.
//
// Age is no proof that a row is not needed. A void row is kept for ever, since
// nothing bounds how long its holder sleeps.
func (db *DB) Prune(ctx context.Context) (deleted int64, err error) {
	for after := ""; ; {
		// Rows are read before permits: a row's permit was opened earlier, so if it is not listed it has settled.
		ids, err := db.strings(ctx, `SELECT id FROM rootfence.attempts_v1
			WHERE id > $1 AND service = $2 AND committed ORDER BY id LIMIT $3`, after, db.service, pruneBatch)
		if err != nil || len(ids) == 0 {
			return deleted, err
		}
		last := len(ids) < pruneBatch
		after = ids[len(ids)-1]
		mayBeOpen, err := openAttempts(ctx, db.sink)
		if err != nil {
			return deleted, err
		}
		gone, err := db.strings(ctx, `DELETE FROM rootfence.attempts_v1
			WHERE id IN (SELECT id FROM rootfence.attempts_v1 WHERE id = ANY($1) FOR UPDATE SKIP LOCKED) RETURNING id`,
			slices.DeleteFunc(ids, mayBeOpen))
		deleted += int64(len(gone))
		if err != nil || last {
			return deleted, err
		}
	}
}

// strings runs a query at READ COMMITTED, whatever the default is, so that it fails no serializable effect.
func (db *DB) strings(ctx context.Context, query string, args ...any) (values []string, err error) {
	err = pgx.BeginTxFunc(ctx, db.pool, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(tx pgx.Tx) error {
		rows, err := tx.Query(ctx, query, args...)
		if err == nil {
			values, err = pgx.CollectRows(rows, pgx.RowTo[string])
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("pruning attempts: %w", err)
	}
	return values, nil
}

// openAttempts returns a test for the attempts that the sink has listed, or whose partitions it did not know of.
func openAttempts(ctx context.Context, sink guard.Sink) (mayBeOpen func(id string) bool, err error) {
	open, known := map[string]bool{}, math.MaxInt
	for pageToken := ""; ; {
		page, err := sink.ListPermits(ctx, &apiv1.ListPermitsRequest{PageToken: pageToken})
		if err != nil {
			return nil, err
		}
		if len(page.Unreachable) > 0 {
			return nil, fmt.Errorf("the partitions %v did not list their permits, so any row may still be needed",
				page.Unreachable)
		}
		for _, permit := range page.Permits {
			open[permit.AttemptId] = true
		}
		if page.Partitions > 0 {
			known = min(known, int(page.Partitions))
		}
		pageToken = page.NextPageToken
		if pageToken == "" {
			return func(id string) bool { return open[id] || partitionOf(id) >= known }, nil
		}
	}
}

// partitionOf returns the N of an attempt's id, "CLUSTER-SERVICE.N-NUMBER". It is 0 for an id that no sink has given.
func partitionOf(id string) int {
	partition, _, _ := ident.ParseAcceptanceID(id)
	n, _ := strconv.Atoi(partition[strings.LastIndexByte(partition, '.')+1:])
	return n
}
