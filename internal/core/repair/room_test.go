package repair_test

import (
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/core/repair"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestTheOutlookNamesASpareThatLacksOnlyRoom(t *testing.T) {
	m, view, _ := scene{zones: "abcc", groups: "123", silent: ids{3}, room: map[topology.NodeID]int64{4: 0}}.build()
	if lines := repair.Outlook(m, view); len(lines) != 1 || !strings.HasPrefix(lines[0], m.NodeName(4)+" has no room") {
		t.Errorf("status says %q", lines)
	}
}
