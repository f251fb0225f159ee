package store

import (
	"sync"
	"sync/atomic"
	"time"
)

// slowJob is longer than reads from memory take, and shorter than one from a disk.
const slowJob = 150 * time.Microsecond

// Overlap runs jobs in turn until one is slow, and then the rest at once, so that their waits for the disk overlap.
func (pebbleReader) Overlap(n int, job func(i int)) {
	next := 0
	for slow := false; next < n && !slow; next++ {
		began := time.Now()
		job(next)
		slow = time.Since(began) > slowJob
	}
	var running sync.WaitGroup
	var failure atomic.Pointer[any]
	for i := next; i < n; i++ {
		running.Go(func() {
			defer func() {
				if p := recover(); p != nil {
					failure.Store(&p)
				}
			}()
			job(i)
		})
	}
	running.Wait()
	if p := failure.Load(); p != nil {
		panic(*p)
	}
}

// Overlap has nothing to wait for, and so stays repeatable.
func (*memoryView) Overlap(n int, job func(i int)) {
	for i := range n {
		job(i)
	}
}
