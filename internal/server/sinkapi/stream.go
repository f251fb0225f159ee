package sinkapi

import (
	"cmp"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/rpcserver"
)

// usualAnswerSize is close enough to split messages by.
const usualAnswerSize = 256

// Stream serves batches of calls until the caller has no more, or the node stops.
func (s *Server) Stream(calls apiv1.Sink_StreamServer) error {
	ctx := calls.Context()
	key, service := rpc.Key(ctx), rpc.Header(ctx, rpc.ServiceHeader)
	var received rpcserver.SinkBatch
	var room answerRoom
	return relay.Stream[*apiv1.SinkBatch, *apiv1.SinkAnswer]{
		Conn: connlimit.FromContext(ctx),
		Receive: func() (*apiv1.SinkBatch, error) {
			received.Release()
			err := calls.RecvMsg(&received)
			return received.SinkBatch, err
		},
		Calls: func(batch *apiv1.SinkBatch) int { return len(batch.Calls) },
		Take: func(received *apiv1.SinkBatch, out *outbox) {
			// The key is checked for each batch, so that revoking it reaches open streams.
			g := s.gate(key, cmp.Or(received.Service, service))
			g.checkKey(received.Calls)
			b := batch{server: s, routes: s.config.Caller.Map(), out: out, room: &room, serviceOf: g.pass}
			b.arrived = time.Now()
			if err := s.config.Workers.Enter(ctx); err != nil {
				b.serviceOf = func(*apiv1.SinkCall) (*hosted, error) { return nil, err }
				b.start(received.Calls)
				return
			}
			b.start(received.Calls)
			s.config.Workers.Leave()
		},
		CutMarker: func(batch *apiv1.SinkBatch) bool { return relay.CutMarker(&batch.Calls) },
		Marker: func(arrived time.Time) *apiv1.SinkAnswer {
			return &apiv1.SinkAnswer{Error: s.config.Workers.AnswerMarker(arrived)}
		},
		Size: func(a *apiv1.SinkAnswer) int {
			return usualAnswerSize + len(a.Receipt.GetResult()) + len(a.Receipt.GetExternalRef()) + len(a.Permit)
		},
		Send: func(answers []*apiv1.SinkAnswer, leaders map[uint32]uint64) error {
			return calls.Send(&apiv1.SinkAnswers{Answers: answers, Leaders: leaders})
		},
		Sent: room.release,
	}.Serve(s.config.Life, s.config.Caller, s.config.Self)
}
