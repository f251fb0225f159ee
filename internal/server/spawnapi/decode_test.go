package spawnapi

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func FuzzASpawnDecodesAsTheGeneratedCodeWould(f *testing.F) {
	lists, request := [][]string{{"a", "b"}, {"a", "b"}, {"a"}, nil, {"b", "c", "d"}}, &apiv1.SpawnRequest{Token: "t"}
	for i := range 2*childrenPerSlab + 1 {
		child := &apiv1.CarrierSpec{Name: fmt.Sprint("c", i), Kind: "task", Services: lists[i%len(lists)]}
		request.Carriers = append(request.Carriers, child)
	}
	f.Add(must.Get(proto.Marshal(request)))
	f.Add([]byte("\x0a\x01t\x12\x03\x0a\x01u\x0a\x00"))
	f.Add([]byte("\x10\x01"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var got, want apiv1.SpawnRequest
		err, wantErr := new(spawnDecoder).request(encoded, &got), want.UnmarshalVTUnsafe(encoded)
		// The generated code lets some fields pass that are no valid protobuf.
		if err == nil && (wantErr != nil || !proto.Equal(&got, &want)) {
			t.Errorf("got %v, want %v (%v)", &got, &want, wantErr)
		}
		if reason.Of(err) == reason.Invalid && wantErr == nil && proto.Unmarshal(encoded, &want) == nil {
			t.Errorf("a valid spawn is refused: %v", err)
		}
	})
}

func TestABatchOfEmptyChildrenIsNotDecodedWhole(t *testing.T) {
	encoded := must.Get(proto.Marshal(&apiv1.SpawnRequest{Carriers: make([]*apiv1.CarrierSpec, 1000)}))
	decoder, decoded := spawnDecoder{}, 0
	for range limits.CallsPerBatch {
		var request apiv1.SpawnRequest
		_ = decoder.request(encoded, &request)
		decoded += len(request.Carriers)
	}
	if decoded > maxFields/fieldsPerChild {
		t.Errorf("%d children were decoded", decoded)
	}
}

func TestAChildCannotHideFieldsFromThoseWhoWalkThem(t *testing.T) {
	// The generated code alone reads this number, which is 2^32 + 3, as that of the services.
	child := "\x9a\x80\x80\x80\x80\x01\x05vault"
	var request apiv1.SpawnRequest
	if err := new(spawnDecoder).request([]byte("\x12\x0c"+child), &request); reason.Of(err) != reason.Invalid {
		t.Errorf("got %v (%v)", &request, err)
	}
}

// An edge's batch mixes callers, and TOO_LARGE would be final.
func TestASpawnBehindOthersOfManyFieldsMayBeTriedAgain(t *testing.T) {
	decoder := spawnDecoder{fields: maxFields}
	if err := decoder.request([]byte("\x12\x00"), new(apiv1.SpawnRequest)); reason.Of(err) != reason.Overloaded {
		t.Errorf("a small spawn got %v", err)
	}
	huge := &apiv1.SpawnRequest{Carriers: []*apiv1.CarrierSpec{{Services: make([]string, maxFields)}}}
	err := decoder.request(must.Get(proto.Marshal(huge)), new(apiv1.SpawnRequest))
	if reason.Of(err) != reason.TooLarge {
		t.Errorf("a huge spawn got %v", err)
	}
}
