package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

// A node that refuses all work allocates next to nothing, so no collection comes by itself.
func TestLowMemoryEndsWithoutNewAllocations(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	runtime.GC()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	m, reports := &memory{limit: 2*int64(live[0].Value.Uint64()) + 128<<20}, make(chan bool, 2)
	roots := make([]byte, m.limit)
	runtime.GC()
	defer start(func(ctx context.Context) { m.watch(ctx, func(low bool) { reports <- low }) })()
	expect := func(want bool) {
		select {
		case low := <-reports:
			if low != want {
				t.Fatalf("low is %v", low)
			}
		case <-time.After(time.Minute):
			t.Fatalf("low has not become %v", want)
		}
	}
	expect(true)
	runtime.KeepAlive(roots)
	expect(false)
}
