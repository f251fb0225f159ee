package front

import (
	"cmp"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// usualAnswerSize is close enough to split messages by.
const usualAnswerSize = 256

type sinkOutbox = outbox[*apiv1.SinkAnswer]

func (s *sinkServer) Stream(calls apiv1.Sink_StreamServer) error {
	key, service := rpc.Key(calls.Context()), rpc.Header(calls.Context(), rpc.ServiceHeader)
	return stream[*apiv1.SinkBatch, *apiv1.SinkAnswer]{
		receive: calls.Recv,
		calls:   func(batch *apiv1.SinkBatch) int { return len(batch.Calls) },
		take: func(batch *apiv1.SinkBatch, out *sinkOutbox) {
			// The key is checked for each batch, so that revoking it reaches open streams.
			t := intake{gate: s.gate(key, cmp.Or(batch.Service, service)), routes: s.config.Caller.Map(), out: out}
			t.takeAll(batch.Calls)
		},
		size: func(answer *apiv1.SinkAnswer) int {
			return usualAnswerSize + len(answer.Receipt.GetResult()) + len(answer.Receipt.GetExternalRef()) + len(answer.Permit)
		},
		send: func(answers []*apiv1.SinkAnswer, leaders map[uint32]uint64) error {
			return calls.Send(&apiv1.SinkAnswers{Answers: answers, Leaders: leaders})
		},
	}.serve(s.Front)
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
	t.out.give(refused)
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
		at, t.filling = len(t.filling), append(t.filling, new(t.front.newFlight(partition, expected)))
	}
	f := t.filling[at]
	if f.add(call.Id, &op); f.full() {
		t.filling = slices.Delete(t.filling, at, at+1)
		t.launch(f)
	}
	return nil
}

func (t *intake) launch(f *flight) {
	out, weight := t.out, weigh(len(f.ops), len(f.data))
	out.owe(weight)
	f.launch(true, func(reply *pb.Results, err error) {
		p := parcel[*apiv1.SinkAnswer]{via: f.partition.ID, unpack: func(all []*apiv1.SinkAnswer) []*apiv1.SinkAnswer {
			return f.unpack(all, reply, err)
		}}
		if !reply.GetMore() {
			p.weight = weight
		}
		out.post(p)
	})
}

// act gives an external effect a goroutine, since its upstream may block.
func (t *intake) act(e *external, via topology.GroupID, carrier ident.Carrier, call *apiv1.SinkCall) error {
	if err := e.places.Enter(carrier); err != nil {
		return err
	}
	out, weight := t.out, weigh(1, len(call.Commit.Payload))
	t.front.laneTo(laneKey{via, sink.Admit}).passengers.expect(1)
	burst := &t.front.laneTo(laneKey{via, sink.Settle}).answered
	out.owe(weight)
	id, effect := call.Id, effectOf(call.Commit)
	job := func() {
		answer, err := e.commit(carrier, effect)
		if err != nil {
			answer = &apiv1.SinkAnswer{Error: rpc.Detail(err)}
		} else if r := answer.Receipt; r != nil {
			r.Carrier, r.Service, r.Key, r.PayloadDigest = "", "", "", nil
		}
		answer.Id = id
		out.post(parcel[*apiv1.SinkAnswer]{weight: weight, via: via, burst: burst, unpack: func(all []*apiv1.SinkAnswer) []*apiv1.SinkAnswer {
			return append(all, answer)
		}})
		burst.arrive(1)
	}
	t.acts = append(t.acts, func() { e.start(job) })
	return nil
}
