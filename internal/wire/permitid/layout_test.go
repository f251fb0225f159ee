package permitid

import (
	"encoding/base64"
	"encoding/binary"
	"reflect"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/test/must"
)

// Older clients route by the fields that follow the first number, so a layout must leave those alone.
func TestALayoutChangesOnlyThePermitsFirstNumber(t *testing.T) {
	rest := func(p ID) string {
		raw := must.Get(base64.RawURLEncoding.DecodeString(strings.TrimPrefix(p.String(), permitPrefix)))
		_, n := binary.Uvarint(raw)
		return string(raw[n:])
	}
	plain := ID{
		Cluster: "c", Service: "mail", Key: []byte("k"), Attempt: listedBit - 1,
		Carrier: ident.Carrier{Birth: ident.NewRoot("run", 1), Ordinal: 1},
	}
	added := plain
	added.Layout, added.Listed = limits.Groups, true
	got, err := Parse(added.String(), "c")
	if err != nil || !reflect.DeepEqual(got, added) || rest(added) != rest(plain) {
		t.Errorf("got %+v, %v", got, err)
	}
}
