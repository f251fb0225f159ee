package control

import (
	"bytes"
	"cmp"
	"crypto/sha256"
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
	// rememberedChanges is how many later suspensions and resumptions a retry may come after.
	rememberedChanges = 1024
	changeDigestBytes = 16
	// maxSuspensions never refuses a suspension of all services.
	maxSuspensions = 2048
)

// changeSuspensions answers through the log even when nothing changes, as change does.
func (r *role) changeSuspensions(change *pb.ChangeServiceSuspensions, reply replica.Answer[*pb.ControlState]) {
	entry, err := decideSuspensions(r.proposed, change, r.leader.WallTime())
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
	state *pb.ControlState, change *pb.ChangeServiceSuspensions, now time.Time,
) (*pb.ControlEntry, error) {
	sum := sha256.Sum256(store.Encode(change))
	digest := sum[:changeDigestBytes]
	if slices.ContainsFunc(state.Suspensions.GetDone(), func(done []byte) bool { return bytes.Equal(done, digest) }) {
		return &pb.ControlEntry{}, nil
	}
	d := &draft{ControlState: proto.CloneOf(state), actor: change.Actor, timeMs: now.UnixMilli()}
	d.Suspensions = cmp.Or(d.Suspensions, &pb.ServiceSuspensionsRecord{})
	entry := &pb.ControlEntry{State: d.ControlState}
	err := d.clusterVersion().Require(topology.SixthVersion, "suspending a service")
	switch {
	case err != nil:
	case change.GetSuspend() != nil:
		entry.Event, err = d.suspend(change.GetSuspend())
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
	record.Done = append(record.Done[max(len(record.Done)+1-rememberedChanges, 0):], digest)
	// With the time in it, a step also passes those that a control group on old disks has forgotten.
	step := max(d.Map.Suspended.GetStep()+1, uint64(max(d.timeMs, 0)))
	d.Map.Suspended = topology.Suspended(step, record.Standing)
	d.Map.Version++
	d.Version++
	return entry, nil
}

func (d *draft) suspend(r *apiv1.SuspendServicesRequest) (*apiv1.AuditEvent, error) {
	if _, err := d.endSuspensions(r, d.actor); err != nil {
		return nil, err
	}
	record := d.Suspensions
	add := func(service string) {
		record.Standing = append(record.Standing, &apiv1.ServiceSuspension{
			Service: service, All: r.All, SuspendedBy: d.actor, Reason: r.Reason,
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
	if ended, err := d.endSuspensions(r, owner); !ended {
		return nil, err
	}
	return &apiv1.AuditEvent{Action: "resume-service", Target: auditTarget(r), Detail: "suspended by " + owner}, nil
}

func (d *draft) endSuspensions(scope topology.Scope, owner string) (endedSome bool, _ error) {
	for _, name := range scope.GetServices() {
		if d.service(name) == nil && !d.wasRemoved(name) {
			return false, reason.NotFound.Errorf(
				"no service is named %.60q, so nothing was changed; `rootfence status` shows them", name)
		}
	}
	before := len(d.Suspensions.Standing)
	d.Suspensions.Standing = slices.DeleteFunc(d.Suspensions.Standing, func(s *apiv1.ServiceSuspension) bool {
		return s.SuspendedBy == owner && topology.Names(scope, s)
	})
	return len(d.Suspensions.Standing) < before, nil
}

func auditTarget(scope topology.Scope) string {
	return cmp.Or(strings.Join(scope.GetServices(), ", "), topology.AllServices)
}
