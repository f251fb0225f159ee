package client

import (
	"time"

	"github.com/rootfence/rootfence/internal/base/share"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/reason"
)

// A node refuses work that has waited too long, but counts only from when it has read the call. An edge's queue and the
// sockets can hold a minute of calls before that. So an edge keeps a ping among its calls, and refuses new work itself
// while the node is slow to reach that ping. A call that the node has read, as one that waits for an upstream, delays
// no ping.
const (
	maxLag = 250 * time.Millisecond
	// Until a late ping is answered, sparedCalls are still taken from the roots that have at most smallPart of the
	// link's open calls.
	sparedCalls, smallPart = 256, 64
)

var errNodeLags = reason.Overloaded.Errorf(
	"the node has not yet read the calls that this edge sent it %v ago; slow down and try again", maxLag)

// lag says how far a node's reading is behind an edge's calls.
type lag struct {
	// pingAge counts the ticks since the open ping. heardAtAge is its age when the node last said anything else,
	// since a node that is silent has failed, and its calls must go to another.
	pingAge, heardAtAge int
	spared              int
	// newWork counts the open calls of each root.
	newWork share.Counts
}

// isForwardedWork leaves out all that a revoke may be waiting for.
func (c *call) isForwardedWork() bool {
	return c.relayed && (c.op == framing.Commit || c.op == framing.Admit || c.op == framing.Spawn)
}

func (l *lag) lags() bool { return l.heardAtAge >= int(maxLag/watchTick) }

func (l *lag) caughtUp() { l.pingAge, l.heardAtAge, l.spared = 0, 0, 0 }

// measuresLag is false under gRPC, where a ping does not wait behind the calls.
func (l *link) measuresLag() bool {
	_, inOrder := l.wire.(socketWire)
	return l.relays && inOrder
}

// passesLag reports whether a new call may join the queue. It needs the mutex.
func (l *link) passesLag(c *call) bool {
	if !l.lags() || !c.isForwardedWork() {
		return true
	}
	if l.spared == sparedCalls || l.newWork.Of(uint64(c.home)) > len(l.calls)/smallPart {
		return false
	}
	l.spared++
	return true
}

// isStale reports work that has waited too long in the queue to a node that lags. It needs the mutex.
func (l *link) isStale(c *call, now instant) bool {
	return l.lags() && c.isForwardedWork() && c.sentAt == 0 && now-c.routedAt > maxLag
}
