package cli_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/archivestory"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

// awaitLeft goes by a dry run, which shows an epoch that has left the nodes as brief beside one that has not.
func (s *lostSite) awaitLeft(root string) {
	s.Root("beside-"+root, 1, "payments")
	s.Until("it has left", func() bool {
		request := fleet.Revocation(root, "beside-"+root)
		request.DryRun = true
		return slices.ContainsFunc(must.Get(s.Client.Revoke(s.Ctx, request)).Revocations, (*apiv1.Revocation).GetBrief)
	})
}

func TestAnOlderPointIsNotTakenForWantOfANewerTrustFile(t *testing.T) {
	s := startSite(t, payments())
	s.describeNext(paymentsOnly)
	s.awaitPoint()
	for _, step := range []string{"add", "use"} {
		s.exits(0, "rotate signing "+step)
		s.restart()
	}
	s.awaitPoint()
	s.lose()

	refusal := s.exits(1, initNext+"next --older-point", "nothing was restored", "is whole", "--follow-keys")
	s.Must(os.CopyFS(filepath.Join(s.d.dir, "copy"), os.DirFS(s.archive)))
	if printed := s.exits(0, initFromCopy+" --older-point --follow-keys"); strings.Contains(printed, "left out") {
		t.Error(printed)
	}
	// This is the way out for a key that has leaked.
	for _, point := range s.objects("_points") {
		_, last, _ := strings.Cut(strings.TrimSpace(refusal), "points after ")
		if last, _, _ = strings.Cut(last, " "); point > filepath.Join(s.archive, last) {
			s.Must(os.Remove(point))
		}
	}
	s.exits(0, initNext+"older --older-point", "Restored from")
}

func TestARootWhoseRevokeWasPendingKeepsItsIncidentInARestore(t *testing.T) {
	s := startSite(t, local.Spec{Colocate: true, Services: []local.Service{{Name: "crm", External: true}}})
	s.Root("untouched", 1, "crm")
	must.Get(s.Client.Sink("crm", client.Options{}).Admit(s.Ctx, &apiv1.AdmitRequest{
		Token: s.Root("stuck", 1, "crm")[0].Token, Key: "k", Holder: "h", PayloadDigest: make([]byte, 32),
	}))
	request := fleet.Revocation("stuck")
	request.Reason, request.WaitMs = "a-leak", new(uint32(100))
	if _, err := s.Client.Revoke(s.Ctx, request); reason.Of(err) != reason.Pending {
		t.Fatalf("the revoke got %v", err)
	}
	s.exits(0, "incident list --contains stuck", "a-leak")
	s.awaitPoint()
	s.lose()

	s.restore(s.trust)
	s.exits(0, "incident list", "a-leak")
	s.exits(0, "incident list --contains stuck", "a-leak")
	if listed := s.exits(0, "incident list --contains untouched"); strings.Contains(listed, "a-leak") {
		t.Error(listed)
	}
}

func TestACheckTellsALaterLossFromOneThatWasAccepted(t *testing.T) {
	spec := payments()
	spec.ArchiveAfter = 100 * time.Millisecond
	s := startSite(t, spec)
	s.awaitPoint()
	s.lose()
	s.spec = local.Spec{
		Dir: t.TempDir(), RestoreFrom: s.archive, RestoreTrust: s.trust,
		Archive: s.archive, ArchiveAfter: spec.ArchiveAfter,
	}
	s.start()
	s.spec.RestoreFrom, s.spec.RestoreTrust = "", ""
	check := "archive check archive --trust " + s.Cluster.File.TrustFile
	accept := "archive set archive --after 100ms --accept-loss --dir " + s.spec.Dir
	end := func(root string) {
		s.pay(root, "payments", 2)
		s.Acknowledge(root)
		s.awaitPoint()
		s.d.await("1 with their whole ledger", strings.Fields(check)...)
	}
	end("gone")
	s.awaitLeft("gone")
	s.Must(s.Cluster.Stop())
	s.Must(os.RemoveAll(s.archive))
	s.exits(0, accept, "run this command again")
	s.start()
	s.awaitPoint()
	s.exits(3, check, "gone/1", "--accept-loss")
	s.exits(0, accept, "Gave up")
	s.exits(0, check, "given up:", "is sound")

	before := len(s.objects("packs"))
	end("later")
	s.awaitLeft("later")
	s.lose()
	s.exits(0, check, "given up:", "is sound")
	packs := s.objects("packs")
	if len(packs) == before {
		t.Fatal("no pack was added")
	}
	for _, pack := range packs {
		s.Must(os.Remove(pack))
	}
	if listed := s.exits(3, check, "later/1"); strings.Contains(listed, "gone/1") {
		t.Error(listed)
	}

	record := filepath.Join(s.archive, "generation-2", "accepted-loss.json")
	edited := bytes.Replace(must.Get(os.ReadFile(record)), []byte("packs/"), []byte("pecks/"), 1)
	s.Must(os.WriteFile(record, edited, 0o600))
	s.exits(3, check, "accepted-loss.json", "gone/1")
}

// No restore can have what was confirmed while the store was out of reach. See journal/restore-lacks-last-seconds.md.
func TestARestoreOwnsUpToWhatWasConfirmedAfterTheLastUpload(t *testing.T) {
	s := startSite(t, payments())
	carrier := s.Root("run", 1, "payments")[0]
	s.Commit("payments", archivestory.Deposit(carrier, "archived"))
	s.awaitPoint()
	s.Must(os.Rename(s.archive, s.archive+".away"))
	s.archive += ".away"
	lastMs := time.Now().UnixMilli()
	s.Commit("payments", archivestory.Deposit(carrier, "last"))
	s.Acknowledge("run")
	s.lose()

	s.restore(s.trust)
	if known := s.Cluster.Restored.KnownUntilMs(); known > lastMs {
		t.Errorf("the restore claims the history until %d, and lacks a payment after %d", known, lastMs)
	}
	s.exports("run", 3, 1, "was live when its cluster was lost")
	if c := s.Certificate("run"); c.Incomplete == nil || !c.Forced {
		t.Errorf("the certificate passes for whole: %+v", c)
	}
	_, err := s.SettledAt(s.Nodes("payments")[0], "payments", archivestory.Deposit(carrier, "last"))
	s.Want(err, reason.Unauthenticated) // The revoke still holds, and the payment is not made twice.
}
