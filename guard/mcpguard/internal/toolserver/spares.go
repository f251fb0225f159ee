package toolserver

import (
	"context"
	"errors"
	"fmt"

	"github.com/rootfence/rootfence/ident"
)

// Only the gateway can tell that no helper runs. So wherever helpers may come under a permit that others may end,
// a spare hold is open beside it: for a call or a task, which a person may settle, and for a start, whose call a
// declaration may end at any time.
// A spare ends once the helpers have a hold of their own or are gone, and is then no effect.

var errStartNeedsHold = errors.New("the process may start only under a hold")

// noSpareError is ErrNotSent for a call whose spare the sink has not admitted.
type noSpareError struct{ cause error }

func (e noSpareError) Error() string {
	return fmt.Sprintf("the call was not sent, since its helper processes got no permit (%v)", e.cause)
}

func (noSpareError) Is(target error) bool { return target == ErrNotSent }

// takeUnderHold is take for a call that needs a start. The start may outlast the call.
// Once the process has started, the call must wait for looked, or its own subprocesses would count as the start's.
func (t *rootProcesses) takeUnderHold(
	ctx context.Context, client Client, isEffect bool,
) (_ *rootProcess, looked <-chan struct{}, err error) {
	var p *rootProcess
	taken := make(chan struct{})
	looking, endLook := context.WithCancel(context.Background())
	t.server.workers.Go(func() {
		defer endLook()
		held := false
		refusal := t.server.sink.Hold(ctx, client.Token, MayGetHelpers, func(permit Held) HoldEnd {
			held = true
			if p, err = t.take(client, isEffect, true); p == nil {
				close(taken)
				return NoHelpersCame
			}
			t.mu.Lock()
			p.use(client, true)
			t.mu.Unlock()
			close(taken)
			return t.coverStart(ctx, p, client, permit.Fence, endLook)
		})
		if !held {
			err = noSpareError{refusal}
			close(taken)
		}
	})
	<-taken
	return p, looking.Done(), err
}

// coverStart waits for a start as a call that holds a revoke does. It calls endLook before it waits for helpers.
func (t *rootProcesses) coverStart(
	ctx context.Context, p *rootProcess, client Client, fence Fence, endLook func(),
) HoldEnd {
	err := t.awaitStart(ctx, p, Request{HoldsRevoke: true, Fenced: fence})
	sawHelpers := p.started() && p.link.process.command.HasHelpers() && !p.link.broken()
	t.release(p, client.Carrier, true, false, "")
	switch {
	case errors.Is(err, ErrHelpersLeft):
		return HelpersLeft
	case !p.started(), !sawHelpers && !p.link.broken() && p.life.Err() == nil:
		return NoHelpersCame
	}
	endLook()
	return t.handOver(p, client, fence, sawHelpers)
}

// handOver returns a spare's end, once the process's helpers need it no more.
// With isEffect, it is the helpers' row in the ledger if they get no hold of their own.
func (t *rootProcesses) handOver(p *rootProcess, client Client, fenced Fence, isEffect bool) HoldEnd {
	safe := true
	if p.life.Err() != nil {
		safe = p.outlastHelpers(&hold{})
	} else if h := t.holdFor(p, client.Carrier, client.Token, fenced); h != nil {
		<-h.decided
		safe, isEffect = h.safe, isEffect && !h.opened
	}
	switch {
	case !safe:
		return HelpersLeft
	case isEffect:
		return HelpersEnded
	}
	return NoHelpersCame
}

// afterlife is why a call's spare stays open once the gateway is done with the request.
type afterlife int

const (
	// underWay is for a call that the gateway is not done with.
	underWay afterlife = iota
	// asTask is for a call that has become a task. AfterTask sees to its helpers.
	asTask
	// afterError is for one that got an error after which the tool may work on and start a helper.
	afterError
	// unanswered is for one that got no answer.
	unanswered
)

// spare is the one for a call. It lasts until that call's permit has ended, or has seen to the helpers itself.
type spare struct {
	attempt     string
	endedAsRead func(context.Context) bool
	// staysOpen gets one value, if the server may work on.
	staysOpen chan afterlife
	// released is closed once the call's own permit has seen to the helpers, and ended once the spare is settled.
	released, ended chan struct{}
}

// spareBefore opens one before a call is sent, since a fenced root gets no new permit. A root's own process needs
// it too: other calls there put off its kill, and meanwhile a person may settle this one. It may return nil.
func (t *rootProcesses) spareBefore(p *rootProcess, client Client, request Request) (*spare, error) {
	// A process that is unseen is served only if helpers are ruled out.
	if !request.HoldsRevoke || t.server.noHelpers {
		return nil, nil
	}
	if request.IsDeclaredRead && !t.lasting.hasRoom(client.Carrier) {
		return nil, noSpareError{errTooManyFailedReads}
	}
	s := &spare{
		attempt: request.Attempt, endedAsRead: request.EndedAsRead, staysOpen: make(chan afterlife, 1),
		released: make(chan struct{}), ended: make(chan struct{}),
	}
	opened := make(chan struct{})
	var refusal error
	t.server.workers.Go(func() {
		defer close(s.ended)
		refusal = t.server.sink.Hold(p.life, client.Token, BesideACall, func(held Held) HoldEnd {
			t.spares.Store(s.attempt, s)
			defer t.spares.Delete(s.attempt)
			t.beginCall(p, s, client.Carrier)
			defer t.endCall(p, s)
			close(opened)
			return t.outlastCall(p, client, s, held)
		})
	})
	select {
	case <-opened:
		return s, nil
	case <-s.ended:
		return nil, noSpareError{refusal}
	}
}

// afterCall covers the helpers that a call has left, or may yet start. s may be nil.
func (t *rootProcesses) afterCall(
	s *spare, p *rootProcess, client Client, request Request, reply Reply, err error,
) (Reply, error) {
	isTask := reply.Result().AnnouncedTask().Text("taskId") != ""
	if !isTask {
		reply, err = t.coverCall(p, client, request, reply, err)
	}
	switch {
	case s == nil:
	case isTask:
		s.staysOpen <- asTask
	case err != nil && request.isInDoubt(reply, err):
		s.staysOpen <- unanswered
	case request.isInDoubt(reply, err):
		s.staysOpen <- afterError
	default:
		t.releaseSpare(p.life, s.attempt)
	}
	return reply, err
}

// isInDoubt is false once the process is gone and has left helpers, for which the call's own permit stays open.
func (r Request) isInDoubt(reply Reply, err error) bool {
	if err == nil {
		return r.MayWorkOn(reply)
	}
	return errors.Is(err, ErrNoAnswer) && !errors.Is(err, ErrHelpersLeft)
}

// outlastCall is a spare's work. The sink lets no person end a spare while its carrier has a call open.
func (t *rootProcesses) outlastCall(p *rootProcess, client Client, s *spare, held Held) HoldEnd {
	var why afterlife
	fence := held.Fence
	for listed := make(chan func(string) Permit, 1); ; {
		select {
		case <-s.released:
			return NoHelpersCame
		case <-p.life.Done():
			return t.handOver(p, client, fence, false)
		case why = <-s.staysOpen:
			if why == asTask {
				t.endCall(p, s)
			}
		case find := <-listed:
			call, own := find(s.attempt).State, find(held.Attempt)
			if call == PermitEnded {
				if own.State == PermitEnded || why == asTask || !s.endedAsRead(p.life) {
					return t.handOver(p, client, fence, false)
				} else if why != underWay {
					t.endCall(p, s)
					return t.outlastRead(p, client, held, failedReads{client.Carrier, own.Root, why})
				}
			}
			// A doubt may last until a person comes, and a fence must not leave its helpers running for so long.
			// While calls are under way, a subprocess may be only theirs, and they would put off a kill anyway.
			inDoubt := why == afterError || why == unanswered
			mayKill := inDoubt && call == PermitAwaited && !p.shared && t.isQuiet(p)
			if mayKill && t.handOver(p, client, fence, false) == HelpersLeft {
				return HelpersLeft
			}
		}
		// A listing takes up to a second, for which a release must not wait.
		t.server.workers.Go(func() {
			if find, ok := t.server.sink.ListOpen(p.life); ok {
				listed <- find
			}
		})
	}
}

// failedReads names those for which one spare is enough.
type failedReads struct {
	carrier ident.Carrier
	root    ident.Root
	how     afterlife
}

// outlastRead is the work of a spare whose read nobody will ever call finished, so it stays open until a fence.
// The newest spare takes over from the one before it, which a person may have settled.
func (t *rootProcesses) outlastRead(p *rootProcess, client Client, held Held, reads failedReads) HoldEnd {
	replaced := make(chan struct{})
	if older, found := p.lastingSpares.Swap(reads, replaced); found {
		close(older.(chan struct{}))
	}
	defer p.lastingSpares.CompareAndDelete(reads, replaced)
	t.lasting.add(client.Carrier, 1)
	defer t.lasting.add(client.Carrier, -1)
	hasHelpers := func() bool { return p.life.Err() == nil && p.link.process.command.HasHelpers() }
	awaited, sealed := held.Fence(), held.FencedOrSealed
	for awaited.Err() == nil && p.life.Err() == nil {
		select {
		case <-replaced:
			return NoHelpersCame
		case <-sealed:
			if sealed = nil; reads.how == afterError && !hasHelpers() {
				return t.handOver(p, client, held.Fence, false)
			}
		case <-awaited.Done():
		case <-p.life.Done():
		}
	}
	sawHelpers := hasHelpers()
	if reads.how == unanswered {
		// The server may still be at the read, and only its end proves that no helper can come.
		if !p.shared && p.life.Err() == nil {
			t.kill(p)
		}
		<-p.life.Done()
	}
	return t.handOver(p, client, held.Fence, sawHelpers)
}

func (t *rootProcesses) isQuiet(p *rootProcess) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(p.effects) == 0
}

// releaseSpare ends the attempt's spare, if it has one. The helpers must have a hold by now, or be gone.
func (t *rootProcesses) releaseSpare(ctx context.Context, attempt string) {
	if found, ok := t.spares.LoadAndDelete(attempt); ok {
		s := found.(*spare)
		close(s.released)
		select {
		case <-s.ended:
		case <-ctx.Done():
		}
	}
}
