package toolserver

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/reason"
)

// A helper is a process that a server has started, and that may act when no call is under way. So a carrier's last
// permit at a process with helpers ends only once another has been opened for them, or the process has been killed.

var errEnding = fmt.Errorf("%w: its process is ending, since it has helpers of a root that was stopped; try again",
	ErrNotSent)

var errHelpersLeft = fmt.Errorf("%w: some of its helper processes may still run", ErrNoAnswer)

// hold is one carrier's permit for a process's helpers.
type hold struct {
	// decided is closed once safe is set: the permit is open, or nothing is left to cover.
	decided chan struct{}
	safe    bool
	// over is closed once the helpers have ended by themselves.
	over chan struct{}
}

// coverHelpers reports whether it is now sure that no helper acts after the acknowledgement of the carrier's revoke.
// fenced belongs to a permit of the carrier's that is open until then.
func (t *rootProcesses) coverHelpers(
	p *rootProcess, carrier ident.Carrier, token string, fenced func() context.Context,
) bool {
	h := t.holdFor(p, carrier, token, fenced)
	if h == nil {
		return true
	}
	<-h.decided
	return h.safe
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
		h, awaited := &hold{decided: make(chan struct{}), over: make(chan struct{})}, fenced()
		p.holds[carrier] = h
		t.server.workers.Go(func() { t.runHold(awaited, p, h, token) })
	}
	return p.holds[carrier]
}

// runHold asks for the permit until it gets one, is refused for good, or is awaited by a revoke.
func (t *rootProcesses) runHold(awaited context.Context, p *rootProcess, h *hold, token string) {
	for held := false; p.life.Err() == nil && !p.link.broken(); {
		err := t.server.sink.Hold(p.life, token, func(fenced context.Context) bool {
			held, h.safe = true, true
			close(h.decided)
			return t.outlastHelpers(fenced, p, h)
		})
		if held {
			return
		}
		why := reason.Of(err)
		if why == reason.Suspended && p.shared {
			// Nothing is killed here, so the call waits for the resume, or for the helpers' end.
			select {
			case <-h.over:
			case <-p.life.Done():
			case <-time.After(rootCheckInterval):
				continue
			}
		}
		if why == reason.Suspended || !why.Temporary() && !why.Uncertain() || !pause.For(awaited, rootCheckInterval) {
			break
		}
	}
	if p.shared {
		// The caller's own permit stays open meanwhile.
		h.safe = t.outlastShared(p, h)
	} else {
		h.safe = t.kill(p)
	}
	close(h.decided)
}

// outlastHelpers returns when the helpers have ended, by themselves or because of a fence.
func (t *rootProcesses) outlastHelpers(fenced context.Context, p *rootProcess, h *hold) (over bool) {
	select {
	case <-fenced.Done():
		if p.shared {
			return t.outlastShared(p, h)
		}
		return t.kill(p)
	case <-p.life.Done():
		if p.shared {
			// The gateway stops, or the process has ended. Close waits for this hold before it would end the process.
			p.link.process.stop()
		}
		return p.link.process.command.KilledAll()
	case <-h.over:
		return true
	}
}

// endHoldsIfDone ends all holds of a process that has no helper left.
// It looks a second time under the lock, so that no call that has left a helper relies on a hold that ends.
func (t *rootProcesses) endHoldsIfDone(p *rootProcess) {
	t.mu.Lock()
	held := len(p.holds)+len(p.fencedHolds) > 0
	t.mu.Unlock()
	command := p.link.process.command
	if !held || command.HasHelpers() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.link.broken() || command.HasHelpers() {
		return
	}
	for _, h := range slices.AppendSeq(p.fencedHolds, maps.Values(p.holds)) {
		close(h.over)
	}
	clear(p.holds)
	p.fencedHolds = nil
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
		if p.shared {
			token, _ = t.sharersTokens.Get(carrier.String())
		}
	}
	t.mu.Unlock()
	left, _ := t.leftHelpers.Get(task.Run)
	if left || p != nil && p.shared && awaited && p.link.process.command.HasHelpers() {
		return errHelpersLeft
	} else if p == nil {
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
	case <-h.decided:
		if !h.safe {
			return errHelpersLeft
		}
		return nil
	case <-ctx.Done():
		return fmt.Errorf("the task's helpers still run: %w", ctx.Err())
	}
}

// KillTask ends a task with its root's process, once the other work there is over, and then calls killed.
// It does nothing at a URL or a shared process, or for a carrier that lives on under another root.
func (s *Server) KillTask(ctx context.Context, task Task, carrier ident.Carrier, killed func()) {
	t := &s.roots
	t.mu.Lock()
	p, token := t.withRun(task.Run), ""
	if p != nil {
		token = p.tokens[carrier]
	}
	t.mu.Unlock()
	if p == nil || p.shared || token != "" && !s.sink.IsRevoked(ctx, token) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !p.tasks[task.ID] {
		return
	}
	delete(p.tasks, task.ID)
	s.workers.Go(func() {
		if t.kill(p) {
			killed()
		}
	})
}
