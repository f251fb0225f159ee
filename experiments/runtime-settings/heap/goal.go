// Package heap has a way of tuning a node's heap that was measured and not adopted.
// To try it, call it at the start of node.Run. journal/storm-latency.md has the figures.
package heap

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	heapCheckEvery = 200 * time.Millisecond
	// The peak is forgotten by this share at each check, which halves it in about two minutes.
	peakDecay = 1024
	// minHeapGoal spares a nearly idle node from collecting all the time.
	minHeapGoal = 32 << 20
)

// HoldGoal keeps the collector's goal near twice the recent peak of the live heap, until ctx ends.
//
// The live heap rises until each checkpoint and then drops by half. Left alone,
// the goal drops with it, so the node collects more often and gives back memory
// that it must fault in again seconds later. The peak is no higher this way.
func HoldGoal(ctx context.Context) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	ticker := time.NewTicker(heapCheckEvery)
	defer ticker.Stop()
	var peak, percent uint64 = 0, 100
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(sample)
		live := max(sample[0].Value.Uint64(), 4<<20)
		peak = max(live, peak-peak/peakDecay)
		// A change stops the world for a moment, so small ones are left out.
		next := 100 * (max(2*peak, minHeapGoal) - live) / live
		if next > percent+percent/4 || next < percent-percent/8 {
			percent = next
			debug.SetGCPercent(int(percent))
		}
	}
}
