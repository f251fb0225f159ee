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
	"github.com/rootfence/rootfence/test/must"
)

// BenchmarkPermits is a follower's cost for one external effect. A node's partitions take turns, so each finds the
// processor's cache cold.
func BenchmarkPermits(b *testing.B) {
	const partitions, perEntry, openForEntries = 36, 32, 5
	for _, exclusive := range []bool{false, true} {
		b.Run(fmt.Sprint("exclusive=", exclusive), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 1))
			var entries [][]byte
			var settles []Op
			for entry := range b.N/partitions/perEntry + 1 {
				var ops []byte
				count := uint64(perEntry)
				if entry >= openForEntries {
					for _, settle := range settles[:perEntry] {
						ops = settle.Append(ops)
					}
					settles, count = settles[perEntry:], 2*perEntry
				}
				for i := range perEntry {
					root := ident.NewRoot(fmt.Sprint("run-", random.IntN(1300)), 1)
					op := Op{
						Kind: Admit, Carrier: ident.Carrier{Birth: root, Ordinal: 1 + random.Uint32N(100)},
						Key: fmt.Appendf(nil, "%016x", random.Uint64()), PayloadDigest: make([]byte, 32),
						Holder: []byte("a holder with a usual name"), Exclusive: exclusive, Voidable: true,
					}
					kindAt := len(ops)
					ops = op.Append(ops)
					ops[kindAt] |= freshKey
					settles = append(settles, Op{
						Kind: Settle, Carrier: op.Carrier, Key: op.Key, Attempt: uint64(entry*perEntry + i + 1),
						Outcome: ident.Committed,
					})
				}
				data := codec.AppendBytes([]byte{entryOps, 0}, "\x00\x00\xff\xff")
				entries = append(entries, codec.AppendBytes(binary.AppendUvarint(data, count), ops))
			}
			var machines [partitions]*machine
			for i := range machines {
				group, state := &topology.Group{External: true}, must.Get(store.NewMemory().Open("p"))
				machines[i] = Open(Config{LedgerMemory: 64 << 20})(group, state).(*machine)
			}
			b.ResetTimer()
			for _, data := range entries {
				for _, m := range machines {
					m.Apply(replica.Entry{Version: topology.HighestVersion, Data: data})
				}
			}
			if open := machines[0].permits.count(); open != len(settles) {
				b.Fatalf("%d permits are open, and %d should be", open, len(settles))
			}
		})
	}
}
