package admin

import (
	"slices"
	"syscall"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	// minOpenFiles is the least limit at which a node starts.
	minOpenFiles = 1024
	// filesPerStore is what a store holds open besides its cached tables: a lock, a manifest, directories, and
	// the files that it is writing. A snapshot on its way is a second store.
	filesPerStore = 12
	// filesPerPeer is a connection each way on every lane.
	filesPerPeer = 2 * replica.Lanes
)

// OpenFilesNeeded returns the least limit at which the node starts: four times what its groups and peers always need.
func OpenFilesNeeded(m *topology.Map, node topology.NodeID) uint64 { return openFilesWith(m, node, 0) }

// openFilesWith is OpenFilesNeeded for a node that is to get more replicas.
func openFilesWith(m *topology.Map, node topology.NodeID, more int) uint64 {
	fixed := filesPerPeer*len(m.Proto.Nodes) + filesPerStore*more
	for _, g := range m.Groups {
		if g.Log() == g.ID && slices.Contains(g.Members, node) {
			fixed += filesPerStore
		}
	}
	return uint64(max(minOpenFiles, 4*fixed))
}

// OpenFilesLimit returns this process's.
func OpenFilesLimit() (uint64, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return limit.Cur, err
}

// checkOpenFiles refuses a change after which a node would not start again. A node that is past its limit already
// stands in the way only of a change that needs more of it.
func (c *cluster) checkOpenFiles(before, after *topology.Map) error {
	for _, n := range before.Proto.Nodes {
		id, limit := topology.NodeID(n.Id), c.nodes[n.Name].GetOpenFilesLimit()
		if needed := OpenFilesNeeded(after, id); limit != 0 && needed > max(limit, OpenFilesNeeded(before, id)) {
			return reason.Invalid.Errorf("node %s would need a limit of %d open files to start, and has %d; "+
				"raise it with `ulimit -n`, or LimitNOFILE under systemd, and restart the node first",
				n.Name, needed, limit)
		}
	}
	return nil
}
