package connlimit

import (
	"math"
	"time"
)

// A balancer places a connection only once. So a port that stands behind one has each caller connect again now and
// then, or a server that has restarted would get none of the callers that have moved to the others.

// goldenPart spreads any run of consecutive connections evenly over the range of ages, as random numbers would not.
const goldenPart = math.Phi - 1

// nextLeaveAt needs the pool's lock.
func (p *Pool) nextLeaveAt() int64 {
	if p.limits.MaxAge == 0 {
		return math.MaxInt64
	}
	_, p.agePart = math.Modf(p.agePart + goldenPart)
	return p.now() + int64(p.limits.MinAge) + int64(p.agePart*float64(p.limits.MaxAge-p.limits.MinAge))
}

// ShouldLeave is asked for each call. It reports that the server should answer the call, and tell the caller to
// connect again for the next.
func (c *Conn) ShouldLeave() bool {
	if c == nil {
		return false
	}
	if p := c.pool; p.partedAt.Load() != 0 {
		p.partedAt.Store(p.now() + 1)
		return true
	}
	return c.heardAt.Load() > c.leaveAt && c.pool.hasSpareTime()
}

// Part makes ShouldLeave true for all connections. It returns when no call has come for quiet, or after limit.
//
// A request that crosses the close of an idle connection is lost, and its caller cannot tell that it did nothing.
// So a server that stops should first let the connections in use end with an answer.
func (p *Pool) Part(quiet, limit time.Duration) {
	p.partedAt.Store(p.now() + 1)
	for end := p.now() + int64(limit); !p.isEmpty(); {
		wait := min(p.partedAt.Load()+int64(quiet), end) - p.now()
		if wait <= 0 {
			return
		}
		time.Sleep(time.Duration(wait))
	}
}

func (p *Pool) isEmpty() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.anonymous.count+p.known.count == 0
}
