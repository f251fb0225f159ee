package client

import (
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

const (
	// markerID is that of an empty call, which no other call has. A node refuses it as soon as it has read it,
	// and as OVERLOADED if it is crowded.
	markerID = 0
	// markerLapse is how long a marker, or its answer, counts.
	markerLapse = 5 * time.Second
	// For a crowded node, a call is refused once it has been held for this part of its time, and as long as at a node.
	holdPart = 4
	// A crowded node that is late with two markers in a row gets restDelays of that delay, up to maxCrowding,
	// between two thin batches or two probes. With less, all of a fleet's calls are carried out, and all too late.
	restDelays  = 4
	maxCrowding = 500 * time.Millisecond
)

var errBehind = reason.Overloaded.Errorf("the node has yet to read earlier calls; slow down and try again")

// backlog keeps a stream from running ahead of its node. A node cannot tell how long a call has waited in its socket,
// so it would work for callers that have gone, and their retries would keep it behind for good.
//
// An unanswered call may only be waiting for an upstream or a leader. So when a stream has had no sign of being read,
// its next batch ends with a marker, and new work waits in the client until that is answered.
type backlog struct {
	// unreadSince is when the oldest batch was sent that the node may not have read, or 0.
	unreadSince atomic.Int64
	// markedAt is when the marker that is under way was sent, or 0. thin describes its batch.
	markedAt atomic.Int64
	thin     atomic.Bool
	last     atomic.Pointer[markerAnswer]
}

type markerAnswer struct {
	at, restUntil instant
	// late is how much longer than at best a crowded node took. crowding is the lesser of that and the one before.
	late, crowding time.Duration
	// link is the same as late for a calm node, where the delay was on the way.
	link time.Duration
}

func (b *backlog) lastAnswer(now instant) markerAnswer {
	if last := b.last.Load(); last != nil && now-last.at < markerLapse {
		return *last
	}
	return markerAnswer{}
}

// send notes a batch, and reports whether it needs a marker. Best is the time of the node's fastest answer.
func (b *backlog) send(now instant, calls int, best time.Duration) (mark bool) {
	since := instant(b.unreadSince.Load())
	if since == 0 {
		b.unreadSince.Store(int64(now))
	}
	unread := since != 0 && now-since >= best+stallAfter
	if b.isMarked(now) || !unread && b.lastAnswer(now).late == 0 {
		return false
	}
	b.thin.Store(calls < thinCalls)
	b.markedAt.Store(int64(now))
	return true
}

func (b *backlog) isMarked(now instant) bool {
	at := instant(b.markedAt.Load())
	return at != 0 && now-at < markerLapse
}

// holds reports that new work must wait.
func (b *backlog) holds(now instant, best time.Duration) bool {
	last := b.lastAnswer(now)
	return now < last.restUntil || b.isMarked(now) && now-instant(b.markedAt.Load()) > best+calmDelay+2*last.link
}

// read notes that the node has read what was sent at that time.
func (b *backlog) read(sentAt instant) {
	if since := b.unreadSince.Load(); int64(sentAt) >= since {
		b.unreadSince.CompareAndSwap(since, 0)
	}
}

// answerMarker returns how long the marker took, or 0 if none was under way.
func (b *backlog) answerMarker(now instant, best time.Duration, crowded bool) time.Duration {
	sentAt := instant(b.markedAt.Load())
	if sentAt == 0 {
		return 0
	}
	answer := markerAnswer{at: now, late: max(now-sentAt-best-calmDelay, 0)}
	if !crowded {
		answer.late, answer.link = 0, min(answer.late, maxCrowding)
	}
	answer.crowding = min(answer.late, b.lastAnswer(now).late, maxCrowding)
	if b.thin.Load() {
		answer.restUntil = now + restDelays*answer.crowding
	}
	b.last.Store(&answer)
	b.read(sentAt)
	b.markedAt.Store(0)
	return now - sentAt
}

// holdsBack reports that the call must wait for the node to catch up. A settlement never does, since a revoke may be
// waiting for it, and nor does a call whose caller chose the node.
func (b *batcher) holdsBack(c *call, now instant) bool {
	s := b.stream.Load()
	return s != nil && s.holds(now, b.fastest()) && !s.broken.Load() && c.pinned == nil && c.field != rpc.FieldSettle
}

// isHeldTooLong reports that the call would have too little of its time left. One with no limit goes on waiting.
func (c *call) isHeldTooLong(now instant) bool {
	patience := c.options.Timeout
	if deadline, limited := c.ctx.Deadline(); limited && patience == 0 {
		patience = time.Until(deadline) + now - c.began
	}
	return patience > 0 && now-c.heldAt > max(patience/holdPart, schedule.MaxWait)
}

func (b *batcher) fastest() time.Duration { return time.Duration(b.best.Load()) }

// crowding returns how late a crowded node keeps reading the stream, or 0.
func (b *batcher) crowding(now instant) time.Duration {
	if s := b.stream.Load(); s != nil {
		return s.lastAnswer(now).crowding
	}
	return 0
}

// crowding returns the worst of its streams. It needs the mutex.
func (n *node) crowding(now instant) (longest time.Duration) {
	for _, b := range n.batchers {
		longest = max(longest, b.crowding(now))
	}
	return longest
}
