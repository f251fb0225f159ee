package toolserver

import (
	"context"
	"errors"
	"fmt"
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
		refusal := t.server.sink.Hold(ctx, client.Token, MayGetHelpers, func(fence Fence) HoldEnd {
			held = true
			if p, err = t.take(client, isEffect, true); p == nil {
				close(taken)
				return NoHelpersCame
			}
			t.mu.Lock()
			p.use(client, true)
			t.mu.Unlock()
			close(taken)
			return t.coverStart(ctx, p, client, fence, endLook)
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
	// asTask is for a call that has become a task. AfterTask sees to its helpers.
	asTask afterlife = iota + 1
	// mayWorkOn is for one that got no answer, or an error after which the tool may work on and start a helper.
	mayWorkOn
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
	s := &spare{
		attempt: request.Attempt, endedAsRead: request.EndedAsRead, staysOpen: make(chan afterlife, 1),
		released: make(chan struct{}), ended: make(chan struct{}),
	}
	opened := make(chan struct{})
	var refusal error
	t.server.workers.Go(func() {
		defer close(s.ended)
		refusal = t.server.sink.Hold(p.life, client.Token, BesideACall, func(fence Fence) HoldEnd {
			t.spares.Store(s.attempt, s)
			defer t.spares.Delete(s.attempt)
			t.beginCall(p, s, client.Carrier)
			defer t.endCall(p, s)
			close(opened)
			return t.outlastCall(p, client, s, fence)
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
	case request.isInDoubt(reply, err):
		s.staysOpen <- mayWorkOn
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
func (t *rootProcesses) outlastCall(p *rootProcess, client Client, s *spare, fence Fence) HoldEnd {
	var why afterlife
	for listed := make(chan func(string) PermitState, 1); ; {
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
			call := find(s.attempt)
			if call == PermitEnded {
				if why == asTask || !s.endedAsRead(p.life) {
					return t.handOver(p, client, fence, false)
				} else if why == mayWorkOn {
					t.endCall(p, s)
					return t.outlastRead(p, client, fence)
				}
			}
			// A doubt may last until a person comes, and a fence must not leave its helpers running for so long.
			// While calls are under way, a subprocess may be only theirs, and they would put off a kill anyway.
			mayKill := why == mayWorkOn && call == PermitAwaited && !p.shared && t.isQuiet(p)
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

// outlastRead is the work of a spare whose failed read a later declaration has ended. One that is made at cluster
// version 7 says nothing of helpers, and only the end of the process proves that none can come.
func (t *rootProcesses) outlastRead(p *rootProcess, client Client, fence Fence) HoldEnd {
	select {
	case <-fence().Done():
		if !p.shared {
			t.kill(p)
		}
	case <-p.life.Done():
	}
	<-p.life.Done()
	return t.handOver(p, client, fence, false)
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
