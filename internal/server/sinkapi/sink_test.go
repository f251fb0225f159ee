package sinkapi

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/reason"
)

// staleKeys is a node that has not heard from the control group.
type staleKeys struct {
	access.Authorizer
	checks int
}

func (k *staleKeys) Authorize(string, ...access.Role) (string, error) {
	k.checks++
	return "", reason.StaleView.Errorf("it cannot tell")
}

// A client's batch has the calls of all the node's services, and a commit needs no key.
func TestAKeyThatCannotBeCheckedFailsOnlyTheCallsThatNeedIt(t *testing.T) {
	keys, orders := &staleKeys{}, &hosted{name: "orders"}
	s := &Server{config: Config{Access: keys}, services: &services{}}
	s.services.current.Store(&serviceList{byName: map[string]*hosted{orders.name: orders}})
	commit, settle := &apiv1.SinkCall{Commit: &apiv1.CommitRequest{}}, &apiv1.SinkCall{Settle: &apiv1.SettleRequest{}}
	calls := []*apiv1.SinkCall{commit, settle, commit, settle}

	g := s.gate("key", orders.name)
	g.checkKey(calls)
	for i, call := range calls {
		h, err := g.pass(call)
		if call == commit && (h != orders || err != nil) || call == settle && reason.Of(err) != reason.StaleView {
			t.Errorf("call %d gets %v", i, err)
		}
	}
	if keys.checks != 1 {
		t.Errorf("the slow check ran %d times", keys.checks)
	}
}
