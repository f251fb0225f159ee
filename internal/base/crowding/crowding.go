// Package crowding measures how long this process's threads wait for a core. Only Linux says so.
package crowding

import (
	"context"
	"math"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/rootfence/rootfence/internal/base/pause"
)

// Times says how long threads have run, and how long they were ready and had no core.
type Times struct{ Ran, Waited time.Duration }

// Threads follows the process's threads. It is not safe for concurrent use.
type Threads struct{ last map[int]Times }

// Since returns what the threads have done since the last call, and whether the system has said.
func (t *Threads) Since() (sum Times, known bool) {
	threads, _ := procfs.AllThreads(os.Getpid()) // Without them there is no figure.
	all := make(map[int]Times, len(threads))
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			now := Times{time.Duration(stat.RunningNanoseconds), time.Duration(stat.WaitingNanoseconds)}
			all[thread.PID] = now
			sum.Ran += max(now.Ran-t.last[thread.PID].Ran, 0)
			sum.Waited += max(now.Waited-t.last[thread.PID].Waited, 0)
		}
	}
	t.last = all
	return sum, len(all) > 0
}

const (
	// A Meter samples only while it is read, since a sample reads a file for each thread.
	sampleEvery = 40 * time.Millisecond
	// unreadSamples are taken after the last reading.
	unreadSamples = 25
)

// Meter has the recent ratio of waiting to running.
type Meter struct {
	ratio atomic.Uint64
	read  chan struct{}
}

// NewMeter returns one that reads 0 until Run has sampled.
func NewMeter() *Meter { return &Meter{read: make(chan struct{}, 1)} }

// Ratio returns how long the threads have lately waited for each second that they ran. It never blocks,
// and so gives 0 if it has not been called for a second.
func (m *Meter) Ratio() float64 {
	select {
	case m.read <- struct{}{}:
	default:
	}
	return math.Float64frombits(m.ratio.Load())
}

// Run takes the samples until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.read:
			m.sampleWhileRead(ctx)
		}
	}
}

func (m *Meter) sampleWhileRead(ctx context.Context) {
	var threads Threads
	var recent Times
	threads.Since()
	for unread := 0; unread < unreadSamples && pause.For(ctx, sampleEvery); unread++ {
		latest, _ := threads.Since()
		recent = Times{recent.Ran/2 + latest.Ran, recent.Waited/2 + latest.Waited}
		m.ratio.Store(math.Float64bits(float64(recent.Waited) / float64(max(recent.Ran, 1))))
		select {
		case <-m.read:
			unread = 0
		default:
		}
	}
	m.ratio.Store(0)
}
