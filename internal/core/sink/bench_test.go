package sink

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/service"
	"github.com/rootfence/rootfence/test/must"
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
			ops = (&Op{
				Kind: Commit, Carrier: carrier, Key: fmt.Appendf(nil, "%016x", random.Uint64()), Payload: payload,
			}).Append(ops)
		}
		data := codec.AppendBytes([]byte{entryOps, 0}, "\x00\x00\xff\xff")
		data = codec.AppendBytes(binary.AppendUvarint(data, opsPerEntry), ops)
		b.StartTimer()
		m.Apply(replica.Entry{Version: topology.HighestVersion,
			Data: data})
		if entry%entriesPerCheckpoint == entriesPerCheckpoint-1 {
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

// BenchmarkLeaves is a leader's cost for one root's leaf, in a delivery of 32. Each of 300 carriers has a row
// that no checkpoint has summed.
func BenchmarkLeaves(b *testing.B) {
	for _, carriers := range []int{0, 300} {
		b.Run(fmt.Sprint("carriers=", carriers), func(b *testing.B) {
			signers := map[string]certificate.Signer{"": {KeyID: "k", Key: ed25519.NewKeyFromSeed(make([]byte, 32))}}
			config := Config{Signers: signers, LedgerMemory: 256 << 20}
			m := Open(config)(&topology.Group{External: true}, must.Get(store.NewMemory().Open("p"))).(*machine)
			root := ident.NewRoot("run-00001", 1)
			m.editRoot(root).FenceIndex = 1
			for i := range carriers {
				m.ledger.Root(root).Append(&ledger.Row{
					Carrier: ident.Carrier{Birth: root, Ordinal: uint32(i + 1)}, Key: fmt.Appendf(nil, "%016x", i),
					Outcome: ident.Committed, TimeMs: 1_800_000_000_000,
				})
			}
			var leaves []*pb.PartitionLeaf
			unsigned := make([]unsignedLeaf, 32)
			for b.Loop() {
				for i := range unsigned {
					unsigned[i] = m.leaf(new(m.leafSource(root)))
				}
				leaves = m.sign(unsigned)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(leaves)), "ns/leaf")
			b.ReportMetric(float64(proto.Size(leaves[0])), "bytes/leaf")
		})
	}
}
