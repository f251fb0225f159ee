package sinkapi

import (
	"cmp"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/server/effects"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// usualAnswerSize is close enough to split messages by.
const usualAnswerSize = 256

type sinkOutbox = relay.Outbox[*apiv1.SinkAnswer]

func (s *Server) Stream(calls apiv1.Sink_StreamServer) error {
	key, service := rpc.Key(calls.Context()), rpc.Header(calls.Context(), rpc.ServiceHeader)
	return relay.Stream[*apiv1.SinkBatch, *apiv1.SinkAnswer]{
		Conn:    connlimit.FromContext(calls.Context()),
		Receive: calls.Recv,
		Calls:   func(batch *apiv1.SinkBatch) int { return len(batch.Calls) },
		Take: func(batch *apiv1.SinkBatch, out *sinkOutbox) {
			// The key is checked for each batch, so that revoking it reaches open streams.
			t := intake{gate: s.gate(key, cmp.Or(batch.Service, service)), routes: s.config.Caller.Map(), out: out}
			t.takeAll(batch.Calls)
		},
		Size: func(answer *apiv1.SinkAnswer) int {
			return usualAnswerSize + len(answer.Receipt.GetResult()) + len(answer.Receipt.GetExternalRef()) + len(answer.Permit)
		},
		Send: func(answers []*apiv1.SinkAnswer, leaders map[uint32]uint64) error {
			return calls.Send(&apiv1.SinkAnswers{Answers: answers, Leaders: leaders})
		},
	}.Serve(s.config.Life, s.config.Caller, s.config.Self)
}

// intake sorts one batch into a flight for each partition.
type intake struct {
	gate
	routes  *topology.Map
	out     *sinkOutbox
	filling []*flight
	// acts are the external effects. They start together, so that they share their flights.
	acts []func()
}

func (t *intake) takeAll(calls []*apiv1.SinkCall) {
	var refused []*apiv1.SinkAnswer
	for i, call := range calls {
		if err := t.take(call, len(calls)-i); err != nil {
			refused = append(refused, &apiv1.SinkAnswer{Id: call.Id, Error: rpc.Detail(err)})
		}
	}
	for _, f := range t.filling {
		t.launch(f)
	}
	for _, act := range t.acts {
		act()
	}
	t.out.Give(refused)
}

// take starts one call. left is how many the batch still has, with this one.
func (t *intake) take(call *apiv1.SinkCall, left int) error {
	h, err := t.pass(call)
	if err != nil {
		return err
	}
	var op sink.Op
	partition, err := h.prepare(t.routes, call, &op)
	if err != nil {
		return err
	}
	if op.Kind == sink.Commit && partition.External {
		return t.act(h.external, partition.ID, op.Carrier, call)
	}
	at := slices.IndexFunc(t.filling, func(f *flight) bool {
		return f.partition == partition && f.urgent == endsPermits(op.Kind)
	})
	if at < 0 {
		// Clients route by leader, so the first partition of a batch is often its only one.
		expected := min(left/(1+len(t.filling))+1, opsPerFlight)
		at, t.filling = len(t.filling), append(t.filling, new(t.server.newFlight(partition, expected)))
	}
	f := t.filling[at]
	if f.add(call.Id, &op); f.full() {
		t.filling = slices.Delete(t.filling, at, at+1)
		t.launch(f)
	}
	return nil
}

func (t *intake) launch(f *flight) {
	out, weight := t.out, relay.Weigh(len(f.ops), len(f.data))
	out.Owe(weight)
	f.launch(true, func(reply *pb.Results, err error) {
		p := relay.Part[*apiv1.SinkAnswer]{Via: f.partition.ID, Unpack: func(all []*apiv1.SinkAnswer) []*apiv1.SinkAnswer {
			return f.unpack(all, reply, err)
		}}
		if !reply.GetMore() {
			p.Weight = weight
		}
		out.Post(p)
	})
}

// act gives an external effect a goroutine, since its upstream may block.
func (t *intake) act(e *effects.Runner, via topology.GroupID, carrier ident.Carrier, call *apiv1.SinkCall) error {
	if err := e.Places.Enter(carrier); err != nil {
		return err
	}
	out, weight := t.out, relay.Weigh(1, len(call.Commit.Payload))
	t.server.laneTo(laneKey{via, sink.Admit}).passengers.expect(1)
	burst := &t.server.laneTo(laneKey{via, sink.Settle}).answered
	out.Owe(weight)
	id, effect := call.Id, effects.Of(call.Commit)
	job := func() {
		answer, err := e.Commit(carrier, effect)
		if err != nil {
			answer = &apiv1.SinkAnswer{Error: rpc.Detail(err)}
		} else if r := answer.Receipt; r != nil {
			r.Carrier, r.Service, r.Key, r.PayloadDigest = "", "", "", nil
		}
		answer.Id = id
		out.Post(relay.Part[*apiv1.SinkAnswer]{Weight: weight, Via: via, Burst: burst, Unpack: func(all []*apiv1.SinkAnswer) []*apiv1.SinkAnswer {
			return append(all, answer)
		}})
		burst.arrive(1)
	}
	t.acts = append(t.acts, func() { e.Start(job) })
	return nil
}
