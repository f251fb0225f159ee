package cli_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

func TestNoStopIsReportedThatDidNotHappen(t *testing.T) {
	t.Parallel()
	// No test sends the proxy a request.
	proxy := local.Protected("orders", "http://127.0.0.1:1")
	spec := local.Spec{Colocate: true, Shards: 2, Services: []local.Service{proxy}}
	onShift(t, spec, labelsAsTheyArePrinted, anAddressInAnotherCase, aBlockThatNearlyMatches, listsInFlags,
		aSuspensionWithSharedCarriers, aSuspensionAtAnObservedService, aSuspensionThatHasNotTakenHold)
}

func (s *shift) commits(token, key string, want reason.Reason) {
	s.Helper()
	_, err := s.api.Commit(s.Context(), "payments",
		&apiv1.CommitRequest{Token: token, Key: key, Payload: []byte(`{"to":"a","cents":1}`)})
	s.want(err, want)
}

func (s *shift) block(labels string) *job {
	s.Helper()
	return s.run("revoke", "--label", labels, "--block", "--reason", "left", "--yes")
}

func labelsAsTheyArePrinted(s *shift) {
	s.labelled("both", "owner=ada,team=billing")
	s.labelled("spaced", "owner=bo")
	s.labelled("odd", `dn="CN=cy,OU=eng"`)
	s.run("root", "list").ends(0, "both .*owner=ada,team=billing", `odd .*dn="CN=cy,OU=eng"`)
	for _, slip := range []string{"owner=ada team=billing", "owner=ada;team=billing", "owner==ada", "dn=CN=cy,OU=eng"} {
		s.block(slip).ends(1, "slip")
	}
	for root, labels := range map[string]string{
		"both": "owner=ada,team=billing", "spaced": "owner=bo ", "odd": `dn="CN=cy,OU=eng"`,
	} {
		s.block(labels).ends(0, "1 of 1 acknowledged", "Blocked")
		s.are("acknowledged", root)
		s.run("root", "reauthorize", root, "--after-epoch", "1").ends(1, "FORBIDDEN")
		s.run("unblock", "--label", labels).ends(0)
		s.run("root", "reauthorize", root, "--after-epoch", "1").ends(0)
	}
}

func anAddressInAnotherCase(s *shift) {
	s.labelled("upper", "mail=Di@Example.com")
	s.labelled("lower", "mail=di@example.com")
	s.run("suspend", "--label", "mail=DI@example.com", "--reason", "x").ends(0, "2 of 2 suspended")
	s.block("mail=DI@EXAMPLE.COM").ends(0, "2 of 2 acknowledged")
	s.run("root", "create", "next", "--service", "crm", "--label", "mail=dI@example.com").ends(1, "FORBIDDEN")
	s.run("bundle", "--label", "mail=di@EXAMPLE.com", "--out", "first.zip").ends(0, "2 of 2 quiescent")
	s.run("revocation", "--label", "mail=di@example.com").ends(0, "2 of 2 acknowledged")
}

func aBlockThatNearlyMatches(s *shift) {
	s.labelled("sales", "unit=sales")
	for _, labels := range []string{"unit=Sales", "Unit=sales", "unit=sales,support"} {
		s.block(labels).ends(1, "stop nothing", "sales/1 has unit=sales")
	}
	s.block("unit=legal").ends(0, "No root", "Blocked unit=legal")
}

func listsInFlags(s *shift) {
	s.run("provider", "set", "corp", "--issuer", "https://login.test ", "--audience", "a, b",
		"--keys-url", "http://127.0.0.1:1/keys", "--email-label", "owner ", "--event", "urn:a, urn:b").ends(0)
	s.run("provider", "list", "--json").ends(0,
		`"issuer":"https://login.test"`, `\["a","b"\]`, `\["urn:a","urn:b"\]`, `"emailLabel":"owner"`)
	s.run("provider", "remove", "corp").ends(0)
	jobs := []string{"service", "set", "orders", "--job-url", "Location", "--job-field", "state", "--job-committed"}
	s.run(append(jobs, "succeeded, in part", "--json")...).ends(0, `\["succeeded","in part"\]`)
	s.run(append(jobs, "succeeded;partial")...).ends(1, "several values")
	s.run("root", "create", "two", "--service", "payments, crm").ends(0)
	s.run("suspend", "--issuer", "a,b", "--reason", "x").ends(1, "one value")
}

func aSuspensionWithSharedCarriers(s *shift) {
	token := localtest.Carrier(s, s.api, "birth", "payments")
	s.roots("holder")
	s.rebind("holder", "birth/1/1")
	suspend := func(args ...string) *job { return s.run(append([]string{"suspend", "--reason", "x"}, args...)...) }

	suspend(token).ends(1, "1 shared carrier not stopped", "token of birth/1/1 still acts under holder/1")
	s.commits(token, "a", "")
	suspend("birth").ends(0, `\(birth/1/1\) still acts under holder/1`, "revoke --dry-run --epoch 1 holder")
	suspend("birth", "--json").ends(0, `"suspensions":\[\{`, `"root":"holder","epoch":1,"state":"live"`)
	s.run("root", "show", "birth").ends(0, "still acts under holder/1")

	if both := suspend(token, "holder"); both.ends(0, "2 of 2 suspended\\.") != "" && both.lacks("still acts") == nil {
		s.Fatal("a carrier whose roots are all suspended is said to act")
	}
	s.commits(token, "b", reason.Suspended)
	s.run("resume", "birth").ends(0)
	suspend("holder").ends(0, `\(birth/1/1\) still acts under birth/1`)
	s.commits(token, "c", "")

	revoke := []string{"revoke", token, "--reason", "x", "--yes"}
	s.run(revoke...).ends(1, "token of birth/1/1 acts again once holder/1 is resumed")
	s.run("revoke", "holder", "--reason", "x", "--yes").ends(0)
	s.run(revoke...).ends(0, "rebound to holder/1, where it is revoked too")
}

func aSuspensionAtAnObservedService(s *shift) {
	localtest.Carrier(s, s.api, "watched", "orders")
	s.run("service", "observe", "orders", "on").ends(0)
	s.run("suspend", "watched", "--reason", "x").ends(0, "watched/1: not fully fenced.* at orders")
	done, err := s.api.Suspend(s.Context(), &apiv1.SuspendRequest{Roots: []*apiv1.RootEpoch{{Root: "watched"}}})
	if err != nil || len(done.Revocations[0].Observed) != 1 {
		s.Fatalf("the API answers %v (%v)", done, err)
	}
}

func aSuspensionThatHasNotTakenHold(s *shift) {
	permit := s.permit("busy")
	const pending = "busy/1: suspended, with 1 call that may still land"
	s.run("suspend", "busy", "--reason", "x", "--wait", "1s").ends(3, "0 of 1 suspended", pending, "permit settle")
	s.run("revocation", "busy").ends(3, pending)
	s.run("root", "show", "busy").ends(0, "suspended, with 1 call that may still land")
	s.run("permit", "settle", permit, "--outcome", "committed", "--as-holder").ends(0)
	s.run("revocation", "busy").ends(3, "1 of 1 suspended")
}

func TestReportsOnArchivedRoots(t *testing.T) {
	t.Parallel()
	store := t.TempDir() + "/archive"
	onShift(t, local.Spec{Colocate: true, Shards: 1, Archive: store, ArchiveAfter: time.Second},
		anArchivedRootsSurvivor, func(s *shift) { aStoreThatIsDown(s, store) })
}

// awaitArchived needs a root that stays live, since an answer about archived roots alone is not brief.
func (s *shift) awaitArchived(root, live string) {
	s.Helper()
	localtest.Eventually(s, func() error {
		request := &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{{Root: root}, {Root: live}}, DryRun: true}
		states, err := s.api.Revoke(s.Context(), request)
		if err == nil && !states.Revocations[0].Brief {
			return errors.New("it is not archived yet")
		}
		return err
	})
}

func anArchivedRootsSurvivor(s *shift) {
	s.roots("lender", "borrower")
	s.rebind("borrower", "lender/1/1")
	s.run("revoke", "borrower", "--reason", "done", "--yes").ends(0)
	s.awaitArchived("borrower", "lender")
	s.run("revocation", "borrower").ends(0, "rebound to lender/1, so this revoke does not stop it")
	s.run("revoke", "lender", "--reason", "done", "--yes").ends(0)
	s.run("revocation", "borrower").ends(0, "rebound to lender/1, where it is revoked too")
}

func (s *shift) loseStore(store string) {
	s.Helper()
	// A node may make the directory again in between.
	localtest.Eventually(s, func() error { return errors.Join(os.RemoveAll(store), os.WriteFile(store, nil, 0o600)) })
}

func aStoreThatIsDown(s *shift, store string) {
	s.roots("archived")
	token := localtest.Carrier(s, s.api, "live", "payments")
	s.run("revoke", "archived", "--reason", "done", "--yes").ends(0)
	s.awaitArchived("archived", "live")
	s.loseStore(store)
	s.run("suspend", "archived", "live", "--reason", "x").ends(0, "live/1 is suspended", "archived/1 was revoked")
	s.commits(token, "a", reason.Suspended)
	s.run("revocation", "archived", "live").ends(3, "1 of 2 suspended, 1 revoked")
	s.run("resume", "archived", "live").ends(0, "live/1 is live")
	s.commits(token, "a", "")
}
