package httpguard

import (
	"context"
	"sync"
	"time"
)

// timeLimit cuts off an exchange that takes too long. An answer that flows gets more time. One that nobody wants gets
// only its grace, since a subscription never ends, and would keep its place and hold up a revoke for good.
//
// It has one timer, which a quick exchange never meets. Only once that has fired is anything watched.
type timeLimit struct {
	// pause is how long an answer may send nothing.
	pause, grace time.Duration
	cut          func()
	// mindsAgent belongs to the goroutine that reads the answer.
	mindsAgent bool

	mu    sync.Mutex
	age   exchangeAge
	timer *time.Timer
	// silentUntil is when the upstream must next have sent something. cutOff is zero while the answer is wanted.
	silentUntil, cutOff time.Time
	// earned is the time that the answer's size adds to both.
	earned time.Duration
	// agent and fenced, if set, are yet to be watched. unwatch ends the watches that have begun.
	agent   context.Context
	fenced  func() context.Context
	unwatch []func() bool
}

type exchangeAge uint8

const (
	quick exchangeAge = iota
	slow
	stopped
)

// start is for the zero value, and has cut called when the time is up. The size of the request adds to that time.
// It returns when the answer must have begun.
func (l *timeLimit) start(timeout, grace time.Duration, size int64, cut func()) (deadline time.Time) {
	toSend := time.Duration(size) * timePerByte
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pause, l.grace, l.cut, l.silentUntil = timeout, grace+toSend, cut, time.Now().Add(timeout+toSend)
	l.timer = time.AfterFunc(min(timeout+toSend, relayAfter), l.review)
	return l.silentUntil
}

// watch begins the grace when the agent, which may be nil, goes or a revoke waits, whether or not the upstream sends
// anything. stop ends the limit. Once it has returned, fenced is not called.
func (l *timeLimit) watch(agent context.Context, fenced func() context.Context) (stop func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.agent, l.fenced = agent, fenced
	l.watchIfSlow()
	return l.stop
}

func (l *timeLimit) stop() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.age = stopped
	l.timer.Stop()
	for _, unwatch := range l.unwatch {
		unwatch()
	}
}

// mindAgent has the grace begin when the agent goes, even if watch was told not to mind that.
func (l *timeLimit) mindAgent(agent context.Context) {
	if l.mindsAgent {
		return
	}
	if l.mindsAgent = true; agent.Err() != nil {
		l.beginGrace()
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.agent = agent
	l.watchIfSlow()
}

// watchIfSlow needs the lock. Watching for a fence costs a call, which a quick answer need not make.
func (l *timeLimit) watchIfSlow() {
	if l.age != slow {
		return
	}
	if l.agent != nil {
		l.agent, l.unwatch = nil, append(l.unwatch, context.AfterFunc(l.agent, l.beginGrace))
	}
	if l.fenced != nil {
		l.fenced, l.unwatch = nil, append(l.unwatch, context.AfterFunc(l.fenced(), l.beginGrace))
	}
}

// flowed notes that the answer has grown to so many bytes. That only puts the end off, which the timer finds by itself.
func (l *timeLimit) flowed(received int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if later := time.Now().Add(l.pause); later.After(l.silentUntil) {
		l.silentUntil = later
	}
	l.earned = time.Duration(received) * timePerByte
}

// beginGrace notes that nobody wants the answer.
func (l *timeLimit) beginGrace() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cutOff.IsZero() && l.age != stopped {
		l.cutOff = time.Now().Add(l.grace)
		l.timer.Reset(0)
	}
}

// review is the timer's function.
func (l *timeLimit) review() {
	if l.isUp() {
		l.cut()
	}
}

// isUp sets the timer again if it reports false.
func (l *timeLimit) isUp() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.age == stopped {
		return false
	}
	left := time.Until(l.silentUntil)
	if !l.cutOff.IsZero() {
		left = min(left, time.Until(l.cutOff))
	}
	if left += l.earned; left > 0 {
		l.age = slow
		l.watchIfSlow()
		l.timer.Reset(left)
	}
	return left <= 0
}
