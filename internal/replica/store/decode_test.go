package store_test

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/rootfence/rootfence/internal/replica/store"
)

func TestDecodeRefusesAnUnknownFieldAtAnyDepth(t *testing.T) {
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 0)
	for depth := range 5 {
		leaf := structpb.NewStringValue("leaf")
		list := &structpb.ListValue{Values: []*structpb.Value{leaf}}
		value := structpb.NewListValue(list)
		top := &structpb.Struct{Fields: map[string]*structpb.Value{"list": value}}
		path := []proto.Message{top, value, list, leaf}
		if depth < len(path) {
			path[depth].ProtoReflect().SetUnknown(unknown)
		}
		decoded := &structpb.Struct{}
		err := store.Decode(store.Encode(top), decoded)
		if known := depth == len(path); known != (err == nil) || known && !proto.Equal(decoded, top) {
			t.Errorf("with an unknown field at depth %d of %d: %v, %v", depth, len(path), decoded, err)
		}
	}
}
