package edge

import (
	"bytes"
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/internal/wire/rpc"
)

type streamedAnswer interface {
	UnmarshalVTUnsafe([]byte) error
	SizeVT() int
}

// streamCaller is the intake.Caller of a gRPC stream.
type streamCaller[Answer streamedAnswer] struct {
	ctx context.Context
	out *relay.Outbox[Answer]
	new func(id uint64) Answer
}

func (c *streamCaller[Answer]) Answer(_ framing.Op, id uint64, encoded []byte) {
	answer := c.new(id)
	_ = answer.UnmarshalVTUnsafe(bytes.Clone(encoded)) // A node has encoded it.
	c.out.Post(relay.Part[Answer]{Weight: 1, Unpack: func(all []Answer) []Answer { return append(all, answer) }})
}

func (*streamCaller[Answer]) Leader(framing.Op, uint32, uint64) {}
func (*streamCaller[Answer]) Flush()                            {}
func (c *streamCaller[Answer]) Gone() bool                      { return c.ctx.Err() != nil }

func (c *streamCaller[Answer]) add(batch *intake.Batch, op framing.Op, id uint64, request proto.Message) {
	encoded, _ := proto.Marshal(request) // It has just been decoded.
	c.out.Owe(1)
	batch.Calls = append(batch.Calls, intake.Call{Ticket: intake.Ticket{Caller: c, ID: id, Op: op}, Request: encoded})
}

func (s sink) Stream(calls apiv1.Sink_StreamServer) error {
	ctx := calls.Context()
	newAnswer := func(id uint64) *apiv1.SinkAnswer { return &apiv1.SinkAnswer{Id: id} }
	return relay.Stream[*apiv1.SinkBatch, *apiv1.SinkAnswer]{
		Conn: connlimit.FromContext(ctx), Receive: calls.Recv, Size: (*apiv1.SinkAnswer).SizeVT,
		Calls: func(batch *apiv1.SinkBatch) int { return len(batch.Calls) },
		Take: func(got *apiv1.SinkBatch, out *relay.Outbox[*apiv1.SinkAnswer]) {
			caller := &streamCaller[*apiv1.SinkAnswer]{ctx, out, newAnswer}
			batch := &intake.Batch{Service: cmp.Or(got.Service, rpc.Header(ctx, rpc.ServiceHeader)), Key: rpc.Key(ctx)}
			for _, call := range got.Calls {
				op, request := onlyRequest(call)
				caller.add(batch, op, call.Id, request)
			}
			s.door.Take(batch)
		},
		Send: func(answers []*apiv1.SinkAnswer, _ map[uint32]uint64) error {
			return calls.Send(&apiv1.SinkAnswers{Answers: answers})
		},
	}.Serve(s.life, nil, 0)
}

func onlyRequest(call *apiv1.SinkCall) (op framing.Op, only proto.Message) {
	for i, request := range []proto.Message{call.Commit, call.Admit, call.Check, call.Settle} {
		if isSet := request.ProtoReflect().IsValid(); isSet && only != nil {
			return 0, nil
		} else if isSet {
			op, only = framing.Commit+framing.Op(i), request
		}
	}
	return op, only
}

func (a authority) SpawnStream(calls apiv1.Authority_SpawnStreamServer) error {
	ctx := calls.Context()
	newAnswer := func(id uint64) *apiv1.SpawnAnswer { return &apiv1.SpawnAnswer{Id: id} }
	return relay.Stream[*apiv1.SpawnBatch, *apiv1.SpawnAnswer]{
		Conn: connlimit.FromContext(ctx), Receive: calls.Recv, Size: (*apiv1.SpawnAnswer).SizeVT,
		Calls: func(batch *apiv1.SpawnBatch) int { return len(batch.Calls) },
		Take: func(got *apiv1.SpawnBatch, out *relay.Outbox[*apiv1.SpawnAnswer]) {
			caller, batch := &streamCaller[*apiv1.SpawnAnswer]{ctx, out, newAnswer}, &intake.Batch{}
			for _, call := range got.Calls {
				caller.add(batch, framing.Spawn, call.Id, call.Request)
			}
			a.door.Take(batch)
		},
		Send: func(answers []*apiv1.SpawnAnswer, _ map[uint32]uint64) error {
			return calls.Send(&apiv1.SpawnAnswers{Answers: answers})
		},
	}.Serve(a.life, nil, 0)
}

// asCall returns a Sink's request as the door would take it, or nil if it is never batched.
func asCall(request proto.Message) *intake.Call {
	var call apiv1.SinkCall
	call.Commit, _ = request.(*apiv1.CommitRequest)
	call.Admit, _ = request.(*apiv1.AdmitRequest)
	call.Check, _ = request.(*apiv1.CheckPermitRequest)
	call.Settle, _ = request.(*apiv1.SettleRequest)
	op, _ := onlyRequest(&call)
	if op == 0 {
		return nil
	}
	return &intake.Call{Ticket: intake.Ticket{Op: op}, Request: must(proto.Marshal(request))}
}

func (a authority) Spawn(ctx context.Context, r *apiv1.SpawnRequest) (*apiv1.SpawnResponse, error) {
	if err := a.checkSpawn(must(proto.Marshal(r))); err != nil {
		return nil, err
	}
	return apiv1.NewAuthorityClient(a.uplink.Relay("", "", "")).Spawn(ctx, r)
}
