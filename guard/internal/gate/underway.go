package gate

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

const reportEvery = limits.UnfencedPass / 4

// underWay numbers the requests without a token, and tells the sink which of them have ended.
// They have no permits, so this is all that a suspension can wait for.
type underWay struct {
	guard   *guard.Guard
	sender  string
	open    context.Context
	closing context.CancelFunc

	mu sync.Mutex
	// running has the numbers of the requests that have not ended, in order.
	running []uint64
	// last is the latest number, and passed the highest that a node may have let pass.
	last, passed uint64
	isReporting  bool
	reporter     sync.WaitGroup
}

func newUnderWay(g *guard.Guard) *underWay {
	u := &underWay{guard: g, sender: rand.Text()}
	u.open, u.closing = context.WithCancel(context.Background())
	return u
}

// begin returns what a node must remember if it lets a new request pass.
func (u *underWay) begin() *apiv1.UnfencedProgress {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.last++
	u.running = append(u.running, u.last)
	return &apiv1.UnfencedProgress{Sender: u.sender, Passed: u.last, Ended: u.running[0] - 1}
}

func (u *underWay) end(number uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	at, _ := slices.BinarySearch(u.running, number)
	u.running = slices.Delete(u.running, at, at+1)
}

// follow keeps reporting until a node has heard that the request has ended. A restarted node thus hears of it again.
func (u *underWay) follow(number uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.passed = max(u.passed, number)
	if !u.isReporting {
		u.isReporting = true
		u.reporter.Go(u.report)
	}
}

func (u *underWay) report() {
	for {
		isOpen := pause.For(u.open, reportEvery)
		progress := u.progress()
		ctx, cancel := context.WithTimeout(context.Background(), limits.UnfencedPass)
		err := u.guard.ReportUnfenced(ctx, progress)
		cancel()
		if !isOpen || err == nil && u.stopsAt(progress.Ended) {
			return
		}
	}
}

func (u *underWay) progress() *apiv1.UnfencedProgress {
	u.mu.Lock()
	defer u.mu.Unlock()
	ended := u.last
	if len(u.running) > 0 {
		ended = u.running[0] - 1
	}
	return &apiv1.UnfencedProgress{Sender: u.sender, Passed: u.passed, Ended: ended}
}

// stopsAt ends the reports if no later request has passed.
func (u *underWay) stopsAt(ended uint64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.isReporting = ended < u.passed
	return !u.isReporting
}

// close waits for one last report. Every request must have ended.
func (u *underWay) close() {
	u.closing()
	u.reporter.Wait()
}
