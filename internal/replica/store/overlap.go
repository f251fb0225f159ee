package store

import (
	"sync"
	"sync/atomic"
	"time"
)

// slowJob is longer than a few reads from memory take, and shorter than one from a disk.
const slowJob = 150 * time.Microsecond

// Overlap runs jobs in turn until they prove slow, and then the rest at once, on any cores that are free.
func (pebbleReader) Overlap(n int, job func(i int)) {
	next := 0
	for began := time.Now(); next < n && time.Since(began) <= slowJob; next++ {
		job(next)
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

// Overlap runs the jobs in turn, so that a simulation stays deterministic.
func (*memoryView) Overlap(n int, job func(i int)) {
	for i := range n {
		job(i)
	}
}
