package upgrade_test

import (
	"fmt"
	"strings"

	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/test/upgrade"
)

// suspendAll wants the reason, once the cluster is at version 6 and has its leaders. It returns the first wait.
func (s *site) suspendAll(reason string) (wait any) {
	s.t.Helper()
	call := upgrade.AtAuthority("SuspendServices",
		upgrade.Object{"all": true, "reason": "a test", "requestId": "once", "waitMs": waitMs})
	must.Do(s.t, upgrade.Eventually(func() error {
		if answer, err := s.Ask(call); err != nil || answer.Reason != "" && answer.Reason != "FORCED" {
			return fmt.Errorf("the suspension got %+v, %w", answer, err)
		}
		return nil
	}))
	s.expect(call, reason)
	list := s.do(upgrade.AtAuthority("ListServiceSuspensions", upgrade.Object{}))
	return upgrade.Find(list, "suspensions", 0, "waitingOn", 0)
}

// confirmOldAbandonments holds that each permit that the release abandoned forces a suspension until it is confirmed.
func (s *site) confirmOldAbandonments() {
	s.t.Helper()
	for range s.record.Rounds {
		wait := s.suspendAll("FORCED")
		id := upgrade.Text(wait, "attemptId")
		if upgrade.Text(wait, "step") != "abandoned" || !strings.Contains(id, upgrade.Jobs) {
			s.t.Fatalf("the suspension waits for %v", wait)
		}
		s.do(upgrade.AtAuthority("ConfirmEnded", upgrade.Object{"attemptIds": []string{id}, "note": "long ago"}))
	}
}

// confirmLostCalls holds that a restore forces a suspension until the lost cluster's calls are confirmed.
func (s *site) confirmLostCalls() {
	s.t.Helper()
	if wait := s.suspendAll("FORCED"); upgrade.Text(wait, "step") != "lost" {
		s.t.Fatalf("the suspension waits for %v", wait)
	}
	confirm := func(services ...string) upgrade.Call {
		return upgrade.AtAuthority("ConfirmEnded", upgrade.Object{"lostAt": services, "note": "its workers are gone"})
	}
	s.expect(confirm(upgrade.Jobs, "misspelt"), "NOT_FOUND")
	s.suspendAll("FORCED")
	s.do(confirm(upgrade.Jobs))
}
