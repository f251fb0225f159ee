package sink

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/service"
)

type stateless struct{}

func (stateless) Apply(service.State, service.Effect) ([]byte, error) { return nil, nil }

// BenchmarkApply is a follower's cost for one effect among 40,000 uneven roots, with checkpoints.
func BenchmarkApply(b *testing.B) {
	const opsPerEntry, entriesPerCheckpoint = 256, 1000
	volume, err := store.OpenVolume(b.TempDir(), store.Options{})
	if err != nil {
		b.Fatal(err)
	}
	db, err := volume.Open("partition")
	if err != nil {
		b.Fatal(err)
	}
	defer db.Close()
	config := Config{Atomic: map[string]service.Atomic{"": stateless{}}, LedgerMemory: 256 << 20}
	m := Open(config)(&topology.Group{Last: ident.LastSlot}, db).(*machine)
	roots := make([]ident.Root, 40_000)
	for i := range roots {
		roots[i] = ident.NewRoot(fmt.Sprint("run-", i), 1)
	}
	random := rand.New(rand.NewPCG(1, 1))
	zipf, payload := rand.NewZipf(random, 1.001, 1, uint64(len(roots)-1)), make([]byte, 64)

	entries := (b.N + opsPerEntry - 1) / opsPerEntry
	for entry := range entries {
		b.StopTimer()
		var ops []byte
		for range opsPerEntry {
			carrier := ident.Carrier{Birth: roots[zipf.Uint64()], Ordinal: 1 + random.Uint32N(300)}
			ops = (&Op{Kind: Commit, Carrier: carrier, Key: fmt.Appendf(nil, "%016x", random.Uint64()), Payload: payload}).Append(ops)
		}
		data := codec.AppendBytes([]byte{entryOps, 0}, "\x00\x00\xff\xff")
		data = codec.AppendBytes(binary.AppendUvarint(data, opsPerEntry), ops)
		b.StartTimer()
		if m.Apply(replica.Entry{Version: topology.HighestVersion, Data: data}); entry%entriesPerCheckpoint == entriesPerCheckpoint-1 {
			checkpoint := m.Checkpoint()
			if err := db.Commit(checkpoint.Write); err != nil {
				b.Fatal(err)
			}
			checkpoint.Done()
		}
	}
	if got := m.ledger.Rows(); got != uint64(entries*opsPerEntry) {
		b.Fatalf("%d effects made %d rows", entries*opsPerEntry, got)
	}
}
