package connlimit

import (
	"maps"
	"sync"
	"time"
)

// An HTTP/1.1 client with a bounded pool queues its calls while their timeouts run. Once that queue is a timeout long,
// it sends each call with no time left, hangs up, and connects again. It then never catches up, however idle the
// server is. Only answers that take no time at all keep its connections open and empty its queue.
const (
	// A caller is hasty if it hangs up on a call within hastyWithin of its connection's first call.
	hastyWithin = 250 * time.Millisecond
	// An address is stuck once it has had stuckHangUps hasty callers, over at least stuckAfter, with no gap as long.
	// They must be one in stuckPart of its new connections, since many healthy callers may share a balancer's address.
	stuckHangUps, stuckAfter, stuckPart = 64, 400 * time.Millisecond, 3
	// At least stuckKnown of them must have had a valid token or key, or strangers could have that address refused.
	stuckKnown = 8
	// For stuckFor, each of its new connections then has all new work refused for refuseFor.
	stuckFor, refuseFor = 2 * time.Second, 100 * time.Millisecond
	// maxHastyAddresses bounds the memory. Further addresses are not followed.
	maxHastyAddresses = 4096
)

// haste follows the addresses with hasty callers. Its times are on the pool's clock.
type haste struct {
	mu        sync.Mutex
	byAddress map[string]hastyAddress
	sweptAt   time.Duration
}

type hastyAddress struct {
	hangUps, known, connections int
	first, last, stuckUntil     time.Duration
}

// BeginSoleCall notes a call on a connection that carries one at a time. It reports whether new work should be
// refused at once.
func (c *Conn) BeginSoleCall() (refuse bool) {
	if c == nil || !c.pool.limits.FreeStuckCallers {
		return false
	}
	now := c.pool.now()
	if c.firstCallAt.CompareAndSwap(0, now) {
		c.stuck.Store(c.pool.haste.addConnection(c.host, time.Duration(now)))
	}
	return c.stuck.Load() && time.Duration(now-c.firstCallAt.Load()) < refuseFor
}

// NoteHangUp says that the caller left so long before the answer to such a call, which may have shown who it is.
func (c *Conn) NoteHangUp(ago time.Duration) {
	if c == nil || !c.pool.limits.FreeStuckCallers {
		return
	}
	if now := c.pool.now(); time.Duration(now-c.firstCallAt.Load())-ago < hastyWithin {
		c.pool.haste.addHangUp(c.host, !c.Anonymous(), time.Duration(now))
	}
}

func (h *haste) addConnection(address string, now time.Duration) (stuck bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	a, followed := h.byAddress[address]
	if followed {
		a.connections++
		h.byAddress[address] = a
	}
	return now < a.stuckUntil
}

func (h *haste) addHangUp(address string, isKnown bool, now time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if now-h.sweptAt > stuckFor {
		h.sweptAt = now
		maps.DeleteFunc(h.byAddress, func(_ string, a hastyAddress) bool { return now-a.last > stuckFor })
	}
	a, followed := h.byAddress[address]
	if now < a.stuckUntil || !followed && len(h.byAddress) >= maxHastyAddresses {
		return
	}
	if !followed || now-a.last > stuckAfter {
		a = hastyAddress{first: now}
	}
	if isKnown {
		a.known++
	}
	if a.hangUps, a.last = a.hangUps+1, now; a.hangUps >= stuckHangUps && now-a.first >= stuckAfter {
		if a.hangUps*stuckPart >= a.connections && a.known >= stuckKnown {
			a.stuckUntil = now + stuckFor
		} else {
			a = hastyAddress{first: now, last: now}
		}
	}
	h.byAddress[address] = a
}
