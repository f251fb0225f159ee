package calls

import (
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/rootfence/rootfence/internal/wire/pb"
)

// A page that was taken for a part had its caller's callback run twice, which could block a group for good.
func TestOnlyResultsComeInParts(t *testing.T) {
	if !IsPart(&pb.Results{PartialReply: true}) || IsPart(&pb.Results{}) {
		t.Error("results are not told from their parts")
	}
	protoregistry.GlobalTypes.RangeMessages(func(kind protoreflect.MessageType) bool {
		message, fields := kind.New(), kind.Descriptor().Fields()
		for i := range fields.Len() {
			if field := fields.Get(i); field.Kind() == protoreflect.BoolKind && !field.IsList() {
				message.Set(field, protoreflect.ValueOfBool(true))
			}
		}
		if _, results := message.Interface().(*pb.Results); !results && IsPart(message.Interface()) {
			t.Errorf("a %s is taken for a part of an answer", kind.Descriptor().FullName())
		}
		return true
	})
}
