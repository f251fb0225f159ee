package fault

import (
	"errors"
	"os"
	"sync"
	"time"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
	"github.com/rootfence/rootfence/internal/dev/local"
)

// node is one process of the product, and the faults that are on it.
type node struct {
	client.ClusterNode
	id      uint64
	cluster *local.Cluster
	backup  string
	// load is its processor time before the first event.
	load float64

	mu sync.Mutex
	// down and paused count the faults that keep it so.
	down, paused int
	// syncDelay and clockStep are the sums over the faults in force.
	syncDelay, clockStep time.Duration
}

func (n *node) isEdge() bool { return n.Role == string(workload.Edge) }

func kills(kind workload.Kind) bool {
	return kind == workload.Kill || kind == workload.PowerLoss || losesDisk(kind)
}

// copyDisk takes the copy that a crash would leave.
func (n *node) copyDisk() error {
	if err := n.cluster.Pause(n.Name); err != nil {
		return err
	}
	time.Sleep(signalDelay)
	return errors.Join(os.CopyFS(n.backup, os.DirFS(n.DataDir)), n.cluster.Resume(n.Name))
}

func (n *node) afflict(kind workload.Kind, amount time.Duration) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case kind == workload.Pause:
		n.paused++
		if n.down == 0 {
			return n.cluster.Pause(n.Name)
		}
	case kills(kind):
		n.down++
		if n.down == 1 {
			if err := n.cluster.Kill(n.Name); err != nil {
				return err
			}
		}
		return n.damageDisk(kind)
	case kind.NeedsHooks():
		return n.adjust(kind, amount)
	}
	return nil
}

// damageDisk does what the fault does beyond the kill. A power loss needs no more:
// a build with hooks keeps writes in the process until they are synced.
func (n *node) damageDisk(kind workload.Kind) error {
	if !losesDisk(kind) || n.isEdge() {
		return nil
	}
	err := errors.Join(os.RemoveAll(n.DataDir), os.Mkdir(n.DataDir, 0o700))
	if err == nil && kind == workload.Rollback {
		err = os.CopyFS(n.DataDir, os.DirFS(n.backup))
	}
	if err == nil && (n.syncDelay != 0 || n.clockStep != 0) {
		err = n.setHooks()
	}
	return err
}

func (n *node) adjust(kind workload.Kind, amount time.Duration) error {
	if n.isEdge() {
		return nil // It has no hooks.
	}
	if kind == workload.SlowDisk {
		n.syncDelay += amount
	} else {
		n.clockStep += amount
	}
	return n.setHooks()
}

func (n *node) relieve(kind workload.Kind, amount time.Duration) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case kind == workload.Pause:
		n.paused--
		if n.paused == 0 && n.down == 0 {
			return n.cluster.Resume(n.Name)
		}
	case kills(kind):
		n.down--
		if n.down > 0 {
			return nil
		}
		if err := n.cluster.Restart(n.Name); err != nil || n.paused == 0 {
			return err
		}
		return n.cluster.Pause(n.Name)
	case kind.NeedsHooks():
		return n.adjust(kind, -amount)
	}
	return nil
}
