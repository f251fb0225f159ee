package guard

import (
	"context"
	"runtime"
	"sync"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// BatchSink is a Sink that also takes many calls at once.
type BatchSink interface {
	Sink
	// Send makes one attempt at each call, and returns when each has had one answer.
	// It passes the answers to take as they come, on the caller's goroutine.
	Send(calls []*apiv1.SinkCall, take func([]*apiv1.SinkAnswer))
}

// BatchUpstream is an Upstream that needs no goroutine for each attempt, such as a queue's producer.
type BatchUpstream interface {
	Upstream
	// Start begins each act, under the rules of Act, and may return before they end.
	// It must call End once on each, and soon after ctx ends at the latest. It owns the slice.
	Start(ctx context.Context, acts []*Act)
}

// Act is an attempt that a BatchUpstream has to carry out.
type Act struct {
	Attempt
	Payload []byte

	job *job
}

// End takes what Upstream.Act would have returned. It never blocks.
func (a *Act) End(result Result, err error) { a.job.batch.pipeline.actEnded(a.job, result, err) }

// Finished is what Guard.Do would have returned for one effect of a batch.
type Finished struct {
	// Index is the effect's place in its batch.
	Index    int
	Response *apiv1.CommitResponse
	Err      error
}

// Pipeline does what Guard.Do does, for many effects at a time. They are admitted, started and settled in batches.
// One that must wait or try again leaves its batch, and takes the rest of Do's steps on a goroutine of its own.
type Pipeline struct {
	guard      *Guard
	sink       BatchSink
	upstream   Upstream
	stragglers stragglers

	mu sync.Mutex
	// ended has the acts that have ended and are not yet being settled.
	ended []*job
}

// NewPipeline returns a pipeline on a guard and the guard's own sink. The upstream may be a BatchUpstream.
func NewPipeline(g *Guard, sink BatchSink, upstream Upstream) *Pipeline {
	return &Pipeline{
		guard: g, sink: sink, upstream: upstream,
		stragglers: stragglers{opening: lane{sink: sink}, ending: lane{sink: sink}},
	}
}

// batch is what the effects of one call of Start share.
type batch struct {
	pipeline *Pipeline
	ctx      context.Context
	report   func([]Finished)
}

// job is one effect in a pipeline.
type job struct {
	task
	batch *batch
	index int

	admitted *apiv1.AdmitResponse
	act      Act
	result   Result
	actErr   error
}

// Start admits the effects, and returns before they have ended. Each is reported exactly once,
// on any goroutine. The report must not block. A receipt may lack its carrier, service and key.
func (p *Pipeline) Start(ctx context.Context, effects []Effect, report func([]Finished)) {
	b := &batch{pipeline: p, ctx: ctx, report: report}
	jobs, calls := make([]*job, 0, len(effects)), make([]*apiv1.SinkCall, 0, len(effects))
	var refused reports
	for i := range effects {
		j := &job{batch: b, index: i}
		if err := j.prepare(effects[i], p.upstream, &p.stragglers); err != nil {
			refused.add(j, nil, err)
			continue
		}
		calls = append(calls, &apiv1.SinkCall{Id: uint64(len(jobs)), Admit: j.admission(p.guard.lock)})
		jobs = append(jobs, j)
	}
	refused.flush()
	p.sink.Send(calls, func(answers []*apiv1.SinkAnswer) {
		var finished reports
		acts := make([]*Act, 0, len(answers))
		for _, answer := range answers {
			j := jobs[answer.Id]
			if p.takeAdmission(j, calls[answer.Id].Admit, answer, &finished) {
				acts = append(acts, &j.act)
			}
		}
		finished.flush()
		p.startActs(ctx, acts)
	})
}

// takeAdmission reports whether the job's act is to start now.
func (p *Pipeline) takeAdmission(j *job, request *apiv1.AdmitRequest, a *apiv1.SinkAnswer, finished *reports) bool {
	g, ctx, err := p.guard, j.batch.ctx, reason.FromProto(a.Error)
	j.admitted = rpc.AdmitResponse(a)
	switch {
	case err == nil && mayActAtOnce(ctx, j.admitted):
		j.act = Act{Attempt: g.begin(&j.task, j.admitted), Payload: j.effect.Payload, job: j}
		return true
	case err != nil && reason.Of(err) != reason.OutcomeUnknown:
		finished.add(j, nil, err)
	case isLasting(a.Receipt):
		response, err := responseOf(a.Receipt, true)
		finished.add(j, response, err)
	default:
		go j.finish(func() (*apiv1.CommitResponse, error) { return g.run(ctx, &j.task, request, j.admitted, err) })
	}
	return false
}

func (p *Pipeline) startActs(ctx context.Context, acts []*Act) {
	if upstream, ok := p.upstream.(BatchUpstream); ok && len(acts) > 0 {
		upstream.Start(ctx, acts)
		return
	}
	for _, act := range acts {
		go func() { act.End(p.upstream.Act(ctx, act.Attempt, act.Payload)) }()
	}
}

// actEnded starts a goroutine for the first act of a burst. The rest join it while it is being scheduled.
func (p *Pipeline) actEnded(j *job, result Result, err error) {
	j.result, j.actErr = result, err
	p.guard.heartbeat.remove(j.act.running)
	p.mu.Lock()
	p.ended = append(p.ended, j)
	first := len(p.ended) == 1
	p.mu.Unlock()
	if first {
		go p.settleEnded()
	}
}

func (p *Pipeline) settleEnded() {
	// A new goroutine runs ahead of those that are ready, which are often the rest of the burst.
	runtime.Gosched()
	p.mu.Lock()
	jobs := p.ended
	p.ended = nil
	p.mu.Unlock()
	g := p.guard
	endings, calls := make([]ending, len(jobs)), make([]*apiv1.SinkCall, len(jobs))
	for i, j := range jobs {
		endings[i] = g.endAct(&j.task, j.admitted, j.result, j.actErr)
		calls[i] = &apiv1.SinkCall{Id: uint64(i), Settle: endings[i].request}
	}
	p.sink.Send(calls, func(answers []*apiv1.SinkAnswer) {
		var finished reports
		for _, answer := range answers {
			j, end := jobs[answer.Id], &endings[answer.Id]
			if answer.Error == nil && answer.Receipt != nil {
				response, err := g.conclude(end, answer.Receipt, nil)
				finished.add(j, response, err)
				continue
			}
			go j.finish(func() (*apiv1.CommitResponse, error) {
				receipt, err := g.settle(j.batch.ctx, j.sink, end.request)
				return g.conclude(end, receipt, err)
			})
		}
		finished.flush()
	})
}

// finish takes the job's remaining steps, and reports it alone.
func (j *job) finish(rest func() (*apiv1.CommitResponse, error)) {
	response, err := rest()
	j.batch.report([]Finished{{j.index, response, err}})
}

// reports passes on neighbouring jobs of one batch in one call.
type reports struct {
	batch    *batch
	finished []Finished
}

func (r *reports) add(j *job, response *apiv1.CommitResponse, err error) {
	if j.batch != r.batch {
		r.flush()
	}
	r.batch, r.finished = j.batch, append(r.finished, Finished{j.index, response, err})
}

func (r *reports) flush() {
	if len(r.finished) > 0 {
		r.batch.report(r.finished)
		r.finished = nil
	}
}
