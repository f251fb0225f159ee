package cli_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/generations"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

func crm() local.Spec { return local.Spec{Partitions: 1, Services: fleet.StandIns("crm")} }

func (s *lostSite) admit(carrier *apiv1.SpawnedCarrier) (permit string) {
	return must.Get(s.Client.Sink("crm", client.Options{}).Admit(s.Ctx, &apiv1.AdmitRequest{
		Token: carrier.Token, Key: "k", Holder: "holder", PayloadDigest: make([]byte, 32),
	})).Permit
}

func (s *lostSite) settle(permit, outcome string) {
	must.Get(s.Client.Sink("crm", client.Options{}).Settle(s.Ctx,
		&apiv1.SettleRequest{Permit: permit, Outcome: outcome, UpstreamFinished: true}))
}

func (s *lostSite) awaitCertificate() {
	s.Until("a certificate is in the archive", func() bool { return len(s.objects("authority.0/packs")) > 0 })
	s.awaitPoint()
}

func TestALedgerWhoseRevokeWaitedIsWholeAfterARestore(t *testing.T) {
	s := startSite(t, crm())
	permit := s.admit(s.Root("run", 1, "crm")[0])
	s.Pending(fleet.Revocation("run"))
	s.Until("the fence has met the permit", func() bool {
		waits := must.Get(s.Client.GetRevocation(s.Ctx, &apiv1.RootEpoch{Root: "run", Epoch: 1})).WaitingOn
		return len(waits) == 1 && waits[0].Step == "permit"
	})
	s.settle(permit, "committed")
	s.Acknowledge("run")
	s.awaitCertificate()
	s.Each(s.Cluster.Kill, s.Nodes("crm")...)
	s.awaitPoint()
	s.lose()
	s.restore(s.trust)
	s.exports("run", 0, 1)
}

func TestARestoredReportSaysWhoseCallMayStillLand(t *testing.T) {
	s := startSite(t, crm())
	for _, root := range []string{"busy", "done"} {
		carrier := s.Root(root, 1, "crm")[0]
		s.Root(root+"-heir", 1, "crm")
		must.Get(s.Client.Rebind(s.Ctx,
			&apiv1.RebindRequest{Carriers: []string{carrier.Id}, ToRoot: root + "-heir", ToEpoch: 1}))
		if s.Acknowledge(root); root == "busy" {
			s.admit(carrier)
		}
	}
	s.awaitCertificate()
	s.Acknowledge("done-heir")
	s.awaitPoint()
	s.lose()
	s.restore(s.trust)
	for root, want := range map[string]bool{"busy": true, "done": false} {
		report := must.Get(s.Client.GetStopReport(s.Ctx,
			&apiv1.GetStopReportRequest{Roots: []*apiv1.RootEpoch{{Root: root, Epoch: 1}}}))
		if strings.Contains(strings.Join(report.Findings, " "), "may still have a call land") != want {
			t.Errorf("of %s it says %q", root, report.Findings)
		}
	}
}

func TestANewLeaderUploadsAgainAPackThatTheStoreLoses(t *testing.T) {
	s := startSite(t, crm())
	s.settle(s.admit(s.Root("run", 1, "crm")[0]), "unknown")
	s.Acknowledge("run")
	envelope := s.Envelope("run")
	s.awaitCertificate()
	s.restart()
	for _, pack := range s.objects("authority.0/packs") {
		s.Must(os.Remove(pack))
	}
	s.awaitCertificate()
	s.Until("the archive is sound", func() bool {
		s.awaitPoint()
		return exec.Command(s.d.binary, "archive", "check", s.archive, "--trust", s.trust).Run() == nil
	})
	s.lose()
	if s.restore(s.trust); s.Envelope("run") != envelope {
		t.Error("the restored cluster has another certificate")
	}
}

func TestTheAuditLogGoesOnAfterALossThatWasAccepted(t *testing.T) {
	spec := payments()
	spec.ArchiveAfter = 100 * time.Millisecond
	s := startSite(t, spec)
	s.Root("busy", 1, "payments")
	for epoch := range uint32(520) { // Each has two events, and a block has 1,000.
		must.Get(s.Client.RevokeAndWait(s.Ctx,
			&apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{{Root: "busy", Epoch: epoch + 1}}, Reason: "again"}))
		must.Get(s.Client.Reauthorize(s.Ctx, &apiv1.ReauthorizeRequest{Root: "busy", AfterEpoch: epoch + 1}))
	}
	s.Until("a block has left", func() bool {
		s.awaitPoint()
		return strings.Contains(s.exits(0, "archive check archive --trust trust.json"), "audit blocks:  1")
	})
	s.Must(s.Cluster.Stop())
	s.Must(os.RemoveAll(s.archive))
	s.exits(0, "archive set archive --after 100ms --accept-loss --dir "+s.spec.Dir)
	s.start()
	s.exits(0, "revoke busy --reason afterwards --yes")
	for _, filter := range []string{"", "--action revoke", "--since 1h"} {
		s.exits(0, "audit "+filter, "afterwards", "the archive has lost 1000 events")
	}
	again := must.Get(s.Client.ListIncidents(s.Ctx, &apiv1.ListIncidentsRequest{Contains: "again"})).Incidents[0]
	s.exits(1, "incident show "+again.Id, "the archive has lost a part of the audit log")
	s.exits(0, "incident list", "afterwards")
	s.exits(1, "bundle --since 1h --out b.zip", "the archive has lost a part of the audit log")
	s.exits(0, "bundle busy --out b.zip", `every epoch that operator revoked for "afterwards"`)
}

func TestIncidentsOutlastALossThatWasAccepted(t *testing.T) {
	spec := payments()
	spec.ArchiveAfter = 100 * time.Millisecond
	s := startSite(t, spec)
	s.Root("run", 1, "payments")
	s.exits(0, "revoke run --reason earlier --yes")
	s.awaitLeft("run")
	must.Get(s.Client.Reauthorize(s.Ctx, &apiv1.ReauthorizeRequest{Root: "run", AfterEpoch: 1}))
	s.Must(s.Cluster.Stop())
	s.Must(os.RemoveAll(s.archive))
	s.exits(0, "archive set archive --after 100ms --accept-loss --dir "+s.spec.Dir)
	s.start()
	s.exits(0, "revoke run --reason afterwards --yes")
	s.exits(0, "incident list --contains run", "earlier", "afterwards")
	earlier := must.Get(s.Client.ListIncidents(s.Ctx, &apiv1.ListIncidentsRequest{Contains: "earlier"})).Incidents[0]
	s.exits(0, "incident show "+earlier.Id, "run")
}

func TestARestoreHasTheEventsAboutTheClustersSetup(t *testing.T) {
	s := startSite(t, payments())
	s.describeNext(paymentsOnly)
	s.exits(0, "key create ada --role auditor")
	s.awaitPoint()
	for _, pack := range s.objects("control/packs") {
		s.Must(os.Remove(pack)) // The leader must upload it again.
	}
	for _, next := range []string{"bob", "cyd"} {
		s.awaitPoint()
		before := s.exits(0, "audit --action create-key --json", `"ada"`)
		s.lose()
		s.restore(s.Cluster.File.TrustFile)
		if after := s.exits(0, "audit --action create-key --json"); !strings.HasPrefix(after, before) {
			t.Fatalf("the log was\n%s\nand is\n%s", before, after)
		}
		s.exits(0, "key create "+next+" --role auditor")
	}

	s.awaitPoint()
	s.lose()
	check := "archive check archive --trust " + s.Cluster.File.TrustFile
	s.exits(0, check)
	for _, pack := range s.objects("control/packs") {
		s.Must(os.Remove(pack))
	}
	s.exits(3, check, "control/packs")
	s.restore(s.Cluster.File.TrustFile)
	s.exits(0, "audit", "the archive has lost")
}

func TestALossIsAcceptedAlsoWithABackupOfTheArchive(t *testing.T) {
	spec := payments()
	spec.ArchiveAfter = 100 * time.Millisecond
	s := startSite(t, spec)
	s.awaitPoint()
	s.Must(s.Cluster.Stop())
	backup := s.archive + "-backup"
	s.Must(os.CopyFS(backup, os.DirFS(s.archive)))
	s.start()
	s.pay("gone", "payments", 2)
	s.Acknowledge("gone")
	s.awaitLeft("gone")
	s.Must(s.Cluster.Stop())
	s.Must(os.RemoveAll(s.archive))
	s.archive, s.spec.Archive = backup, backup
	accept := "archive set " + backup + " --after 100ms --accept-loss --dir " + s.spec.Dir
	check := "archive check " + backup + " --trust trust.json"
	s.exits(0, accept, "run this command again")
	s.start()
	s.exits(0, "root list", "gone")
	s.Until("the lost root is given up", func() bool {
		s.awaitPoint()
		return strings.Contains(s.exits(0, accept), "Gave up")
	})
	s.exits(0, check, "given up:", "is sound")
	if said := s.exits(0, accept); strings.Contains(said, "Keep") {
		t.Errorf("it speaks of the lost place: %s", said)
	}
}

// No move begins, so only the nodes' next restore points can show what the backup lacks.
func TestALossIsAcceptedWithABackupInTheLostPlace(t *testing.T) {
	spec := payments()
	spec.ArchiveAfter = 100 * time.Millisecond
	s := startSite(t, spec)
	s.awaitPoint()
	s.Must(s.Cluster.Stop())
	backup := s.archive + "-backup"
	s.Must(os.CopyFS(backup, os.DirFS(s.archive)))
	s.start()
	s.pay("gone", "payments", 2)
	s.Acknowledge("gone")
	s.awaitLeft("gone")
	s.Must(s.Cluster.Stop())
	s.Must(os.RemoveAll(s.archive))
	s.Must(os.Rename(backup, s.archive))
	accept := "archive set archive --after 100ms --accept-loss --dir " + s.spec.Dir
	check := "archive check archive --trust trust.json"
	s.exits(0, accept, "run this command again")
	startedMs := time.Now().UnixMilli()
	s.start()
	s.Until("every group is in a restore point again", func() bool {
		source, err := generations.FindSource(s.Ctx, generations.Restore{Location: s.archive})
		return err == nil && source.KnownUntilMs() > startedMs
	})
	s.exits(3, check, "gone/1", "--accept-loss")
	s.exits(0, accept, "Gave up")
	s.exits(0, check, "given up:", "is sound")
}
