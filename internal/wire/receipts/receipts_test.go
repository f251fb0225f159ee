package receipts

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

// usualPage has every field that the schema gives a receipt, so that a new one is not left to
// the general decoder unnoticed.
func usualPage() []byte {
	full := (&apiv1.Receipt{}).ProtoReflect()
	for i := range full.Descriptor().Fields().Len() {
		field := full.Descriptor().Fields().Get(i)
		full.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{
			protoreflect.StringKind: "é" + field.JSONName(), protoreflect.BytesKind: []byte{0xff, byte(i)},
			protoreflect.Uint32Kind: uint32(1<<32 - 1), protoreflect.Int64Kind: int64(-5),
		}[field.Kind()]))
	}
	return must.Get(proto.Marshal(&apiv1.ListAcceptancesResponse{
		Acceptances: []*apiv1.Receipt{full.Interface().(*apiv1.Receipt), {}}, NextPageToken: "next",
	}))
}

func TestAUsualPageNeedsNoGeneralDecoder(t *testing.T) {
	page := decodeUsual(usualPage())
	if page == nil {
		t.Fatal("the page was passed on")
	}
	if digest := page.Acceptances[0].PayloadDigest; cap(digest) != len(digest) {
		t.Error("appending to a digest would overwrite the next field")
	}
}

func FuzzDecodePage(f *testing.F) {
	usual := usualPage()
	for i := range usual {
		changed := append([]byte(nil), usual...)
		changed[i] ^= 0x80
		f.Add(changed)
		f.Add(usual[:i])
	}
	f.Add(usual)
	f.Add(append(usualPage(), usual...))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var want apiv1.ListAcceptancesResponse
		wantErr := proto.Unmarshal(encoded, &want)
		got, err := DecodePage(encoded)
		if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, &want) {
			t.Fatalf("got %v (%v), want %v (%v)", got, err, &want, wantErr)
		}
	})
}
