package node

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
)

const (
	// After a pass through the stores, a node rests for leastRest and restFactor times as long as the pass took, up
	// to mostRest. So small stores are read often, and only large ones nearly all the time.
	leastRest  = 10 * time.Second
	mostRest   = time.Hour
	restFactor = 20
	// patience is the least time that a read error gets to pass.
	patience = 5 * time.Second
)

// storeScrub finds decay in a node's stores. See journal/scrubber.md.
type storeScrub struct {
	store.Scrubber
	// waiting is the damage whose repair waits for the other members, or nil.
	waiting atomic.Pointer[error]
}

func (n *node) scrubStores(ctx context.Context) {
	pace := &pause.Pace{BytesPerSecond: n.config.ScrubRate()}
	for took := time.Duration(0); pause.For(ctx, min(leastRest+restFactor*took, mostRest)); {
		began := time.Now()
		n.scrub.Pass(ctx, func(bytes int) { pace.After(ctx, bytes) }, func(decay store.Decay) {
			n.repairWhenSpared(ctx, decay)
		})
		took = time.Since(began)
	}
}

// repairWhenSpared waits while another member is down, or none has a sound copy. Damage that no call has met yet
// must not stop a group.
// Each wait is random, or members that started together would each count on the others, and give up all at once.
func (n *node) repairWhenSpared(ctx context.Context, decay store.Decay) {
	n.log.Error("a store has decayed, and will be copied from the other members", "error", decay.Err)
	n.scrub.waiting.Store(&decay.Err)
	defer n.scrub.waiting.Store(nil)
	for pause.For(ctx, patience+rand.N(patience)) {
		if !decay.Persists() {
			n.log.Info("the store no longer has that damage", "error", decay.Err)
			return
		}
		if n.admin.CanSpareReplicas(ctx) && n.admin.HasSoundCopy(ctx, replica.GroupOfStore(decay.Store)) {
			decay.Mark()
			n.host.CheckStores()
			return
		}
	}
}

func (s *storeScrub) problems(node string) []string {
	if damage := s.waiting.Load(); damage != nil {
		return []string{"node " + node + " has a damaged store, which it replaces once the other members of its " +
			"groups are ready, and one has a sound copy: " + (*damage).Error()}
	}
	return nil
}

func (c collector) collectScrub(s series) {
	bytes, damaged := c.scrub.Totals()
	s.counter("store_scrubbed_bytes_total", "Bytes of this node's stores that were read to find decay.", bytes)
	s.counter("store_decayed_total", "Damaged files that this reading has found.", damaged)
	record := c.admin.ScrubRecord()
	if !record.Leads() {
		return
	}
	if health := record.Health(context.Background()); health != nil {
		var ageMs uint64
		if health.Passes > 0 {
			ageMs = uint64(max(time.Now().UnixMilli()-health.EndedMs, 0))
		}
		s.gauge("archive_damaged_objects", "Objects that the archive has lost or damaged, up to 100.",
			uint64(len(health.Findings)))
		s.seconds("archive_scrub_age_seconds", "How long ago the archive was last read through, if it has been.", ageMs)
	}
}
