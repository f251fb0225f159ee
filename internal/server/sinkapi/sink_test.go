package sinkapi

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/wire/permitid"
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

// allButPay knows a key that is good for every service but "pay".
type allButPay struct {
	access.Authorizer
	granted int
}

func (k *allButPay) Authorize(_ string, roles ...access.Role) (string, error) {
	if roles[0] == access.Service("pay") {
		return "", reason.Forbidden.Errorf("not for pay")
	}
	k.granted++
	return "holder", nil
}

func TestNoCallOfABatchPassesOnAnothersPermitOrService(t *testing.T) {
	keys := &allButPay{}
	s := &Server{config: Config{Access: keys}, services: &services{}}
	byName := map[string]*hosted{"mail": {name: "mail"}, "chat": {name: "chat"}, "pay": {name: "pay"}}
	s.services.current.Store(&serviceList{byName: byName})
	g := s.gate("key", "")
	for i, service := range []string{"", "mail", "chat", "pay", "pay", "mail", "", "chat", "junk", "junk", "chat"} {
		permit := service
		if byName[service] != nil {
			carrier := ident.Carrier{Birth: ident.NewRoot("r", 1), Ordinal: 1}
			permit = permitid.ID{Service: service, Carrier: carrier, Attempt: 1}.String()
		}
		h, err := g.pass(&apiv1.SinkCall{Settle: &apiv1.SettleRequest{Permit: permit}})
		right := h == byName[service] && err == nil
		switch service {
		case "pay":
			right = reason.Of(err) == reason.Forbidden
		case "", "junk":
			right = reason.Of(err) == reason.Invalid
		}
		if !right {
			t.Errorf("call %d, for %q, gets %v and %v", i, service, h, err)
		}
	}
	if keys.granted != 2 {
		t.Errorf("the key passed %d checks for two services", keys.granted)
	}
}
