package drill

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/server/tuning"
)

// PaceCollector makes this process's collections rare and early, until the returned function is called.
//
// Go starts a collection just before the heap reaches its goal, and then makes every goroutine that allocates
// help. With thousands of connections that stopped the generator for most of a second. So the goal is set far
// off, and each collection is started from here, once the heap has grown by a quarter.
// journal/a-drill-of-a-real-fleet.md has the figures.
func PaceCollector() (undo func()) {
	const farOffPercent, floorPerCore, maxHugeHeap = 400, 256 << 20, 24 << 30
	before := debug.SetGCPercent(farOffPercent)
	// The floor keeps collections rare while the record is small. It is never touched, so it uses no memory.
	floor := make([]byte, floorPerCore*runtime.GOMAXPROCS(0))
	stop := inBackground(context.Background(), func(ctx context.Context) {
		// Each call touches another connection's memory. Without huge pages that only costs more.
		_ = tuning.UseHugePages(ctx, maxHugeHeap)
		heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
		for pause.For(ctx, 100*time.Millisecond) {
			metrics.Read(heap)
			if live, now := heap[0].Value.Uint64(), heap[1].Value.Uint64(); now > live+live/4 {
				runtime.GC()
			}
		}
	})
	return func() {
		stop()
		runtime.KeepAlive(floor)
		debug.SetGCPercent(before)
	}
}
