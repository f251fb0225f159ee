package control

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// draft is a copy of the state that one change edits. An edit that finds its
// change already made returns no event.
type draft struct {
	*pb.ControlState
	actor  string
	timeMs int64
}

// Decide returns the state after a change, and the event that records it. If the
// change has been made already, it returns the same state and no event.
func Decide(
	state *pb.ControlState,
	change *pb.ChangeControl,
	now time.Time,
) (*pb.ControlState, *apiv1.AuditEvent, error) {
	actor, err := operatorOf(state, change)
	if err != nil {
		if RevokedItself(state, change.Secret, change.GetRevokeKey().GetName()) {
			return state, nil, nil
		}
		return nil, nil, err
	}
	d := &draft{ControlState: proto.CloneOf(state), actor: actor, timeMs: now.UnixMilli()}
	event, err := d.edit(change)
	if err != nil {
		return nil, nil, err
	}
	if event == nil {
		return state, nil, nil
	}
	if !proto.Equal(d.Map, state.Map) {
		if change.MapVersion != 0 && change.MapVersion != state.Map.Version {
			return nil, nil, reason.Unavailable.Errorf("the cluster map changed while this change was being " +
				"checked; try again")
		}
		if _, err := topology.New(d.Map); err != nil {
			return nil, nil, reason.Invalid.Errorf("the change would break the cluster map: %v", err)
		}
		d.Map.Version++
	}
	d.Version++
	event.Actor, event.TimeMs = actor, d.timeMs
	return d.ControlState, event, nil
}

func (d *draft) edit(change *pb.ChangeControl) (*apiv1.AuditEvent, error) {
	switch c := change.Change.(type) {
	case *pb.ChangeControl_AddNode:
		return d.addNode(c.AddNode.GetNode())
	case *pb.ChangeControl_MoveReplica:
		return d.moveReplica(c.MoveReplica)
	case *pb.ChangeControl_ReplaceNode:
		return d.replaceNode(c.ReplaceNode)
	case *pb.ChangeControl_RemoveNode:
		return d.removeNode(c.RemoveNode.GetNode())
	case *pb.ChangeControl_SetAddress:
		return d.setAddress(c.SetAddress.GetNode())
	case *pb.ChangeControl_SetRepair:
		return d.setRepair(c.SetRepair.GetRepair())
	case *pb.ChangeControl_SetLeaderZones:
		return d.setLeaderZones(c.SetLeaderZones.GetZones())
	case *pb.ChangeControl_RetireSecrets:
		return d.retireSecrets(c.RetireSecrets.GetRetire())
	case *pb.ChangeControl_RegisterKeys:
		return d.registerKeys(c.RegisterKeys)
	case *pb.ChangeControl_AddService:
		return d.addService(c.AddService)
	case *pb.ChangeControl_RemoveService:
		return d.removeService(c.RemoveService.GetService())
	case *pb.ChangeControl_GrowService:
		return d.growService(c.GrowService)
	case *pb.ChangeControl_Declare:
		return d.declare(c.Declare)
	case *pb.ChangeControl_SetService:
		if err := checkTried(d.ControlState, c.SetService, change.Tried); err != nil {
			return nil, err
		}
		return d.setHeldService(c.SetService, change.HoldId)
	case *pb.ChangeControl_Hold:
		return d.hold(c.Hold)
	case *pb.ChangeControl_SetWebhook:
		return d.setWebhook(c.SetWebhook)
	case *pb.ChangeControl_RemoveWebhook:
		return d.removeWebhook(c.RemoveWebhook.GetName()), nil
	case *pb.ChangeControl_SetProvider:
		return d.setProvider(c.SetProvider.GetProvider())
	case *pb.ChangeControl_RemoveProvider:
		return d.removeProvider(c.RemoveProvider.GetName()), nil
	case *pb.ChangeControl_SetTrust:
		return d.setTrust(c.SetTrust.GetTrust())
	case *pb.ChangeControl_RemoveTrust:
		return d.removeTrust(c.RemoveTrust.GetName())
	case *pb.ChangeControl_Observe:
		return d.observe(c.Observe)
	case *pb.ChangeControl_EndSecrets:
		return d.endSecrets(c.EndSecrets.GetService())
	case *pb.ChangeControl_CreateKey:
		return d.createKey(c.CreateKey)
	case *pb.ChangeControl_RevokeKey:
		return d.revokeKey(c.RevokeKey.GetName())
	}
	return nil, reason.Invalid.Errorf("the control group's leader does not know this change; " +
		"upgrade the authority nodes first")
}
