package mcpguard_test

import (
	"testing"

	"github.com/rootfence/rootfence/reason"
)

func TestACarriersScope(t *testing.T) {
	t.Parallel()
	setups := []setup{httpSessions, stdioStateless}
	forEach(t, startCluster(t), "only its tools run", setups, func(t *testing.T, r *rig) {
		a := r.agent(t, r.version)
		a.Token = a.Child("limited", service, "tool:d*", "POST /*")
		a.ask("tools/list", "{}").says(t, toolDo)
		a.call("", "{}", "")
		for _, name := range []string{"long", "Do", "undo", "-", "POST /a"} {
			a.ask("tools/call", `{"name":"`+name+`"}`).expect(t, reason.Forbidden)
		}
		a.ask("resources/read", `{"uri":"file:///a"}`).expect(t, reason.Forbidden)
		a.ask("prompts/get", `{"name":"do"}`).expect(t, reason.Forbidden)

		r.setTask(t, `"status":"completed","result":{}`)
		task := a.startTask("task")
		r.restart(t, a)
		a.ask("tasks/get", task).says(t, `"status":"completed"`)
		a.expectOutcomes("committed", "committed")
		r.expectCalls(t, 2)
		if got := len(r.received("resources/read")) + len(r.received("prompts/get")); got > 0 {
			t.Errorf("%d other requests reached the server", got)
		}
	})
}
