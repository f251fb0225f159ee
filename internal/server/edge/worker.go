package edge

import (
	"time"

	"github.com/rootfence/rootfence/internal/base/readloop"
	"github.com/rootfence/rootfence/internal/server/edgeproxy"
	"github.com/rootfence/rootfence/internal/server/forwarder"
	"github.com/rootfence/rootfence/internal/wire/intake"
)

// worker is one loop's. Callers' calls and the proxies' own share no link, so none can follow the edge's key.
type worker struct {
	callers  *forwarder.Forwarder
	proxies  *edgeproxy.Worker
	loop     readloop.Loop
	door     *intake.Door
	refusals intake.Refusals
}

func (e *edge) newWorker(loop readloop.Loop) readloop.Worker {
	return &worker{
		callers: forwarder.New(loop, e.uplink.Client, e.door, &e.forwarded), proxies: e.proxies.NewWorker(loop),
		loop: loop, door: e.door,
	}
}

func (w *worker) Proxying() *edgeproxy.Worker { return w.proxies }

func (w *worker) Refusals() *intake.Refusals { return &w.refusals }

func (w *worker) Waited() time.Duration { return w.loop.Waited() }

func (w *worker) Flush() time.Time {
	now := w.loop.Now()
	if w.loop.HasBacklog() {
		w.door.NoteBacklog(now)
	}
	return earlier(earlier(w.proxies.Flush(), w.callers.Flush()), w.refusals.Flush(now))
}

// earlier takes the zero time for never.
func earlier(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}

func (w *worker) Open() int { return w.callers.Open() + w.proxies.Open() }

func (w *worker) Stop() {
	w.callers.Stop()
	w.proxies.Stop()
	w.refusals.Stop()
}
