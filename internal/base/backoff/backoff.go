// Package backoff spaces out retries.
//
// Waits stay short through the first second or two, so that a caller finds a new
// leader soon after its election, and then grow to a second.
package backoff

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/rootfence/rootfence/internal/base/pause"
)

// Delay returns how long to wait after that many failures, counted from 1.
func Delay(failures int) time.Duration {
	doubling := 4 * time.Millisecond << min(failures, 10)
	limit := min(doubling, 80*time.Millisecond+time.Duration(failures)*10*time.Millisecond, time.Second)
	return limit/2 + rand.N(limit/2)
}

// DelayAfterOverload is Delay for a call that was refused as one too many. No election
// will end that, and retries prolong it, so the wait doubles all the way to two seconds.
func DelayAfterOverload(failures int) time.Duration {
	limit := min(16*time.Millisecond<<min(failures, 10), 2*time.Second)
	return limit/2 + rand.N(limit/2)
}

// Wait sleeps for Delay, and reports whether ctx is still live.
func Wait(ctx context.Context, failures int) bool {
	pause.For(ctx, Delay(failures))
	return ctx.Err() == nil
}
