package control

import (
	"fmt"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/audit"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	statePrefix    = 's'
	recordedPrefix = 'r'
	keptPrefix     = 'k'
	scrubPrefix    = 'u'
	stateKey       = "state"
)

// machine applies entries that carry the whole next state. Changes are rare and the
// state is small, and so replicas agree even if they were configured with different
// initial states, or run versions that validate differently.
type machine struct {
	initial *pb.ControlState
	states  *store.Table[*pb.ControlState]
	// recorded has the ids of the events that nodes sent, and of the callers' requests that were taken.
	recorded *store.Table[[]byte]
	scrubs   *store.Table[*pb.Scrub]
	keptCuts *store.Table[*pb.KeptCuts]
	audit    *audit.Log
}

// Open returns the control group's state machine. Its state is the initial one until the first change.
func Open(initial *pb.ControlState) replica.Open {
	return func(_ *topology.Group, state store.Reader) replica.Machine {
		return &machine{
			initial:  initial,
			states:   store.NewTable[pb.ControlState](state, statePrefix, 1),
			recorded: store.NewBytesTable(state, recordedPrefix, 0),
			scrubs:   store.NewTable[pb.Scrub](state, scrubPrefix, 1),
			keptCuts: store.NewTable[pb.KeptCuts](state, keptPrefix, 1),
			audit:    audit.Open(state),
		}
	}
}

func (m *machine) state() *pb.ControlState {
	if state := m.states.Get(stateKey); state != nil {
		return state
	}
	return m.initial
}

func (m *machine) Apply(committed replica.Entry) any {
	entry := &pb.ControlEntry{}
	if err := store.Decode(committed.Data, entry); err != nil || entry.Format != format {
		panic(fmt.Sprintf("control: entry %d has format %d, and this program reads format %d: %v",
			committed.Index, entry.Format, format, err))
	}
	if entry.Scrub != nil {
		return m.applyScrub(entry.Scrub)
	}
	if entry.State != nil {
		m.states.Put(stateKey, entry.State)
	}
	if entry.Kept != nil {
		m.keptCuts.Put(stateKey, withChange(m.kept(), entry.Kept))
	}
	if entry.EventId != "" {
		defer m.recorded.Trim()
		if m.recorded.Get(entry.EventId) != nil {
			return nil
		}
		m.recorded.Put(entry.EventId, []byte{1})
	}
	if entry.Event != nil {
		m.audit.Append(entry.Event)
	}
	for _, event := range entry.Moves {
		m.audit.Append(event)
	}
	return nil
}

func (m *machine) Checkpoint() store.Checkpoint {
	return store.Checkpoints{
		m.states.Checkpoint(), m.recorded.Checkpoint(), m.scrubs.Checkpoint(), m.keptCuts.Checkpoint(),
		m.audit.Checkpoint(),
	}
}

func (m *machine) Lead(leader replica.Leader) replica.Role {
	return &role{
		machine: m, leader: leader, proposed: m.state(), proposedIDs: map[string]bool{}, edges: map[string]edgePoll{},
		keeper: keeper{proposed: m.kept(), sent: map[uint64]topology.GroupID{}, made: map[ident.Root]bool{}},
	}
}
