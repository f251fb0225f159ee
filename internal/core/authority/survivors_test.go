package authority

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/revisions"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/test/must"
)

func TestALeafOfVersionOneStillShowsItsUnknownOutcomes(t *testing.T) {
	body, err := proto.Marshal(&leafv1.Leaf{Tallies: []*leafv1.Tally{
		{Carrier: "run/1/1", Committed: 2}, {Carrier: "run/1/2", Unknown: 1},
	}})
	if err != nil {
		t.Fatal(err)
	}
	leaf := &pb.PartitionLeaf{Signed: store.Encode(&leafv1.SignedLeaf{Body: body})}
	if got := revisions.UnknownCarriers(leaf); len(got) != 1 || got[0] != "run/1/2" {
		t.Errorf("got %q, want run/1/2", got)
	}
	record := &pb.RootRecord{Final: true, Carriers: 2}
	stored := evidence{&pb.Evidence{Leaves: []*pb.PartitionLeaf{leaf}}}
	new(machine).recordSurvivors(ident.NewRoot("run", 1), record, stored)
	if !mustReadEvidence(record) {
		t.Errorf("replaying version 1 recorded the survivors %v", record.Survivors)
	}
}

// The machine has no tables and the leaf has no body, so reading either would panic.
func TestARevokeWithoutSurvivorsReadsNeitherTalliesNorManifest(t *testing.T) {
	record := &pb.RootRecord{Final: true, Carriers: 300}
	gathered := evidence{&pb.Evidence{Leaves: []*pb.PartitionLeaf{{Unknown: &pb.UnknownOutcomes{}}}}}
	new(machine).recordSurvivors(ident.NewRoot("run", 1), record, gathered)
	if mustReadEvidence(record) || proto.Size(record.Survivors) != 0 {
		t.Errorf("it recorded %v, want an empty list", record.Survivors)
	}
}

// BenchmarkFindSurvivors compares two ways to learn that 300 carriers at 12 services have no unknown outcome.
func BenchmarkFindSurvivors(b *testing.B) {
	body := &leafv1.Leaf{}
	for i := range 300 {
		body.Tallies = append(body.Tallies,
			&leafv1.Tally{Carrier: fmt.Sprint("run/1/", i+1), Committed: 1, Digest: make([]byte, 32)})
	}
	signed := &leafv1.SignedLeaf{Body: must.Get(proto.Marshal(body))}
	for name, unknown := range map[string]*pb.UnknownOutcomes{"listed": {}, "decoded": nil} {
		leaves := slices.Repeat([]*pb.PartitionLeaf{{Signed: store.Encode(signed), Unknown: unknown}}, 12)
		m, record, gathered := new(machine), &pb.RootRecord{}, evidence{&pb.Evidence{Leaves: leaves}}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				m.findSurvivors("", record, gathered)
			}
		})
	}
}
