package cli_test

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

func TestAnAnswerIsTrueOfWhatHappened(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Colocate: true, Shards: 2}, aResumeThatEndsOnlySome, aResumeRepeatedAfterARevoke,
		retriesOfCallsThatMatchedNothing, anAccentInTheOtherForm, aBlockAfterTheSameRevoke, incidentsSinceYearOne,
		anUnblockRepeatedAfterAnotherSpelling, anAddressWithADottedCapital, anUnblockWithTheIDOfABlock,
		aNameInTheOtherForm, anUnblockBesideABlockOfBothForms, anotherClustersCertificateInTheFolder, anUnsetVariable,
		anotherClustersCertificateBesideAPendingEpoch)
}

func (s *shift) resume(request *apiv1.ResumeRequest, want reason.Reason) {
	s.Helper()
	_, err := s.api.Resume(s.Context(), request)
	s.want(err, want)
}

func aResumeThatEndsOnlySome(s *shift) {
	s.labelled("ours", "team=r")
	s.labelled("theirs too", "team=r")
	s.run("suspend", "--label", "team=r", "--reason", "x").ends(0)
	s.run("suspend", "theirs too", "--reason", "x", "--key", s.keyFor("revoker")).ends(0)
	labels := map[string]string{"team": "r"}
	s.resume(&apiv1.ResumeRequest{Labels: labels}, reason.Overruled)
	s.run("root", "show", "ours").ends(0, "state +live")
	s.resume(&apiv1.ResumeRequest{Labels: labels}, reason.Invalid)
}

func aResumeRepeatedAfterARevoke(s *shift) {
	s.roots("resumed", "never resumed")
	s.run("suspend", "resumed", "never resumed", "--reason", "x").ends(0)
	epoch := func(root string) []*apiv1.RootEpoch { return []*apiv1.RootEpoch{{Root: root, Epoch: 1}} }
	request := &apiv1.ResumeRequest{Roots: epoch("resumed")}
	s.resume(request, "")
	s.revoke("resumed", "never resumed").ends(0)
	s.resume(request, reason.Overruled)
	s.resume(&apiv1.ResumeRequest{Roots: epoch("resumed"), Suspension: 1}, reason.Overruled)
	s.resume(&apiv1.ResumeRequest{Roots: epoch("resumed")}, reason.Revoked)
	s.resume(&apiv1.ResumeRequest{Roots: epoch("never resumed"), Suspension: 1}, reason.Revoked)
}

func retriesOfCallsThatMatchedNothing(s *shift) {
	labels := map[string]string{"user": "eve"}
	revoke, suspend := &apiv1.RevokeRequest{Labels: labels}, &apiv1.SuspendRequest{Labels: labels}
	resume, unblock := &apiv1.ResumeRequest{Labels: labels}, &apiv1.UnblockRequest{Labels: labels}
	sendAll := func() {
		_, err := s.api.Revoke(s.Context(), revoke)
		s.want(err, reason.NotFound)
		_, err = s.api.Suspend(s.Context(), suspend)
		s.want(err, reason.NotFound)
		s.resume(resume, reason.NotFound)
		_, err = s.api.Unblock(s.Context(), unblock)
		s.want(err, reason.NotFound)
	}
	sendAll()
	s.labelled("eve's", "user=eve")
	s.run("suspend", "eve's", "--reason", "x").ends(0)
	sendAll()
	s.run("root", "show", "eve's").ends(0, "state +suspended")
	s.block("user=eve").ends(0)
	sendAll()
	s.run("blocks").ends(0, "user=eve")
}

func anAccentInTheOtherForm(s *shift) {
	const composed, combining = "user=zo\u00e9", "user=zoe\u0301"
	s.labelled("composed", composed)
	s.labelled("combining", combining)
	s.block(combining).ends(0, "2 of 2 acknowledged")
	for _, label := range []string{composed, combining} {
		s.run("root", "create", "next", "--service", "crm", "--label", label).ends(1, "FORBIDDEN")
		s.run("revocation", "--label", label).ends(0, "2 of 2 acknowledged")
	}
	s.run("unblock", "--label", composed).ends(0)
	s.labelled("next", combining)
	s.block("user=ZO\u00c9").ends(1, "stop nothing")
}

func aNameInTheOtherForm(s *shift) {
	const composed, combining = "\u00e9quipe=a", "e\u0301quipe=a"
	s.labelled("composed name", composed)
	s.labelled("combining name", combining)
	s.labelled("both names", "\u00e9quipe=b,"+combining)
	s.block(composed).ends(0, "3 of 3 acknowledged")
	for _, label := range []string{composed, combining} {
		// The two forms stand on either side of the other name.
		s.run("root", "create", "next name", "--service", "crm", "--label", "f=g,"+label).ends(1, "FORBIDDEN")
		s.run("revocation", "--label", label).ends(0, "3 of 3 acknowledged")
	}
	s.run("unblock", "--label", combining).ends(0)
	s.labelled("next name", composed)
}

func anUnblockBesideABlockOfBothForms(s *shift) {
	const narrow = "\u00e9tage=1,wing=a"
	s.block("\u00e9tage=1,e\u0301tage=1").ends(0)
	s.block(narrow).ends(0)
	s.run("unblock", "--label", narrow).ends(0, "still refused")
	s.run("root", "create", "upstairs", "--service", "crm", "--label", "\u00e9tage=1").ends(1, "FORBIDDEN")
}

func anotherClustersCertificateInTheFolder(s *shift) {
	other := localtest.Start(s.T, local.Spec{
		Binary: s.binary, Colocate: true, Shards: 1, Services: []local.Service{local.StandIn("crm")},
	})
	s.run("root", "create", "namesake", "--service", "crm", "--cluster", other.Path).ends(0)
	s.revoke("namesake", "--out", "out", "--cluster", other.Path).ends(0)
	file := filepath.Join("out", filepath.Base(s.files("out/*.dsse.json", 1)[0]))
	final := s.read(file)
	s.write(strings.Replace(file, ".dsse.", ".provisional.", 1), "what else it had")
	s.roots("namesake")
	s.revoke("namesake", "--out", "out").ends(0, "is kept as")
	s.run("certificate", "namesake", "--out", "out").ends(0)
	s.verify(s.files("out/*.dsse.json", 1)[0]).ends(0)
	var kept []string
	for _, path := range s.files("out/*.kept-*.json", 2) {
		kept = append(kept, s.read(filepath.Join("out", filepath.Base(path))))
	}
	if !slices.Contains(kept, final) || !slices.Contains(kept, "what else it had") {
		s.Errorf("it kept %q", kept)
	}
}

func anotherClustersCertificateBesideAPendingEpoch(s *shift) {
	other := localtest.Start(s.T, local.Spec{
		Binary: s.binary, Colocate: true, Shards: 1, Services: []local.Service{local.StandIn("crm")},
	})
	s.run("root", "create", "twin", "--service", "crm", "--cluster", other.Path).ends(0)
	s.revoke("twin", "--out", "out", "--cluster", other.Path).ends(0)
	final := s.read(filepath.Join("out", filepath.Base(s.files("out/*.dsse.json", 1)[0])))
	s.permit("twin") // It keeps the epoch pending.
	s.revoke("twin", "--wait", "0s").ends(3)
	s.run("certificate", "twin", "--out", "out").ends(3)
	s.files("out/*.provisional.json", 1)
	s.files("out/*.dsse.json", 0)
	if kept := s.read(filepath.Join("out", filepath.Base(s.files("out/*.kept-*.json", 1)[0]))); kept != final {
		s.Errorf("it kept %q", kept)
	}
}

func anUnsetVariable(s *shift) {
	s.roots("unset")
	for _, flag := range []string{"--out", "--cluster", "--key", "--trust"} {
		s.revoke("unset", flag, "").ends(1, flag+" is empty")
	}
	s.are("live", "unset")
	s.revoke("unset", "--out", "out").ends(0)
	s.verify(s.files("out/*.dsse.json", 1)[0], "--ledger", "").ends(1, "not empty")
}

func aBlockAfterTheSameRevoke(s *shift) {
	s.labelled("run-1", "user=fay")
	s.revoke("--label", "user=fay", "--out", "out").ends(0)
	s.labelled("run-2", "user=fay")
	again := s.revoke("--label", "user=fay", "--out", "out", "--block")
	if again.ends(0, "run-2 +1 +live", "2 of 2 acknowledged"); again.lacks("Left live") == nil {
		s.Fatalf("it calls a revoked root live:\n%s", &again.stdout)
	}
}

func incidentsSinceYearOne(s *shift) {
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	page, err := s.api.ListIncidents(ctx, &apiv1.ListIncidentsRequest{SinceMs: time.Time{}.UnixMilli()})
	if err != nil || page.More {
		s.Fatalf("got %v (%v), want one whole page", page, err)
	}
}

func anUnblockRepeatedAfterAnotherSpelling(s *shift) {
	s.block("owner=gus@example.com").ends(0)
	s.run("unblock", "--label", "owner=gus@example.com").ends(0)
	request := &apiv1.UnblockRequest{Labels: map[string]string{"owner": "gus@example.com"}}
	_, err := s.api.Unblock(s.Context(), request)
	s.must(err)
	s.block("owner=Gus@example.com").ends(0)
	if again, err := s.api.Unblock(s.Context(), request); err != nil || len(again.Remaining) != 1 {
		s.Fatalf("the repeat got %v (%v), want the later block to remain", again, err)
	}
}

func anUnblockWithTheIDOfABlock(s *shift) {
	labels := map[string]string{"owner": "hal@example.com"}
	_, err := s.api.Revoke(s.Context(), &apiv1.RevokeRequest{Labels: labels, Block: true, RequestId: "hal"})
	s.must(err)
	s.block("owner=Hal@example.com").ends(0)
	_, err = s.api.Unblock(s.Context(), &apiv1.UnblockRequest{Labels: labels, RequestId: "hal"})
	s.want(err, reason.KeyReused)
	s.run("blocks").ends(0, "owner=Hal@", "owner=hal@")
}

func anAddressWithADottedCapital(s *shift) {
	s.labelled("dotted", "owner=\u0130pek@example.com")
	s.block("owner=I\u0307pek@example.com").ends(0, "1 of 1 acknowledged")
	s.labelled("city", "city=\u0130zmir")
	s.block("city=i\u0307zmir").ends(1, "stop nothing")
}
