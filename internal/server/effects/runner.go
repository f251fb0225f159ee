// Package effects carries out the effects of external services whose upstream is embedded in the node.
package effects

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/inflight"
	"github.com/rootfence/rootfence/reason"
)

const (
	// maxActing bounds one service's external effects under way on a node.
	maxActing = 1 << 16
	// actTimeout frees the place of an effect whose upstream hangs. Its permit stays open.
	actTimeout = time.Minute
	// stopTimeout is how long a stopping node waits for its external effects to settle.
	stopTimeout = 10 * time.Second
)

var errStopped = errors.New("the node is stopping")

// Runner carries out Commit for one service. The token of each effect that it is given must have been verified.
type Runner struct {
	upstream guard.Upstream
	guard    *guard.Guard
	pipeline *guard.Pipeline
	places   *inflight.Places
	log      *slog.Logger
	// life outlasts callers: one that hangs up must not leave a permit open.
	life   context.Context
	end    context.CancelFunc
	second atomic.Pointer[second]
}

// New returns a runner. Its sink may trust every token. Place is as in guard.NewEmbedded.
func New(sink guard.BatchSink, upstream guard.Upstream, log *slog.Logger, lock *guard.Lock, place string) *Runner {
	r := &Runner{
		upstream: upstream, guard: guard.NewEmbedded(sink, log, lock, place), places: inflight.New(maxActing), log: log,
	}
	r.pipeline = guard.NewPipeline(r.guard, upstream)
	life, end := context.WithCancelCause(context.Background())
	r.life, r.end = life, func() { end(errStopped) }
	return r
}

var (
	errNotProcessed = reason.Unavailable.Errorf("the upstream did not process the effect; try again with the same key")
	errStillOpen    = reason.InProgress.Errorf("the upstream may still be at work on the effect; " +
		"try again with the same key")
)

// checkLasting refuses a receipt that is not for good, since a caller of Commit takes any receipt as final.
func checkLasting(done *apiv1.CommitResponse) error {
	switch ident.ParseOutcome(done.GetReceipt().GetOutcome()) {
	case ident.NotProcessed:
		return errNotProcessed
	case ident.Open:
		return errStillOpen
	}
	return nil
}

// actContext returns a context that ends a little over actTimeout from now. The effects of one second share it.
func (r *Runner) actContext() context.Context {
	now := time.Now()
	if s := r.second.Load(); s != nil && now.Before(s.end) {
		return s.ctx
	}
	s := &second{end: now.Add(time.Second)}
	s.ctx, s.cancel = context.WithDeadline(r.life, s.end.Add(actTimeout))
	r.second.Store(s)
	return s.ctx
}

// second has the context of the effects that start before its end. The context's own deadline releases it.
type second struct {
	end    time.Time
	ctx    context.Context
	cancel context.CancelFunc
}

// Batch is effects that start together. Each has a place at its runner, so a batch must be started.
type Batch struct {
	runner   *Runner
	carriers []ident.Carrier
	effects  *[]guard.Effect
}

// effectLists are used again, since the pipeline keeps none.
var effectLists = sync.Pool{New: func() any { return new([]guard.Effect) }}

// NewBatch returns an empty batch.
func (r *Runner) NewBatch() *Batch {
	return &Batch{runner: r, effects: effectLists.Get().(*[]guard.Effect)}
}

// Add refuses the effect if the service, or its root, has too many under way.
// The request's payload must not change before Start returns.
func (b *Batch) Add(carrier ident.Carrier, request *apiv1.CommitRequest) error {
	if err := b.runner.places.Enter(carrier); err != nil {
		return err
	}
	b.carriers, *b.effects = append(b.carriers, carrier), append(*b.effects, effectOf(request))
	return nil
}

// Start never blocks. It reports each effect once, by the order in which they were added. The report must not block.
func (b *Batch) Start(report func([]guard.Finished)) {
	r, carriers := b.runner, b.carriers
	r.pipeline.Start(r.actContext(), *b.effects, func(finished []guard.Finished) {
		for i, f := range finished {
			r.places.Leave(carriers[f.Index])
			finished[i].Err = cmp.Or(f.Err, checkLasting(f.Response))
		}
		report(finished)
	})
	clear(*b.effects)
	*b.effects = (*b.effects)[:0]
	effectLists.Put(b.effects)
}

// effectOf copies a request's text, which may point into a message that a slow upstream must not keep in memory.
// The pipeline copies the payload.
func effectOf(r *apiv1.CommitRequest) guard.Effect {
	text := codec.View(append(append(make([]byte, 0, len(r.Token)+len(r.Key)), r.Token...), r.Key...))
	return guard.Effect{Token: text[:len(r.Token)], Key: text[len(r.Token):], Payload: r.Payload}
}

// Run resolves permits until ctx ends, and then lets the effects under way settle.
func (r *Runner) Run(ctx context.Context) {
	if resolver, ok := r.upstream.(guard.Resolver); ok {
		r.guard.RunResolver(ctx, resolver)
	}
	<-ctx.Done()
	defer r.end()
	defer time.AfterFunc(stopTimeout, r.end).Stop()
	r.places.Close()
	if err := r.guard.Close(r.life); err != nil {
		r.log.Warn("stopping with unsettled permits", "err", err)
	}
}
