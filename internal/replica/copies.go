package replica

import (
	"slices"

	"github.com/rootfence/rootfence/internal/replica/recovery"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// If every member starts on a backup, their polls agree, and the group forgets all that came later. A node can often
// tell that its disk is a *copy*: its files are newer than it remembers them, or the machine's memory knows of batches
// that the log lacks. Such a replica joins only beside a member whose log is no copy, or by a vouch. It counts as a
// copy until it has caught up, also across restarts.

// CopiesAdvice says, after a replica's name, what Status.AllCopies means.
const CopiesAdvice = "is on a copy of its data directory, and no member has an original; if these are backups, they " +
	"lack later revokes and effects, so stop the nodes and put the newest directories back; if they are the newest, " +
	"run `rootfence node vouch` for one member"

// noteCopies is called at a start. It records the finding first, since the start uses the evidence up.
func (n *Node) noteCopies(stored []topology.GroupID, recovered map[topology.GroupID]*recoveredLog) error {
	marks := n.config.Marks
	if marks == nil || n.config.Archives {
		return nil
	}
	found := marks.FilesAreNew() || n.writer.isBehindMemory
	if found && len(stored) > 0 {
		n.config.Log.Warn("the data directory is a copy, so each replica needs a member with an original, or a vouch")
	}
	for _, id := range stored {
		if found {
			if err := marks.SetCopy(id, true); err != nil {
				return err
			}
		}
		if found || marks.IsCopy(id) {
			recovered[id].state = recovered[id].state.After(recovery.CopyFound)
		}
	}
	return nil
}

// hasMetOnlyCopies reports that the replica is a copy, and may not join on the answers so far.
func (rule *restartRule) hasMetOnlyCopies() bool {
	r := rule.replica
	hasOriginal := func(p *peer) bool { return p.report != nil && p.report.last.index > 0 && !p.report.isCopy }
	return r.recovery.IsCopy() && !r.recovery.HasJoined() && !slices.ContainsFunc(rule.peers, hasOriginal)
}
