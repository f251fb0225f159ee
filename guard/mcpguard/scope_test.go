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

func TestARequestAboutATaskIsCheckedAsItsTool(t *testing.T) {
	t.Parallel()
	forEach(t, startCluster(t), "a sibling", []setup{httpStateless, stdioStateless}, func(t *testing.T, r *rig) {
		a := r.agent(t, r.version)
		sibling := func(name, pattern string) *agent {
			s := &agent{Root: new(*a.Root), t: t, rig: r, version: a.version}
			s.Token = a.Child(name, service, pattern)
			return s
		}
		reader, doer := sibling("reader", "tool:read_*"), sibling("doer", "tool:do")
		task := a.startRandomTask()
		for range 2 {
			for _, method := range []string{"tasks/get", "tasks/result", "tasks/cancel", "tasks/update"} {
				reader.ask(method, task).expect(t, reason.Forbidden)
				reader.ask(method, "{"+randomID+"}").expect(t, reason.Forbidden)
			}
			doer.ask("tasks/get", task).says(t, "working")
			r.restart(t)
		}
		if got := len(r.received("tasks/cancel")) + len(r.received("tasks/update")); got > 0 {
			t.Errorf("%d of the reader's requests reached the server", got)
		}
		doer.ask("tasks/update", task).expect(t, "")
	})
}
