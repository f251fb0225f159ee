package control

import (
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func (d *draft) setLeaderZones(zones []string) (*apiv1.AuditEvent, error) {
	if slices.Equal(zones, d.Map.LeaderZones) {
		return nil, nil
	}
	if err := topology.CheckLeaderZones(zones, d.Map.Nodes); err != nil {
		return nil, reason.Invalid.Errorf("%v", err)
	}
	d.Map.LeaderZones = zones
	return &apiv1.AuditEvent{Action: "set-leader-zones", Detail: strings.Join(zones, ", ")}, nil
}
