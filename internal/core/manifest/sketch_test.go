package manifest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestASketchHasEveryEntrysScopeAndIdentity(t *testing.T) {
	root, scopes := ident.NewRoot("r", 1), []Scope{1, 1, 3, 2, 2, 2, 1}
	var data []byte
	for i, s := range scopes {
		spec := &apiv1.CarrierSpec{Name: fmt.Sprint(i), Kind: "task"}
		data = AppendEntry(data, root, ident.Carrier{Birth: root}, spec, s)
	}
	f, ms := &Manifest{}, NewStore(nil, 'm')
	f.addAll(root, data)
	ms.final.put(root, f)
	record := &pb.RootRecord{Final: true, Carriers: uint32(len(scopes))}
	var got []Scope
	for ordinal := uint32(1); int(ordinal) <= len(scopes); ordinal++ {
		got = append(got, ms.ScopeAt(root, record, ordinal))
		if found := ms.Find(root, record, f.At(ordinal).Identity); found != ordinal {
			t.Errorf("entry %d is found as %d", ordinal, found)
		}
	}
	if !slices.Equal(got, scopes) || ms.sketches.get(root) == nil {
		t.Errorf("the scopes are %v, want %v from a sketch", got, scopes)
	}
}
