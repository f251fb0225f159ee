package client

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/wire/framing"
)

// Silence is counted in the watcher's ticks, and not by the clock, so a client that has itself stalled blames nobody.
const (
	// After pingTicks the server is pinged once. A call that only waits for an upstream then sees that it is alive.
	pingTicks = 3
	// After doubtTicks the node's peers are asked whether they have elected another.
	doubtTicks = 6
	// After failTicks calls go elsewhere, if they can.
	failTicks = 12
	// After these the connection is closed. A balancer may then choose another edge, but a node has only itself.
	balancedCloseTicks, closeTicks = 20, 300
	// An edge that is cut off gives up sooner, since its callers may have another edge.
	relayCloseTicks = 60
	// On a slow network a ping waits behind a large call, which gets one more tick for each slowBytesPerTick.
	slowBytesPerTick, maxDoublings = 16 << 10, 4
	// A server whose pong was late may be silent for lateFactor times that long as well, for lateLapse.
	// Otherwise a crowded fleet would send every call again elsewhere, and stay crowded.
	lateFactor         = 4
	maxLate, lateLapse = 500 * time.Millisecond, 5 * time.Second
)

var errSilent = errors.New("the server fell silent")

// silence says for how long a link with open calls has heard nothing.
type silence struct {
	quiet int
	// relays says that the link has carried another's call.
	relays bool
	// arrived says that a part of a frame has.
	arrived atomic.Bool
	// pingedAt is 0 unless a ping is unanswered.
	pingedAt instant
	late     time.Duration
	lateAt   instant
}

func (s *silence) pong(now instant) {
	if took := min(now-s.pingedAt, maxLate); s.pingedAt != 0 && (took >= s.late || now-s.lateAt > lateLapse) {
		s.late, s.lateAt = took, now
	}
	s.pingedAt = 0
}

// countTick returns the ticks of silence that the server's lateness does not excuse.
func (s *silence) countTick(now instant) (quiet int) {
	if s.arrived.Swap(false) {
		s.quiet = 0
	}
	if s.quiet++; now-s.lateAt < lateLapse {
		return s.quiet - int(lateFactor*s.late/watchTick)
	}
	return s.quiet
}

func (s *silence) needsPing() bool { return s.quiet >= pingTicks && s.pingedAt == 0 }

// ping needs the mutex.
func (l *link) ping(now instant) {
	l.pingedAt, l.pingOffset, l.control = now, l.written, framing.Append(l.control, framing.Ping, 0, nil)
}

// listen counts a tick, and reports whether the server may have stopped. It needs the mutex.
func (l *link) listen(now instant) (silent bool) {
	p, quiet := l.port, l.countTick(now)
	if l.needsPing() && l.wire != nil {
		l.ping(now)
	}
	silent = quiet >= doubtTicks
	if l.read < l.largestEnd {
		quiet -= l.largest / slowBytesPerTick
	}
	quiet /= 1 << min(p.silentEnds.Load(), maxDoublings)
	switch {
	case l.state == draining:
	case l.state == dialing && p == p.node.operator:
		// A firewall may drop this port's packets, and the ordinary port serves as well.
		if quiet >= pingTicks {
			p.failed.Store(true)
		}
	case quiet >= failTicks:
		p.failed.Store(true)
	}
	if l.wire != nil && (quiet >= closeTicks || quiet >= relayCloseTicks && l.relays ||
		quiet >= balancedCloseTicks && p.client.edge.Load() == p.node) {
		p.silentEnds.Add(1)
		l.hangUp(errSilent)
	}
	return silent
}
