package plainjson_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/plainjson"
)

var (
	requests = []proto.Message{
		&apiv1.CommitRequest{}, &apiv1.AdmitRequest{}, &apiv1.CheckPermitRequest{}, &apiv1.SettleRequest{},
		&apiv1.SpawnRequest{}, &apiv1.CreateRootRequest{},
	}
	responses = []proto.Message{
		&apiv1.CommitResponse{Receipt: &apiv1.Receipt{
			Id: "pay.0-7", Root: "run", Epoch: 1, Key: "\"é\n<\u2028", TimeMs: -5, Result: []byte{0xff, 0xfe},
		}},
		&apiv1.AdmitResponse{Permit: "p", Proceed: true, Declarations: &apiv1.Declarations{
			FinalStatuses: []int32{500, -32603}, Former: []*apiv1.Declarations{{}, {NoEffects: []string{"a", "b"}}},
		}},
		&apiv1.CheckPermitResponse{}, &apiv1.SettleResponse{},
		&apiv1.SpawnResponse{Carriers: []*apiv1.SpawnedCarrier{{Id: "a"}, {Token: "b"}}},
	}
	usual = []string{
		`{"token":"t","key":"k","payload":"AAEC/w=="}`, ` { "token" : "t\u00e9\ud83d\ude00\n", "key": "é" } `, `{}`,
		`{"payloadDigest":"AA==","give_up":true,"read":false}`, `{"permit":"p","outcome":"committed","result":""}`,
		`{"carriers":[{"name":"a","services":["x","y"],"allow":[]},{}]}`,
	}
	unusual = []string{
		``, `null`, `[]`, `{"key":null}`, `{"key":"a","key":"b"}`, `{"giveUp":true,"give_up":true}`, `{"kye":"a"}`,
		`{"key":"a",}`, `{"key":"a"}x`, `{"key":"a"}{}`, `{"key":"a"} "`, `{"key":"a"} [`,
		`{} t`, `{} -`, `{} 1`, `{"key":"a"`,
		`{"key":"\ud83d"}`, "{\"key\":\"\xff\"}", "{\"key\":\"\n\"}", `{"key":1}`, `{"read":"true"}`, `{"read":truex}`,
		`{"payload":"AAE"}`, `{"payload":"-_-_"}`, `{"payload":"AA\n=="}`, `{"payload":"A==="}`, `{"carriers":[null]}`,
		`{"carriers":[{},]}`, `{"carriers":{}}`, `{"ttlMs":"5"}`, `{"labels":{"a":"b"}}`, "\uFEFF{}", "{}\x00",
	}
)

// read reports whether any type of request takes the text.
func read(t *testing.T, text []byte) (taken bool) {
	for _, request := range requests {
		kind := request.ProtoReflect()
		binary, ok := plainjson.NewReader(kind.Descriptor()).AppendBinary(nil, text)
		if !ok {
			continue
		}
		taken = true
		got, want := kind.New().Interface(), kind.New().Interface()
		if err := protojson.Unmarshal(text, want); err != nil {
			t.Fatalf("%q was taken as a %T, which protojson refuses: %v", text, want, err)
		}
		if err := proto.Unmarshal(binary, got); err != nil || !proto.Equal(got, want) {
			t.Fatalf("%q became %v (%v), want %v", text, got, err, want)
		}
	}
	return taken
}

func TestOnlyUsualRequestsAreTaken(t *testing.T) {
	for want, texts := range map[bool][]string{true: usual, false: unusual} {
		for _, text := range texts {
			if got := read(t, []byte(text)); got != want {
				t.Errorf("%q: taken is %t", text, got)
			}
		}
	}
}

func FuzzReadingEqualsProtojson(f *testing.F) {
	for _, text := range append(usual, unusual...) {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) { read(t, text) })
}

func FuzzWritingEqualsProtojson(f *testing.F) {
	for _, response := range responses {
		binary, _ := proto.Marshal(response)
		f.Add(binary)
	}
	f.Fuzz(func(t *testing.T, binary []byte) {
		for _, response := range responses {
			m := response.ProtoReflect().New()
			if proto.Unmarshal(binary, m.Interface()) != nil {
				continue
			}
			ours, ok := plainjson.Append(nil, m)
			theirs, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(m.Interface())
			var got, want any
			if !ok || err != nil || json.Unmarshal(ours, &got) != nil || json.Unmarshal(theirs, &want) != nil ||
				!reflect.DeepEqual(got, want) {
				t.Fatalf("got %s (%t), want %s (%v)", ours, ok, theirs, err)
			}
			direct, ok := plainjson.NewWriter(m.Descriptor(), 0).Append(nil, binary)
			if ok && !bytes.Equal(direct, ours) {
				t.Fatalf("the encoded message is spelt %s, and the decoded one %s", direct, ours)
			}
		}
	})
}

func TestTheUsualAnswersAreSpeltWithoutDecoding(t *testing.T) {
	for _, response := range []proto.Message{responses[0], responses[len(responses)-1]} {
		binary, _ := proto.Marshal(response)
		if _, ok := plainjson.NewWriter(response.ProtoReflect().Descriptor(), 0).Append(nil, binary); !ok {
			t.Errorf("%v was declined", response)
		}
	}
}

func BenchmarkACommitAndItsReceipt(b *testing.B) {
	token := string(bytes.Repeat([]byte("t"), 120))
	request := &apiv1.CommitRequest{Token: token, Key: "k", Payload: make([]byte, 1024)}
	text, _ := protojson.Marshal(request)
	b.Run("protojson", func(b *testing.B) {
		for b.Loop() {
			_ = protojson.Unmarshal(text, new(apiv1.CommitRequest))
			_, _ = protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(responses[0])
		}
	})
	b.Run("plainjson", func(b *testing.B) {
		reader, room := plainjson.NewReader(request.ProtoReflect().Descriptor()), make([]byte, 0, 4<<10)
		for b.Loop() {
			reader.AppendBinary(room, text)
			plainjson.Append(room, responses[0].ProtoReflect())
		}
	})
}
