package admin

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

type slowlyLinkedHost struct{ machineHost }

func (slowlyLinkedHost) DegradedLinks() []replica.DegradedLink {
	return []replica.DegradedLink{{To: 3, RoundTrip: 300 * time.Millisecond, Usual: 2 * time.Millisecond}}
}

func TestStatusNamesASlowLink(t *testing.T) {
	m := authorityMachines(t)[1]
	m.config.Host = slowlyLinkedHost{machineHost{m: m}}
	namesIt := func(problem string) bool {
		return strings.Contains(problem, "from authority-0 to authority-2") && strings.Contains(problem, "300 ms")
	}
	if problems := m.status().Problems; !slices.ContainsFunc(problems, namesIt) {
		t.Errorf("the problems are %q", problems)
	}
}
