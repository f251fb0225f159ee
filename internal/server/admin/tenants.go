package admin

import (
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// hosted is what Config says of the node's services, with those that were added since.
type hosted struct {
	services, partitionable []string
	fingerprints            *apiv1.KeyFingerprints
}

// SetServices replaces Config.Services, Config.Partitionable and the fingerprints in Config.Secrets.
func (s *Server) SetServices(services, partitionable []string, fingerprints *apiv1.KeyFingerprints) {
	s.hosted.Store(&hosted{services, partitionable, fingerprints})
}

// checkNeighbors refuses a new tenant unless every replica of its logs can open it. A replica that cannot would apply
// nothing more, for any service.
func (c *cluster) checkNeighbors(m *topology.Map, keys *apiv1.KeyFingerprints, add *apiv1.AddServiceRequest) error {
	for _, g := range c.groups {
		if mapped := m.Group(topology.GroupID(g.Id)); g.Service != add.Beside || mapped.Layout != 0 {
			continue
		}
		if err := notYet(unsettled(g)); err != nil {
			return err
		}
		for _, name := range g.Members {
			if unfit := c.unfitForMore(name); unfit != "" {
				return reason.Unavailable.Errorf("node %s %s, and a service is added only while all its nodes are "+
					"well; mend that first", name, unfit)
			}
			if !slices.Contains(c.nodes[name].GetServices(), add.Service.Name) {
				return reason.Invalid.Errorf("node %s lacks the configuration and keys for %s; "+
					"`rootfence service add --shared` writes them", name, add.Service.Name)
			}
			if purpose := control.Disagreement(keys, c.nodes[name].GetFingerprints()); purpose != "" {
				return reason.Invalid.Errorf("node %s runs with other keys for %s than the cluster's; "+
					"restart it with its newest keys.json, and run this again", name, purpose)
			}
		}
	}
	return nil
}
