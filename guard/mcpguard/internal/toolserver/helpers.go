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
	// MayGetHelpers means that none has yet.
	MayGetHelpers
	// BesideATask means that another permit stands for all that happens under it.
	BesideATask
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

// Fence tells a hold that it is waited for.
type Fence interface {
	// Attempt is the id of the hold's attempt.
	Attempt() string
	// Context ends when a revoke or a suspension waits.
	Context() context.Context
	// Lifted reports whether it is sure that none waits any more. Context then tells of the next.
	Lifted(ctx context.Context) bool
}

// hold is one carrier's permit for a process's helpers.
type hold struct {
	// decided is closed once safe is set: the permit is open, or nothing is left to cover.
	decided chan struct{}
	safe    bool
	// over is closed once the helpers have ended by themselves.
	over chan struct{}

	// The table's lock guards the rest.
	// attempt is "" until its permit is open.
	attempt string
	// doubts has the attempts of the carrier's calls that may yet start a helper. See doubts.go.
	doubts map[string]bool
	// refused means that it has no permit at a shared process, so that its calls' own permits must not wait for it.
	refused bool
	// sawHelpers is false for as long as it has been open only for doubts.
	sawHelpers bool
}

// coverCall returns a call's answer once no helper of it can act after the acknowledgement of the carrier's revoke.
// The call's own permit is open until then.
func (t *rootProcesses) coverCall(
	p *rootProcess, client Client, request Request, reply Reply, err error,
) (Reply, error) {
	if !request.HoldsRevoke || !p.started() {
		return reply, err
	}
	cover := func(doubt string) *hold {
		h := t.holdFor(p, client.Carrier, client.Token, request.Fenced, doubt)
		if h != nil {
			<-h.decided
		}
		return h
	}
	doubt := ""
	if !p.link.unseen && request.isInDoubt(reply, err) {
		doubt = request.Attempt
	}
	h := cover(doubt)
	if doubt != "" && p.shared && h.safe && !t.waitsFor(h, doubt) {
		// Its root is fenced, so only its own permit can cover the helpers that are still to come.
		if request.FinishedWithin == 0 && p.life.Err() == nil {
			reply.MayLeaveHelpers = true
			return reply, err
		}
		pause.For(p.life, request.FinishedWithin)
		h = cover("")
	}
	if h != nil && !h.safe {
		reply.Text.Release()
		return Reply{}, ErrHelpersLeft
	}
	return reply, err
}

// holdFor returns nil if the process has no helpers, unless it is given the attempt of a call in doubt.
// fenced belongs to a permit of the carrier's that is open until the hold is decided.
func (t *rootProcesses) holdFor(
	p *rootProcess, carrier ident.Carrier, token string, fenced func() context.Context, doubt string,
) *hold {
	t.mu.Lock()
	h := p.holds[carrier]
	t.mu.Unlock()
	if h != nil && doubt == "" {
		return h
	}
	hasHelpers := p.link.process.command.HasHelpers()
	if !hasHelpers && doubt == "" {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if h = p.holds[carrier]; h == nil {
		h = &hold{decided: make(chan struct{}), over: make(chan struct{}), doubts: map[string]bool{}}
		p.holds[carrier] = h
		awaited := fenced()
		t.server.workers.Go(func() { t.runHold(awaited, p, h, carrier, token) })
	}
	h.sawHelpers = h.sawHelpers || hasHelpers
	if doubt != "" {
		// It may now be open with no helper, so a person may truthfully settle it. No later call can rely on it.
		p.setAside(h)
		h.doubts[doubt] = true
		t.server.workers.Go(func() { t.outlastDoubt(p, h, carrier, token, doubt) })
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
	for held := false; p.life.Err() == nil && !p.link.broken(); {
		kind := MayGetHelpers
		if t.sawHelpers(h) {
			kind = HasHelpers
		}
		err := t.server.sink.Hold(p.life, token, kind, func(fence Fence) HoldEnd {
			t.mu.Lock()
			h.attempt, h.refused = fence.Attempt(), false
			t.mu.Unlock()
			held, h.safe = true, true
			close(h.decided)
			switch {
			case !t.outlastFences(fence, p, h):
				return HelpersLeft
			case t.sawHelpers(h):
				return HelpersEnded
			}
			return NoHelpersCame
		})
		if held {
			return
		}
		why := reason.Of(err)
		if why == reason.Suspended && p.shared {
			// Nothing is killed here, so the call waits for the resume, or for the helpers' end.
			t.setRefused(h, true)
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
		t.setRefused(h, true)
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

// outlastFences returns when the helpers have ended, by themselves or because of a fence.
func (t *rootProcesses) outlastFences(fence Fence, p *rootProcess, h *hold) (over bool) {
	for {
		select {
		case <-fence.Context().Done():
			if p.shared {
				return t.outlastShared(p, h)
			}
			if t.endsWithoutHelpers(p, h) {
				return true
			}
			// The first helper may have come long after a resume.
			if !fence.Lifted(p.life) {
				return t.kill(p)
			}
		case <-p.life.Done():
			return p.outlastHelpers(h)
		case <-h.over:
			return true
		}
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

// endHoldsIfDone ends the holds of a process that has no helper left, unless one may still come.
// It looks a second time under the lock, so that no call that has left a helper relies on a hold that ends.
func (t *rootProcesses) endHoldsIfDone(p *rootProcess) {
	t.mu.Lock()
	held := len(p.holds)+len(p.holdsAside) > 0
	t.mu.Unlock()
	command := p.link.process.command
	if !held {
		return
	}
	hasHelpers := command.HasHelpers()
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.link.broken() {
		return
	}
	all := slices.AppendSeq(slices.Clone(p.holdsAside), maps.Values(p.holds))
	if hasHelpers || slices.ContainsFunc(all, (*hold).mayEnd) && command.HasHelpers() {
		for _, h := range all {
			h.sawHelpers = true
		}
		return
	}
	for _, h := range all {
		if h.mayEnd() {
			clear(h.doubts)
			close(h.over)
		}
	}
	maps.DeleteFunc(p.holds, func(_ ident.Carrier, h *hold) bool { return h.mayEnd() })
	p.holdsAside = slices.DeleteFunc(p.holdsAside, (*hold).mayEnd)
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
	h := t.holdFor(p, carrier, token, func() context.Context { return asking }, "")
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
