package connlimit

import (
	"maps"
	"sync/atomic"
	"time"
)

// Closing connections bounds memory but not work, since their owner can fill new ones as fast as the network allows.
// So an owner's heavy connections are slowed down together while it holds many bytes, and for a time after it has
// lost a connection for them.
const (
	// fullSpeedBytes is what a root or an address may hold and not be slowed. A key may hold keyWeight times that.
	// It is two of the largest requests. A much larger burst makes the garbage collector stall an idle node.
	fullSpeedBytes = 16 << 20
	// heavyBytes is what a connection may hold and not be slowed.
	heavyBytes = 64 << 10
	// slowedBytesPerSecond is how fast they may then add bytes, and minPause spaces their reads.
	slowedBytesPerSecond = 64 << 20
	minPause             = time.Millisecond
	maxPause             = time.Second
)

// pace is one owner's turn to read. until is on the pool's clock, and unpaid is bytes that no pause has covered yet.
type pace struct {
	turn          chan struct{}
	until, unpaid atomic.Int64
	// held is the owner's bytes, and fullSpeed the most with which it is not slowed, besides its work.
	held, work atomic.Int64
	fullSpeed  int64
}

// paceOf returns the pace for a new owner, which is the old one if that was slowed. It needs the pool's lock.
func (c *class) paceOf(caller Caller) *pace {
	if p := c.slowed[caller]; p != nil {
		return p
	}
	p := &pace{turn: make(chan struct{}, 1), fullSpeed: fullSpeedBytes}
	if caller.IsKey {
		p.fullSpeed *= keyWeight
	}
	return p
}

// slow needs the pool's lock.
func (c *class) slow(o *owner, now int64) {
	maps.DeleteFunc(c.slowed, func(_ Caller, p *pace) bool { return p.until.Load() < now })
	o.pace.until.Store(now + int64(shortFor))
	c.slowed[o.caller] = o.pace
}

// slowedPace returns nil unless the connection is slowed now.
func (c *Conn) slowedPace() *pace {
	if c == nil || c.bytes.Load()-c.work.Load() <= heavyBytes {
		return nil
	}
	p := c.pace.Load()
	if p.held.Load()-p.work.Load() > p.fullSpeed || p.until.Load() != 0 && c.pool.now() < p.until.Load() {
		return p
	}
	return nil
}

// AwaitTurn waits if the connection is slowed. Read calls it, and so should a server before it starts on a
// call or a message that it has read ahead.
func (c *Conn) AwaitTurn() {
	p := c.slowedPace()
	if p == nil || c.Lent() {
		return
	}
	select {
	case p.turn <- struct{}{}:
		pause := time.Duration(float64(p.unpaid.Swap(0)) / slowedBytesPerSecond * float64(time.Second))
		time.Sleep(min(max(pause, minPause), maxPause))
		<-p.turn
	case <-c.left:
	}
}
