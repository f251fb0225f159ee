package authority

import (
	"testing"

	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestASuspectShardListsNoCutsThatWillBeSignedAsWhole(t *testing.T) {
	if !servedWhileSuspect(&pb.ListCuts{}) || servedWhileSuspect(&pb.ListCuts{Exact: true}) {
		t.Error("old disks may lack cuts, so they serve only a list that does not claim to be whole")
	}
}
