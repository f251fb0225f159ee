package replica

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A data directory of release 0.4.0 names no cluster. Its node claims it once each replica has shown that its log is
// the group's (proof.go), and the cluster rises to the fifth version only when every node has. So a directory that is
// still unclaimed after that is not the one that the node had: it is an old backup, or another cluster's. The node
// sets it aside, and goes on as with an empty disk.

// The values of Node.ownership. It only leaves unclaimed, and setting aside ends as owned.
const (
	owned int32 = iota
	unclaimed
	settingAside
)

// Unclaimed is that of Marks. Such a node must not let the cluster rise to the fifth version.
func (n *Node) Unclaimed() bool { return n.config.Marks != nil && n.config.Marks.Unclaimed() }

func (n *Node) claim() {
	if n.ownership.CompareAndSwap(unclaimed, owned) {
		n.mark(n.config.Marks.Claim)
	}
}

func (n *Node) settingAside() bool { return n.ownership.Load() == settingAside }

// reportedVersion is that of the map, but the fifth only on a directory that is known to be the node's.
func (n *Node) reportedVersion() topology.Version {
	version := n.Map().ClusterVersion()
	if n.ownership.Load() != owned {
		return min(version, topology.FourthVersion)
	}
	return version
}

// predatesUpgrade reports that a member has yet to hear of the fifth version, and may then set its disk aside.
func (r *replica) predatesUpgrade(a *report) bool {
	upgraded := func(p *peer) bool { return p.report != nil && p.report.clusterVersion >= topology.FifthVersion }
	return a.clusterVersion < topology.FifthVersion &&
		(r.node.Map().ClusterVersion() >= topology.FifthVersion || slices.ContainsFunc(r.restart.peers, upgraded))
}

// noteClusterVersion takes the version of this node's map, or of a member's.
func (n *Node) noteClusterVersion(version topology.Version) {
	if version < topology.FifthVersion || !n.ownership.CompareAndSwap(unclaimed, settingAside) {
		return
	}
	n.config.Log.Error("the data directory is from before the cluster's upgrade, or is another cluster's; " +
		"copying everything from the other members")
	replicas := n.sortedReplicas()
	var open atomic.Int64
	open.Store(int64(len(replicas)) + 1)
	closed := func() {
		if open.Add(-1) == 0 {
			n.writer.mailbox.Post(Internal, func() { n.writer.replacing = true })
		}
	}
	for _, r := range replicas {
		r.post(Internal, func() { r.disown(closed) })
	}
	closed()
}

// disown closes the stores, and forgets all that came from the disk.
func (r *replica) disown(closed func()) {
	r.log, r.restart, r.recovered = nil, newRestartRule(r, 0), nil
	r.term, r.committed, r.proof = 0, position{}, proof{}
	r.setShort(false)
	r.endMending()
	r.publish()
	r.replaceStores(func() error { return nil }, func() {
		r.absent = true
		closed()
	})
}

// replaceLog has the data set aside once no store is open, and then lets the replicas open again.
func (w *writer) replaceLog() error {
	n := w.node
	err := w.log.Close()
	n.shell.Block(func() {
		if err == nil {
			err = n.config.Marks.SetAside()
		}
		if err == nil {
			_, err = w.open(nil)
		}
	})
	if err != nil {
		return fmt.Errorf("setting the old data aside: %w", err)
	}
	w.replacing = false
	n.ownership.Store(owned)
	n.SetMap(n.Map())
	return nil
}
