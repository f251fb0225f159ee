package cli_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

func TestLeakedTokens(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Colocate: true, Shards: 2}, aCallUnderARevokedHolder, aCallUnderASuspendedHolder,
		aPendingRevokeHidesNothing, severalTokensOnALine, idsThatLookLikeSecrets, aTokenInAReason,
		aCarrierThatTwoRevokedRootsHeld)
}

func (s *shift) revoke(args ...string) *job {
	s.Helper()
	return s.run(append([]string{"revoke", "--reason", "leak", "--yes"}, args...)...)
}

// lent returns the token of a carrier at crm that the root holder holds too.
func (s *shift) lent(birth, holder string) string {
	s.Helper()
	token := localtest.Carrier(s, s.api, birth, "crm")
	localtest.Carrier(s, s.api, holder, "crm")
	s.rebind(holder, birth+"/1/1")
	return token
}

func aCallUnderARevokedHolder(s *shift) {
	token := s.lent("old", "new")
	s.revoke(token).ends(1, "still acts under new/1")
	s.run("revocation", token).ends(1, "still acts under new/1")
	permit := s.admit(token, "slow").Permit
	s.revoke("new", "--wait", "0s").ends(3)
	const landing = "token of old/1/1 may still have a call land under new/1"
	s.revoke(token).ends(3, "1 of 1 acknowledged", landing)
	s.run("revocation", token).ends(3, landing)
	s.run("revocation", "old").ends(0, "where it is revoked too, and may still have a call land under new/1")

	s.run("permit", "abandon", permit, "--note", "nobody knows", "--yes").ends(0)
	s.revoke("new").ends(3, "forced")
	s.revoke(token).ends(3, "token of old/1/1 may still have a call land, whose permit an operator abandoned")
}

func aCallUnderASuspendedHolder(s *shift) {
	token := s.lent("paused", "keeper")
	suspend := func(args ...string) *job { return s.run(append([]string{"suspend", "--reason", "x"}, args...)...) }
	suspend(token).ends(1, "still acts under keeper/1")
	permit := s.admit(token, "slow").Permit
	suspend("keeper", "--wait", "1s").ends(3)
	suspend(token).ends(3, "token of paused/1/1 may still have a call land under keeper/1, whose suspension")
	s.run("permit", "settle", permit, "--outcome", "committed", "--as-holder").ends(0)
	suspend("keeper").ends(0)
	suspend(token).ends(0)
}

func aPendingRevokeHidesNothing(s *shift) {
	token := localtest.Carrier(s, s.api, "waiting", "crm")
	s.admit(token, "slow")
	localtest.Carrier(s, s.api, "safe", "crm")
	s.rebind("safe", "waiting/1/1")
	s.revoke(token, "--wait", "0s").ends(1, "token of waiting/1/1 still acts under safe/1")
	s.run("revocation", "waiting").ends(3, `worker \(waiting/1/1\) still acts under safe/1`)

	key := s.run("key", "create", "team", "--role", "issuer,revoker:team").ends(0)
	root := s.run("root", "create", "teams", "--service", "crm", "--label", "of=team", "--key", key).ends(0)
	s.admit(s.run("spawn", "writer", "--service", "crm", "--token", root).ends(0), "slow")
	s.revoke("--label", "of=team", "--block", "--wait", "0s", "--key", key).ends(1, "may not be blocked")
}

func severalTokensOnALine(s *shift) {
	for i, form := range []string{`["%s","%s"]`, "%s,%s\r", "12:00:01 handoff from=%s to=%s", `"%s\n%s"`, "%s\n%s"} {
		first, second := fmt.Sprint("first-", i), fmt.Sprint("second-", i)
		text := fmt.Sprintf(form, localtest.Carrier(s, s.api, first, "crm"), localtest.Carrier(s, s.api, second, "crm"))
		s.write("list", text+"\n")
		s.run("suspend", "--from", "list", "--reason", "x").ends(0, "2 of 2 suspended")
		s.revoke(text).ends(0, "2 of 2 acknowledged")
		s.are("acknowledged", first, second)
	}
	token := localtest.Carrier(s, s.api, "whole", "crm")
	s.roots("beside it")
	s.revoke(token+" "+token[:len(token)-3]).ends(1, "cut short")
	s.write("list", "beside it,"+token+"\n")
	s.revoke("--from", "list").ends(1, `beside a token, it has the root "beside it"`)
	s.are("live", "whole", "beside it")
	s.revoke("root=whole token="+token+" "+s.lent("second", "heir")).ends(1, "token of second/1/1 still acts")
	s.are("acknowledged", "whole", "second")
}

func idsThatLookLikeSecrets(s *shift) {
	grant, err := s.api.CreateRoot(s.Context(), &apiv1.CreateRootRequest{Root: "b", Services: []string{"crm"}})
	s.must(err)
	// test/cases/leads/older-root-named-by-token-is-revoked.py has such a root from release 0.6.0.
	s.run("root", "create", grant.Token, "--service", "crm").ends(1, "has a token or an API key")
	ids := []string{"job-rft1_import", "job-rfk_export_nightly"}
	for _, id := range ids {
		s.labelled(id, "by=thief")
	}
	s.revoke(ids[1], "--dry-run").ends(0)
	s.write("list.csv", s.run("root", "list", "--label", "by=thief", "--csv").ends(0)+"\n")
	for range 2 {
		s.revoke("--from", "list.csv", "--out", "out").ends(0, "2 of 2 acknowledged")
	}
	s.run("bundle", "--from", "out", "--out", "bundle.zip").ends(0, "2 of 2 quiescent")
	s.are("acknowledged", ids...)
	s.are("live", "b")
}

func aTokenInAReason(s *shift) {
	token := localtest.Carrier(s, s.api, "quoted", "crm")
	s.labelled("quoting", "of=quote")
	s.run("suspend", "quoting", "--reason", "saw "+token).ends(0)
	revoke := s.run("revoke", "--label", "of=quote", "--block", "--reason", "saw "+token, "--yes", "--out", "out")
	if revoke.ends(0); revoke.lacks("not recorded") == nil {
		s.Fatalf("it takes its own revoke for another's:\n%s", &revoke.stdout)
	}
	if strings.Contains(s.read("out/"+filepath.Base(s.files("out/.revoke-*", 1)[0])), token) {
		s.Fatal("the saved set has the token")
	}
	if log := s.run("audit").ends(0, "revoke .*saw rft1_…"); strings.Contains(log, token) {
		s.Fatal("the audit log has the token")
	}
}

func aCarrierThatTwoRevokedRootsHeld(s *shift) {
	token := s.lent("held-1", "held-2")
	localtest.Carrier(s, s.api, "held-3", "crm")
	s.rebind("held-3", "held-1/1/1")
	s.revoke("held-1", "held-2").ends(0, "2 of 2 acknowledged; 1 rebound carrier\\.")
	s.run("incident", "list", "--contains", "held-1/1/1").ends(0, "leak")
	s.revoke(token, "held-3").ends(0)
}
