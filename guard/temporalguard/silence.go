package temporalguard

import (
	"sync"
	"time"
)

// silence is a pause of this process after which a resolver may void its attempts, although nothing is suspended.
// The sink allows 10 s, which may begin before the last tick.
const silence = 9 * time.Second

// watchForSilence returns a function that ends the watch, and reports whether this process stood still meanwhile.
func watchForSilence() (stop func() (fellSilent bool)) {
	stopped, result, last := make(chan struct{}), make(chan bool), time.Now()
	go func() {
		var longest time.Duration
		for running := true; running; last = time.Now() {
			select {
			case <-stopped:
				running = false
			case <-time.After(time.Second):
			}
			longest = max(longest, time.Since(last))
		}
		result <- longest >= silence
	}()
	return sync.OnceValue(func() bool {
		close(stopped)
		return <-result
	})
}
