package spawnapi

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rootfence/rootfence/internal/base/stack"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/internal/wire/spawns"
	"github.com/rootfence/rootfence/reason"
)

// These are the fields of a SpawnAnswer and a SpawnedCarrier.
const fieldSpawned, fieldID, fieldMinted protowire.Number = 2, 1, 2

// answerer is the work of one goroutine. One round of the node answers requests at each shard that it leads.
// Those that come while the goroutine starts share it, and so share one write to each caller.
type answerer struct {
	requests []*request
	weight   int

	// The rest is memory that it reuses.
	answers  intake.Answers
	asked    []spawns.Spawn
	outcomes []spawns.Outcome
	// id and minted are of one carrier, and encoded is one answer.
	id, minted, encoded []byte
}

var spareAnswerers = sync.Pool{New: func() any { return new(answerer) }}

// answerSoon takes a request that has its reply off the group's goroutine.
func (a *Server) answerSoon(r *request) {
	weight := 0
	for _, s := range r.spawns {
		weight += s.weight()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.starting == nil || a.starting.weight+weight > requestWeight {
		a.starting = spareAnswerers.Get().(*answerer)
		go a.answerAll(a.starting)
	}
	a.starting.requests, a.starting.weight = append(a.starting.requests, r), a.starting.weight+weight
}

func (a *Server) answerAll(w *answerer) {
	stack.Grow()
	a.minters.Do(func() {
		a.mu.Lock()
		if a.starting == w {
			a.starting = nil
		}
		a.mu.Unlock()
		for _, r := range w.requests {
			a.answer(w, r)
		}
	})
	w.answers.Flush()
	clear(w.requests)
	w.requests, w.weight = w.requests[:0], 0
	spareAnswerers.Put(w)
}

// answer mints tokens only for carriers that are durably entered.
func (a *Server) answer(w *answerer, r *request) {
	w.asked = r.appendAsked(w.asked[:0])
	outcomes, whole := spawns.Outcomes(w.outcomes[:0], r.reply, w.asked...)
	if r.err == nil && !whole {
		r.err = reason.OutcomeUnknown.Errorf(
			"%s did not answer for each spawn; check that all nodes run the same version", r.call.To.Name)
	}
	var slow []*spawn
	for i := range outcomes {
		if outcomes[i].PassedOver() {
			slow = append(slow, r.spawns[i])
		}
	}
	if slow != nil {
		go a.sendPassedOver(r, slow)
	} else {
		r.ended()
	}

	var told intake.Caller
	leader, minted := a.config.Caller.LeaderOf(r.call.To.ID), 0
	for i, s := range r.spawns {
		switch {
		case r.err != nil:
			w.answers.Refuse(&s.ticket, r.err)
		case outcomes[i].PassedOver():
			continue
		case outcomes[i].Err() != nil:
			w.answers.Refuse(&s.ticket, r.call.Qualify(outcomes[i].Err()))
		default:
			a.mint(w, s, outcomes[i])
			minted += len(s.Children)
			w.answers.Give(&s.ticket, w.encoded)
		}
		if leader != 0 && leader != a.config.Self && told != s.ticket.Caller { // The caller can go there directly.
			told = s.ticket.Caller
			told.Leader(framing.Spawn, uint32(r.call.To.ID), uint64(leader))
		}
	}
	a.spawned.Add(float64(minted))
	clear(w.asked)
	clear(outcomes)
	w.outcomes = outcomes
}

// mint encodes a spawn's SpawnAnswer, without its id.
func (a *Server) mint(w *answerer, s *spawn, outcome spawns.Outcome) {
	b := w.encoded[:0]
	for i, asked := range s.Children {
		child, birth := outcome.Child(i)
		if birth.Caveats = s.inherited; s.caveats != nil {
			birth.Caveats = s.caveats[i]
		}
		w.id = child.AppendID(w.id[:0])
		w.minted = a.config.Keyring.AppendMinted(w.minted[:0], birth, child, asked.Services)
		const tags = 2
		size := tags + protowire.SizeBytes(len(w.id)) + protowire.SizeBytes(len(w.minted))
		b = protowire.AppendVarint(protowire.AppendTag(b, fieldSpawned, protowire.BytesType), uint64(size))
		b = protowire.AppendBytes(protowire.AppendTag(b, fieldID, protowire.BytesType), w.id)
		b = protowire.AppendBytes(protowire.AppendTag(b, fieldMinted, protowire.BytesType), w.minted)
	}
	w.encoded = b
}
