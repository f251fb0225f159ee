//go:build linux && amd64

package main

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rootfence/rootfence/experiments/roofline/sys"
)

// store writes a replica's checkpoints: each root's new rows as chunks, with their digest, and a sorted run of
// fingerprints. Nothing reads them back, and runs are not merged.
type store struct {
	group  *group
	db     *pebble.DB
	saved  []int
	nextAt int64
	jobs   chan func()
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func openStores(n *node) (stores []*store) {
	jobs := make(chan func(), 1024)
	go func() {
		for job := range jobs {
			job()
		}
	}()
	for _, g := range n.groups {
		if *keep > 0 && len(g.lanes) > 0 {
			db := sys.Must(pebble.Open(fmt.Sprintf("%s/store-%d-%d", *dir, n.id, g.id), &pebble.Options{
				DisableWAL: true, MemTableSize: 256 << 10, BytesPerSync: 256 << 10, L0CompactionThreshold: 16,
				L0StopWritesThreshold: 1000, Logger: quiet{pebble.DefaultLogger}}))
			// The replicas take turns, as they would after running for a while.
			turn := int64(g.id + *services*slices.Index(g.trio[:], n.id))
			phase := -int64(*keep) * turn / int64(3**services)
			stores = append(stores, &store{g, db, make([]int, len(g.lanes)), phase, jobs})
		}
	}
	return stores
}

func (s *store) step(now int64) {
	if now < start+s.nextAt || now > end {
		return
	}
	s.nextAt += int64(*keep)
	for i, l := range s.group.lanes {
		rows, first := l.rows[s.saved[i]:], s.saved[i]
		s.saved[i] = len(l.rows)
		s.jobs <- func() { s.save(rows, first) }
	}
}

func (s *store) save(rows []row, first int) {
	byRoot, run := make([]uint64, len(rows)), make([]uint64, len(rows))
	for i := range rows {
		byRoot[i] = maphash.Bytes(seed, rows[i].Root[:])<<24 | uint64(i)
		run[i] = maphash.Bytes(seed, sys.BytesOf(&rows[i])[:36])<<24 | uint64(i)
	}
	slices.Sort(byRoot)
	slices.Sort(run)
	batch := s.db.NewBatchWithSize(len(rows) * 140)
	var chunk, key []byte
	for i, at := range byRoot {
		r := &rows[at&(1<<24-1)]
		chunk = append(chunk, sys.BytesOf(r)[len(r.Root):]...)
		if i+1 == len(byRoot) || byRoot[i+1]>>24 != at>>24 || len(chunk) > 8<<10 {
			digest := sha256.Sum256(chunk)
			key = binary.BigEndian.AppendUint64(append(key[:0], r.Root[:]...), uint64(first+i))
			sys.Check(batch.Set(key, append(chunk, digest[:]...), nil))
			chunk = chunk[:0]
		}
	}
	for i := 0; i < len(run); i += 512 {
		key := binary.BigEndian.AppendUint64([]byte("x"), uint64(first+i))
		sys.Check(batch.Set(key, sys.Bytes(run[i:min(i+512, len(run))]), nil))
	}
	sys.Check(batch.Commit(pebble.NoSync))
	sys.Check(s.db.Flush())
}
