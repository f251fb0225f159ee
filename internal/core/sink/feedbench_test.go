package sink

import (
	"fmt"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

// BenchmarkMassFences is the work of a sink node with twelve services, when 36,000 roots are revoked.
func BenchmarkMassFences(b *testing.B) {
	const roots, services, perEntry = 36_000, 12, 1024
	var items []*pb.FeedItem
	for i := range roots {
		root := ident.NewRoot(fmt.Sprint("drill-1-", i), 1)
		items = append(items, &pb.FeedItem{Fence: &pb.Fence{Root: []byte(root), ManifestDigest: make([]byte, 32)}})
	}
	var entries []replica.Entry
	for some := range slices.Chunk(items, perEntry) {
		d := &pb.Deliver{Shard: 1, Offset: uint64(len(entries) * perEntry), Items: some}
		entries = append(entries, replica.Entry{
			Index: 1, Term: 1, Version: topology.HighestVersion, Data: store.AppendEncoded([]byte{entryFeed}, d),
		})
	}
	for b.Loop() {
		b.StopTimer()
		var machines []replica.Machine
		for range services {
			state := must.Get(store.NewMemory().Open("p"))
			machines = append(machines, Open(Config{LedgerMemory: 16 << 20})(&topology.Group{External: true}, state))
		}
		b.StartTimer()
		for _, entry := range entries {
			for _, m := range machines {
				if len(m.Apply(entry).(newFences).confirmed) == 0 {
					b.Fatal("no fence is confirmed")
				}
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*roots*services), "ns/fence")
}
