package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/reason"
)

const (
	// Rebinds that fall due within rebindPause of the last call go together in the next, as an orchestrator's would.
	rebindPause    = time.Millisecond
	rebindsPerCall = 500
)

// move is the rebind of one carrier of a root that is being revoked to its successor.
type move struct {
	*record.Rebind
	rng      *rand.Rand
	carrier  record.CarrierID
	from, to *root
	due      record.Time
}

// moves has the rebinds that are due and not yet sent.
type moves struct {
	mu      sync.Mutex
	waiting []*move
	sending bool
}

func (g *Generator) rebind(m *move) {
	_, m.Rebind = g.rec.Rebinds.Add()
	*m.Rebind = record.Rebind{Carrier: m.carrier, To: m.to.id, Answer: record.Uncertain}
	m.Sent = g.rec.Now()
	g.moves.mu.Lock()
	defer g.moves.mu.Unlock()
	g.moves.waiting = append(g.moves.waiting, m)
	if !g.moves.sending {
		g.moves.sending = true
		g.busy.Go(g.sendRebinds)
	}
}

func (g *Generator) sendRebinds() {
	for due := g.moves.take(); len(due) > 0; due = g.moves.take() {
		for call := range slices.Chunk(due, rebindsPerCall) {
			g.busy.Go(func() { g.askRebinds(call) })
		}
		g.pause(rebindPause)
	}
}

func (m *moves) take() []*move {
	m.mu.Lock()
	defer m.mu.Unlock()
	due := m.waiting
	m.waiting, m.sending = nil, len(due) > 0
	return due
}

// askRebinds repeats those that have no final answer, until the retries time out.
func (g *Generator) askRebinds(open []*move) {
	err := g.insist(g.ctx, func(ctx context.Context) error {
		request := &apiv1.RebindBatchRequest{}
		for _, m := range open {
			request.Rebinds = append(request.Rebinds, &apiv1.RebindRequest{
				Carriers: []string{g.rec.Address(m.carrier)}, ToRoot: g.rec.RootName(m.to.id), ToEpoch: record.Epoch,
			})
		}
		answers, failure := g.callRebinds(ctx, request)
		if failure != nil {
			return failure
		}
		var left []*move
		for i, m := range open {
			err := answers[i]
			if why := reason.Of(err); why.Temporary() || why.Uncertain() {
				left, failure = append(left, m), err
			} else {
				g.concludeRebind(m, err)
			}
		}
		open = left
		return failure
	})
	for _, m := range open {
		g.concludeRebind(m, err)
	}
}

// callRebinds returns the answer to each rebind.
func (g *Generator) callRebinds(ctx context.Context, batch *apiv1.RebindBatchRequest) ([]error, error) {
	answers := make([]error, len(batch.Rebinds))
	response, err := g.Client.RebindBatch(ctx, batch)
	for i, answer := range response.GetAnswers() {
		answers[i] = reason.FromProto(answer.Error)
	}
	return answers, err
}

// concludeRebind has a rebound carrier try its old token once the old root's revoke is acknowledged.
func (g *Generator) concludeRebind(m *move, err error) {
	m.Done = g.rec.Now()
	if callersMistake(err) {
		g.unexpected("rebind", err)
	}
	if reason.Of(err) == reason.Revoked {
		m.Answer = record.Revoked
	}
	if err != nil {
		return
	}
	m.Answer = record.Confirmed
	g.adopt(m.to, m.carrier)
	m.from.whenAcked(func() {
		id, e := g.newEffect(m.rng, record.Rebound, m.to, m.carrier, g.rec.Now())
		g.deliver(id, &e.Reply, untilDone, "", nil)
	})
}

// whenAcked runs the task at once if the root's revoke is acknowledged, and otherwise leaves it for markAcked.
func (r *root) whenAcked(task func()) {
	r.mu.Lock()
	acked := r.acked
	if !acked {
		r.afterAck = append(r.afterAck, task)
	}
	r.mu.Unlock()
	if acked {
		task()
	}
}

// markAcked returns the tasks that waited for the acknowledgement.
func (r *root) markAcked() []func() {
	r.mu.Lock()
	defer r.mu.Unlock()
	tasks := r.afterAck
	r.acked, r.afterAck = true, nil
	return tasks
}
