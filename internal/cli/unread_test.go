package cli_test

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

func TestATokenIsNotCalledStoppedWhileTheStoreIsDown(t *testing.T) {
	spec := crm()
	spec.ArchiveAfter, spec.Services = time.Second, fleet.StandIns("crm", "payments")
	s := startSite(t, spec)
	carrier := s.Root("first", 1, "crm")[0]
	s.Root("second", 1, "crm")
	must.Get(s.Client.Rebind(s.Ctx, &apiv1.RebindRequest{Carriers: []string{carrier.Id}, ToRoot: "second", ToEpoch: 1}))
	s.Acknowledge("first")
	permit := s.admit(carrier)
	s.Pending(fleet.Revocation("second"))
	s.exits(0, "permit abandon "+permit+" --note unknown --yes")
	s.awaitLeft("first")
	s.Must(os.Rename(s.archive, s.archive+".unmounted"))

	const unknown = "did not say where every shared carrier is"
	for _, command := range []string{"revoke --reason leak --yes ", "suspend --reason leak ", "revocation "} {
		s.exits(1, command+carrier.Token, "may still act, or have a call land", unknown)
	}
	if said := s.exits(0, "revoke --reason leak --yes first", unknown); strings.Contains(said, "no service") {
		t.Errorf("it takes the services that it could not read for none: %s", said)
	}
}

func TestARootsEarlierEpochIsNamedWhileItIsPending(t *testing.T) {
	s := startSite(t, crm())
	permit := s.admit(s.Root("run", 1, "crm")[0])
	s.Pending(fleet.Revocation("run"))
	must.Get(s.Client.Reauthorize(s.Ctx, &apiv1.ReauthorizeRequest{Root: "run", AfterEpoch: 1}))
	for _, command := range []string{"suspend --reason x", "revoke --reason x --yes", "revocation"} {
		s.exits(3, command+" run", "under run/1, an earlier epoch")
	}
	s.exits(0, "revocation run --epoch 2")
	s.settle(permit, "committed")
	s.Acknowledge("run")
	s.exits(0, "revocation run")
}

func TestABundleTakesARevokesDirectoryAfterARestore(t *testing.T) {
	s := startSite(t, payments())
	s.pay("kept", "payments", 1)
	s.exits(0, "revoke kept --reason x --yes --out incident")
	s.awaitCertificate()
	s.copyArchive("backup")
	s.pay("late", "payments", 1)
	s.exits(0, "revoke late --reason x --yes --out later")
	s.lose()
	s.archive = s.d.dir + "/backup"
	s.restore(s.trust)

	s.exits(0, "bundle --from incident --out incident.zip", "1 of 1 quiescent")
	s.exits(1, "revoke --from incident --reason x --yes", "before a restore")
	s.exits(1, "bundle --from later --out later.zip", `no root "late"`)
	s.pay("late", "payments", 1)
	s.Acknowledge("late")
	s.exits(1, "bundle --from later --out later.zip", "late/1 is another root now")
}

func TestArchiveSetKeepsHowLongRootsStay(t *testing.T) {
	s := startSite(t, payments())
	s.awaitPoint()
	s.exits(0, "archive set archive --after 24h --dir "+s.spec.Dir, "after 24h")
	s.exits(0, "archive set archive --dir "+s.spec.Dir, "after 24h")
	s.exits(0, "archive set archive --after 0 --dir "+s.spec.Dir, "after 1h")
}

func TestAGrowthThatWaitsSaysWhy(t *testing.T) {
	s := startSite(t, crm())
	s.awaitPoint()
	s.Must(os.Rename(s.archive, s.archive+".unmounted"))
	grow := exec.CommandContext(s.Ctx, s.d.binary, "service", "grow", "crm", "--partitions", "2",
		"--cluster", s.Cluster.Path)
	lines := bufio.NewScanner(must.Get(grow.StderrPipe()))
	s.Must(grow.Start())
	defer func() { _, _ = grow.Process.Kill(), grow.Wait() }()
	for lines.Scan() {
		if t.Log(lines.Text()); strings.Contains(lines.Text(), "generation.json is missing") {
			return
		}
	}
	t.Fatal("it never named the store")
}
