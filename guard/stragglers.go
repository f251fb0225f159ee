package guard

import (
	"context"
	"runtime"
	"sync"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// maxUnanswered bounds the calls that one lane has at the sink, and so the goroutines that its answers wake at once.
const maxUnanswered = 2048

// permitSink is the part of a Sink that one effect's steps use.
type permitSink interface {
	Admit(context.Context, *apiv1.AdmitRequest) (*apiv1.AdmitResponse, error)
	CheckPermit(context.Context, *apiv1.CheckPermitRequest) (*apiv1.CheckPermitResponse, error)
	Settle(context.Context, *apiv1.SettleRequest) (*apiv1.SettleResponse, error)
}

// stragglers is the permitSink of effects that have left their batch, and puts their calls in batches again.
// When a leader is lost, every effect under way leaves at once. Sent singly, their calls would starve the next leader.
type stragglers struct {
	// A revoke may be waiting for the calls that end permits, so they never queue behind those that open them.
	opening, ending lane
}

func (s *stragglers) Admit(ctx context.Context, r *apiv1.AdmitRequest) (*apiv1.AdmitResponse, error) {
	l := &s.opening
	if r.GiveUp {
		l = &s.ending
	}
	answer, err := l.do(ctx, &apiv1.SinkCall{Admit: r})
	if err != nil {
		return nil, err
	}
	return rpc.AdmitResponse(answer), nil
}

func (s *stragglers) CheckPermit(
	ctx context.Context, r *apiv1.CheckPermitRequest,
) (*apiv1.CheckPermitResponse, error) {
	answer, err := s.ending.do(ctx, &apiv1.SinkCall{Check: r})
	return &apiv1.CheckPermitResponse{Proceed: answer.GetProceed(), Fenced: answer.GetFenced()}, err
}

func (s *stragglers) Settle(ctx context.Context, r *apiv1.SettleRequest) (*apiv1.SettleResponse, error) {
	answer, err := s.ending.do(ctx, &apiv1.SinkCall{Settle: r})
	return &apiv1.SettleResponse{Receipt: answer.GetReceipt()}, err
}

// lane sends calls in the order in which they come, as many together as are waiting and may go.
type lane struct {
	sink BatchSink

	mu         sync.Mutex
	waiting    []*laneCall
	unanswered int
	// gathering says that a goroutine is about to take a batch.
	gathering bool
}

type laneCall struct {
	ctx  context.Context
	call *apiv1.SinkCall
	// answer gets nil if the call was not sent.
	answer chan *apiv1.SinkAnswer
}

func (l *lane) do(ctx context.Context, call *apiv1.SinkCall) (*apiv1.SinkAnswer, error) {
	c := &laneCall{ctx, call, make(chan *apiv1.SinkAnswer, 1)}
	l.mu.Lock()
	l.waiting = append(l.waiting, c)
	l.gather()
	l.mu.Unlock()
	answer := <-c.answer
	if answer == nil {
		return nil, failed(reason.Unavailable, "the call ended while it waited for the sink", ctx.Err())
	}
	return answer, reason.FromProto(answer.Error)
}

// gather needs the lock.
func (l *lane) gather() {
	if !l.gathering && len(l.waiting) > 0 && l.unanswered < maxUnanswered {
		l.gathering = true
		go l.send()
	}
}

func (l *lane) send() {
	// A new goroutine runs ahead of those that are ready, which often have calls too.
	runtime.Gosched()
	taken := l.take()
	calls := make([]*apiv1.SinkCall, len(taken))
	for i, c := range taken {
		calls[i], c.call.Id = c.call, uint64(i)
	}
	l.sink.Send(calls, func(answers []*apiv1.SinkAnswer) {
		for _, answer := range answers {
			taken[answer.Id].answer <- answer
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.unanswered -= len(answers)
		l.gather()
	})
}

// take returns the calls that may go, and ends those among them whose callers have stopped waiting.
func (l *lane) take() (taken []*laneCall) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.waiting) > 0 && l.unanswered < maxUnanswered {
		c := l.waiting[0]
		l.waiting[0], l.waiting = nil, l.waiting[1:]
		if c.ctx.Err() != nil {
			c.answer <- nil
			continue
		}
		taken = append(taken, c)
		l.unanswered++
	}
	l.gathering = false
	return taken
}
