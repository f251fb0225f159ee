package peer

import (
	"context"
	"errors"
	"syscall"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// redials is how often a link with nothing to send dials after its connection has ended. A process that dies closes
// its port and its connections in any order, so the first dial may come too soon to show anything.
const redials = 4

// errBadGateway is a proxy's answer when the address has refused it.
var errBadGateway = errors.New(`it answered "502 Bad Gateway"`)

// OnStopped has a function called whenever a node's process is found to have ended. It must not block.
func (t *Transport) OnStopped(stopped func(topology.NodeID)) { t.stopped.Store(&stopped) }

// redial finds out at once why a connection has ended. It gives way to frames, which dial too.
func (l *link) redial(ctx context.Context) {
	for range redials {
		if len(l.filled) > 0 || l.connect(ctx) == nil {
			return
		}
	}
}

// noteFailedDial reports a node whose port refuses, once it has no connection to this one left.
// So each frame that it sent has been delivered before the report.
func (t *Transport) noteFailedDial(to topology.NodeID, err error) {
	refused := errors.Is(err, errBadGateway) || t.proxy == "" && errors.Is(err, syscall.ECONNREFUSED)
	if stopped := t.stopped.Load(); refused && stopped != nil && !t.hearsFrom(to) {
		(*stopped)(to)
	}
}

func (t *Transport) hearsFrom(node topology.NodeID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, from := range t.incoming {
		if from.node == node {
			return true
		}
	}
	return false
}
