package mcpguard_test

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestASuspensionSpendsNoKeyAndKeepsTheSession(t *testing.T) {
	t.Parallel()
	forEach(t, startCluster(t), "a call", []setup{httpSessions, httpStateless}, func(t *testing.T, r *rig) {
		a := r.agent(t, r.version)
		a.call("before", "{}", "")
		must.Do(t, a.Suspend(time.Minute))
		refused, _ := a.start(t.Context(), "tools/call", toolCall("during", "{}")).finish()
		refused.expect(t, reason.Suspended)
		a.call("before", "{}", "")
		r.expectCalls(t, 1)
		a.Resume()
		a.call("during", "{}", "")
		r.expectCalls(t, 2)
	})
}
