package mcpguard

import (
	"testing"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
	"github.com/rootfence/rootfence/internal/wire/traits"
)

// The sink lets no declared time end a task, and knows one only by its reference.
func TestTheSinkKnowsATaskByItsReference(t *testing.T) {
	if ref := externalRef(toolserver.Task{ID: "t1", CreatedAt: "noon"}); traits.OfReference(ref) != traits.Job {
		t.Errorf("%s is taken for a request's", ref)
	}
}
