package access_test

import (
	"testing"

	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/reason"
)

func TestNotEvenAnOperatorsIdentityMayActAsAnEdge(t *testing.T) {
	who := &access.Identity{Name: "staff/ann", Roles: []string{string(access.Operator)}}
	if _, err := who.Authorize(access.Revoker); err != nil {
		t.Fatal(err)
	}
	for _, role := range []access.Role{access.Edge, access.EdgeFor("mail")} {
		if _, err := who.Authorize(role); reason.Of(err) != reason.Forbidden {
			t.Errorf("a call that needs the role %s: %v", role, err)
		}
	}
}
