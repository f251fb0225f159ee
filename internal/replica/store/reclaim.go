package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rootfence/rootfence/internal/base/pause"
)

// Pebble frees deleted data only in the compactions that new data causes. So a quiet store with garbage is compacted
// whole. That rewrites no permanent value, unless its file is mostly garbage.
const (
	quietBatchBytes = 1 << 20
	minGarbageBytes = 4 << 20
	// restFactor times as long as a compaction took passes before the next, so a large store has few.
	restFactor = 20
)

type reclaimer struct {
	db      *pebble.DB
	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup
	// busy is set during a compaction, and the rest after it.
	busy atomic.Bool
}

func newReclaimer(db *pebble.DB) *reclaimer {
	r := &reclaimer{db: db}
	r.life, r.end = context.WithCancel(context.Background())
	return r
}

// consider runs at each commit. Pebble's estimates follow a deletion a little later, so it takes a second commit.
func (r *reclaimer) consider(m *pebble.Metrics, batchBytes int) {
	// The estimate for ranges leaves out permanent values, which are nearly all that they free.
	garbage := m.Table.Garbage.RangeDeletionsBytesEstimate > 0 ||
		m.Table.Garbage.PointDeletionsBytesEstimate >= minGarbageBytes
	if batchBytes > quietBatchBytes || !garbage || r.busy.Swap(true) {
		return
	}
	r.running.Go(func() {
		defer r.busy.Store(false)
		began := time.Now()
		// Pebble reports a failed write to the store's health too.
		_ = r.db.Compact(r.life, []byte{0}, []byte{0xff, 0xff}, false)
		pause.For(r.life, restFactor*time.Since(began))
	})
}

func (r *reclaimer) close() {
	r.end()
	r.running.Wait()
}
