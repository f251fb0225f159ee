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

// A helper is a process that a server has started, and that may act when no call is under way. So a call's permit
// at a process with helpers ends only once a hold has been opened for them, or the process has been killed.
// Another call's permit would not do, since a declaration may end it.

// ErrHelpersLeft ends a call whose permit is all that covers the helpers. No declared time may end that.
var ErrHelpersLeft = fmt.Errorf("%w: some of its helper processes may still run", ErrNoAnswer)

// HoldKind is what is known of a hold as it opens, which is all that is left of it if the gateway dies.
type HoldKind int

// The kinds of hold.
const (
	// HasHelpers means that some have been seen.
	HasHelpers HoldKind = iota
	// MayGetHelpers is a start's, where none has been seen yet.
	MayGetHelpers
	// BesideACall is a spare. The call's own permit stands for all that happens under it.
	BesideACall
)

// HoldEnd is how a hold's work has ended.
type HoldEnd int

// The ends of a hold.
const (
	// HelpersLeft means that some may still run.
	HelpersLeft HoldEnd = iota
	HelpersEnded
	// NoHelpersCame means that no helper was ever seen, or that it was a spare.
	NoHelpersCame
)

// Fence tells a hold that it is waited for. Its context ends when a revoke, a stop or a suspension waits, or a seal
// whose root is full. Each call begins to watch anew, so that a suspension that is over does not count.
type Fence func() context.Context

// hold is one carrier's permit for a process's helpers.
type hold struct {
	// decided is closed once the next two are set.
	decided chan struct{}
	// opened means that it has got its permit, and safe also that nothing is left to cover.
	opened, safe bool
	// over is closed once the helpers have ended by themselves.
	over chan struct{}
}

// coverCall returns a call's answer once no helper of it can act after the acknowledgement of the carrier's revoke.
// The call's own permit is open until then.
func (t *rootProcesses) coverCall(
	p *rootProcess, client Client, request Request, reply Reply, err error,
) (Reply, error) {
	if !request.HoldsRevoke || !p.started() {
		return reply, err
	}
	if h := t.holdFor(p, client.Carrier, client.Token, request.Fenced); h != nil {
		if <-h.decided; !h.safe {
			reply.Text.Release()
			return Reply{}, ErrHelpersLeft
		}
	}
	return reply, err
}

// holdFor returns nil if the process has no helpers.
// fenced belongs to a permit of the carrier's that is open until the hold is decided.
func (t *rootProcesses) holdFor(p *rootProcess, carrier ident.Carrier, token string, fenced Fence) *hold {
	t.mu.Lock()
	h := p.holds[carrier]
	t.mu.Unlock()
	if h != nil || !p.link.process.command.HasHelpers() {
		return h
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if h = p.holds[carrier]; h == nil {
		h = &hold{decided: make(chan struct{}), over: make(chan struct{})}
		p.holds[carrier] = h
		awaited := fenced()
		t.server.workers.Go(func() { t.runHold(awaited, p, h, carrier, token) })
	}
	return h
}

// setAside keeps later calls from relying on a hold. It needs the table's lock.
func (p *rootProcess) setAside(h *hold) {
	for carrier, other := range p.holds {
		if other == h {
			delete(p.holds, carrier)
			p.holdsAside = append(p.holdsAside, h)
		}
	}
}

// runHold asks for the permit until it gets one, is refused for good, or is all that a fence still waits for.
func (t *rootProcesses) runHold(
	awaited context.Context, p *rootProcess, h *hold, carrier ident.Carrier, token string,
) {
	for p.life.Err() == nil && !p.link.broken() {
		err := t.server.sink.Hold(p.life, token, HasHelpers, func(fence Fence) HoldEnd {
			h.opened, h.safe = true, true
			close(h.decided)
			if !t.outlastFence(fence, p, h) {
				return HelpersLeft
			}
			return HelpersEnded
		})
		if h.opened {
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
		if why != reason.Suspended && !why.Temporary() && !why.Uncertain() {
			break
		}
		// While another call keeps the process alive, the root may be resumed.
		if !p.shared && t.hasCalls(p, carrier) {
			if pause.For(p.life, rootCheckInterval) && !t.helpersEnded(p, h) {
				continue
			}
			break
		}
		if why == reason.Suspended || !pause.For(awaited, rootCheckInterval) {
			break
		}
	}
	if p.shared {
		// The caller's own permit stays open meanwhile.
		h.safe = t.outlastShared(p, h)
	} else {
		h.safe = t.endWithCalls(p, h, carrier) || t.kill(p)
	}
	close(h.decided)
}

// endWithCalls waits for the carrier's other calls, and reports whether the helpers were only theirs.
// A suspension then costs the process nothing.
func (t *rootProcesses) endWithCalls(p *rootProcess, h *hold, carrier ident.Carrier) bool {
	for waits := true; waits; {
		waits = t.hasCalls(p, carrier) && pause.For(p.life, rootCheckInterval)
		if t.helpersEnded(p, h) {
			return true
		}
	}
	return false
}

func (t *rootProcesses) hasCalls(p *rootProcess, carrier ident.Carrier) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return p.effects[carrier] > 0
}

func (t *rootProcesses) helpersEnded(p *rootProcess, h *hold) bool {
	t.endHoldsIfDone(p)
	select {
	case <-h.over:
		return true
	default:
		return false
	}
}

// outlastFence returns when the helpers have ended, by themselves or because of a fence.
func (t *rootProcesses) outlastFence(fence Fence, p *rootProcess, h *hold) (over bool) {
	select {
	case <-fence().Done():
		if p.shared {
			return t.outlastShared(p, h)
		}
		return t.helpersEnded(p, h) || t.kill(p)
	case <-p.life.Done():
		return p.outlastHelpers(h)
	case <-h.over:
		return true
	}
}

// outlastHelpers returns when the helpers have ended, by themselves or with the process.
func (p *rootProcess) outlastHelpers(h *hold) (over bool) {
	select {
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

// endHoldsIfDone ends the holds of a process that has no helper left.
// It looks a second time under the lock, so that no call that has left a helper relies on a hold that ends.
func (t *rootProcesses) endHoldsIfDone(p *rootProcess) {
	t.mu.Lock()
	held := len(p.holds)+len(p.holdsAside) > 0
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
	for _, h := range slices.AppendSeq(p.holdsAside, maps.Values(p.holds)) {
		close(h.over)
	}
	clear(p.holds)
	p.holdsAside = nil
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

// HasHelpers reports whether the task's process has any.
func (s *Server) HasHelpers(task Task) bool {
	l := s.roots.linkOf(task.Run)
	return l != nil && l.process.command.HasHelpers()
}

// AfterTask covers the helpers that a task has left. The task's permit may be settled once it has returned nil.
func (s *Server) AfterTask(ctx context.Context, task Task, attempt string, carrier ident.Carrier, awaited bool) error {
	err := s.roots.coverTask(ctx, task, carrier, awaited)
	if err == nil {
		s.roots.releaseSpare(ctx, attempt)
	}
	return err
}

func (t *rootProcesses) coverTask(ctx context.Context, task Task, carrier ident.Carrier, awaited bool) error {
	t.mu.Lock()
	p, token := t.running[task.Run], ""
	if p != nil {
		p.looks++
		defer t.endLook(p)
		delete(p.tasks, task.ID)
		token = p.tokens[carrier]
		if p.shared {
			token, _ = t.sharersTokens.Get(carrier.String())
		}
	}
	t.mu.Unlock()
	left, _ := t.leftHelpers.Get(task.Run)
	if left || p != nil && p.shared && awaited && p.link.process.command.HasHelpers() {
		return ErrHelpersLeft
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
			return ErrHelpersLeft
		}
		return nil
	case <-ctx.Done():
		return fmt.Errorf("the task's helpers still run: %w", ctx.Err())
	}
}

// KillTask ends a task with its root's process, once the other work there is over, and then calls killed.
// It does nothing at a URL, a shared or unseen process, or for a carrier that lives on under another root.
func (s *Server) KillTask(ctx context.Context, task Task, carrier ident.Carrier, killed func()) {
	t := &s.roots
	t.mu.Lock()
	p, token := t.withRun(task.Run), ""
	if p != nil {
		token = p.tokens[carrier]
	}
	t.mu.Unlock()
	if p == nil || p.shared || p.link.unseen || token != "" && !s.sink.IsRevoked(ctx, token) {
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
