package store

import (
	"sync"
	"sync/atomic"
)

// A store has up to maxJobs in the background, of which maxRunningJobs run at a time.
const (
	maxJobs        = 128
	maxRunningJobs = 4
)

type backgroundJobs struct {
	all     sync.WaitGroup
	count   atomic.Int32
	running chan struct{}
}

func newBackgroundJobs() *backgroundJobs {
	return &backgroundJobs{running: make(chan struct{}, maxRunningJobs)}
}

// Background leaves a failed read to the machine, which meets it when it does the job's work itself.
func (p *pebbleDB) Background(job func()) (started bool) {
	jobs := p.jobs
	if jobs.count.Add(1) > maxJobs {
		jobs.count.Add(-1)
		return false
	}
	jobs.all.Go(func() {
		jobs.running <- struct{}{}
		defer func() {
			<-jobs.running
			jobs.count.Add(-1)
			failure := recover()
			if _, unreadable := failure.(*ReadError); failure != nil && !unreadable {
				panic(failure)
			}
		}()
		job()
	})
	return true
}

// Background runs a snapshot's job at once.
func (pebbleReader) Background(job func()) (started bool) {
	job()
	return true
}

// Background runs the job at once, and so stays repeatable.
func (*memoryView) Background(job func()) (started bool) {
	job()
	return true
}
