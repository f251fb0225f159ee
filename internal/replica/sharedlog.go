package replica

import (
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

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
//   - Tenants join, and never leave. A replica applies no entry until it has opened every tenant in it.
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

// openMachine opens the Machine of the replica's log.
func (r *replica) openMachine(open Open, group *topology.Group) Machine {
	if !group.SharesLog() {
		return open(group, r.stores.main)
	}
	s := &sharedLog{byID: map[topology.GroupID]*tenant{}}
	s.openTenants(r)
	return s
}

// openNewTenants takes in the services that the map has added to the log.
func (r *replica) openNewTenants() {
	if s, shared := r.machine.(*sharedLog); shared {
		s.openTenants(r)
	}
}

// openTenants goes in the order of their ids, and stops at one that the node is not set up for yet.
func (s *sharedLog) openTenants(r *replica) {
	config, all := &r.node.config, r.group().Tenants()
	for _, g := range all[min(len(s.tenants), len(all)):] {
		if config.CanRun != nil && !config.CanRun(g) {
			r.node.warnRarely("this node is not set up for a service in one of its logs; "+
				"give it its newest node.json and keys.json", "service", g.Service)
			return
		}
		t := &tenant{id: g.ID, machine: config.Open[g.Kind](g, store.Tenant(g.ID).Reader(r.stores.main))}
		s.tenants, s.byID[g.ID] = append(s.tenants, t), t
		if r.leadership != nil {
			s.role.add(t)
		}
	}
}

// lacksTenant reports that the map or the log has a tenant which this replica has not opened.
func (r *replica) lacksTenant() bool {
	s, shared := r.machine.(*sharedLog)
	return shared && len(s.tenants) < len(r.group().Tenants()) || r.lacksTenantFor(r.unapplied.batches)
}

// lacksTenantFor reports that one of the committed entries is for a tenant that this replica cannot open yet.
func (r *replica) lacksTenantFor(batches []*raftpb.Message) bool {
	s, shared := r.machine.(*sharedLog)
	return shared && r.leadership == nil && slices.ContainsFunc(batches, func(m *raftpb.Message) bool {
		return slices.ContainsFunc(m.Entries, s.lacksTenantFor)
	})
}

func (s *sharedLog) lacksTenantFor(e *raftpb.Entry) bool {
	if e.GetType() == raftpb.EntryNormal {
		for t := range s.proposalsIn(e.Data) {
			if t == nil {
				return true
			}
		}
	}
	return false
}

// proposalsIn yields each proposal of an entry with its tenant, which is nil if it is not open.
func (s *sharedLog) proposalsIn(entry []byte) iter.Seq2[*tenant, []byte] {
	return func(yield func(*tenant, []byte) bool) {
		for in := (codec.Reader{Rest: entry}); len(in.Rest) > 0; {
			t, data := s.byID[topology.GroupID(in.Uvarint())], slices.Clip(in.Bytes())
			if in.Failed {
				panic("replica: an entry of a shared log is malformed")
			}
			if !yield(t, data) {
				return
			}
		}
	}
}

func (s *sharedLog) Apply(entry Entry) any {
	leads := entry.Awaited
	for t, data := range s.proposalsIn(entry.Data) {
		var applied func(any)
		if leads {
			applied = s.role.nextApplied()
		}
		entry.Data, entry.Awaited, t.reserveKnown = data, applied != nil, false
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

// machineCount is how many machines propose entries to the replica's log.
func (r *replica) machineCount() int {
	if s, shared := r.machine.(*sharedLog); shared {
		return len(s.tenants)
	}
	return 1
}
