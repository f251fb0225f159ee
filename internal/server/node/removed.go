package node

import (
	"context"
	"sync"

	"github.com/rootfence/rootfence/internal/server/port"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// removals stops the handlers of the services that are removed while the node runs. It is safe for concurrent use.
type removals struct{ stops sync.Map }

// untilRemoved returns a context that also ends with the service's removal.
func (n *node) untilRemoved(ctx context.Context, service string) (context.Context, context.CancelFunc) {
	ctx, stop := context.WithCancel(ctx)
	n.removals.stops.Store(service, stop)
	if n.cache.Map().WasRemoved(service) {
		stop()
	}
	return ctx, stop
}

func (r *removals) follow(m *topology.Map) {
	for service, stop := range r.stops.Range {
		if m.WasRemoved(service.(string)) {
			stop.(context.CancelFunc)()
		}
	}
}

// serveUntilRemoved runs a service's HTTP handler and resolver, if it has any.
func (n *node) serveUntilRemoved(ctx context.Context, own *port.Port, name string) {
	if hosted := n.services.Get(name); hosted == nil || hosted.HTTP == nil {
		return
	}
	ctx, stop := n.untilRemoved(ctx, name)
	defer stop()
	if n.serveService(ctx, own, name); n.cache.Map().WasRemoved(name) {
		n.services.Remove(name)
	}
}
