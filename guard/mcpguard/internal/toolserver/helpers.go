package toolserver

import (
	"context"
	"fmt"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/reason"
)

// A helper is a process that a server has started, and that may act when no call is under way. So a carrier's last
// permit at a process with helpers ends only once another has been opened for them, or the process has been killed.

var errEnding = fmt.Errorf("%w: its process is ending, since it has helpers of a root that was stopped; try again",
	ErrNotSent)

// hold is one carrier's permit for a process's helpers.
type hold struct {
	// safe is closed once the permit is open, or nothing is left to cover.
	safe chan struct{}
}

// coverHelpers returns when no helper can act after the acknowledgement of the carrier's revoke.
// fenced belongs to a permit of the carrier's that is open until then.
func (t *rootProcesses) coverHelpers(
	p *rootProcess, carrier ident.Carrier, token string, fenced func() context.Context,
) {
	if h := t.holdFor(p, carrier, token, fenced); h != nil {
		<-h.safe
	}
}

// holdFor returns nil if the process has no helpers.
func (t *rootProcesses) holdFor(
	p *rootProcess, carrier ident.Carrier, token string, fenced func() context.Context,
) *hold {
	t.mu.Lock()
	h := p.holds[carrier]
	t.mu.Unlock()
	if h != nil || !p.started() || !p.link.process.command.HasHelpers() {
		return h
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.holds[carrier] == nil {
		h, awaited := &hold{safe: make(chan struct{})}, fenced()
		p.holds[carrier] = h
		t.server.workers.Go(func() { t.runHold(awaited, p, h, carrier, token) })
	}
	return p.holds[carrier]
}

// runHold asks for the permit until it gets one, is refused for good, or is awaited by a revoke.
func (t *rootProcesses) runHold(awaited context.Context, p *rootProcess, h *hold, carrier ident.Carrier, token string) {
	for held := false; p.life.Err() == nil && !p.link.broken(); {
		err := t.server.sink.Hold(p.life, token, func(fenced context.Context) bool {
			held = true
			close(h.safe)
			return t.outlastHelpers(fenced, p, carrier)
		})
		if held {
			return
		}
		why := reason.Of(err)
		if why == reason.Suspended || !why.Temporary() && !why.Uncertain() || !pause.For(awaited, rootCheckInterval) {
			break
		}
	}
	t.kill(p)
	close(h.safe)
}

// outlastHelpers returns when the helpers have ended, by themselves or because of a fence.
func (t *rootProcesses) outlastHelpers(fenced context.Context, p *rootProcess, carrier ident.Carrier) (over bool) {
	for ticks := time.Tick(rootCheckInterval); ; {
		select {
		case <-fenced.Done():
			return t.kill(p)
		case <-p.life.Done():
			return p.link.process.command.KilledAll()
		case <-ticks:
			if t.endHoldIfDone(p, carrier) {
				return true
			}
		}
	}
}

// endHoldIfDone looks a second time under the lock, so that no call that has left a helper relies on a hold that ends.
func (t *rootProcesses) endHoldIfDone(p *rootProcess, carrier ident.Carrier) bool {
	command := p.link.process.command
	if command.HasHelpers() {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.link.broken() || command.HasHelpers() {
		return false
	}
	delete(p.holds, carrier)
	return true
}

// kill ends the process once its calls and tasks are over, whose outcomes would otherwise be lost.
func (t *rootProcesses) kill(p *rootProcess) (killedAll bool) {
	t.mu.Lock()
	p.ending = true
	t.mu.Unlock()
	t.dropIfOver(p)
	<-p.life.Done()
	p.link.process.command.Hurry()
	return p.link.process.command.KilledAll()
}

// AfterTask covers the helpers that a task has left. The task's permit may be settled once it has returned nil.
func (s *Server) AfterTask(ctx context.Context, task Task, carrier ident.Carrier, awaited bool) error {
	t := &s.roots
	t.mu.Lock()
	p, token := t.running[task.Run], ""
	if p != nil {
		delete(p.tasks, task.ID)
		token = p.tokens[carrier]
	}
	t.mu.Unlock()
	if p == nil {
		return nil
	}
	// The hold gives up with this try, since nothing here would tell it of a fence.
	asking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	if awaited {
		giveUp()
	}
	h := t.holdFor(p, carrier, token, func() context.Context { return asking })
	if h == nil {
		return nil
	}
	select {
	case <-h.safe:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("the task's helpers still run: %w", ctx.Err())
	}
}
