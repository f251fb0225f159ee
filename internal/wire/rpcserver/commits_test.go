package rpcserver

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
)

func encodeBatch(t testing.TB, service string, calls ...*apiv1.SinkCall) []byte {
	t.Helper()
	encoded, err := proto.Marshal(&apiv1.SinkBatch{Service: service, Calls: calls})
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

var (
	usualCommit = &apiv1.SinkCall{
		Id: 1 << 40, Commit: &apiv1.CommitRequest{Token: "rft1_token", Key: "clé", Payload: []byte{0xff, 0}},
	}
	emptyCommit = &apiv1.SinkCall{Commit: &apiv1.CommitRequest{}}
)

func TestUsualBatchesTakeTheFastPath(t *testing.T) {
	for name, encoded := range map[string][]byte{
		"service first": encodeBatch(t, "tickets", usualCommit, emptyCommit),
		"service last":  slices.Concat(encodeBatch(t, "", usualCommit), encodeBatch(t, "tickets")),
		"no service":    encodeBatch(t, "", usualCommit),
	} {
		if !decodeCommits(encoded, &apiv1.SinkBatch{}) {
			t.Errorf("%s: left to the general decoder", name)
		}
	}
}

// FuzzDecodeCommits holds the fast path to the general decoder.
func FuzzDecodeCommits(f *testing.F) {
	usual := encodeBatch(f, "tickets", usualCommit, emptyCommit)
	for i := range usual {
		damaged := slices.Clone(usual)
		damaged[i] ^= 0x80
		f.Add(damaged)
		f.Add(usual[:i+1])
	}
	f.Add(slices.Concat(usual, encodeBatch(f, "mail")))
	f.Add(encodeBatch(f, "mail", usualCommit, &apiv1.SinkCall{Id: 2, Check: &apiv1.CheckPermitRequest{Permit: "p"}}))
	f.Add(encodeBatch(f, "mail", &apiv1.SinkCall{Commit: usualCommit.Commit, Admit: &apiv1.AdmitRequest{}},
		&apiv1.SinkCall{}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var got, want apiv1.SinkBatch
		if decodeCommits(encoded, &got) {
			if err := proto.Unmarshal(encoded, &want); err != nil {
				t.Fatalf("accepted a malformed batch: %v", err)
			}
		}
		if !proto.Equal(&got, &want) {
			t.Fatalf("got %v, want %v", &got, &want)
		}
	})
}
