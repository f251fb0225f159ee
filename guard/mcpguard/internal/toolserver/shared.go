package toolserver

import (
	"context"
	"time"
)

// A process that all roots share is never killed for one of them. So a carrier's hold lasts until its helpers have
// ended by themselves, and a call that ends after its root's fence is answered only then.

// share makes the link's process one whose helpers can be covered, for as long as it runs.
func (t *rootProcesses) share(l *link) {
	p := newRootProcess(t.server.life, "")
	p.link, p.shared = l, true
	close(p.ready)
	l.shared = p
	t.mu.Lock()
	t.running[l.run] = p
	t.mu.Unlock()
	go func() {
		for ticks := time.Tick(rootCheckInterval); p.life.Err() == nil; {
			select {
			case <-l.process.exited:
				p.end()
			case <-p.life.Done():
			case <-ticks:
				t.endHoldsIfDone(p)
			}
		}
		t.forget(p)
	}()
}

// outlastShared waits for the helpers on behalf of a hold that a fence has met. A person may settle its permit,
// and the carrier may go on under another root, so its later calls need a hold of their own.
func (t *rootProcesses) outlastShared(p *rootProcess, h *hold) (over bool) {
	t.mu.Lock()
	p.setAside(h)
	t.mu.Unlock()
	return p.outlastHelpers(h)
}

// callShared is a call of an agent at that process.
func (t *rootProcesses) callShared(ctx context.Context, p *rootProcess, client Client, request Request) (Reply, error) {
	s, err := t.spareBefore(p, client, request)
	if err != nil {
		return Reply{}, err
	}
	reply, err := p.link.own().call(ctx, request)
	if reply.Result().AnnouncedTask().Text("taskId") != "" {
		// AfterTask needs this.
		t.sharersTokens.Put(client.Carrier.String(), client.Token)
	}
	return t.afterCall(s, p, client, request, reply, err)
}
