package upgrade_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/test/upgrade"
)

// sparingFixture is from the release whose stop of a rebound parent left the child out.
const sparingFixture = "879eaaa3-history"

func forEachHistory(t *testing.T, test func(t *testing.T, fixture string)) {
	t.Parallel()
	for _, fixture := range []string{sparingFixture, "87737a38-history"} {
		t.Run(fixture, func(t *testing.T) {
			t.Parallel()
			test(t, fixture)
		})
	}
}

func TestStopsSealsMovedRowsAndAMoveAreTakenOver(t *testing.T) { forEachHistory(t, takeOverHistory) }

func takeOverHistory(t *testing.T, fixture string) {
	s := unpackSite(t, fixture)
	s.checkArchive()
	s.adoptIfOlder()
	must.Do(t, s.Start())
	s.repeatExchanges()
	s.awaitMove()
	s.restart()
	s.repeatExchanges()

	h := s.record.History
	s.do(upgrade.Settle(h.HeldPermit, "committed"))
	s.do(upgrade.StopCarrier(h.Held.ID, waitMs))
	s.certify("stops", 1, 0, 1, 0, 1)

	if fixture == sparingFixture {
		// A signed stop keeps its set, so the child that it spared acts until its own stop.
		s.do(upgrade.Pay(h.Spared.Token, "new", 1))
		s.do(upgrade.StopCarrier(h.Spared.ID, waitMs))
	}
	s.expect(upgrade.Pay(h.Spared.Token, "too late", 1), "REVOKED")

	s.pay(h.Aged.Token, "new", 1, upgrade.MovedPayments+1)
	s.certify("aged", 1, upgrade.MovedPayments+1)

	for i := range upgrade.SealedJobs {
		job := must.Get(s.SpawnWhenThereIsRoom(h.LongRoot, fmt.Sprint("new-job-", i)))
		s.pay(job.Token, "fee", 1, upgrade.SealedJobs+i+1)
		s.do(upgrade.AtAuthority("FinishCarrier", upgrade.Object{"token": job.Token}))
	}
	s.do(upgrade.Revoke("long", 1, waitMs))
	s.announcePorts()
	must.Get(s.Run("certificate", "long", "--seals", "--out", "evidence"))
	file := must.Get(filepath.Glob(filepath.Join(s.Dir, "evidence", "long-*.dsse.json")))[0]
	must.Get(s.Run("verify", file, "--seals", "evidence", "--trust", "trust.json"))
	s.Stop(syscall.SIGTERM)
	s.checkArchive()
}

func (s *site) awaitMove() {
	must.Do(s.t, upgrade.Eventually(func() error {
		group := upgrade.Group(s.do(upgrade.Health()), upgrade.MovingGroup)
		voters, _ := upgrade.Find(group, "replicas", 0, "voters").([]any)
		moved := slices.Contains(voters, upgrade.MovingTo) && !slices.Contains(voters, upgrade.MovingFrom)
		if !moved || upgrade.Find(group, "moving") == true {
			return fmt.Errorf("the move has not ended: %v", group)
		}
		return nil
	}))
}

func TestAnArchiveWithStopsSealsAndMovedRowsIsRestored(t *testing.T) {
	forEachHistory(t, restoreHistory)
}

func restoreHistory(t *testing.T, fixture string) {
	restored := unpackSite(t, fixture).restore()
	restored.repeatCertificates()
	for root, want := range map[string]int{"aged": upgrade.MovedPayments, "long": upgrade.SealedJobs} {
		rows := 0
		for token, more := "", true; more; more = token != "" {
			request := upgrade.Object{"root": root, "epoch": 1, "pageToken": token}
			page := restored.do(upgrade.AtAuthority("ListAcceptances", request))
			listed, _ := page["acceptances"].([]any)
			rows, token = rows+len(listed), upgrade.Text(page, "nextPageToken")
		}
		if rows != want {
			t.Errorf("the restored ledger of %s has %d rows, and not %d", root, rows, want)
		}
	}
	restored.expect(upgrade.StopCarrier(restored.record.History.Held.ID, waitMs), "FORCED")
}
