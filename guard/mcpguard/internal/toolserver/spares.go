package toolserver

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/rootfence/rootfence/reason"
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
	err := t.awaitStart(ctx, p, Request{HoldsRevoke: true, Fenced: fence.Context})
	sawHelpers := p.started() && p.link.process.command.HasHelpers() && !p.link.broken()
	t.release(p, client.Carrier, true, false, "")
	switch {
	case errors.Is(err, ErrHelpersLeft):
		return HelpersLeft
	case !p.started(), !sawHelpers && !p.link.broken() && p.life.Err() == nil:
		return NoHelpersCame
	}
	endLook()
	return t.handOver(p, client, fence.Context, sawHelpers)
}

// handOver returns a spare's end, once the process's helpers need it no more.
// With isEffect, it is the helpers' row in the ledger if they get no hold of their own.
func (t *rootProcesses) handOver(p *rootProcess, client Client, fenced func() context.Context, isEffect bool) HoldEnd {
	safe := true
	if p.life.Err() != nil {
		safe = p.outlastHelpers(&hold{})
	} else if h := t.holdFor(p, client.Carrier, client.Token, fenced, ""); h != nil {
		<-h.decided
		safe, isEffect = h.safe, isEffect && h.attempt == ""
	}
	switch {
	case !safe:
		return HelpersLeft
	case isEffect:
		return HelpersEnded
	}
	return NoHelpersCame
}

// spare is the one for a call, and for its task if it becomes one.
type spare struct {
	attempt string
	// isTask is closed once the call has become one, or stays open as one does.
	// released is closed once the call's own permit has seen to the helpers.
	isTask, released chan struct{}
	// ended is closed once it is settled.
	ended chan struct{}
}

// spareBefore opens one before a call is sent, since a fence may come before the answer. A root's own process needs
// it too: other calls there put off its kill, and meanwhile a person may settle this one. It may return nil.
func (t *rootProcesses) spareBefore(p *rootProcess, client Client, request Request) (*spare, error) {
	// A process that is unseen is served only if helpers are ruled out.
	if !request.HoldsRevoke || t.server.noHelpers {
		return nil, nil
	}
	s, err := t.openSpare(p, client, request.Attempt)
	if err != nil {
		t.releaseSpare(p.life, s.attempt)
		return nil, noSpareError{err}
	}
	return s, nil
}

// afterCall covers the helpers that a call has left, or those of its task. s may be nil.
func (t *rootProcesses) afterCall(
	s *spare, p *rootProcess, client Client, request Request, reply Reply, err error,
) (Reply, error) {
	task := reply.Result().AnnouncedTask().Text("taskId")
	if task == "" {
		reply, err = t.coverCall(p, client, request, reply, err)
		if s != nil && reply.MayLeaveHelpers {
			close(s.isTask) // It has got no hold, and a person may settle it.
		} else if s != nil {
			t.releaseSpare(p.life, s.attempt)
		}
		return reply, err
	}
	if s != nil {
		close(s.isTask)
	}
	return reply, err
}

// openSpare returns once the sink has answered. If that is with an error, the spare goes on asking.
func (t *rootProcesses) openSpare(p *rootProcess, client Client, attempt string) (*spare, error) {
	s := &spare{
		attempt: attempt, isTask: make(chan struct{}), released: make(chan struct{}), ended: make(chan struct{}),
	}
	t.spares.Store(attempt, s)
	first := make(chan error, 1)
	var once sync.Once
	t.server.workers.Go(func() {
		defer close(s.ended)
		defer t.spares.Delete(attempt)
		t.runSpare(p, client, s, func(err error) { once.Do(func() { first <- err }) })
	})
	return s, <-first
}

// runSpare keeps a permit open until the task's has ended. If a person settles it before, it opens another.
func (t *rootProcesses) runSpare(p *rootProcess, client Client, s *spare, answered func(error)) {
	for over, mayAsk := false, true; !over; {
		held := false
		if mayAsk {
			err := t.server.sink.Hold(p.life, client.Token, BesideATask, func(fence Fence) (end HoldEnd) {
				held = true
				answered(nil)
				end, over = t.outlastTask(p, client, s, fence.Attempt(), fence.Context)
				return end
			})
			answered(err)
			why := reason.Of(err)
			mayAsk = held || why == reason.Suspended || why.Temporary() || why.Uncertain()
		}
		if !held {
			_, over = t.outlastTask(p, client, s, "", context.Background)
		}
	}
}

// outlastTask also returns, with over false, when the spare's own attempt is not open.
func (t *rootProcesses) outlastTask(
	p *rootProcess, client Client, s *spare, own string, fenced func() context.Context,
) (_ HoldEnd, over bool) {
	for isTask, listed := s.isTask, (chan func(string) bool)(nil); ; {
		select {
		case <-s.released:
			return NoHelpersCame, true
		case <-p.life.Done():
			return t.handOver(p, client, fenced, false), true
		case <-isTask:
			isTask, listed = nil, make(chan func(string) bool, 1)
		case isOpen := <-listed:
			if !isOpen(s.attempt) {
				return t.handOver(p, client, fenced, false), true
			} else if !isOpen(own) {
				return NoHelpersCame, false
			}
		}
		// A listing takes up to a second, for which a release must not wait.
		t.server.workers.Go(func() {
			if isOpen, ok := t.server.sink.ListOpen(p.life); ok {
				listed <- isOpen
			}
		})
	}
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
