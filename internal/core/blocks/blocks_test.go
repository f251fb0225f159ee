package blocks

import (
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// An entry of version 4 must replay as it first applied, when the two forms of an accent were two values.
func TestABlockTakesBothFormsOfAnAccentSinceVersion5(t *testing.T) {
	b := &Blocks{standing: map[label][]*pb.BlockRecord{}}
	b.index(&pb.BlockRecord{Labels: map[string]string{"user": "zoe\u0301"}, Stands: true})
	labels := map[string]string{"user": "zo\u00e9"}
	fourth, fifth := b.Check("r", labels, topology.FourthVersion), b.Check("r", labels, topology.FifthVersion)
	if fourth != nil || fifth == nil {
		t.Errorf("version 4 says %v, and version 5 %v", fourth, fifth)
	}
}

// An entry of version 3 must replay as it first applied, when a block took only its own spelling.
func TestABlockTakesOtherSpellingsSinceVersion4(t *testing.T) {
	b := &Blocks{standing: map[label][]*pb.BlockRecord{}}
	b.index(&pb.BlockRecord{Labels: map[string]string{"owner": "Ada@example.com", "team": "a"}, Stands: true})
	for _, c := range []struct {
		owner, team  string
		third, later bool
	}{
		{"Ada@example.com", "a", true, true},
		{"ada@EXAMPLE.com", "a", false, true},
		{"Ada@example.com", "a ", false, true},
		{"Ada@example.com", "A", false, false},
	} {
		labels := map[string]string{"owner": c.owner, "team": c.team}
		third, later := b.Check("r", labels, topology.ThirdVersion), b.Check("r", labels, topology.FourthVersion)
		if (third != nil) != c.third || (later != nil) != c.later {
			t.Errorf("%q: version 3 says %v, and version 4 %v", labels, third, later)
		}
	}
}

func TestABlockTakesBothFormsOfANameSinceVersion5(t *testing.T) {
	b := &Blocks{standing: map[label][]*pb.BlockRecord{}}
	own, other := map[string]string{"e\u0301quipe": "a", "f": "g"}, map[string]string{"\u00e9quipe": "a", "f": "g"}
	b.index(&pb.BlockRecord{Labels: own, Stands: true})
	fourth, fifth := b.Check("r", other, topology.FourthVersion), b.Check("r", other, topology.FifthVersion)
	if fourth != nil || fifth == nil || b.Check("r", own, topology.FourthVersion) == nil {
		t.Errorf("of the other form, version 4 says %v, and version 5 %v", fourth, fifth)
	}
}

func TestAnEarlierReleasesReasonIsListedWithoutItsSecret(t *testing.T) {
	old := &pb.BlockRecord{Revision: 1, Reason: "leaked rfk_" + strings.Repeat("0", 64)}
	if got := Merge([]*pb.Blocks{{Blocks: []*pb.BlockRecord{old}}})[0].Reason; got != "leaked rfk_…" {
		t.Errorf("the reason is listed as %q", got)
	}
}
