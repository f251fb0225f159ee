package cli_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

func (s *lostSite) health() *apiv1.Health {
	health, _ := s.Client.Cluster(client.Options{}).GetHealth(s.Ctx, &apiv1.GetHealthRequest{})
	return health
}

// awaitScrub waits for a pass that began after the call, and returns its findings.
func (s *lostSite) awaitScrub() (findings []string) {
	var first *apiv1.ScrubHealth
	s.Until("the archive has been read through", func() bool {
		scrub := s.health().GetScrub()
		if findings = scrub.GetFindings(); first == nil {
			first = scrub
		}
		return scrub.GetPasses() >= first.GetPasses()+2
	})
	return findings
}

func (s *lostSite) hasMetric(node, line string) bool {
	at := slices.IndexFunc(s.Cluster.File.Nodes, func(n client.ClusterNode) bool { return n.Name == node })
	response, err := http.Get(s.Cluster.File.Nodes[at].URL + "/metrics")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return strings.Contains(string(text), "\n"+line+"\n")
}

// decay changes some bytes of a file in place, and returns what changes them back.
func (s *lostSite) decay(path string, offset int64) (mend func()) {
	flip := func() {
		file, bytes := must.Get(os.OpenFile(path, os.O_RDWR, 0)), make([]byte, 1)
		defer file.Close()
		must.Get(file.ReadAt(bytes, offset))
		must.Get(file.WriteAt([]byte{^bytes[0]}, offset))
	}
	flip()
	return flip
}

// startWithARootThatLeft returns the packs of the root's partition.
func startWithARootThatLeft(t *testing.T) (s *lostSite, packs []string) {
	spec := payments()
	spec.ArchiveAfter, spec.Partitions = 100*time.Millisecond, 1
	s = startSite(t, spec)
	s.pay("gone", "payments", 2)
	s.Acknowledge("gone")
	s.awaitLeft("gone")
	s.d.await("1 with their whole ledger", "archive", "check", "archive", "--trust", "trust.json")
	return s, s.objects("/payments.0/packs/")
}

func TestDecayInTheArchiveIsShownThroughAnElectionUntilItIsMended(t *testing.T) {
	s, packs := startWithARootThatLeft(t)
	if findings := s.awaitScrub(); len(findings) > 0 {
		t.Fatalf("a sound archive has the findings %q", findings)
	}
	mend := s.decay(packs[0], 0)
	s.d.await("the archive is damaged", "status", "--cluster", s.Cluster.Path)
	s.exits(3, "status", filepath.Base(packs[0]), "last read through")
	var leader string
	s.Until("the leader's metric shows it", func() bool {
		leader = s.health().GetGroups()[0].Leader
		return leader != "" && s.hasMetric(leader, "rootfence_archive_damaged_objects 1")
	})

	// The next leader cannot read the archive, so it can only know what the last one has recorded.
	s.Must(os.Rename(s.archive, s.archive+".away"))
	s.Must(s.Cluster.Kill(leader))
	s.Until("the next leader has the finding, and no other", func() bool {
		return len(s.health().GetScrub().GetFindings()) == 1
	})
	s.Must(s.Cluster.Restart(leader))
	s.Must(os.RemoveAll(s.archive))
	s.Must(os.Rename(s.archive+".away", s.archive))
	mend()
	s.d.await("is healthy", "status", "--cluster", s.Cluster.Path)
	s.exports("gone", 0, 2)
}

func TestAScrubFindsWhatAnEarlierGenerationHasLost(t *testing.T) {
	s, packs := startWithARootThatLeft(t)
	s.pay("live", "payments", 1)
	s.awaitPoint()
	s.lose()
	batches := s.objects("/generation-1/payments.0/stream/")
	s.Fleet = fleet.Start(t, local.Spec{RestoreFrom: s.archive, RestoreTrust: s.trust, ArchiveAfter: time.Second})
	if findings := s.awaitScrub(); len(findings) > 0 {
		t.Fatalf("a sound archive has the findings %q", findings)
	}
	s.Must(os.Remove(packs[0]))
	batch := batches[len(batches)/2]
	s.decay(batch, 40)
	findings := strings.Join(s.awaitScrub(), "\n")
	for _, path := range []string{packs[0], batch} {
		if name := must.Get(filepath.Rel(s.archive, path)); !strings.Contains(findings, name) {
			t.Errorf("the findings lack %s:\n%s", name, findings)
		}
	}
}

func TestANodeReplacesADecayedStoreOnceItsGroupsCanSpareIt(t *testing.T) {
	s := newSite(t, payments())
	s.start()
	s.pay("run", "payments", 100)
	victim, other := s.Cluster.File.Nodes[0], s.Cluster.File.Nodes[1].Name
	s.Must(s.Cluster.Terminate(other))
	// The control group's first table was read at the start, and never is again.
	s.decay(must.Get(filepath.Glob(victim.DataDir + "/stores/group-1/*.sst"))[0], 8)

	s.d.await("node "+victim.Name+" has a damaged store", "status", "--cluster", s.Cluster.Path)
	s.Root("meanwhile", 1, "payments")
	s.Must(s.Cluster.Restart(other))
	s.Until("the damaged file is gone", func() bool {
		return len(must.Get(filepath.Glob(victim.DataDir+"/stores/*-damaged"))) == 0 &&
			!strings.Contains(strings.Join(s.health().GetProblems(), ""), victim.Name) &&
			strings.Contains(string(must.Get(os.ReadFile(s.Cluster.LogPath(victim.Name)))), "setting it aside")
	})
	s.d.await("is healthy", "status", "--cluster", s.Cluster.Path)
	if !s.hasMetric(victim.Name, "rootfence_store_decayed_total 1") {
		t.Error("no metric shows the decay")
	}
	s.exports("run", 0, 100)
}

func TestANodeKeepsAStoreWhoseDamageHasPassed(t *testing.T) {
	s := newSite(t, payments())
	s.start()
	victim := s.Cluster.File.Nodes[0]
	s.Must(s.Cluster.Terminate(s.Cluster.File.Nodes[1].Name))
	mend := s.decay(must.Get(filepath.Glob(victim.DataDir + "/stores/group-1/*.sst"))[0], 8)
	s.d.await("node "+victim.Name+" has a damaged store", "status", "--cluster", s.Cluster.Path)
	mend()
	s.Until("the node no longer waits to replace it", func() bool {
		problems := s.health().GetProblems()
		return len(problems) > 0 && !strings.Contains(strings.Join(problems, ""), "has a damaged store")
	})
	if strings.Contains(string(must.Get(os.ReadFile(s.Cluster.LogPath(victim.Name)))), "setting it aside") {
		t.Error("a sound store was given up")
	}
}
