package edge

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
)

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
