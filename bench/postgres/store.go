package main

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

//go:embed schema.sql
var schema string

// These keep a run within the connections and locks of the settings.
const (
	maxWorkers = 128
	maxBatch   = 4096
)

type effect struct {
	root             int32
	carrier, service int16
	key              string
	digest           [32]byte
}

// verdict has the numbers of commit_batch.
type verdict int16

const (
	accepted verdict = iota + 1
	replayed
	keyReused
	revoked
)

// session is one worker's connection. Its calls return once two servers have synced.
type session struct {
	*pgx.Conn
	useCopy bool
	rows    []byte
}

// commit sorts the batch as the index is sorted, and returns a verdict for each effect in the new order.
func (s *session) commit(ctx context.Context, batch []effect) ([]verdict, error) {
	slices.SortFunc(batch, func(a, b effect) int {
		return cmp.Or(cmp.Compare(a.root, b.root), cmp.Compare(a.carrier, b.carrier))
	})
	roots := make([]int32, len(batch))
	for i := range batch {
		roots[i] = batch[i].root
	}
	distinct := slices.Compact(slices.Clone(roots))
	allAccepted := slices.Repeat([]verdict{accepted}, len(batch))
	if s.useCopy {
		if done, err := s.tryCopy(ctx, distinct, batch); done || err != nil {
			return allAccepted, err
		}
	}

	carriers, services := make([]int16, len(batch)), make([]int16, len(batch))
	keys, digests := make([][]byte, len(batch)), make([][]byte, len(batch))
	for i := range batch {
		e := &batch[i]
		carriers[i], services[i], keys[i], digests[i] = e.carrier, e.service, []byte(e.key), e.digest[:]
	}
	var verdicts []verdict
	err := s.QueryRow(ctx, "SELECT commit_batch($1, $2, $3, $4, $5, $6)", distinct, roots, carriers, services, keys,
		digests).Scan(&verdicts)
	if verdicts == nil {
		return allAccepted, err
	}
	return verdicts, err
}

// tryCopy stores the whole batch or nothing. COPY logs a page of rows at a time
// and descends the index once for each, where ON CONFLICT does so twice.
func (s *session) tryCopy(ctx context.Context, roots []int32, batch []effect) (done bool, err error) {
	const uniqueViolation = "23505"
	var opening pgx.Batch
	opening.Queue("BEGIN")
	opening.Queue("SELECT hold_live($1)", roots).QueryRow(func(row pgx.Row) error { return row.Scan(&done) })
	if err := s.SendBatch(ctx, &opening).Close(); err != nil {
		return false, err
	}
	if done {
		s.rows = appendCopyRows(s.rows[:0], batch)
		_, err = s.PgConn().CopyFrom(ctx, bytes.NewReader(s.rows), "COPY acceptances FROM STDIN BINARY; COMMIT")
		if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != uniqueViolation {
			return true, err
		}
	}
	_, err = s.Exec(ctx, "ROLLBACK")
	return false, err
}

// appendCopyRows writes COPY's binary format directly, so that the driver leaves the machine to the servers.
func appendCopyRows(b []byte, batch []effect) []byte {
	const header, columns, end = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00", 5, 0xffff
	order := binary.BigEndian
	b = append(b, header...)
	for i := range batch {
		e := &batch[i]
		b = order.AppendUint16(b, columns)
		b = order.AppendUint32(order.AppendUint32(b, 4), uint32(e.root))
		b = order.AppendUint16(order.AppendUint32(b, 2), uint16(e.carrier))
		b = order.AppendUint16(order.AppendUint32(b, 2), uint16(e.service))
		b = append(order.AppendUint32(b, uint32(len(e.key))), e.key...)
		b = append(order.AppendUint32(b, uint32(len(e.digest))), e.digest[:]...)
	}
	return order.AppendUint16(b, end)
}

func (s *session) fence(ctx context.Context, root int32) error {
	_, err := s.Exec(ctx, "SELECT revoke_root($1)", root)
	return err
}

// account counts a root's effects by carrier. The query is planned for this root,
// so that a large one gets parallel workers.
func (s *session) account(ctx context.Context, root int32, carriers int) ([]uint32, error) {
	rows, _ := s.Query(ctx, "SELECT carrier, count(*) FROM acceptances WHERE root = $1 GROUP BY carrier",
		pgx.QueryExecModeSimpleProtocol, root)
	counts := make([]uint32, carriers)
	var carrier, count int
	_, err := pgx.ForEachRow(rows, []any{&carrier, &count}, func() error {
		counts[carrier] = uint32(count)
		return nil
	})
	return counts, err
}
