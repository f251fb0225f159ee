package replica

import (
	"fmt"

	"github.com/rootfence/rootfence/internal/replica/wal"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Marks is what a data directory records about its log and its stores, outside them. It is safe for concurrent use.
type Marks interface {
	// Synced is told the number of each batch of the log once it is durable, before anyone is answered.
	// LastSynced returns the last such number before this start, or an earlier one. It is false if none was kept.
	Synced(batch uint64) error
	LastSynced() (batch uint64, known bool)
	// SetLost durably records a batch that was lost with the log's end, or none with 0. Lost returns that of the start.
	SetLost(batch uint64) error
	Lost() uint64
	// Unclaimed reports that the data names no cluster, as release 0.4.0 left it. Claim makes it this one's.
	Unclaimed() bool
	Claim() error
}

// A log that has lost its end is like an old disk, except that this is known. If every member has such a log, they
// must not take the longest for whole. So a replica on one is *short*: it answers no poll and does not join, until a
// member that has a log has answered its own. Nothing is thrown away, so an error of reading may pass.

// findLostEnd is called once the log is open. found says that the batch which an earlier start had lost was in it.
func findLostEnd(marks Marks, log *wal.Log, found bool) (short bool, err error) {
	lost := marks.Lost()
	switch synced, known := marks.LastSynced(); {
	case log.LastBatch() < synced && (lost == 0 || found):
		lost = synced
	case !known && log.EndIsDoubtful() && lost == 0:
		lost = log.LastBatch() + 1
	case found:
		lost = 0
	}
	if lost != 0 {
		synced, _ := marks.LastSynced()
		log.SkipPast(max(lost, synced))
	}
	if lost != marks.Lost() {
		err = marks.SetLost(lost)
	}
	return lost != 0, err
}

// heed looks at what a member has reported, and returns false if the replica has had to stop.
func (r *replica) heed(a *report) bool {
	n := r.node
	// The cluster rises to the fifth version only when every node has claimed its data.
	if n.Unclaimed() && a.clusterVersion >= topology.FifthVersion {
		r.halt(&ForeignError{})
		return false
	}
	if r.short && a.last.index > 0 {
		if r.short = false; n.shortReplicas.Add(-1) == 0 {
			n.mark(func() error { return n.config.Marks.SetLost(0) })
		}
	}
	return true
}

// Unclaimed is that of Marks. Such a node must not let the cluster rise to the fifth version.
func (n *Node) Unclaimed() bool { return n.config.Marks != nil && n.config.Marks.Unclaimed() }

// claim is called when a replica has heard from its whole group, which was not at the fifth version.
func (n *Node) claim() {
	if n.Unclaimed() {
		n.mark(n.config.Marks.Claim)
	}
}

func (n *Node) mark(write func() error) {
	n.shell.Background(func() {
		if err := write(); err != nil {
			n.shell.Fail(fmt.Errorf("marking the data directory: %w", err))
		}
	})
}

// ForeignError says that a node's data is from before its cluster's upgrade.
type ForeignError struct{}

func (*ForeignError) Error() string {
	return "the data directory names no cluster, so it is from before release 0.5.0, and either another cluster's or " +
		"out of date; give the node its own data directory, or an empty one"
}
