package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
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
	// waiting maps the name of each store whose repair waits for the other members to its damage, an error.
	waiting sync.Map
}

// scrubStores lets each repair wait by itself, since one may wait for ever.
func (n *node) scrubStores(ctx context.Context) {
	var repairs sync.WaitGroup
	defer repairs.Wait()
	var pacing sync.Mutex
	pace := &pause.Pace{BytesPerSecond: n.config.ScrubRate()}
	wait := func(bytes int) {
		pacing.Lock()
		defer pacing.Unlock()
		pace.After(ctx, bytes)
	}
	n.scrub.Skips = func(name string) bool {
		_, waits := n.scrub.waiting.Load(name)
		return waits
	}
	for took := time.Duration(0); pause.For(ctx, min(leastRest+restFactor*took, mostRest)); {
		began := time.Now()
		n.scrub.Pass(ctx, wait, func(decay store.Decay) {
			n.scrub.waiting.Store(decay.Store, decay.Err)
			repairs.Go(func() {
				defer n.scrub.waiting.Delete(decay.Store)
				n.repairWhenSpared(ctx, decay)
			})
		})
		took = time.Since(began)
	}
}

// repairWhenSpared waits while another member is down, or none has a sound copy. Damage that no call has met yet
// must not stop a group.
// Each wait is random, or members that started together would each count on the others, and give up all at once.
func (n *node) repairWhenSpared(ctx context.Context, decay store.Decay) {
	n.log.Error("a store has decayed, and will be copied from the other members", "error", decay.Err)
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

func (s *storeScrub) problems(node string) (lines []string) {
	for _, damage := range s.waiting.Range {
		lines = append(lines, fmt.Sprintf("node %s has a damaged store, which it replaces once the other members of "+
			"its groups are ready, and one has a sound copy: %v", node, damage))
	}
	slices.Sort(lines)
	return lines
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
