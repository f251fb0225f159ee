package node

import (
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/timing"
	"github.com/rootfence/rootfence/internal/server/hosting"
	"github.com/rootfence/rootfence/internal/server/load"
)

func (n *node) newMeter() *load.Meter {
	return &load.Meter{Name: "node " + n.cache.Map().NodeName(n.config.ID), Waits: &timing.Queue, Worked: n.worked}
}

// worked has each log's goroutine.
func (n *node) worked() map[string]time.Duration {
	m, worked := n.cache.Map(), map[string]time.Duration{}
	for _, status := range n.host.Status() {
		if log := m.Group(m.LogOf(status.Group)); log != nil {
			worked[log.Name] = n.host.Work(status.Group).Busy
		}
	}
	return worked
}

func (n *node) loads(edges *hosting.Edges) []*apiv1.Load {
	loads := edges.Loads.Latest()
	if own := n.load.Latest(); own != nil {
		loads = append(loads, own)
	}
	return loads
}
