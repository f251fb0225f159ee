package replica

import (
	"slices"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// succession returns the members in the order in which they should lead: the map's, with those that stand back last.
// Followers do not hear each other, so only a leader knows of all that stand back.
func (r *replica) succession() []topology.NodeID {
	order := r.node.Map().Succession(r.group())
	if !slices.ContainsFunc(order, r.memberStandsBack) {
		return order
	}
	return slices.SortedStableFunc(slices.Values(order), func(a, b topology.NodeID) int {
		return int(number(r.memberStandsBack(a))) - int(number(r.memberStandsBack(b)))
	})
}

func (r *replica) memberStandsBack(id topology.NodeID) bool {
	if id == r.node.self {
		return r.standsBack()
	}
	p := r.peer(id)
	return p.health&healthStandsBack != 0 && r.now-p.heard < healthMemory
}

// outranks reports that only this replica stands back, or else that the member has a better zone.
func (r *replica) outranks(id topology.NodeID) bool {
	if r.memberStandsBack(id) != r.standsBack() {
		return r.standsBack()
	}
	return r.node.Map().ZoneRank(id) < r.node.Map().ZoneRank(r.node.self)
}

// chooseSuccessor returns the voter that should lead instead of this one, or 0.
func (r *replica) chooseSuccessor() topology.NodeID {
	mustGo := r.node.resigned.Load() || !r.assigned() && r.mapIsCurrent() && r.allVote()
	for rank, id := range r.succession() {
		if id == r.node.self || !slices.Contains(r.members.voters, id) || r.peer(id).fitSince == 0 {
			continue
		}
		if r.shouldYieldTo(r.peer(id)) {
			r.standBack(cannotServe, "lacks_service", r.flaws&healthLacksTenant != 0,
				"cut_from_authority", r.flaws&healthCutFromAuthority != 0)
			return id
		}
		if r.diskHasStalled() {
			r.standBack(diskStalls)
			return id
		}
		// A leader whose rounds are late has much under way, which the next would have to take up.
		settled := r.now-max(r.peer(id).fitSince, r.steady.lateAt) >= settleTime
		if mustGo || settled && rank == 0 || r.outranks(id) && (settled || r.standsBack()) {
			return id
		}
	}
	return r.leadership.lastResort()
}
