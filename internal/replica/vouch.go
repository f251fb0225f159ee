package replica

import (
	"slices"

	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// A vouch lets a run join without meeting the silent members. If those are only cut off, they still remember the run
// before it, and would later confirm that run's farewell or keepsake to an older copy of this disk. So a vouch needs
// the operator's word that enough of them have stopped, since a member that restarts forgets the runs that it has met.
// model/farewell.pml and model/keepsake.pml check this.

// Vouch is an operator's word that this node's disk is not an old copy. The group's replica stops waiting for the
// members that have not answered its poll, and is no longer suspect. stopped has the nodes that the operator knows to
// have stopped, and the vouch does nothing if Status.MustHaveStopped asks for more.
func (n *Node) Vouch(group topology.GroupID, stopped ...topology.NodeID) error {
	var status *Status
	r := n.replica(group)
	if r != nil {
		status = r.status.Load()
	}
	switch {
	case status == nil:
		return reason.NotFound.Errorf("this node holds no replica of group %d; ask one of its members", group)
	case status.Role == RoleOpening:
		return reason.Unavailable.Errorf("the replica of group %d is still opening its store; try again", group)
	case len(status.Older) > 0:
		return reason.Invalid.Errorf("%s %s", n.Map().NodeName(status.Older[0]), OlderAdvice)
	case status.Incomplete && len(status.WaitingFor) > 0:
		return reason.Invalid.Errorf("the replica of group %d is empty or has lost entries, "+
			"so nobody can vouch for it; bring back the members that it waits for", group)
	}
	r.post(Internal, func() { r.restart.vouch(stopped) })
	return nil
}

func (rule *restartRule) vouch(stopped []topology.NodeID) {
	r := rule.replica
	if r.log == nil {
		return
	}
	r.publish()
	if s := r.status.Load(); s.Incomplete || len(s.MustHaveStopped(stopped)) > 0 || len(s.Older) > 0 {
		return
	}
	rule.clear()
	if r.recovery.IsPolling() {
		r.logger.Warn("an operator vouched for this disk", "unanswered", rule.awaited())
		rule.endRound()
	}
}

// MustHaveStopped returns the silent nodes that make a vouch unsafe, given those that are known to have stopped.
func (s *Status) MustHaveStopped(stopped []topology.NodeID) []topology.NodeID {
	running := slices.DeleteFunc(slices.Clone(s.WaitingFor), func(id topology.NodeID) bool {
		return slices.Contains(stopped, id) || !slices.Contains(s.Voters, id)
	})
	if s.Recovery.HasJoined() || 2*(len(running)+1) <= len(s.Voters) {
		return nil
	}
	return running
}
