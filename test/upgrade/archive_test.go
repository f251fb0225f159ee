package upgrade_test

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/test/upgrade"
)

func forEachArchive(t *testing.T, test func(*site)) {
	t.Parallel()
	for _, fixture := range []string{
		"d3020d9e-archive-stopped", "d3020d9e-archive-killed", "879eaaa3-archive-stopped", "879eaaa3-archive-killed",
		"87737a38-archive-stopped", "87737a38-archive-killed",
	} {
		t.Run(fixture, func(t *testing.T) {
			t.Parallel()
			test(unpackSite(t, fixture))
		})
	}
}

func (s *site) checkArchive() {
	must.Get(s.Run("archive", "check", s.archiveDir(), "--trust", "trust.json"))
}

// restore copies the archive, so nothing is asked at the old nodes' addresses, which are not this test's.
func (s *site) restore() *site {
	next := localtest.Start(s.t, local.Spec{
		RestoreFrom: s.archiveDir(), RestoreTrust: filepath.Join(s.Dir, "trust.json"), Archive: s.t.TempDir(),
	})
	return &site{Cluster: &upgrade.Cluster{File: next.File}, t: s.t, record: s.record}
}

func TestAClusterGoesOnWithItsArchive(t *testing.T) {
	forEachArchive(t, func(s *site) {
		s.checkArchive()
		s.adoptIfOlder()
		must.Do(s.t, s.Start())
		s.repeatExchanges()
		s.restart()
		s.repeatExchanges()
		for prefix, round := range s.record.Rounds {
			s.finishLiveRoot(prefix+"-live", round)
			s.finishPendingRevoke(prefix+"-pending", round)
			s.finishSecondEpoch(prefix+"-again", round)
		}
		s.Stop(syscall.SIGTERM)
		s.checkArchive()
	})
}

func TestAReleasesArchiveIsRestored(t *testing.T) {
	forEachArchive(t, func(s *site) {
		restored := s.restore()
		restored.repeatCertificates()
		pages := 0
		for _, exchange := range s.record.Exchanges {
			if call := exchange.Call; call.Method == "Authority/ListAcceptances" {
				pages++
				// A restore adds a row for each permit that was open.
				rows := restored.do(call)["acceptances"].([]any)
				for _, old := range exchange.Answer.Reply["acceptances"].([]any) {
					if !slices.ContainsFunc(rows, func(row any) bool { return missing(call.Method, old, row) == "" }) {
						s.t.Errorf("the restored ledger lacks %v", old)
					}
				}
			}
		}
		if pages == 0 {
			s.t.Error("the record has no rows")
		}
		restored.confirmOldAbandonments()
		restored.confirmLostCalls()
		restored.suspendAll("")
	})
}
