package replicatest

import (
	"testing"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// An operator that acted in any other stall would hide it from the fault tests.
func TestOnlyOneStallNeedsADiskEmptied(t *testing.T) {
	members := []topology.NodeID{1, 2, 3}
	behind, lost := replica.Position{Term: 2, Index: 8}, replica.Position{Term: 2, Index: 9}
	short := replica.Status{Role: replica.RoleWaiting, Damaged: true, Last: behind, Lost: lost, Voters: members}
	storeless := replica.Status{Role: replica.RoleWaiting, Damaged: true, Lost: lost}
	joined := replica.Status{Role: replica.RoleFollower, Last: behind}
	rechecking := replica.Status{Role: replica.RoleFollower, Last: behind, WaitingFor: members[:1]}
	waitsFor := func(node topology.NodeID) replica.Status {
		return replica.Status{Role: replica.RoleWaiting, Last: behind, WaitingFor: []topology.NodeID{node}}
	}
	learner := func(commit uint64) replica.Status {
		return replica.Status{Role: replica.RoleFollower, Last: lost, Commit: commit, Learners: members[2:]}
	}
	for name, c := range map[string]struct {
		own, second, third replica.Status
		needs              bool
	}{
		"another waits for it":              {short, waitsFor(1), joined, true},
		"another waits for it, storeless":   {storeless, waitsFor(1), joined, true},
		"the others have heard of it":       {short, rechecking, rechecking, true},
		"the others could elect":            {short, joined, joined, false},
		"the others could elect, storeless": {storeless, joined, joined, false},
		"another waits for a third":         {short, waitsFor(3), joined, false},
		"another has not started":           {short, replica.Status{}, joined, false},
		"a member has the entry":            {short, waitsFor(1), replica.Status{Role: joined.Role, Last: lost}, false},
		"only a learner has the entry":      {short, waitsFor(1), learner(behind.Index), true},
		"a learner has committed it":        {short, waitsFor(1), learner(lost.Index), false},
		"it has lost nothing":               {waitsFor(2), waitsFor(1), joined, false},
	} {
		all := map[topology.NodeID]replica.Status{1: c.own, 2: c.second, 3: c.third}
		if got := NeedsEmptying(1, members, all); got != c.needs {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
