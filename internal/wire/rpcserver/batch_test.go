package rpcserver

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/test/must"
)

// ReceiveBatch reads one batch as a Server does.
func ReceiveBatch(stream apiv1.Sink_StreamServer) error {
	var message encoded
	if err := stream.RecvMsg(&message); err != nil {
		return err
	}
	return new(intake.Batch).Split(framing.SinkBatch, *message.bytes, nil)
}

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

// FuzzDecodeBatch holds the generated decoder to the general one, wherever both accept a batch.
func FuzzDecodeBatch(f *testing.F) {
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
		if got.UnmarshalVTUnsafe(encoded) != nil || proto.Unmarshal(encoded, &want) != nil {
			return
		}
		// The two may spell an unknown field differently.
		known := proto.UnmarshalOptions{DiscardUnknown: true}
		for _, batch := range []*apiv1.SinkBatch{&got, &want} {
			must.Do(t, known.Unmarshal(must.Get(proto.Marshal(batch)), batch))
		}
		if !proto.Equal(&got, &want) {
			t.Fatalf("got %v, want %v", &got, &want)
		}
	})
}
