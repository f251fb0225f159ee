package cli_test

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
)

func TestLeastAuthority(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Shards: 2, Colocate: true}, aScopedCarrier, aLimitedRevoker)
}

func aScopedCarrier(s *shift) {
	spawn := func(parent, name string, allow ...string) *job {
		arguments := []string{"spawn", name, "--service", "payments", "--token", parent}
		for _, pattern := range allow {
			arguments = append(arguments, "--allow", pattern)
		}
		return s.run(arguments...)
	}
	scoped := spawn(s.labelled("scoped", "team=s"), "reader", "tool:read_*", "GET /v1/*").ends(0)
	spawn(scoped, "narrower", "get /v1/mail").ends(0)
	spawn(scoped, "wider", "tool:*").ends(1, "FORBIDDEN", "wider than the parent's")
	spawn(scoped, "slip", "tool:read_a,tool:read_b").ends(1, "comma")
	// An unset variable must not give a carrier with no scope.
	spawn(scoped, "unset", "").ends(1, "pattern")
	// A slow node can leave an attempt unanswered, and the client then cannot vouch for the refusal of the next.
	err := error(reason.OutcomeUnknown.Errorf("not yet sent"))
	for reason.Of(err) == reason.OutcomeUnknown {
		_, err = s.api.Commit(s.Context(), "payments", &apiv1.CommitRequest{Token: scoped, Key: "k"})
	}
	s.want(err, reason.Forbidden)
	s.run("revoke", scoped, "--reason", "it leaked", "--yes").ends(0)
}

func aLimitedRevoker(s *shift) {
	key := s.run("key", "create", "tenant", "--role", "issuer,revoker:tenant").ends(0)
	asTenant := func(arguments ...string) *job { return s.run(append(arguments, "--key", key)...) }
	asTenant("root", "create", "mine", "--service", "payments", "--label", "team=l").ends(0)
	s.labelled("not mine", "team=l")
	asTenant("revoke", "not mine", "--reason", "x", "--yes").ends(1, "limited to the roots of tenant")
	asTenant("suspend", "--label", "team=l", "--reason", "x").ends(0)
	asTenant("resume", "mine").ends(0)
	asTenant("revoke", "--label", "team=l", "--reason", "x", "--yes").ends(0, "acknowledged")
	asTenant("root", "show", "mine").ends(0, "acknowledged")
	s.run("root", "show", "not mine").ends(0, `state +live`)
}
