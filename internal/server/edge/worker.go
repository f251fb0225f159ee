package edge

import (
	"time"

	"github.com/rootfence/rootfence/internal/base/readloop"
	"github.com/rootfence/rootfence/internal/server/edgeproxy"
	"github.com/rootfence/rootfence/internal/server/forwarder"
)

// worker is one loop's. Callers' calls and the proxies' own share no link, so none can follow the edge's key.
type worker struct {
	callers *forwarder.Forwarder
	proxies *edgeproxy.Worker
}

func (e *edge) newWorker(loop readloop.Loop) readloop.Worker {
	return &worker{forwarder.New(loop, e.uplink.Client, &e.forwarded), e.proxies.NewWorker(loop)}
}

func (w *worker) Proxying() *edgeproxy.Worker { return w.proxies }

func (w *worker) Flush() time.Time {
	first, second := w.proxies.Flush(), w.callers.Flush()
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}

func (w *worker) Open() int { return w.callers.Open() + w.proxies.Open() }

func (w *worker) Stop() {
	w.callers.Stop()
	w.proxies.Stop()
}
