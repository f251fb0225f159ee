// Package jobs keeps a goroutine running for each member of a set that changes.
package jobs

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/base/pause"
)

// Keep asks for the wanted keys after each interval. It calls run for each new one, and ends the context of
// each that is no longer wanted. It returns once ctx has ended, and every run has returned.
func Keep[K comparable](ctx context.Context, interval time.Duration, wanted func() []K, run func(context.Context, K)) {
	var running sync.WaitGroup
	defer running.Wait()
	stops := map[K]context.CancelFunc{}
	pause.Every(ctx, interval, func() {
		keys := wanted()
		for key, stop := range stops {
			if !slices.Contains(keys, key) {
				stop()
				delete(stops, key)
			}
		}
		for _, key := range keys {
			if stops[key] == nil {
				life, stop := context.WithCancel(ctx)
				stops[key] = stop
				running.Go(func() { run(life, key) })
			}
		}
	})
}
