// Package effects carries out the effects of external services whose upstream is embedded in the node.
package effects

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/inflight"
)

const (
	// stopPatience is how long a stopping node waits for its external effects to settle.
	stopPatience = 10 * time.Second
	// maxActing bounds one service's external effects under way on a node.
	maxActing = 1 << 14
	// actTimeout frees the place of an effect whose upstream hangs. Its permit stays open.
	actTimeout = time.Minute
	// Effects that begin within cohortSpan share a context, since a timer for each is a tenth of their cost.
	cohortSpan = time.Second
	// maxIdle bounds the goroutines that are kept for later effects.
	maxIdle = 2048
)

// Runner carries out Commit for a service whose upstream is embedded in the node.
type Runner struct {
	log      *slog.Logger
	upstream guard.Upstream
	guard    *guard.Guard
	// life outlasts callers: one that hangs up must not leave a permit open.
	life context.Context
	end  context.CancelFunc

	cohort atomic.Pointer[cohort]

	jobs chan func()
	idle atomic.Int32

	// Places are taken before Commit, which gives them back.
	Places *inflight.Places
}

type cohort struct {
	ctx   context.Context
	began time.Time
}

// New returns a runner. Its sink may trust every token.
func New(sink guard.Sink, upstream guard.Upstream, log *slog.Logger, lock *guard.Lock) *Runner {
	e := &Runner{log: log, upstream: upstream, jobs: make(chan func()), Places: inflight.New(maxActing)}
	e.guard = guard.NewUnderLock(sink, log, lock)
	e.life, e.end = context.WithCancel(context.Background())
	return e
}

// Start runs the job of an effect that has entered, on a used goroutine if one
// is idle: growing a new one's stack is a large part of an effect's cost.
func (e *Runner) Start(job func()) {
	select {
	case e.jobs <- job:
	default:
		go e.work(job)
	}
}

func (e *Runner) work(job func()) {
	for ; job != nil; e.idle.Add(-1) {
		job()
		if job = nil; e.idle.Add(1) <= maxIdle {
			job = <-e.jobs
		}
	}
}

// context returns one that ends with life, or a little over actTimeout from now.
func (e *Runner) context() context.Context {
	c := e.cohort.Load()
	if c == nil || time.Since(c.began) > cohortSpan {
		ctx, end := context.WithTimeout(e.life, cohortSpan+actTimeout)
		// Nobody knows which effect ends last, so the timeout is what ends it.
		context.AfterFunc(ctx, end)
		c = &cohort{ctx, time.Now()}
		e.cohort.Store(c)
	}
	return c.ctx
}

// Commit needs an effect whose token has been verified.
func (e *Runner) Commit(carrier ident.Carrier, effect guard.Effect) (*apiv1.SinkAnswer, error) {
	defer e.Places.Leave(carrier)
	done, err := e.guard.Do(e.context(), effect, e.upstream)
	if err != nil {
		return nil, err
	}
	return &apiv1.SinkAnswer{Receipt: done.Receipt, Replayed: done.Replayed}, nil
}

// Of copies a request, which may point into a batch that a slow upstream must not keep in memory.
func Of(r *apiv1.CommitRequest) guard.Effect {
	return guard.Effect{Token: strings.Clone(r.Token), Key: strings.Clone(r.Key), Payload: slices.Clone(r.Payload)}
}

// Run resolves permits until ctx ends, and then lets the effects under way settle.
func (e *Runner) Run(ctx context.Context) {
	if resolver, ok := e.upstream.(guard.Resolver); ok {
		e.guard.RunResolver(ctx, resolver)
	}
	<-ctx.Done()
	defer e.end()
	defer time.AfterFunc(stopPatience, e.end).Stop()
	e.Places.Close()
	close(e.jobs)
	if err := e.guard.Close(e.life); err != nil {
		e.log.Warn("stopping with unsettled permits", "err", err)
	}
}
