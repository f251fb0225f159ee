package certificate

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/test/must"
)

func TestCountsComeBackAsTheyWerePacked(t *testing.T) {
	var tallies []Tally
	for _, birth := range []ident.Root{otherRoot, runRoot} {
		for i, ordinal := range []uint32{1, 8, 9, 9 + maxOrdinalGap, 10 + 2*maxOrdinalGap, 1 << 30} {
			tally := Tally{Carrier: ident.Carrier{Birth: birth, Ordinal: ordinal}}
			*tally.Of(columnsOf(new(leafv1.Counts))[i].outcome) = uint64(ordinal)
			tallies = append(tallies, tally)
		}
	}
	packed := PackCounts(runRoot, tallies)
	if got := must.Get(AppendTallies(nil, runRoot, packed)); !slices.Equal(got, tallies) {
		t.Errorf("got %v, want %v", got, tallies)
	}
	if size := proto.Size(&leafv1.Leaf{Counts: packed}); size > 64*len(tallies) {
		t.Errorf("%d carriers that are far apart take %d bytes", len(tallies), size)
	}
}

func TestEveryLeafOfABatchVerifiesAlone(t *testing.T) {
	for size := range 35 {
		batch := make([]*leafv1.SignedLeaf, size)
		for i := range batch {
			batch[i] = &leafv1.SignedLeaf{Body: []byte{byte(i)}}
		}
		signers["mail"].SignBatch(batch)
		for i, signed := range batch {
			l := &leaf{Leaf: &leafv1.Leaf{Service: "mail"}, signed: signed}
			if err := trust.verifyLeaf(l); err != nil {
				t.Fatalf("leaf %d of %d: %v", i, size, err)
			}
			signed.Body = []byte{byte(i + 1)}
			wantError(t, trust.verifyLeaf(l), "not in the batch")
		}
	}
}
