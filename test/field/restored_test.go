package field

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/generations"
	"github.com/rootfence/rootfence/test/archivestory"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

func admitBill(s *archivestory.Story, carrier *apiv1.SpawnedCarrier, key string) (permit string) {
	digest := sha256.Sum256(nil)
	return must.Get(s.Client.Sink("billing", client.Options{}).Admit(s.Ctx,
		&apiv1.AdmitRequest{Token: carrier.Token, Key: key, PayloadDigest: digest[:], Holder: "holder"})).Permit
}

func settleBill(s *archivestory.Story, permit, outcome string) {
	_, err := s.Client.Sink("billing", client.Options{}).Settle(s.Ctx,
		&apiv1.SettleRequest{Permit: permit, Outcome: outcome, UpstreamFinished: outcome == "unknown"})
	s.Must(err)
}

func awaitKnown(s *archivestory.Story) {
	now := time.Now().UnixMilli()
	s.Until("the archive knows this moment", func() bool { return s.Check().KnownUntilMs > now })
}

// loseAndRestore leaves the story with the next generation.
func loseAndRestore(s *archivestory.Story) {
	awaitKnown(s)
	loseAndRestoreAtOnce(s)
}

func loseAndRestoreAtOnce(s *archivestory.Story) {
	trust := s.Cluster.File.TrustFile
	s.Must(s.Cluster.Stop())
	location := s.Spec.Archive
	s.Spec = local.Spec{Dir: s.TempDir(), RestoreFrom: location, RestoreTrust: trust}
	s.Fleet = fleet.Start(s.T, s.Spec)
	s.Spec.Archive = location
}

func rowsOf(s *archivestory.Story, root string, epoch uint32) (rows []*apiv1.Receipt) {
	for row, err := range s.Client.Acceptances(s.Ctx, &apiv1.RootEpoch{Root: root, Epoch: epoch}) {
		s.Must(err)
		rows = append(rows, row)
	}
	return rows
}

func TestARestoreHasARowForEachPermitThatWasOpenAndRepeatsNoID(t *testing.T) {
	t.Parallel()
	s := archivestory.Begin(t, t.TempDir())
	s.Restart()
	idle := s.Root("idle", 1, "billing")[0]
	want := map[string][]string{"live": {"closed committed", "one committed", "open abandoned"}}
	for n := range 1200 { // More than a page.
		admitBill(s, idle, fmt.Sprint("open", n))
		want["idle"] = append(want["idle"], fmt.Sprint("open", n, " abandoned"))
	}
	admitBill(s, s.Live, "open")
	closed, failed := admitBill(s, s.Live, "closed"), admitBill(s, s.Live, "failed")
	awaitKnown(s)
	settleBill(s, closed, "committed")
	settleBill(s, failed, "failed")

	ids := map[string]bool{}
	for epoch := uint32(1); epoch <= 2; epoch++ {
		loseAndRestore(s)
		grant := must.Get(s.Client.Reauthorize(s.Ctx, &apiv1.ReauthorizeRequest{Root: "live", AfterEpoch: epoch}))
		specs := []*apiv1.CarrierSpec{{Name: "heir", Kind: "task", Services: []string{"payments"}}}
		heir := must.Get(s.Client.Spawn(s.Ctx, &apiv1.SpawnRequest{Token: grant.Token, Carriers: specs})).Carriers[0]
		for root, rows := range want {
			var got []string
			for _, row := range rowsOf(s, root, 1) {
				got, ids[row.Id] = append(got, row.Key+" "+row.Outcome), true
			}
			if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(rows))) {
				t.Fatalf("after restore %d, %s has %d rows: %.200s", epoch, root, len(got), fmt.Sprint(got))
			}
		}
		for _, key := range []string{"one", "two", "three"} {
			id := s.Commit("payments", archivestory.Deposit(heir, key)).Receipt.Id
			if ids[id] {
				t.Errorf("restore %d gives the id %s again", epoch, id)
			}
			ids[id] = true
		}
	}
}

func TestAnAmendmentUnderALiveRootReachesTheArchiveUnasked(t *testing.T) {
	t.Parallel()
	s := archivestory.Begin(t, t.TempDir())
	s.Restart()
	settleBill(s, admitBill(s, s.Small, "bill"), "unknown")
	_, err := s.Client.AmendOutcome(s.Ctx, &apiv1.AmendOutcomeRequest{
		Service: "billing", Carrier: s.Small.Id, Key: "bill", Outcome: "failed", Note: "it is not in their log",
	})
	s.Must(err)
	_, err = s.Client.Revoke(s.Ctx, fleet.Revocation("small"))
	s.Must(err)
	s.AwaitArchived(1)
	loseAndRestore(s)
	if got := s.Certificate("small"); got.Revision != 1 {
		t.Errorf("the restored certificate is revision %d", got.Revision)
	}
	page := must.Get(s.Client.ListAcceptances(s.Ctx, &apiv1.ListAcceptancesRequest{Root: "small", Epoch: 1}))
	if len(page.Amended) != 1 {
		t.Errorf("the amended rows are %q", page.Amended)
	}
	_, err = s.Client.AmendOutcome(s.Ctx, &apiv1.AmendOutcomeRequest{
		Service: "billing", Carrier: s.Small.Id, Key: "bill", Outcome: "failed", Note: "once more",
	})
	if err == nil || !strings.Contains(err.Error(), "was restored") {
		t.Errorf("an amendment after the restore got %v", err)
	}
}

// The cluster is lost as soon as it has copied a certificate, which may be before an amendment's revision is due.
func TestARestoredCertificateHasTheAmendmentsFromBeforeTheKnownTime(t *testing.T) {
	t.Parallel()
	s := archivestory.Begin(t, t.TempDir())
	var roots []string
	for n := range 40 {
		root := fmt.Sprint("run", n)
		job := s.Root(root, 1, "billing")[0]
		settleBill(s, admitBill(s, job, root), "unknown")
		must.Get(s.Client.AmendOutcome(s.Ctx, &apiv1.AmendOutcomeRequest{
			Service: "billing", Carrier: job.Id, Key: root, Outcome: "committed", Note: "it is there",
		}))
		roots = append(roots, root)
	}
	awaitKnown(s)
	next := roots
	s.Until("a restore point has a certificate", func() bool {
		if len(next) > 0 {
			s.Acknowledge(next[0])
			next = next[1:]
		}
		return s.Check().Certificates > 0
	})
	loseAndRestoreAtOnce(s)
	whole := 0
	for _, root := range roots {
		if got := s.Certificate(root); got.Incomplete == nil {
			if whole++; len(got.Amendments) != 1 {
				t.Errorf("the certificate of %s is whole, and has the amendments %v", root, got.Amendments)
			}
		}
	}
	if whole == 0 {
		t.Error("the restore has no whole certificate")
	}
}

// Only the first amendment in a while gets a revision for the sake of lists, and the node may not live to its tick.
func TestAConfirmedAmendmentOfACopiedCertificateIsOwedToTheArchive(t *testing.T) {
	t.Parallel()
	s := archivestory.Begin(t, t.TempDir())
	s.Restart()
	const bills = 6
	for n := range bills {
		settleBill(s, admitBill(s, s.Small, fmt.Sprint("bill", n)), "unknown")
	}
	s.Acknowledge("small")
	for n := range uint32(bills) {
		must.Get(s.Client.AmendOutcome(s.Ctx, &apiv1.AmendOutcomeRequest{
			Service: "billing", Carrier: s.Small.Id, Key: fmt.Sprint("bill", n), Outcome: "failed", Note: "not there",
		}))
		awaitKnown(s)
		// Unlike a request for the newest, this makes no revision.
		stored := &apiv1.GetCertificateRevisionRequest{Root: "small", Epoch: 1, Revision: n + 1}
		if _, err := s.Client.GetCertificateRevision(s.Ctx, stored); err != nil {
			t.Fatalf("the archive is said to know amendment %d: %v", n+1, err)
		}
	}
}

func TestAMovedArchiveIsSoundOnlyOnceItHasWhatWasWrittenSinceTheCopy(t *testing.T) {
	t.Parallel()
	from, to := t.TempDir(), filepath.Join(t.TempDir(), "new")
	s := archivestory.Begin(t, from)
	awaitKnown(s)
	s.Must(errors.Join(s.Cluster.Stop(), os.CopyFS(to, os.DirFS(from))))
	s.Restart()
	s.Acknowledge("small")
	envelope := s.Envelope("small")
	s.AwaitArchived(1)
	s.Must(s.Cluster.Stop())

	setting := must.Get(config.NewArchive(to, archivestory.Soon))
	s.Must(generations.SetArchive(s.Ctx, must.Get(config.ReadPlan(s.Spec.Dir)), s.Spec.Dir, setting, false))
	s.Spec.Archive = to
	if problems := s.Check().Problems; len(problems) != 1 || !strings.Contains(problems[0], "is not finished") {
		t.Fatalf("before any node has restarted, the check finds %v", problems)
	}
	s.Restart()
	s.Until("the new place is sound", func() bool { return s.Check().ProblemCount == 0 })
	s.Must(os.RemoveAll(from))
	if s.Check().Ledgers != 1 || s.Envelope("small") != envelope || len(rowsOf(s, "small", 1)) != 1 {
		t.Error("the root that left after the copy is not whole")
	}
}

// The lost cluster may have amended the row in its last seconds, and two revisions of one number must never differ.
func TestAnUnknownOutcomeFromBeforeARestoreStaysUnknown(t *testing.T) {
	t.Parallel()
	s := archivestory.Begin(t, t.TempDir())
	settleBill(s, admitBill(s, s.Small, "bill"), "unknown")
	must.Get(s.Client.Revoke(s.Ctx, fleet.Revocation("small")))
	before := s.Envelope("small")
	loseAndRestore(s)
	_, err := s.Client.AmendOutcome(s.Ctx, &apiv1.AmendOutcomeRequest{
		Service: "billing", Carrier: s.Small.Id, Key: "bill", Outcome: "failed", Note: "it is not in their log",
	})
	if err == nil || !strings.Contains(err.Error(), "was restored") {
		t.Errorf("the amendment got %v", err)
	}
	unknown := func(row *apiv1.Receipt) bool { return row.Key == "bill" && row.Outcome == "unknown" }
	if s.Envelope("small") != before || !slices.ContainsFunc(rowsOf(s, "small", 1), unknown) {
		t.Error("the refused amendment has changed the certificate or the row")
	}
}
