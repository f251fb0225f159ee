package archive

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

// jobs has the work of one leader that waits for the store, off the group's goroutine.
type jobs struct {
	// config is nil on a node without an archive.
	config  *Config
	running []*job
}

type job struct {
	finished chan struct{}
	poll     time.Duration
	done     func()
}

// start runs the work. The leader looks every poll whether it has ended, and then calls done.
func (js *jobs) start(poll time.Duration, work, done func()) {
	j := &job{finished: make(chan struct{}), poll: poll, done: done}
	js.running = append(js.running, j)
	js.config.Go(func() {
		defer close(j.finished)
		work()
	})
}

func (js *jobs) finishJobs() {
	var finished []*job
	js.running = slices.DeleteFunc(js.running, func(j *job) bool {
		select {
		case <-j.finished:
			finished = append(finished, j)
			return true
		default:
			return false
		}
	})
	for _, j := range finished {
		j.done()
	}
}

func (js *jobs) nextPoll(now replica.Instant) replica.Instant {
	wake := replica.Never
	for _, j := range js.running {
		wake = min(wake, now+j.poll)
	}
	return wake
}
