package replica

import (
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// sharedLog is the Machine of a Raft group whose log and store serve several partitions, its tenants. They share each
// entry, message, sync, checkpoint and election. Each keeps a Machine and a Role of its own, under the usual rules.
//
// Invariants:
//   - An entry is a list of proposals, each after its tenant's id. It has at most one of each tenant, so that an index
//     still names one proposal for a tenant's Machine.
//   - A tenant's proposals are applied in the order that it made them.
//   - A tenant reads and writes only its own part of the store.
//   - The log is suspect until every tenant has cleared it.
//
// See journal/services-share-logs.md.
type sharedLog struct {
	tenants []*tenant
	byID    map[topology.GroupID]*tenant
	// role is the newest one. It is in use whenever an entry is Awaited.
	role *sharedRole
}

type tenant struct {
	id      topology.GroupID
	machine Machine
	// reserve is what its Machine last asked for, if reserveKnown.
	reserve      int64
	reserveKnown bool
}

// openMachine opens the Machine of the log that the group is in.
func openMachine(open Open, group *topology.Group, state store.Reader) Machine {
	if !group.SharesLog() {
		return open(group, state)
	}
	s := &sharedLog{byID: map[topology.GroupID]*tenant{}}
	for _, g := range group.Tenants() {
		t := &tenant{id: g.ID, machine: open(g, store.Tenant(g.ID).Reader(state))}
		s.tenants, s.byID[g.ID] = append(s.tenants, t), t
	}
	return s
}

func (s *sharedLog) Apply(entry Entry) any {
	leads := entry.Awaited
	for in := (codec.Reader{Rest: entry.Data}); len(in.Rest) > 0; {
		t := s.byID[topology.GroupID(in.Uvarint())]
		if entry.Data = slices.Clip(in.Bytes()); t == nil || in.Failed {
			panic(fmt.Sprintf("replica: entry %d is malformed, or is for a tenant that the map lacks", entry.Index))
		}
		var applied func(any)
		if leads {
			applied = s.role.nextApplied()
		}
		entry.Awaited, t.reserveKnown = applied != nil, false
		if result := t.machine.Apply(entry); applied != nil {
			applied(result)
		}
	}
	return nil
}

func (s *sharedLog) Checkpoint() store.Checkpoint {
	var all store.Checkpoints
	for _, t := range s.tenants {
		all = append(all, store.Tenant(t.id).Checkpoint(t.machine.Checkpoint()))
	}
	return all
}

// Reserve implements Reserver.
func (s *sharedLog) Reserve() (total int64) {
	for _, t := range s.tenants {
		if machine, ok := t.machine.(Reserver); ok && !t.reserveKnown {
			t.reserve, t.reserveKnown = machine.Reserve(), true
		}
		total += t.reserve
	}
	return total
}
