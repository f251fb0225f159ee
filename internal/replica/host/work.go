package host

import (
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Work is what a group's goroutine has done since the node started.
type Work struct {
	// Busy is the time in which it was not waiting for events. Reading is the part that went to Reads of its store.
	Busy, Reading time.Duration
	Reads         uint64
}

// Work returns the totals of this node's replica of a group. The tenants of a log share its Busy.
func (h *Host) Work(group topology.GroupID) Work {
	reads, reading := h.meters.of(group).Totals()
	return Work{Busy: h.Busy(replica.ActorName(h.Map().LogOf(group))), Reading: reading, Reads: reads}
}

// Busy returns for how long an actor has not been waiting for events.
func (h *Host) Busy(actor string) time.Duration {
	if m, ok := h.shell.mailboxes.Load(actor); ok {
		return time.Duration(m.(*mailbox).busy.Load())
	}
	return 0
}

// meters has a *store.Meter for each group. It outlives the group's machines, which a snapshot replaces.
type meters struct{ byGroup sync.Map }

func (m *meters) of(group topology.GroupID) *store.Meter {
	meter, _ := m.byGroup.LoadOrStore(group, new(store.Meter))
	return meter.(*store.Meter)
}

// watch gives each machine a metered store. A machine is opened on its group's goroutine.
func (m *meters) watch(kinds map[string]replica.Open) map[string]replica.Open {
	watched := map[string]replica.Open{}
	for kind, open := range kinds {
		watched[kind] = func(group *topology.Group, state store.Reader) replica.Machine {
			return open(group, m.of(group.ID).Watch(state))
		}
	}
	return watched
}
