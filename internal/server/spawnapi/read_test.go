package spawnapi

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// decode reads every field of a request, with each child's services as the next one's usual list.
func decode(encoded []byte) (*apiv1.SpawnRequest, error) {
	text, children, err := readRequest(encoded)
	request, f, usual := &apiv1.SpawnRequest{Token: text}, childFields{}, serviceFields{}
	for ; err == nil && children > 0; children-- {
		var child []byte
		child, encoded = nextOf(encoded, fieldCarriers)
		if err = f.read(child, usual); err == nil {
			usual = serviceFields{slices.Clone(f.services.encoded), f.services.count}
			request.Carriers = append(request.Carriers, &apiv1.CarrierSpec{
				Name: f.name, Kind: f.kind, Services: textsOf(usual.encoded, fieldServices, usual.count),
				Allow: textsOf(child, fieldAllow, f.patterns),
			})
		}
	}
	return request, err
}

func FuzzASpawnDecodesAsTheGeneratedCodeWould(f *testing.F) {
	lists := [][]string{{"a", "b"}, {"a", "b"}, {"a"}, {"a", "b"}, nil, {"b", "c", "d"}}
	request := &apiv1.SpawnRequest{Token: "t"}
	for i := range 2 * len(lists) {
		child := &apiv1.CarrierSpec{Name: fmt.Sprint("c", i), Kind: "task", Services: lists[i%len(lists)]}
		child.Allow, request.Carriers = lists[i%5], append(request.Carriers, child)
	}
	f.Add(must.Get(proto.Marshal(request)))
	f.Add([]byte("\x0a\x01t\x12\x03\x0a\x01u\x0a\x00"))
	f.Add([]byte("\x10\x01"))
	// The token comes last, and a child has an unknown field and two names among its services.
	f.Add([]byte("\x12\x0e\x1a\x01a\x0a\x01m\x20\x07\x1a\x01b\x0a\x01n\x0a\x01t"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var want apiv1.SpawnRequest
		got, err := decode(encoded)
		wantErr := want.UnmarshalVTUnsafe(encoded)
		want.ProtoReflect().SetUnknown(nil)
		for _, child := range want.Carriers {
			child.ProtoReflect().SetUnknown(nil)
		}
		// The generated code lets some fields pass that are no valid protobuf.
		if err == nil && (wantErr != nil || !proto.Equal(got, &want)) {
			t.Errorf("got %v, want %v (%v)", got, &want, wantErr)
		}
		if err != nil && wantErr == nil && proto.Unmarshal(encoded, &want) == nil {
			t.Errorf("a valid spawn is refused: %v", err)
		}
	})
}

// A field that is added to the API must be read here too, since a skipped one could be a limit.
func TestEveryFieldOfASpawnIsRead(t *testing.T) {
	fields := func(m proto.Message) int { return m.ProtoReflect().Descriptor().Fields().Len() }
	if fields(&apiv1.SpawnRequest{}) != 2 || fields(&apiv1.CarrierSpec{}) != 4 {
		t.Error("read.go does not know every field")
	}
}

func TestAChildCannotHideFieldsFromThoseWhoWalkThem(t *testing.T) {
	// The generated code alone reads this number, which is 2^32 + 3, as that of the services.
	child := "\x9a\x80\x80\x80\x80\x01\x05vault"
	if request, err := decode([]byte("\x12\x0c" + child)); reason.Of(err) != reason.Invalid {
		t.Errorf("got %v (%v)", request, err)
	}
}

// Two bytes of a request would be a hundred as a message, and an edge's batch mixes callers.
func TestEmptyFieldsTakeNoMoreMemoryThanTheirBytesAndHarmNoOtherSpawn(t *testing.T) {
	a, parent := newServer(newSteadyShard())
	empty := make([]string, 1<<20)
	for _, c := range []struct {
		children []*apiv1.CarrierSpec
		want     reason.Reason
	}{
		{make([]*apiv1.CarrierSpec, limits.CarriersPerSpawn), reason.Invalid},
		{make([]*apiv1.CarrierSpec, 1<<20), reason.TooLarge},
		{[]*apiv1.CarrierSpec{{Name: "c", Kind: "task", Services: empty}}, reason.TooLarge},
		{[]*apiv1.CarrierSpec{{Name: "c", Kind: "task", Services: mail, Allow: empty}}, reason.TooLarge},
	} {
		request := &apiv1.SpawnRequest{Token: parent, Carriers: c.children}
		encoded := must.Get(proto.Marshal(request))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := a.newChecker(1).check(&spawn{}, encoded, true)
		runtime.ReadMemStats(&after)
		if used := int(after.TotalAlloc - before.TotalAlloc); reason.Of(err) != c.want || used > 1<<17+8*len(encoded) {
			t.Errorf("%d bytes took %d, and got %v", len(encoded), used, err)
		}
		answers := answersTo(a, request, spawnsOf([]string{parent})[0])
		if answers[0].Error.GetReason() != string(c.want) || answers[1].Error != nil {
			t.Errorf("got %v", answers)
		}
	}
}
