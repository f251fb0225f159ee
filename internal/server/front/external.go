package front

import (
	"context"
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
	// maxActing bounds one service's external effects under way on a node.
	maxActing = 1 << 14
	// actTimeout frees the place of an effect whose upstream hangs. Its permit stays open.
	actTimeout = time.Minute
	// Effects that begin within cohortSpan share a context, since a timer for each is a tenth of their cost.
	cohortSpan = time.Second
	// maxIdle bounds the goroutines that are kept for later effects.
	maxIdle = 2048
)

// external carries out Commit for a service whose upstream is embedded in the node.
type external struct {
	service  *hosted
	upstream guard.Upstream
	guard    *guard.Guard
	// life outlasts callers: one that hangs up must not leave a permit open.
	life context.Context
	end  context.CancelFunc

	cohort atomic.Pointer[cohort]

	jobs chan func()
	idle atomic.Int32

	// places are taken before commit, which gives them back.
	places *inflight.Places
}

type cohort struct {
	ctx   context.Context
	began time.Time
}

func newExternal(service *hosted, upstream guard.Upstream) *external {
	e := &external{service: service, upstream: upstream, jobs: make(chan func()), places: inflight.New(maxActing)}
	config, sink := &service.front.config, &hosted{front: service.front, name: service.name, verified: true}
	e.guard = guard.NewUnderLock(sink, config.Log.With("service", service.name), config.Lock)
	e.life, e.end = context.WithCancel(context.Background())
	return e
}

// start runs the job of an effect that has entered, on a used goroutine if one
// is idle: growing a new one's stack is a large part of an effect's cost.
func (e *external) start(job func()) {
	select {
	case e.jobs <- job:
	default:
		go e.work(job)
	}
}

func (e *external) work(job func()) {
	for ; job != nil; e.idle.Add(-1) {
		job()
		if job = nil; e.idle.Add(1) <= maxIdle {
			job = <-e.jobs
		}
	}
}

// context returns one that ends with life, or a little over actTimeout from now.
func (e *external) context() context.Context {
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

// commit needs an effect whose token has been verified.
func (e *external) commit(carrier ident.Carrier, effect guard.Effect) (*apiv1.SinkAnswer, error) {
	defer e.places.Leave(carrier)
	done, err := e.guard.Do(e.context(), effect, e.upstream)
	if err != nil {
		return nil, err
	}
	return &apiv1.SinkAnswer{Receipt: done.Receipt, Replayed: done.Replayed}, nil
}

// effectOf copies a request, which may point into a batch that a slow upstream must not keep in memory.
func effectOf(r *apiv1.CommitRequest) guard.Effect {
	return guard.Effect{Token: strings.Clone(r.Token), Key: strings.Clone(r.Key), Payload: slices.Clone(r.Payload)}
}

// run resolves permits until ctx ends, and then lets the effects under way settle.
func (e *external) run(ctx context.Context) {
	if resolver, ok := e.upstream.(guard.Resolver); ok {
		e.guard.RunResolver(ctx, resolver)
	}
	<-ctx.Done()
	defer e.end()
	defer time.AfterFunc(stopPatience, e.end).Stop()
	e.places.Close()
	close(e.jobs)
	if err := e.guard.Close(e.life); err != nil {
		e.service.front.config.Log.Warn("stopping with unsettled permits", "service", e.service.name, "err", err)
	}
}
