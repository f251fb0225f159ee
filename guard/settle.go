package guard

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// maxLeftovers bounds the calls that are retried in the background.
const maxLeftovers = 1 << 16

// resultNotKept takes the place of a result that is too large. Every SDK knows it, and ledgers hold it.
const resultNotKept = "rootfence: this result could not be kept"

var errNoReceipt = reason.OutcomeUnknown.Errorf("the sink answered a settlement without a receipt; check its version")

var errNotTold = errors.New("the sink was not told about every permit, so some may stay open")

// fit returns a result that the sink cannot refuse for its size.
func (g *Guard) fit(result Result) Result {
	if err := limits.OptionalText("the external reference", result.ExternalRef, limits.ExternalRef); err != nil {
		g.log.Warn("settling a permit without its external reference", "err", err)
		result.ExternalRef, result.Outlasts = "", 0
	}
	if err := limits.Count("bytes of result", len(result.Body), MaxResult); err != nil {
		g.log.Warn("settling a permit without its result", "err", err)
		result.Body = []byte(resultNotKept)
	}
	return result
}

// settlement builds a request that the sink cannot refuse for its size.
func (g *Guard) settlement(permit string, outcome ident.Outcome, result Result) *apiv1.SettleRequest {
	return writeSettlement(new(apiv1.SettleRequest), permit, outcome, g.fit(result))
}

func writeSettlement(r *apiv1.SettleRequest, permit string, outcome ident.Outcome, result Result) *apiv1.SettleRequest {
	r.Permit, r.Outcome, r.ExternalRef, r.Result = permit, outcome.String(), result.ExternalRef, result.Body
	r.UpstreamFinished, r.Outlasts = outcome == ident.Unknown, result.Outlasts.String()
	return r
}

// receiptOf takes the answer to a settlement.
func receiptOf(answer *apiv1.SinkAnswer, err error) (*apiv1.Receipt, error) {
	if err == nil && answer.Receipt == nil {
		return nil, errNoReceipt
	}
	return answer.GetReceipt(), err
}

// leftovers owns the goroutines that finish what callers stopped waiting for.
type leftovers struct {
	life  context.Context
	end   context.CancelFunc
	slots chan struct{}

	mu      sync.Mutex
	closed  bool
	running sync.WaitGroup
	// dropped is set once a call has been given up.
	dropped atomic.Bool
}

func newLeftovers() *leftovers {
	life, end := context.WithCancel(context.Background())
	return &leftovers{life: life, end: end, slots: make(chan struct{}, maxLeftovers)}
}

// finishLater repeats the call in the background until it is answered. When too
// many wait already it blocks, which slows callers down and forgets nothing.
func (g *Guard) finishLater(what string, write func(*request)) {
	l := g.leftovers
	call := func(ctx context.Context) error {
		_, err := g.lanes.reending.ask(ctx, write)
		return err
	}
	l.slots <- struct{}{}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		<-l.slots
		l.dropped.Store(true)
		g.log.Warn("the guard is closed, so it could not " + what)
		return
	}
	l.running.Go(func() {
		defer func() { <-l.slots }()
		if err := repeat(l.life, call(l.life), mayPassLater, call); mayPassLater(err) {
			l.dropped.Store(true)
			g.log.Warn("the guard closed before it could "+what, "err", err)
		}
	})
}

// Close waits, until ctx ends, for the settlements that are still being retried.
// Call it after the last Do has returned. An error means that permits may stay
// open, for a resolver or an operator.
func (g *Guard) Close(ctx context.Context) error {
	if g.stopSweeping != nil {
		g.stopSweeping()
	}
	g.heartbeat.close()
	l := g.leftovers
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	defer l.end()
	waits := len(l.slots) > 0
	stop := context.AfterFunc(ctx, l.end)
	l.running.Wait()
	if !stop() && waits {
		l.dropped.Store(true)
		return fmt.Errorf("%w: %w", errNotTold, ctx.Err())
	}
	if l.dropped.Load() {
		return errNotTold
	}
	return nil
}
