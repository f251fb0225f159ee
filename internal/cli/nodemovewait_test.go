package cli

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
)

func TestAMoveThatWasUndoneIsNoSuccess(t *testing.T) {
	for name, c := range map[string]struct {
		member          string
		answers, undone bool
	}{
		"moved back":            {"old", true, true},
		"repaired onto a third": {"third", false, true},
		"passed on for a share": {"third", true, false},
	} {
		health := &apiv1.Health{
			Nodes:  []*apiv1.NodeHealth{{Node: &apiv1.Node{Name: "new"}}},
			Groups: []*apiv1.GroupHealth{{Name: "mail.0", Members: []string{c.member}, Leader: c.member}},
		}
		if c.answers {
			health.Nodes[0].Status = &apiv1.NodeStatus{}
		}
		moving, err := stillMoving(health, []string{"mail.0"}, "old", "new")
		if moving != nil || (err != nil) != c.undone {
			t.Errorf("%s: it waits for %q, with the error %v", name, moving, err)
		}
	}
}
