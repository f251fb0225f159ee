package sinkapi

import (
	"cmp"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/token"
)

// maxKeptBatch is the size of the largest batch whose memory is used again.
const maxKeptBatch = 2 << 20

// callRoom is a batch's decoded calls, in memory that is used again. Their text is not checked yet.
type callRoom struct {
	encoded []byte
	list    []*apiv1.SinkCall
	// tickets and parsed are in the order of the list. The door has parsed the tokens, and parsed may be empty.
	tickets []intake.Ticket
	parsed  []parsed[token.Token]
	gate    gate
	checked []checkedCall

	calls   slab[apiv1.SinkCall]
	commits slab[apiv1.CommitRequest]
	admits  slab[apiv1.AdmitRequest]
	checks  slab[apiv1.CheckPermitRequest]
	settles slab[apiv1.SettleRequest]
}

var callRooms = sync.Pool{New: func() any { return new(callRoom) }}

// The goroutine that has read a batch checks it, if it has no more calls and bytes than these. That spares a copy and
// a wake-up. Larger batches of one connection are checked side by side, and wait for no others.
const fewCalls, fewBytes = 64, 128 << 10

// Take implements intake.Backend, for every batched call but a spawn.
func (s *Server) Take(received *intake.Batch) {
	arrived, inOrder, gone := time.Now(), received.InOrder, received.Calls[0].Caller
	calls := callRooms.Get().(*callRoom)
	// The key is checked for each batch, so that revoking it reaches open connections.
	calls.gate = s.gate(received.Key, received.Service)
	small, needsKey := describe(received)
	// Calls that are in order share no batch, since one that waits could be sent after them.
	shares := small && !inOrder
	keyAtHand := !needsKey || s.config.KeyAtHand != nil && s.config.KeyAtHand(received.Key)
	if small && keyAtHand && !gone.Gone() && s.config.Workers.TryEnter() {
		defer s.config.Workers.Leave()
		calls.decode(received, true)
		s.check(calls, arrived, shares, nil)
		return
	}
	calls.encoded = relay.CopyRequests(received, calls.encoded)
	calls.decode(received, false)
	checked := make(chan struct{})
	s.couriers.Go(relay.Func(func() {
		defer close(checked)
		calls.gate.checkKey(calls.list)
		late := s.config.Workers.Enter(gone.Gone)
		if late == nil {
			defer s.config.Workers.Leave()
		}
		s.check(calls, arrived, shares, late)
	}))
	if inOrder {
		<-checked
	}
}

func describe(batch *intake.Batch) (small, needsKey bool) {
	size := 0
	for i := range batch.Calls {
		size, needsKey = size+len(batch.Calls[i].Request), needsKey || batch.Calls[i].Op != framing.Commit
	}
	return len(batch.Calls) <= fewCalls && size <= fewBytes, needsKey
}

// check passes the calls on, and releases their room. Late is the refusal for new work, or nil.
func (s *Server) check(calls *callRoom, arrived time.Time, shares bool, late error) {
	defer calls.release()
	g := &calls.gate
	serviceOf := func(i int, call *apiv1.SinkCall) (*hosted, error) {
		if i < len(calls.parsed) {
			g.parser.lastToken = calls.parsed[i]
		}
		h, err := g.pass(call)
		if call.Settle != nil || call.Admit.GetGiveUp() {
			return h, err // A revoke may be waiting for it.
		}
		return h, cmp.Or(err, late)
	}
	calls.checked = s.checkAll(calls.checked, calls.list, &g.parser, serviceOf)
	if shares {
		s.platform.join(calls.checked, calls.tickets, arrived)
	} else {
		b := s.newBatch(len(calls.tickets))
		b.join(calls.checked, calls.tickets, arrived)
		b.depart()
	}
}

// decode refuses the calls that it cannot decode. The door's tokens are of use only while the batch is valid.
func (r *callRoom) decode(batch *intake.Batch, withTokens bool) {
	var malformed intake.Answers
	for i := range batch.Calls {
		from, call := &batch.Calls[i], r.calls.next(len(batch.Calls))
		if err := r.decodeRequest(from, call); err != nil {
			malformed.Refuse(&from.Ticket, framing.ErrMalformed)
			continue
		}
		r.list, r.tickets = append(r.list, call), append(r.tickets, from.Ticket)
		if withTokens {
			r.parsed = append(r.parsed, parsedAtDoor(from))
		}
	}
	malformed.Flush()
}

// parsedAtDoor has the text that the door has read, so a parser uses it for no other.
func parsedAtDoor(call *intake.Call) parsed[token.Token] {
	if call.Token == nil {
		return parsed[token.Token]{}
	}
	text, _ := call.Credential()
	return parsed[token.Token]{text: codec.View(text), value: *call.Token}
}

func (r *callRoom) decodeRequest(from *intake.Call, into *apiv1.SinkCall) error {
	switch from.Op {
	case framing.Commit:
		into.Commit = r.commits.next(1)
		return into.Commit.UnmarshalVTUnsafe(from.Request)
	case framing.Admit:
		into.Admit = r.admits.next(1)
		return into.Admit.UnmarshalVTUnsafe(from.Request)
	case framing.Check:
		into.Check = r.checks.next(1)
		return into.Check.UnmarshalVTUnsafe(from.Request)
	case framing.Settle:
		into.Settle = r.settles.next(1)
		return into.Settle.UnmarshalVTUnsafe(from.Request)
	default:
		return nil // The gate refuses a call without a request.
	}
}

func (r *callRoom) release() {
	if cap(r.encoded) > maxKeptBatch || cap(r.checked) > opsPerRequest*4 {
		return
	}
	clear(r.list)
	clear(r.tickets)
	clear(r.parsed)
	clear(r.checked)
	r.checked = r.checked[:0]
	r.list, r.tickets, r.parsed, r.gate = r.list[:0], r.tickets[:0], r.parsed[:0], gate{}
	r.calls.reset()
	r.commits.reset()
	r.admits.reset()
	r.checks.reset()
	r.settles.reset()
	callRooms.Put(r)
}
