package crowding

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/internal/base/pause"
)

// Four threads on one core each wait three times as long as they run.
func TestThreadsThatShareACoreAreCrowded(t *testing.T) {
	const threads = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threads + 2))
	var allowed, one unix.CPUSet
	if _, known := new(Threads).Since(); !known || unix.SchedGetaffinity(0, &allowed) != nil {
		t.Skip("this kernel does not say how long threads wait")
	}
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	meter, running := NewMeter(), sync.WaitGroup{}
	defer running.Wait()
	defer cancel()
	running.Go(func() { meter.Run(ctx) })
	for range threads {
		running.Go(func() {
			runtime.LockOSThread() // The thread ends with the goroutine.
			if err := unix.SchedSetaffinity(0, &one); err != nil {
				t.Error(err)
			}
			for ctx.Err() == nil {
				continue
			}
		})
	}
	for meter.Ratio() < 2 {
		if !pause.For(ctx, time.Millisecond) {
			t.Fatalf("the ratio is %.2f", meter.Ratio())
		}
	}
}
