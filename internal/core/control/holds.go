package control

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// A header that the proxy leaves out may come to count only while the service has had no request.
// A hold keeps that true from the question to the change. Ending one is always safe, since its change is then refused.

// holdLife leaves a command time to outlast a silent node's lease. Each leader counts it afresh.
const holdLife = 3 * KeyLease

const releaseAction = "release-requests"

// FindHold returns the id of the service's hold, or "".
func FindHold(state *pb.ControlState, service string) string {
	return find(state.Holds, func(h *pb.ServiceHold) bool { return h.Service == service }).GetId()
}

func (d *draft) endHold(service string) {
	d.Holds = slices.DeleteFunc(d.Holds, func(h *pb.ServiceHold) bool { return h.Service == service })
}

func (d *draft) hold(h *pb.ServiceHold) (*apiv1.AuditEvent, error) {
	if FindHold(d.ControlState, h.GetService()) == h.GetId() {
		return nil, nil
	}
	if d.endHold(h.Service); h.Id == "" {
		return &apiv1.AuditEvent{Action: releaseAction, Target: h.Service}, nil
	}
	d.Holds = append(d.Holds, h)
	return &apiv1.AuditEvent{Action: "hold-requests", Target: h.Service}, nil
}

// setHeldService ends any hold with the change. With an id, it changes nothing unless that hold has lasted.
func (d *draft) setHeldService(request *apiv1.SetServiceRequest, id string) (*apiv1.AuditEvent, error) {
	event, err := d.setService(request)
	if event == nil {
		return nil, err
	}
	if id != "" && FindHold(d.ControlState, request.Service) != id {
		return nil, errCameBetween
	}
	d.endHold(request.Service)
	return event, nil
}

// expireHolds ends those whose commands have not, and returns when to look again.
func (r *role) expireHolds(now replica.Instant) replica.Instant {
	wake := now + time.Hour
	// On old disks, a new version of the state could hide that they are old.
	if len(r.proposed.Holds) == 0 || r.leader.Suspect() {
		r.holdEnds = nil
		return wake
	}
	ends := map[string]replica.Instant{}
	for _, h := range r.proposed.Holds {
		end, known := r.holdEnds[h.Id]
		if !known {
			end = now + holdLife
		}
		if end > now {
			ends[h.Id], wake = end, min(wake, end)
			continue
		}
		d := &draft{ControlState: proto.CloneOf(r.proposed)}
		d.endHold(h.Service)
		d.Version++
		r.proposed = d.ControlState
		event := &apiv1.AuditEvent{TimeMs: r.leader.WallTime().UnixMilli(), Action: releaseAction, Target: h.Service}
		r.propose(&pb.ControlEntry{State: d.ControlState, Event: event}, func() {})
	}
	r.holdEnds = ends
	return wake
}
