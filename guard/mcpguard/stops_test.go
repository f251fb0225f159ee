package mcpguard_test

import (
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/reason"
)

func TestStopsOfCarriers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	forEach(t, cluster, "a sibling keeps its state and its task", allSetups, stopSparesASibling)
	forEach(t, cluster, "helpers end first", stdioSetups, stopEndsHelpers)
}

func (a *agent) branch(name string) *agent {
	child := &agent{Root: a.Branch(name, service), t: a.t, rig: a.rig, version: a.version}
	if a.version == sessions {
		child.initialize()
	}
	return child
}

func stopSparesASibling(t *testing.T, r *rig) {
	parent := r.agent(t, r.version)
	stopped, sibling := parent.branch("stopped"), parent.branch("sibling")
	process := stopped.pid()
	r.setTask(t, `"status":"working"`)
	sibling.startTask("task")
	stopped.Revoke()
	stopped.CheckCertified(1)
	stopped.call("late", "{}", reason.Revoked)
	r.awaitPolls(t)
	if sibling.pid() != process || len(r.received("tasks/cancel")) > 0 {
		t.Error("the sibling has lost its process or its task")
	}

	sibling.RevokeAndBeHeldUp()
	r.setTask(t, `"status":"completed","result":{}`)
	sibling.Revoke()
	parent.awaitRoom()
}

func stopEndsHelpers(t *testing.T, r *rig) {
	parent := r.agent(t, stateless).warm()
	stopped := parent.branch("stopped")
	helper := helperOf(stopped)
	if stopped.Revoke(); helper == 0 || syscall.Kill(helper, 0) == nil {
		t.Error("a helper still runs after the acknowledgement")
	}
	parent.call("k", "{}", reason.Unavailable).says(t, "did not run the call")
	parent.call("k", "{}", "")
}
