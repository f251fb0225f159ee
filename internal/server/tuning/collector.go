// Package tuning fits the runtime of a node or an edge to its load and its machine.
package tuning

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// collectEvery is how far apart collections should be, if that takes no more than maxHeadroom.
	collectEvery = 2 * time.Second
	maxHeadroom  = 512 << 20
	// Go's own GOGC is the least, and maxGCPercent keeps the heap of a node that is starting small.
	minGCPercent, maxGCPercent = 100, 1000
)

// PaceCollector sets GOGC after each collection, until ctx ends. A leader allocates several times its live heap
// each second, and each collection slows it. So a busy node gives memory for rarer ones, and a quiet node does not.
func PaceCollector(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	lastAt, lastAllocated, percent := time.Now(), samples[0].Value.Uint64(), minGCPercent
	var collected func(struct{})
	// An object with a pointer is never packed with others, so its cleanup runs after the next collection.
	await := func() { runtime.AddCleanup(new(*byte), collected, struct{}{}) }
	collected = func(struct{}) {
		if ctx.Err() != nil {
			return
		}
		metrics.Read(samples)
		now, allocated := time.Now(), samples[0].Value.Uint64()
		wanted := gcPercentFor(allocated-lastAllocated, now.Sub(lastAt), samples[1].Value.Uint64())
		// Each change stops the world, so small ones are not made.
		if 4*wanted > 5*percent || 5*wanted < 4*percent {
			percent = wanted
			debug.SetGCPercent(percent)
		}
		lastAt, lastAllocated = now, allocated
		await()
	}
	await()
}

func gcPercentFor(allocated uint64, over time.Duration, live uint64) int {
	headroom := min(float64(allocated)*float64(collectEvery)/float64(max(over, 1)), maxHeadroom)
	return int(min(max(100*headroom/float64(max(live, 1)), minGCPercent), maxGCPercent))
}
