package pgguard

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rootfence/rootfence/api/apiv1"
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

// Prune deletes the committed rows of the attempts that the service admitted and has settled, and returns how many.
// Open has it called every minute.
//
// Only the service that admitted an attempt can list its permit, and any DB may have written its row.
// So the attempt's id decides whose row it is.
//
// Age is no proof that a row is not needed. A void row is kept for ever, since
// nothing bounds how long its holder sleeps.
func (db *DB) Prune(ctx context.Context) (deleted int64, err error) {
	// The ids of one service are a range of the primary key, so the rows of other services are not read.
	stem := strings.Replace(db.service, "/", "-", 1)
	for after, end := stem+".", stem+"/"; ; {
		// Rows are read before permits: a row's permit was opened earlier, so if it is not listed it has settled.
		ids, err := db.strings(ctx, `SELECT id FROM rootfence.attempts_v1
			WHERE id COLLATE "C" > $1 AND id COLLATE "C" < $2 AND committed ORDER BY id COLLATE "C" LIMIT $3`,
			after, end, pruneBatch)
		if err != nil || len(ids) == 0 {
			return deleted, err
		}
		last := len(ids) < pruneBatch
		after = ids[len(ids)-1]
		mayBeOpen, err := db.openAttempts(ctx)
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

// openAttempts returns a test for the attempts that the sink has listed, or that its list does not cover.
func (db *DB) openAttempts(ctx context.Context) (mayBeOpen func(id string) bool, err error) {
	open, known := map[string]bool{}, math.MaxInt
	for pageToken := ""; ; {
		page, err := db.sink.ListPermits(ctx, &apiv1.ListPermitsRequest{PageToken: pageToken})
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
			return func(id string) bool {
				issuer, partition := issuerOf(id)
				return open[id] || issuer != db.service || partition >= known
			}, nil
		}
	}
}

// attemptID matches "CLUSTER-SERVICE.N-NUMBER". A cluster's id is hexadecimal, and a service's name may have hyphens.
var attemptID = regexp.MustCompile(`^([^-]+)-(.+)\.(\d{1,9})-\d+$`)

// issuerOf returns the "CLUSTER/SERVICE" and the partition that admitted an attempt.
// The issuer is empty for an id that no sink has given.
func issuerOf(id string) (issuer string, partition int) {
	parts := attemptID.FindStringSubmatch(id)
	if parts == nil {
		return "", 0
	}
	partition, _ = strconv.Atoi(parts[3])
	return parts[1] + "/" + parts[2], partition
}
