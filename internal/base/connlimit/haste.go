package connlimit

import (
	"sync"
	"sync/atomic"
	"time"
)

// An HTTP/1.1 client with a bounded pool queues its calls while their timeouts run. Once that queue is a timeout long,
// it sends each call with no time left, hangs up, and connects again. It then never catches up, however idle the
// server is. Only answers that take no time at all keep its connections open and empty its queue.
const (
	// A call has come from a queue if it follows the last answer within atOnce, besides the round trip.
	atOnce = 20 * time.Millisecond
	// A caller is hasty if it hangs up within hastyWithin of its call. One that a slow upstream has outlasted is not.
	hastyWithin = 250 * time.Millisecond
	// Some pool is stuck if, within that time again, there are stuckHangUps hasty callers and one for each stuckPart
	// connections. stuckKnown of them must have had a valid token or key, so that strangers cannot bring it about.
	// It must also have happened before.
	stuckHangUps, stuckPart, stuckKnown = 8, 256, 4
	// Calls from queues are then refused for stuckFor. A longer time would use up the attempts of calls that only wait
	// for their pool to connect again.
	stuckFor = 500 * time.Millisecond
	// A balancer's connections look like those of a pool with a queue. So a connection is refused for at most
	// refuseFor, and then served for twice as long.
	refuseFor = 500 * time.Millisecond
	// A first call always follows its handshake at once. So one in sparedPart is served, or a caller that opens
	// a connection for each call would be shut out.
	sparedPart = 8
)

// haste follows a pool's hasty callers. Its times are on the pool's clock.
type haste struct {
	// stuckUntil is 0 once it has passed, so that a call need not read the clock.
	stuckUntil atomic.Int64
	// firsts counts the calls that would have been their connections' first refusals.
	firsts atomic.Uint32

	mu             sync.Mutex
	since          int64
	hangUps, known int
	// From lastingFrom to lastingUntil, enough hang-ups follow others. Those of a process that dies come only once.
	lastingFrom, lastingUntil int64
	suspects                  suspects
}

// followsAtOnce reports that the caller sent its last bytes as soon as it had heard from the server.
func (c *Conn) followsAtOnce(isPresumed bool) bool {
	socket, ok := c.Conn.(interface{ Silence() (time.Duration, bool) })
	if !ok || isPresumed {
		return ok
	}
	silence, isKnown := socket.Silence()
	return isKnown && silence < atOnce
}

// hasStuckCallers reads the clock only if it may have.
func (p *Pool) hasStuckCallers() bool {
	until := p.haste.stuckUntil.Load()
	if until != 0 && p.now() >= until {
		p.haste.stuckUntil.CompareAndSwap(until, 0)
		return false
	}
	return until != 0
}

// ShortensQueue is for new work on a connection that carries one call at a time. It reports that the call should be
// refused, since it has queued in a pool that is stuck.
// root returns the root that the call's token names, or "". A caller that lies there only keeps its own queue.
func (c *Conn) ShortensQueue(root func() string) bool {
	if c == nil || !c.pool.hasStuckCallers() || !c.isSuspect(root()) {
		return false
	}
	// A client in that state may be too busy to follow at once, and one served call would cost it the new connection.
	now := c.pool.now()
	if isNew := time.Duration(now-c.startedAt.Load()) < refuseFor; !c.followsAtOnce(isNew) {
		return false
	}
	if from := c.refusedFrom.Load(); from == 0 && c.pool.haste.firsts.Add(1)%sparedPart == 0 {
		return false
	} else if from == 0 || time.Duration(now-from) >= 3*refuseFor {
		c.refusedFrom.Store(now)
	}
	return time.Duration(now-c.refusedFrom.Load()) < refuseFor
}

func (c *Conn) isSuspect(root string) bool {
	h := &c.pool.haste
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.suspects.has(c.host, root, c.pool.now())
}

// NoteHangUp says that the caller left so long before the answer to such a call, which may have shown who it is.
func (c *Conn) NoteHangUp(ago time.Duration) {
	if c == nil {
		return
	}
	p, now := c.pool, c.pool.now()
	if time.Duration(now-c.heardAt.Load())-ago >= hastyWithin {
		return
	}
	p.mu.Lock()
	enough, caller := max(stuckHangUps, p.known.count/stuckPart), Caller{}
	if !c.Anonymous() {
		caller = c.owner.caller
	}
	p.mu.Unlock()
	h := &p.haste
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Duration(now-h.since) > hastyWithin {
		h.since, h.hangUps, h.known = now, 0, 0
		h.suspects.beginCount(now)
	}
	if h.suspects.add(c.host, caller, now); !c.Anonymous() {
		h.known++
	}
	if h.hangUps++; h.hangUps < enough || h.known < stuckKnown {
		return
	}
	if now >= h.lastingUntil {
		h.lastingFrom = now + int64(hastyWithin)
	}
	if h.lastingUntil = now + int64(suspectFor); now >= h.lastingFrom {
		h.stuckUntil.Store(now + int64(stuckFor))
	}
}
