package control

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// raiseVersion needs no key: it comes from an authority node that has heard every node of one map.
// It is refused for any other map, which may have a node that was not asked.
func (r *role) raiseVersion(raise *pb.RaiseVersion, reply replica.Answer[*pb.ControlState]) {
	if m := r.proposed.Map; raise.MapVersion != m.Version || raise.Version <= m.ClusterVersion {
		reply(nil, reason.Unavailable.Errorf("the cluster map changed while the nodes' versions were being checked"))
		return
	}
	next := proto.CloneOf(r.proposed)
	next.Version++
	next.Map.Version++
	if seventh := uint32(topology.SeventhVersion); next.Map.ClusterVersion < seventh && seventh <= raise.Version {
		markFormerAsLeaving(next.Map)
	}
	next.Map.ClusterVersion = raise.Version
	r.proposed = next
	r.propose(&pb.ControlEntry{State: next, Event: versionEvent(raise, r.leader.WallTime())}, func() {
		reply(next, nil)
	})
}

func servedVersion(state *pb.ControlState) uint32 {
	return max(uint32(topology.LowestVersion), state.Map.ClusterVersion)
}

func versionEvent(raise *pb.RaiseVersion, now time.Time) *apiv1.AuditEvent {
	return &apiv1.AuditEvent{TimeMs: now.UnixMilli(), Action: "raise-version", Target: fmt.Sprint(raise.Version)}
}
