package sink

import (
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A busy partition's rows stay young for several checkpoints (ledger/young.go). This file says for how long.

const (
	// Young rows may take this share of Config.LedgerMemory on top of it, up to maxYoungBytes.
	// That bounds one filing, and what a start has to read.
	youngShare, maxYoungBytes = 4, 64 << 20
	// filingPeriod is the most checkpoints from one filing to the next. Partitions that share a log checkpoint
	// together, and take turns by their ids. It is prime, so that evenly spaced ids get different turns.
	filingPeriod = 17
)

// filing is not replicated, since no answer depends on it.
type filing struct {
	budget int64
	// turn is the partition's id, plus its checkpoints since the start.
	turn uint64
}

func newFiling(ledgerMemory int64, id topology.GroupID) filing {
	return filing{budget: min(ledgerMemory/youngShare, maxYoungBytes), turn: uint64(id)}
}

func (m *machine) checkpointLedger() store.Checkpoint {
	m.filing.turn++
	// A full sweep finds the roots by their filed rows.
	if m.filing.turn%filingPeriod == 0 || m.stream.Version() < topology.EighthVersion || m.stream.NeedsFullSweep() {
		return m.ledger.Checkpoint()
	}
	return m.ledger.CheckpointWithin(m.filing.budget)
}
