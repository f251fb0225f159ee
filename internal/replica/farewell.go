package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A replica that stops cleanly while a member is down would have to wait for that member at its next start. So it
// first stops voting, and then leaves a farewell with the members that are up, its witnesses. Each keeps it in
// memory, and gives it back to the next run alone. A run that gets it from all of them is the first since the stop,
// because no run joins without an answer from each. If its disk also matches, it has forgotten nothing.
//
// A vouch can have a run join without the witnesses, but only if one of them has stopped (vouch.go).
// model/farewell.pml checks this.

const (
	// A member that has not answered after silentTicks is taken to be down, if the others make a majority.
	silentTicks = 6
	// farewellTicks bounds the whole farewell.
	farewellTicks = 30
)

// farewell is the state in which a run stopped. Without witnesses, it only says that the run is stopping.
type farewell struct {
	run, term uint64
	last      position
	// voters and mapVersion are the membership. Learners do not matter: none is a witness, or makes a majority.
	voters     []topology.NodeID
	mapVersion uint64
	witnesses  []topology.NodeID
}

// matches reports that f, which may be nil, names the same run among the same members. The run alone is not enough,
// since a peer also names it after a change of members (keepsake.go).
func (f *farewell) matches(other *farewell) bool {
	return f != nil && f.run == other.run && f.mapVersion == other.mapVersion && slices.Equal(f.voters, other.voters)
}

// parting is a replica's own farewell, from when its node begins to stop.
type parting struct {
	farewell *farewell
	// partedAt is the tick at which that was.
	partedAt uint64
	// chosen has the witnesses. They get the farewell only once the log is synced.
	chosen []topology.NodeID
}

// loggedFarewell says who may hold a farewell for a log that ends at last. Only running programs from before the
// seventh version use it, but stored logs have it.
type loggedFarewell struct {
	last      position
	witnesses []topology.NodeID
}

// SayFarewell prepares the replicas for a clean stop. They may take no further part in their groups.
// Keep the network up until Parting reports false, or two seconds have passed.
func (n *Node) SayFarewell() {
	for _, r := range n.sortedReplicas() {
		r.parting.Store(true)
		r.post(Internal, func() { r.restart.beginFarewell() })
	}
}

// Parting reports that a farewell is still under way.
func (n *Node) Parting() bool {
	return slices.ContainsFunc(n.sortedReplicas(), func(r *replica) bool { return r.parting.Load() })
}

func (rule *restartRule) beginFarewell() {
	r := rule.replica
	if r.raft == nil || rule.farewell != nil {
		r.parting.Store(false)
		return
	}
	rule.parting = parting{farewell: &farewell{run: rule.own}, partedAt: r.ticks}
	for _, id := range r.members.all() {
		if id != r.node.self {
			p := rule.peer(id)
			p.report = nil
			rule.poll(p)
		}
	}
	rule.stepFarewell()
}

// stepFarewell finds out who is up, and then waits until they all have the farewell. It returns who has to be asked.
func (rule *restartRule) stepFarewell() (silent []topology.NodeID) {
	r, f := rule.replica, rule.farewell
	if f == nil || !r.parting.Load() {
		return nil
	}
	if rule.chosen == nil {
		silent = rule.chooseWitnesses()
	}
	if r.writes == 0 {
		f.witnesses = rule.chosen
	}
	for _, id := range f.witnesses {
		if held := rule.peer(id).returned; held == nil || held.run != f.run || held.witnesses == nil {
			silent = append(silent, id)
		}
	}
	unsynced := rule.chosen != nil && f.witnesses == nil
	r.parting.Store((len(silent) > 0 || unsynced) && r.ticks < rule.partedAt+farewellTicks)
	return silent
}

// chooseWitnesses returns the members whose silence it cannot judge yet. It chooses none if all are up.
func (rule *restartRule) chooseWitnesses() (silent []topology.NodeID) {
	r := rule.replica
	var up []topology.NodeID
	stopping := false
	for _, id := range r.members.all() {
		switch p := rule.peer(id); {
		case id == r.node.self:
		case p.isStopping():
			stopping = true
		case p.report == nil:
			silent = append(silent, id)
		case slices.Contains(r.members.voters, id):
			up = append(up, id)
		}
	}
	enough := 2*(len(up)+1) > len(r.members.voters)
	if len(silent) > 0 && (!enough || r.ticks < rule.partedAt+silentTicks) {
		return silent
	}
	if enough && len(up) > 0 && (stopping || len(silent) > 0) {
		rule.stopFor(up)
	}
	return nil
}

// stopFor ends the replica's part in its group, and fixes the state that the witnesses will get.
func (rule *restartRule) stopFor(witnesses []topology.NodeID) {
	r, f := rule.replica, rule.farewell
	r.advance()
	// The floor is only in memory, so a replica that is under it has to hear from everybody again.
	if r.raft == nil || rule.underFloor(r.log.last()) || !r.membersAreSettled() || !r.votes() {
		return
	}
	r.generation++
	r.changeLeader(raft.StateFollower, 0)
	r.raft = nil
	f.term, f.last, rule.chosen = r.term, r.log.last(), witnesses
	f.voters, f.mapVersion = r.members.voters, r.members.mapVersion
	if topology.FifthVersion <= r.version && r.version < topology.SeventhVersion {
		rec := r.record(nil)
		rec.farewell = &loggedFarewell{f.last, witnesses}
		r.write(rec, nil, nil)
	}
}

// membersAreSettled reports that the log has no change of members to apply.
func (r *replica) membersAreSettled() bool {
	settled := true
	r.eachChange(r.log.last().index, func(uint64, raftpb.ConfChangeType, topology.NodeID) { settled = false })
	return settled
}

func (p *peer) isStopping() bool { return p.left != nil && p.left.run == p.run }

// keep takes a farewell from the peer's present run. Its two forms may come in either order.
func (p *peer) keep(f *farewell) {
	if f != nil && (f.witnesses != nil || !p.isStopping()) {
		p.left = f
	}
}

// farewellOf returns what the peer has left here. After a change of members a run may have joined without asking here.
func (r *replica) farewellOf(p *peer) *farewell {
	f := p.left
	if f == nil || f.mapVersion != r.members.mapVersion || !slices.Equal(f.voters, r.members.voters) ||
		!r.membersAreSettled() {
		return nil
	}
	return f
}

// stoppedCleanly reports that every witness has given one farewell back, and that the disk is in its state.
func (rule *restartRule) stoppedCleanly(f *farewell) bool {
	r := rule.replica
	lacks := func(id topology.NodeID) bool { return !rule.peer(id).returned.matches(f) }
	return f != nil && len(f.witnesses) > 0 && !slices.ContainsFunc(f.witnesses, lacks) &&
		f.term == r.term && f.last == r.log.last() && !r.incomplete()
}
