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

type starvedHost struct{ machineHost }

func (starvedHost) Starvation() (replica.Starvation, bool) {
	return replica.Starvation{Wait: 3200 * time.Microsecond, Others: 100 * time.Microsecond}, true
}

func TestStatusNamesAStarvedMachine(t *testing.T) {
	m := authorityMachines(t)[1]
	m.config.Host = starvedHost{machineHost{m: m}}
	namesIt := func(problem string) bool {
		return strings.Contains(problem, "authority-0 is short of processor") && strings.Contains(problem, "3.2 ms")
	}
	if problems := m.status().Problems; !slices.ContainsFunc(problems, namesIt) {
		t.Errorf("the problems are %q", problems)
	}
}
