package control

import (
	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// removeService keeps the service's partitions in the map. They have its ledger, and they take the fence of any root
// that a shard with an older map still creates.
func (d *draft) removeService(name string) (*apiv1.AuditEvent, error) {
	service := d.service(name)
	switch {
	case d.wasRemoved(name):
		return nil, nil //nolint:nilnil // The change has been made.
	case service == nil:
		return nil, reason.NotFound.Errorf("no service is named %.60q; `rootfence status` shows them", name)
	case FindObservation(d.ControlState, name).GetPhase() != ObserveOff:
		return nil, reason.Invalid.Errorf("%s is in observe mode; end that first", name)
	}
	service.Removed = true
	return &apiv1.AuditEvent{Action: "remove-service", Target: name}, nil
}

func (d *draft) wasRemoved(name string) bool {
	return find(d.Map.Services, func(s *apiv1.Service) bool { return s.Name == name }).GetRemoved()
}
