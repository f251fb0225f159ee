package replica

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/replica/links"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A replica stands back for firstStandBack after its links have recovered. That time doubles with each relapse within
// lastStandBack, so a link that comes and goes moves the leadership ever more seldom.
const firstStandBack, lastStandBack = 10 * time.Second, 10 * time.Minute

// distance is what the links to the other voters mean for this replica.
type distance struct {
	// roundTrip is the longest to any of them. Every wait for an answer allows for it.
	roundTrip time.Duration
	// Until remoteUntil it leads only if no other member can. That is standBack after one was last better placed.
	remoteUntil Instant
	standBack   time.Duration
}

// DegradedLink is a link that is slow or loses packets.
type DegradedLink = links.Degraded

// DegradedLinks returns the node's links that have been much slower than usual for some seconds.
func (n *Node) DegradedLinks() []DegradedLink { return n.links.Degraded() }

func (r *replica) isRemote() bool { return r.now < r.remoteUntil }

func (r *replica) measureDistance() {
	voters := r.members.voters
	r.roundTrip = r.node.links.RoundTrip(voters)
	if !slices.ContainsFunc(voters, r.isBetterPlaced) {
		return
	}
	if !r.isRemote() {
		r.logger.Info("another member reaches a majority much sooner, so this one will not lead")
	}
	r.becomeRemote()
}

func (r *replica) becomeRemote() {
	switch {
	case r.isRemote():
	case r.standBack == 0 || r.now-r.remoteUntil > lastStandBack:
		r.standBack = firstStandBack
	default:
		r.standBack = min(2*r.standBack, lastStandBack)
	}
	r.remoteUntil = r.now + r.standBack
}

// isBetterPlaced lets mere distance count only where the operator has not preferred this node's zone.
func (r *replica) isBetterPlaced(other topology.NodeID) bool {
	n, voters := r.node, r.members.voters
	return n.links.IsBetterPlaced(other, voters) &&
		(n.Map().ZoneRank(other) <= n.Map().ZoneRank(n.self) || n.links.HasDegraded(voters))
}

// succession returns the members in the order in which they should lead: the map's, with the remote ones last.
// Followers do not hear each other, so only a leader knows of all that are remote.
func (r *replica) succession() []topology.NodeID {
	order := r.node.Map().Succession(r.group())
	if !slices.ContainsFunc(order, r.isRemoteMember) {
		return order
	}
	return slices.SortedStableFunc(slices.Values(order), func(a, b topology.NodeID) int {
		return int(number(r.isRemoteMember(a))) - int(number(r.isRemoteMember(b)))
	})
}

func (r *replica) isRemoteMember(id topology.NodeID) bool {
	if id == r.node.self {
		return r.isRemote()
	}
	p := r.peer(id)
	return p.health&healthRemote != 0 && r.now-p.heard < healthMemory
}

// outranks reports that a member has better links or a better zone than this one.
func (r *replica) outranks(id topology.NodeID) bool {
	if r.isRemoteMember(id) != r.isRemote() {
		return r.isRemote()
	}
	return r.node.Map().ZoneRank(id) < r.node.Map().ZoneRank(r.node.self)
}

// chooseSuccessor returns the voter that should lead instead of this one, or 0.
func (r *replica) chooseSuccessor() topology.NodeID {
	mustGo := r.node.resigned.Load() || r.diskHasStalled() || !r.assigned() && r.mapIsCurrent() && r.allVote()
	for rank, id := range r.succession() {
		if id == r.node.self || !slices.Contains(r.members.voters, id) || r.peer(id).fitSince == 0 {
			continue
		}
		if r.shouldYieldTo(r.peer(id)) {
			r.logger.Warn("this leader cannot serve, and another member can",
				"lacks_service", r.flaws&healthLacksTenant != 0,
				"cut_from_authority", r.flaws&healthCutFromAuthority != 0)
			r.becomeRemote()
			return id
		}
		// A leader whose rounds are late has much under way, which the next would have to take up.
		settled := r.now-max(r.peer(id).fitSince, r.steady.lateAt) >= settleTime
		if mustGo || settled && rank == 0 || r.outranks(id) && (settled || r.isRemote()) {
			return id
		}
	}
	return r.leadership.lastResort()
}
