package authorityapi

import "github.com/rootfence/rootfence/internal/wire/topology"

// ordersRequests reports that every group can read the fields that keep a late or foreign request from
// replacing a newer change.
func (a *Server) ordersRequests() bool {
	m := a.config.Caller.Map()
	if a.config.Leased != nil {
		m, _ = a.config.Leased() // The replicas' map lags after a start on an empty disk.
	}
	return m.ClusterVersion() >= topology.SeventhVersion
}

// checkCondition refuses a request whose condition, if it is not 0, the groups could not check yet.
func (a *Server) checkCondition(name string, condition uint64) error {
	if condition == 0 || a.ordersRequests() {
		return nil
	}
	return topology.SixthVersion.Require(topology.SeventhVersion, name)
}
