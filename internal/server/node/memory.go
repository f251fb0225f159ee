package node

import (
	"context"
	"fmt"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/base/pause"
)

// Each cache and buffer gets at most a part of the memory, as the divisors below say.
const (
	ledgersPart   = 8
	statesPart    = 16
	shardsPart    = 8
	entriesPart   = 4
	clientsPart   = 16
	operatorsPart = 16
	blocksPart    = 32
	buffersPart   = 10
	// A node with more groups of a kind than fullShares spreads the caches of that many over them all.
	fullShares = 16

	// The node refuses new work from when lowPercent of the collector's limit is in use, until only roomPercent is.
	lowPercent, roomPercent = 75, 65
	memoryCheckInterval     = 100 * time.Millisecond
	// collectionRest times as long as a forced collection took passes before the next.
	collectionRest = 10
)

// memory keeps a node within its container's limit, or within GOMEMLIMIT.
type memory struct {
	// limit is the collector's, or 0 if there is none.
	limit int64
	low   atomic.Bool
}

// within returns a size, or that part of the limit if this is less.
func (m *memory) within(size int64, part int) int64 {
	if m.limit == 0 {
		return size
	}
	return min(size, m.limit/int64(part))
}

// watch reports when the memory becomes short, and when that ends. Roots and carriers have no other bound.
func (m *memory) watch(ctx context.Context, report func(low bool)) {
	if m.limit == 0 {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	var collectAt time.Time
	pause.Every(ctx, memoryCheckInterval, func() {
		// Only a collection measures what is live, and a node that refuses its work would go minutes without one.
		if began := time.Now(); m.low.Load() && began.After(collectAt) {
			runtime.GC()
			collectAt = time.Now().Add(max(time.Second, collectionRest*time.Since(began)))
		}
		metrics.Read(live)
		percent := int64(live[0].Value.Uint64()) * 100 / m.limit
		low := percent >= lowPercent || m.low.Load() && percent > roomPercent
		if m.low.Swap(low) != low {
			report(low)
		}
	})
}

func (m *memory) problems(node string) []string {
	if !m.low.Load() {
		return nil
	}
	return []string{fmt.Sprintf("node %s is near its memory limit, so its groups refuse new effects and spawns; "+
		"revoke the roots that have ended, or raise the limit", node)}
}
