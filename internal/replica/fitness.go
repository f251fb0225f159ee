package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Raft elects any member with a good log, even one that could not serve. A replica's *flaws* are the reasons for which
// it could not, and it sends them with every frame. One that has a flaw campaigns last, is nobody's successor, and
// hands over. It must still campaign, since it may have the only log that can win. Flaws are always compared, so one
// that all members share moves no leader, and holds up no handover.

// flawAllowance is how much later a replica with a flaw campaigns. It is past the last turn of the others.
const flawAllowance = 3 * electionSlot

// findFlaws runs at each tick.
func (r *replica) findFlaws() {
	r.flaws = 0
	if r.lacksTenant() {
		r.flaws |= healthLacksTenant
	}
	if r.node.links.IsCutFromMajority(r.members.voters) {
		r.flaws |= healthCutFromMajority
	}
	control := r.node.Map().Group(topology.Control)
	if r.group().Kind == topology.KindSink && control != nil && !r.node.calls.Reaches(control.Members) {
		r.flaws |= healthCutFromAuthority
	}
}

func (r *replica) campaignDelay() time.Duration {
	if r.flaws != 0 {
		return flawAllowance
	}
	return 0
}

// isMoreFlawed reports that the peer has a flaw which this replica has not.
func (r *replica) isMoreFlawed(p *peer) bool { return p.health&healthFlaws&^r.flaws != 0 }

func (r *replica) isLessFlawed(p *peer) bool { return !r.isMoreFlawed(p) && r.flaws&^p.health != 0 }

// judgeFollowers notes since when each has been fit to lead, and since when fitter than this leader.
func (r *replica) judgeFollowers() {
	since := func(began Instant, holds bool) Instant {
		if holds {
			return cmp.Or(began, r.now)
		}
		return 0
	}
	r.eachFollower(func(p *peer, progress tracker.Progress) {
		fit := r.keepsUp(p, progress) && p.health&healthUnfit == 0 && !r.isMoreFlawed(p)
		p.fitSince = since(p.fitSince, fit)
		p.fitterSince = since(p.fitterSince, r.now-p.heard < healthMemory && r.isLessFlawed(p))
	})
}

// shouldYieldTo waits for settleTime, since members notice a fault that they share at different moments.
func (r *replica) shouldYieldTo(p *peer) bool {
	return p.fitterSince != 0 && r.now-p.fitterSince >= settleTime
}

// yieldWithoutRole hands over for a leader that cannot apply its log, and so never gets a Role.
func (r *replica) yieldWithoutRole() {
	if r.leadership != nil || !r.lacksTenantFor(r.unapplied.batches) || r.raft.BasicStatus().LeadTransferee != 0 {
		return
	}
	for _, id := range r.succession() {
		if id == r.node.self || !slices.Contains(r.members.voters, id) {
			continue
		}
		if p := r.peer(id); r.now-p.heard <= fitWindow && p.health&healthUnfit == 0 && r.isLessFlawed(p) {
			r.logger.Info("handing the leadership over, since this node is not set up for a service", "to", id)
			r.raft.TransferLeader(uint64(id))
			return
		}
	}
}
