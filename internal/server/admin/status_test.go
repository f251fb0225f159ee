package admin

import (
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/replica"
)

func TestStatusSaysWhatOnlyAnOperatorCanDo(t *testing.T) {
	for want, status := range map[string]*replica.Status{
		"has no room": {LacksRoom: true}, "": {},
		"shard on a has lost entries": {Damaged: true},
	} {
		got := strings.Join(needsOperator("shard", "a", status), "\n")
		if !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("for %+v it says %q, not %q", status, got, want)
		}
	}
}
