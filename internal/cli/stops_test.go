package cli_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

func TestStoppingAndFinishingCarriers(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Shards: 2, Colocate: true, ManifestLimit: 10},
		aStop, aStopOfASharedCarrier, aStopThatWaits, aLimitedStop, aStopInItsRootsIncident, aRootNearItsLimit,
		aStopInParts, aStopWithAForcedPart, aPartBesideAnEarlierRevoke, aStopWithNoPart)
}

var stopID = regexp.MustCompile(`stop-[0-9a-f]{12}`)

func (s *shift) child(parent, name string) string {
	s.Helper()
	return s.run("spawn", name, "--service", "payments,crm", "--token", parent).ends(0)
}

func (s *shift) stop(carrier string, more ...string) *job {
	return s.run(append([]string{"revoke", "--carrier", carrier, "--reason", "it loops", "--yes"}, more...)...)
}

func aStop(s *shift) {
	root := s.labelled("team", "a=b")
	s.labelled("heir", "a=c")
	looper := s.child(root, "looper")
	helper, spared, sibling := s.child(looper, "helper"), s.child(looper, "spared"), s.child(root, "sibling")
	s.rebind("heir", "team/1/3")
	s.pay(helper, "before")
	s.pay(sibling, "one", "two")
	s.run("finish", "--token", sibling).ends(0, "team/1/4 has finished")
	s.run("finish", "--token", root).ends(1, "root's own token")

	s.stop("team/1/9").ends(1, "there is no carrier", "nothing was revoked")
	s.stop("team").ends(1, "not a carrier's id")
	s.stop("team/1/1", "heir").ends(1, "leave out roots")
	s.stop("team/1/1", "--carrier", "team/1/4").ends(1, "give one carrier")
	s.stop("team/1/1", "--dry-run").ends(0, `looper \(team/1/1\) and 2 descendants under team/1: live`)
	s.pay(looper, "after a dry run")

	id := stopID.FindString(s.stop("team/1/1", "--out", "out").ends(0,
		"1 of 1 acknowledged", "stops only looper", "spared .* was rebound to heir/1", "1 final certificate"))
	s.commits(looper, "late", reason.Revoked)
	s.commits(helper, "late", reason.Revoked)
	s.pay(helper, "before")
	s.pay(sibling, "late")
	s.pay(spared, "late")
	s.run("spawn", "new", "--service", "crm", "--token", looper).ends(1, "REVOKED")
	s.run("spawn", "spared", "--service", "payments,crm", "--token", looper).ends(1, "REVOKED")
	s.run("rebind", "team/1/2", "--to-root", "heir", "--to-epoch", "1").ends(1, "REVOKED")
	s.run("finish", "--token", helper).ends(0)
	s.stop("team/1/1").ends(0, id)

	s.run("root", "reauthorize", id, "--after-epoch", "1").ends(1, "is the stop of a carrier")
	_, err := s.api.Suspend(s.Context(), &apiv1.SuspendRequest{Roots: []*apiv1.RootEpoch{{Root: id, Epoch: 1}}})
	s.want(err, reason.Invalid)
	s.run("rebind", "team/1/3", "--to-root", id, "--to-epoch", "1").ends(1, "is the stop of a carrier")
	if list := s.run("root", "list", "--label", "a=b").ends(0, "team +1 +live"); strings.Contains(list, id) {
		s.Fatalf("a stop is listed as a root:\n%s", list)
	}
	s.run("root", "tree", "team").ends(0, `helper \[revoked: `+id, `sibling \[finished\]`)
	s.run("audit").ends(0, "stop +team/1/1 +under team/1, as "+id)
	s.write("rows", s.run("ledger", "export", id).ends(0))
	s.verify(s.files("out/*.dsse.json", 1)[0], "--ledger", "rows").ends(0,
		"stop +"+id+", of carrier team/1/1", "does NOT cover", "digests: 2\n")
	s.run("bundle", "--incident-id", s.incidentID("it loops"), "--out", "bundle.zip").ends(0)
	s.verify("bundle.zip").ends(0, "1 of 1 quiescent")

	s.run("revoke", "team", "--reason", "over", "--yes").ends(0)
	s.run("certificate", "team").ends(0, "1 had finished", "helper .*accepted-before-cut, 1 effect, stopped earlier",
		"sibling .*accepted-before-cut, 3 effects, finished earlier")
	s.stop("team/1/4").ends(0, "All of team/1 is revoked already")
}

func aStopOfASharedCarrier(s *shift) {
	mover := s.child(s.labelled("first", "a=d"), "mover")
	s.labelled("second", "a=d")
	s.rebind("second", "first/1/1")
	child := s.child(mover, "child")
	s.stop("first/1/1", "--out", "both").ends(0, `2 of 2 acknowledged\.`, "Carriers: 3 rejected")
	s.commits(child, "late", reason.Revoked)
	s.commits(mover, "late", reason.Revoked)
	s.are("live", "first", "second")
}

func aStopThatWaits(s *shift) {
	root := s.labelled("calling", "a=e")
	own, siblings := s.admit(s.child(root, "caller"), "k"), s.admit(s.child(root, "sibling"), "k")
	id := stopID.FindString(s.stop("calling/1/1", "--wait", "0s").ends(3, "not acknowledged"))
	s.run("root", "list", "--state", "cut,fenced").ends(0, id)
	s.persist(0, own.AttemptId, "permit", "list", "--due")
	s.run("permit", "list", "--root", id).ends(1, `under the root "calling"`)
	due, err := s.api.ListPermits(s.Context(), &apiv1.ListPermitsRequest{Root: "calling"})
	if s.must(err); len(due.Permits) != 2 || !due.Permits[0].Fenced || due.Permits[1].Fenced {
		s.Fatalf("the permits are %v, and %s should be live", due.Permits, siblings.AttemptId)
	}
	s.run("permit", "abandon", own.Permit, "--note", "nobody knows", "--yes").ends(0)
	s.stop("calling/1/1").ends(3, "1 forced")
	s.run("permit", "settle", siblings.Permit, "--outcome", "failed", "--as-holder").ends(0)
}

func aLimitedStop(s *shift) {
	issuer, _ := s.newKey("shop", "issuer")
	revoker, _ := s.newKey("shop-guard", "revoker:shop")
	root := s.run("root", "create", "own", "--service", "payments,crm", "--key", issuer).ends(0)
	s.child(root, "stays")
	lent, foreign := s.child(root, "lent"), s.child(s.labelled("foreign", "a=f"), "other")
	s.rebind("foreign", "own/1/2")
	s.stop("own/1/1", "--key", issuer).ends(1, "FORBIDDEN")
	s.stop("foreign/1/1", "--key", revoker).ends(1, "FORBIDDEN")
	s.stop("own/1/2", "--key", revoker).ends(1, "FORBIDDEN")
	s.pay(lent, "k")
	s.pay(foreign, "k")
	s.stop("own/1/1", "--key", revoker, "--out", "limited").ends(0, "1 final certificate")
}

func aStopInItsRootsIncident(s *shift) {
	root := s.labelled("both", "a=h")
	child := s.child(root, "child")
	s.pay(child, "k")
	s.pay(s.child(root, "sibling"), "k")
	s.pay(s.child(child, "grandchild"), "k")
	s.run("permit", "settle", s.admit(child, "lost").Permit,
		"--outcome", "unknown", "--upstream-finished", "--note", "it timed out").ends(0)
	export := []string{"ledger", "export"}
	for _, carrier := range []string{"both/1/3", "both/1/1"} {
		said := s.run("revoke", "--carrier", carrier, "--reason", "it spreads", "--yes").ends(0)
		export = append(export, stopID.FindString(said))
	}
	if rows := s.run(export...).ends(0); strings.Count(rows, `"id"`) != 3 {
		s.Errorf("three effects were exported as:\n%s", rows)
	}
	s.run("revoke", "both", "--reason", "it spreads", "--yes").ends(0)
	incident := "--incident-id=" + s.incidentID("it spreads")
	if said := s.amend("committed", incident, "--json", "--yes").ends(0); strings.Count(said, `"lost"`) != 1 {
		s.Errorf("one effect was amended as:\n%s", said)
	}
	s.run("bundle", incident, "--out", "bundle.zip").ends(0)
	s.write("rows", s.run("ledger", "export", incident).ends(0))
	s.verify("bundle.zip", "--ledger", "rows").ends(0, "3 of 3 quiescent")
	s.run("root", "reauthorize", incident, "--yes").ends(0, "both +2")
}

var oneNearlyFull = regexp.MustCompile(`\nrootfence_nearly_full_roots\S* 1\n`)

func aRootNearItsLimit(s *shift) {
	root := s.labelled("crowded", "a=g")
	for i := range 8 {
		s.child(root, fmt.Sprint("job-", i))
	}
	localtest.Eventually(s.T, func() error {
		status := s.run("status")
		if err := errors.Join(status.Wait(), status.lacks("limit of carriers, such as crowded/1")); err != nil {
			return err
		}
		for _, node := range s.cluster.File.Nodes {
			reply, err := http.Get(node.URL + "/metrics")
			s.must(err)
			metrics, err := io.ReadAll(reply.Body)
			if s.must(errors.Join(err, reply.Body.Close())); oneNearlyFull.Match(metrics) {
				return nil
			}
		}
		return errors.New("no node's metrics count the root")
	})
}

func TestAStopIsArchivedCheckedAndRestored(t *testing.T) {
	spec := payments()
	spec.ArchiveAfter = 100 * time.Millisecond
	s := startSite(t, spec)
	s.pay("gone", "payments", 2)
	id := stopID.FindString(s.exits(0, "revoke --carrier gone/1/1 --reason loops --yes"))
	envelope := s.Envelope(id)
	s.Acknowledge("gone")
	s.d.await("2 with their whole ledger", "archive", "check", "archive", "--trust", "trust.json")
	s.lose()

	s.exits(0, "archive check archive --trust trust.json", "is sound")
	s.restore(s.trust)
	s.exports(id, 0, 2)
	if s.Envelope(id) != envelope {
		t.Error("the certificate has changed its bytes")
	}
}
