package control

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// The control group orders the suspensions of whole services, and the map tells the partitions.
// model/wide.pml checks this.

const (
	// maxSuspensions never refuses a suspension of all services.
	maxSuspensions = 2048
)

// changeSuspensions answers through the log even when nothing changes, as change does.
func (r *role) changeSuspensions(change *pb.ChangeServiceSuspensions, reply replica.Answer[*pb.ControlState]) {
	digest := digestRequest(store.Encode(change))
	isThis := func(done []byte) bool { return bytes.Equal(done, digest) }
	if r.hasTaken(requestEventID(digest)) || slices.ContainsFunc(r.proposed.Suspensions.GetDone(), isThis) {
		r.answerRepeat(reply)
		r.leader.Hurry()
		return
	}
	entry, err := decideSuspensions(r.proposed, change, digest, r.leader.WallTime())
	if err != nil {
		r.propose(&pb.ControlEntry{}, func() { reply(nil, err) })
		return
	}
	next := cmp.Or(entry.State, r.proposed)
	r.proposed = next
	r.propose(entry, func() { reply(next, nil) })
	r.leader.Hurry()
}

func decideSuspensions(
	state *pb.ControlState, change *pb.ChangeServiceSuspensions, digest []byte, now time.Time,
) (*pb.ControlEntry, error) {
	d := &draft{ControlState: proto.CloneOf(state), actor: change.Actor, timeMs: now.UnixMilli()}
	d.Suspensions = cmp.Or(d.Suspensions, &pb.ServiceSuspensionsRecord{})
	entry := &pb.ControlEntry{State: d.ControlState}
	var err error
	switch {
	case change.GetSuspend() != nil:
		entry.Event, err = d.suspend(change.GetSuspend())
	case change.GetConfirmAllLost() != "":
		entry.Event = d.confirmAllLost(change.GetConfirmAllLost())
	case change.GetConfirmUnfenced() != nil:
		entry.Event = d.confirmUnfenced(change.GetConfirmUnfenced())
	default:
		entry.Event, err = d.resume(change.GetResume())
	}
	if err != nil {
		return nil, err
	}
	if entry.Event != nil {
		entry.Event.Actor, entry.Event.TimeMs = d.actor, d.timeMs
	}
	record := d.Suspensions
	entry.EventId = requestEventID(digest)
	record.SameSinceStep = 0 // This serves running programs of version 7, which would believe an old value.
	d.Map.Suspended = topology.Suspended(d.nextStep(), record.Standing)
	d.Map.Version++
	d.Version++
	return entry, nil
}

// nextStep has the time in it, so that it also passes the steps that a control group on old disks has forgotten.
func (d *draft) nextStep() uint64 { return max(d.Map.Suspended.GetStep()+1, uint64(max(d.timeMs, 0))) }

func (d *draft) suspend(r *apiv1.SuspendServicesRequest) (*apiv1.AuditEvent, error) {
	if _, err := d.endSuspensions(r, d.actor); err != nil {
		return nil, err
	}
	record := d.Suspensions
	number := d.nextStep()
	add := func(service string) {
		record.Standing = append(record.Standing, &apiv1.ServiceSuspension{
			Service: service, All: r.All, SuspendedBy: d.actor, Reason: r.Reason, Number: number,
			SuspendedAt: time.UnixMilli(d.timeMs).UTC().Format(time.RFC3339),
		})
	}
	event := &apiv1.AuditEvent{Action: "suspend-service", Target: auditTarget(r), Detail: r.Reason}
	if r.All {
		add("")
		return event, nil
	}
	for _, service := range r.Services {
		add(service)
	}
	return event, limits.Count("suspensions of services", len(record.Standing), maxSuspensions)
}

func (d *draft) resume(r *apiv1.ResumeServicesRequest) (*apiv1.AuditEvent, error) {
	owner := cmp.Or(r.GetSuspendedBy(), d.actor)
	ended, err := d.endSuspensions(r, owner)
	if len(ended) == 0 {
		return nil, err
	}
	resumed := &apiv1.SuspendedServices{}
	for _, s := range ended {
		if r.Suspension != 0 && s.Number > r.Suspension {
			return nil, reason.Invalid.Errorf("nothing was resumed, since a newer suspension stands (%s); "+
				"look at that one first", topology.SpellSuspension(s))
		}
		resumed.Services = append(resumed.Services, s.Service)
	}
	slices.Sort(resumed.Services)
	event := &apiv1.AuditEvent{Action: "resume-service", Target: auditTarget(resumed), Detail: "suspended by " + owner}
	return event, nil
}

// confirmAllLost keeps a person's word for the services that are yet to be added. The others' partitions have it.
func (d *draft) confirmAllLost(note string) *apiv1.AuditEvent {
	if d.Suspensions.AllLostEnded {
		return nil
	}
	d.Suspensions.AllLostEnded = true
	return &apiv1.AuditEvent{Action: "confirm-ended", Target: topology.AllServices, Detail: note}
}

func (d *draft) endSuspensions(scope topology.Scope, owner string) (ended []*apiv1.ServiceSuspension, _ error) {
	for _, name := range scope.GetServices() {
		if d.service(name) == nil && !d.wasRemoved(name) {
			return nil, reason.NotFound.Errorf(
				"no service is named %.60q, so nothing was changed; `rootfence status` shows them", name)
		}
	}
	d.Suspensions.Standing = slices.DeleteFunc(d.Suspensions.Standing, func(s *apiv1.ServiceSuspension) bool {
		ends := s.SuspendedBy == owner && topology.Names(scope, s)
		if ends {
			ended = append(ended, s)
		}
		return ends
	})
	return ended, nil
}

func auditTarget(scope topology.Scope) string {
	return cmp.Or(strings.Join(scope.GetServices(), ", "), topology.AllServices)
}
