package sinkapi

import (
	"cmp"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
)

// maxKeptBatch is the size of the largest batch whose memory is used again.
const maxKeptBatch = 2 << 20

// callRoom is a batch's decoded calls, in memory that is used again. Their text is not checked yet.
type callRoom struct {
	encoded []byte
	list    []*apiv1.SinkCall
	calls   slab[apiv1.SinkCall]
	commits slab[apiv1.CommitRequest]
	admits  slab[apiv1.AdmitRequest]
	checks  slab[apiv1.CheckPermitRequest]
	settles slab[apiv1.SettleRequest]
}

var callRooms = sync.Pool{New: func() any { return new(callRoom) }}

// Take implements intake.Backend, for every batched call but a spawn.
func (s *Server) Take(received *intake.Batch) {
	tickets, calls := relay.Tickets(received), callRooms.Get().(*callRoom)
	calls.decode(received)
	// The key is checked for each batch, so that revoking it reaches open connections.
	g := s.gate(received.Key, received.Service)
	b := batch{server: s, room: &answerRoom{}, arrived: time.Now(), parser: &g.parser}
	relay.Answer(s.couriers, s.config.Caller, s.config.Self, tickets, received.InOrder, func(out *outbox) {
		defer calls.release()
		out.Sent = b.room.release
		g.checkKey(calls.list)
		late := s.config.Workers.Enter(tickets[0].Caller.Gone)
		if late == nil {
			defer s.config.Workers.Leave()
		}
		b.out, b.routes = out, s.config.Caller.Map()
		b.serviceOf = func(call *apiv1.SinkCall) (*hosted, error) {
			h, err := g.pass(call)
			if call.Settle != nil || call.Admit.GetGiveUp() {
				return h, err // A revoke may be waiting for it.
			}
			return h, cmp.Or(err, late)
		}
		b.start(calls.list)
	})
}

// decode refuses the calls that it cannot decode, and numbers the others as relay.Answer needs.
func (r *callRoom) decode(batch *intake.Batch) {
	var malformed intake.Answers
	r.encoded = relay.CopyRequests(batch, r.encoded)
	for i := range batch.Calls {
		call := r.calls.next(len(batch.Calls))
		if err := r.decodeRequest(&batch.Calls[i], call); err != nil {
			malformed.Refuse(&batch.Calls[i].Ticket, framing.ErrMalformed)
		} else {
			call.Id, r.list = uint64(i+1), append(r.list, call)
		}
	}
	malformed.Flush()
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
	if cap(r.encoded) > maxKeptBatch {
		return
	}
	clear(r.list)
	r.list = r.list[:0]
	r.calls.reset()
	r.commits.reset()
	r.admits.reset()
	r.checks.reset()
	r.settles.reset()
	callRooms.Put(r)
}
