package replica

import (
	"testing"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestManyGroupsKeepNoMoreUnsavedThanAFew(t *testing.T) {
	const groups, checkpointBytes, rounds = 36, 100_000, 10_000
	n := &Node{config: Config{Tuning: Tuning{CheckpointBytes: checkpointBytes}}}
	all := map[topology.GroupID]*replica{}
	for id := range topology.GroupID(groups) {
		all[id] = &replica{node: n}
	}
	n.replicas.Store(&all)
	for range rounds {
		for id := range topology.GroupID(groups) {
			r := all[id]
			if r.addUnsaved(1 + int(id)); !r.crowdsNode() {
				continue
			}
			if r.unsavedBytes < unsavedShares*checkpointBytes/groups {
				t.Fatalf("group %d checkpoints for only %d bytes", id, r.unsavedBytes)
			}
			r.addUnsaved(-r.unsavedBytes)
		}
		if unsaved := n.unsavedBytes.Load(); unsaved > unsavedShares*checkpointBytes+groups*groups {
			t.Fatalf("the node has %d bytes unsaved", unsaved)
		}
	}
}
