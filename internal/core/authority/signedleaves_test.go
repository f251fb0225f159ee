package authority

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/test/must"
)

// Earlier releases treat a signed leaf as a message, and their replicas refuse one that is spelled another way.
func FuzzASignedLeafIsTheSameAsBytesAndAsAMessage(f *testing.F) {
	f.Add([]byte("body"), "mail-1", []byte("signature"), uint32(0), uint32(1), []byte{})
	f.Add(make([]byte, 20_000), "", []byte{}, uint32(300), uint32(1<<31), make([]byte, 320))
	f.Fuzz(func(t *testing.T, body []byte, keyID string, signature []byte, index, size uint32, proof []byte) {
		// Bytes that are no leaf must cause no panic.
		_, _ = SignedLeaves(&pb.Evidence{PackedLeaves: body})
		_, _ = SignedLeaves(&pb.Evidence{Leaves: []*pb.PartitionLeaf{{Signed: body}}})

		want := &leafv1.SignedLeaf{
			Body: body, KeyId: keyID, Signature: signature,
			Batch: &leafv1.Batch{Index: index, Size: size, TreeHash: []byte("hash"), Proof: proof},
		}
		encoded, err := proto.Marshal(want)
		if err != nil {
			t.Skip("the key's id is not text")
		}
		if got := must.Get(want.MarshalVT()); string(got) != string(encoded) {
			t.Fatalf("a sink writes %x, want %x", got, encoded)
		}
		loose := &pb.Evidence{Leaves: []*pb.PartitionLeaf{{}}}
		if err := store.Decode(asField(3, encoded), loose.Leaves[0]); err != nil {
			t.Fatal(err)
		}
		for _, stored := range []*pb.Evidence{loose, {PackedLeaves: asField(1, encoded)}} {
			if got, err := SignedLeaves(stored); err != nil || len(got) != 1 || !proto.Equal(got[0], want) {
				t.Fatalf("got %v and %v, want %v", got, err, want)
			}
		}
	})
}

func asField(field protowire.Number, message []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), message)
}
