package cli_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

func TestNoOutputHidesASurvivor(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Colocate: true, Shards: 2}, reboundAndIndeterminate, moreSurvivorsThanAreNamed,
		callsThatMayStillLand, aSecondOperator, aListWithTwoColumnsOfRoots)
}

func (s *shift) rebind(to string, carriers ...string) {
	s.Helper()
	_, err := s.api.Rebind(s.Context(), &apiv1.RebindRequest{Carriers: carriers, ToRoot: to, ToEpoch: 1})
	s.must(err)
}

// admit opens a permit at crm through the API.
func (s *shift) admit(token, key string) *apiv1.AdmitResponse {
	s.Helper()
	var admitted struct{ Permit, AttemptID string }
	s.decode(s.run("permit", "admit", "crm", key, "--holder", "h", "--token", token, "--json").ends(0), &admitted)
	return &apiv1.AdmitResponse{Permit: admitted.Permit, AttemptId: admitted.AttemptID}
}

func reboundAndIndeterminate(s *shift) {
	s.roots("it's live")
	token := s.run("root", "create", "mixed", "--service", "payments,crm").ends(0)
	s.run("spawn", "mover", "--service", "payments", "--token", token).ends(0)
	permit := s.admit(s.run("spawn", "writer", "--service", "crm", "--token", token).ends(0), "key").Permit
	_, err := s.api.Sink("crm", client.Options{}).Settle(s.Context(),
		&apiv1.SettleRequest{Permit: permit, Outcome: "unknown", UpstreamFinished: true})
	s.must(err)
	s.rebind("it's live", "mixed/1/1")
	s.run("revoke", "mixed", "--dry-run").ends(0, "1 shared carrier")

	counts := "1 rebound carrier and 1 indeterminate carrier"
	named := []string{
		counts, `mover \(mixed/1/1\) was rebound to it's live/1, so this revoke does not stop it`,
		`writer \(mixed/1/2\) is indeterminate \(unknown outcome at crm\)`,
	}
	revoke := []string{"revoke", "mixed", "--reason", "leak", "--yes"}
	s.run(revoke...).ends(0, append(named, `rootfence revoke --dry-run --epoch 1 'it'\\''s live'`)...)
	s.run(append(revoke, "--out", "out")...).ends(0, named...)
	s.run(append(revoke, "--dry-run")...).ends(0, named...)
	s.run("revocation", "mixed").ends(0, named...)
	s.run("root", "show", "mixed").ends(0, named...)
	s.run("root", "list", "--contains", "mixed").ends(0, counts)
	s.run("root", "list", "--contains", "mixed", "--csv").ends(0, "rebound,indeterminate,openPermits\nmixed,.*,1,1,0\n")
	for _, command := range [][]string{revoke, {"revocation", "mixed"}, {"root", "list", "--contains", "mixed"}} {
		s.run(append(command, "--json")...).
			ends(0, `"rebound":1,"indeterminate":1`, `"reboundTo":"it's live"`, `"why":"unknown outcome at crm"`)
	}
	s.run("revoke", "mixed", "it's live", "--reason", "leak", "--yes").ends(0, "it's live/1, where it is revoked too")
}

func moreSurvivorsThanAreNamed(s *shift) {
	s.roots("adopter")
	token := s.run("root", "create", "many", "--service", "payments").ends(0)
	for i := 1; i <= 12; i++ {
		s.run("spawn", fmt.Sprint("worker-", i), "--service", "payments", "--token", token).ends(0)
		s.rebind("adopter", fmt.Sprint("many/1/", i))
	}
	s.run("revoke", "many", "--reason", "leak", "--yes").
		ends(0, "1 of 1 acknowledged; 12 rebound carriers", "and 2 more", "rootfence certificate --epoch 1 many")
	s.run("bundle", "many", "--out", "bundle.zip").ends(0, `look at +many/1: quiescent \(12 rebound`)
}

func callsThatMayStillLand(s *shift) {
	token := localtest.Carrier(s, s.api, "held", "crm")
	var attempts []string
	for _, key := range []string{"a", "b", "c"} {
		admitted := s.admit(token, key)
		attempts = append(attempts, admitted.AttemptId)
		s.run("permit", "settle", admitted.Permit, "--outcome", "open", "--as-holder").ends(0)
	}
	const state = "fenced, with 3 calls that may still land"
	revoke := s.run("revoke", "held", "--reason", "leak", "--yes", "--wait", "1h").await(state)
	settle := "rootfence permit settle --outcome OUTCOME --note TEXT " + attempts[2]
	s.run("root", "show", "held").ends(0, state, settle)
	s.run("revocation", "held", "--json").ends(3, `"openPermits":3`, `"fencedServices":\["crm"\]`, settle)
	// The commands work as they are printed, once their words in capitals are filled in.
	printed := s.run("revocation", "held").ends(3, state, settle)
	follow := func(pattern string) {
		line := regexp.MustCompile(`rootfence (` + pattern + `)\n`).FindStringSubmatch(printed + "\n")
		if line == nil {
			s.Fatalf("no command matches %q:\n%s", pattern, printed)
		}
		filled := strings.NewReplacer("OUTCOME", "committed", "DURATION", "1h", "abandon", "abandon --yes")
		s.run(strings.Fields(filled.Replace(line[1]))...).ends(0)
	}
	follow("service declare .*")
	follow("permit settle .*" + attempts[0])
	follow("permit settle .*" + attempts[1])
	revoke.await("fenced, with 1 call that may still land")
	follow("permit abandon .*" + attempts[2])
	revoke.ends(3, "1 forced; 1 indeterminate carrier", "abandoned permit at crm")
	s.run("certificate", "held").ends(3, "abandoned.*operator.*TEXT")
}

func aSecondOperator(s *shift) {
	s.roots("twice")
	s.run("revoke", "twice", "--reason", " \t", "--yes").ends(1, "--reason is blank", "nothing was revoked")
	if first := s.run("revoke", "twice", "--reason", "leak", "--yes").ends(0); first != "1 of 1 acknowledged." {
		s.Errorf("a revoke without survivors printed %q", first)
	}
	s.run("revoke", "twice", "--reason", "runaway", "--yes").
		ends(0, `twice/1: already revoked by \S+ for "leak", so your reason is not recorded`)
}

func aListWithTwoColumnsOfRoots(s *shift) {
	s.roots("7", "run-7")
	s.write("list.csv", "id,run_id\n7,run-7\n")
	command := []string{"revoke", "--from", "list.csv", "--reason", "leak", "--yes"}
	s.run(command...).ends(1, "choose with --column", "nothing was revoked")
	s.run(append(command, "--column", "run_id")...).ends(0, `the roots are in the column "run_id"`)
	s.are("acknowledged", "run-7")
	s.are("live", "7")
}
