package httpguard

import (
	"context"
	"sync"
	"time"
)

// timeLimit cuts off an exchange that takes too long. An answer that flows gets more time. One that nobody wants gets
// only its grace, since a subscription never ends, and would keep its place and hold up a revoke for good.
type timeLimit struct {
	// pause is how long an answer may send nothing.
	pause, grace time.Duration
	timer        *time.Timer
	// stopMinding is set by mindAgent, and belongs to the goroutine that reads the answer.
	stopMinding func() bool

	mu sync.Mutex
	// silentUntil is when the upstream must next have sent something. cutOff is zero while the answer is wanted.
	silentUntil, cutOff time.Time
	// earned is the time that the answer's size adds to both.
	earned time.Duration
}

// newTimeLimit calls cut when the time is up. The size of the request adds to that time.
func newTimeLimit(timeout, grace time.Duration, size int64, cut func()) *timeLimit {
	toSend := time.Duration(size) * timePerByte
	return &timeLimit{
		pause: timeout, grace: grace + toSend,
		silentUntil: time.Now().Add(timeout + toSend), timer: time.AfterFunc(timeout+toSend, cut),
	}
}

// watch begins the grace when the agent goes or a revoke waits, whether or not the upstream sends anything.
// stop ends the limit. Once it has returned, fenced is not called.
func (l *timeLimit) watch(agent context.Context, fenced func() context.Context) (stop func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	// Watching for a fence costs a call, which a quick answer need not make.
	slow := time.AfterFunc(relayAfter, func() {
		defer close(stopped)
		select {
		case <-agent.Done():
			l.beginGrace()
		case <-fenced().Done():
			l.beginGrace()
		case <-stopping:
		}
	})
	return func() {
		if close(stopping); !slow.Stop() {
			<-stopped
		}
		if l.stopMinding != nil {
			l.stopMinding()
		}
		l.timer.Stop()
	}
}

// mindAgent has the grace begin when the agent goes, even if watch was told not to mind that.
func (l *timeLimit) mindAgent(agent context.Context) {
	if l.stopMinding == nil {
		l.stopMinding = context.AfterFunc(agent, l.beginGrace)
	}
}

// flowed notes that the answer has grown to so many bytes.
func (l *timeLimit) flowed(received int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.silentUntil = time.Now().Add(max(time.Until(l.silentUntil), l.pause))
	l.earned = time.Duration(received) * timePerByte
	l.reset()
}

// beginGrace notes that nobody wants the answer.
func (l *timeLimit) beginGrace() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cutOff.IsZero() {
		l.cutOff = time.Now().Add(l.grace)
		l.reset()
	}
}

func (l *timeLimit) reset() {
	left := time.Until(l.silentUntil)
	if !l.cutOff.IsZero() {
		left = min(left, time.Until(l.cutOff))
	}
	l.timer.Reset(left + l.earned)
}
