package mcpguard_test

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/guardtest"
)

// startAt replaces the gateway with one whose only name for its server is a URL with this path.
func (r *rig) startAt(t *testing.T, path string) {
	r.stopGateway()
	r.config.ServerName, r.config.URL = "", r.upstream.URL+path
	r.startGateway(t)
}

func TestDeclarationsHoldForOneServer(t *testing.T) {
	t.Parallel()
	const fails = `{"error":{"code":-32603,"message":"no"}}`
	cluster := startCluster(t)
	guardtest.Declare(t, cluster, service, &apiv1.Declarations{NoEffects: []string{"tool:do"}})
	r := newRig(t, cluster, httpStateless)
	failedCall := func() *agent {
		a := r.agent(t, stateless)
		a.call("k", fails, "")
		return a
	}
	failedCall().expectOutcomes("read")

	r.startAt(t, "/second")
	atSecond := failedCall()
	atSecond.RevokeAndBeHeldUp()

	r.startAt(t, "/third")
	atThird := failedCall()
	guardtest.Declare(t, cluster, service, &apiv1.Declarations{FinalStatuses: []int32{-32603}})
	atThird.expectOutcomes("unknown")
	atSecond.RevokeAndBeHeldUp()

	// The first server is known by its name at any URL, and gets back what was declared of it.
	r.stopGateway()
	r.config.ServerName = "scripted"
	r.startGateway(t)
	failedCall().expectOutcomes("read")
	atSecond.RevokeAndBeHeldUp()

	r.startAt(t, "/second")
	guardtest.Declare(t, cluster, service, &apiv1.Declarations{FinalStatuses: []int32{-32603}})
	atSecond.expectOutcomes("unknown")
}

func TestDeclarationsDoNotPassToAnotherCommand(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	r := newRig(t, cluster, stdioStateless)
	first := r.config.Command
	failedCallOf := func(command []string) *agent {
		r.stopGateway()
		r.config.ServerName, r.config.Command = "", command
		r.startGateway(t)
		a := r.agent(t, stateless)
		a.call("k", `{"error":{"code":-32603,"message":"no"}}`, "")
		return a
	}
	failedCallOf(first)
	guardtest.Declare(t, cluster, service, &apiv1.Declarations{NoEffects: []string{"tool:do"}})
	failedCallOf(first).expectOutcomes("read")

	// Only its last argument differs.
	atSecond := failedCallOf([]string{first[0], first[1], first[2], t.TempDir()})
	atSecond.RevokeAndBeHeldUp()

	failedCallOf(first).expectOutcomes("read")
	atSecond.RevokeAndBeHeldUp()
}

func TestAnotherServersTaskWithTheSameIDEndsNoPermit(t *testing.T) {
	t.Parallel()
	r := newRig(t, startCluster(t), httpSessions)
	r.startAt(t, "/old")
	r.setTask(t, `"status":"working"`)
	old := r.agent(t, sessions)
	old.startTask("k")

	r.startAt(t, "/new")
	// It takes the old one's session too, as a server without sessions would.
	r.setTask(t, `"createdAt":"night","status":"completed","result":{"content":[]}`)
	old.RevokeAndBeHeldUp()
	r.awaitPolls(t)
	old.RevokeAndBeHeldUp()

	// The same date shows that it is the old server after all.
	r.setTask(t, `"status":"completed","result":{"content":[]}`)
	old.expectOutcomes("committed")
}
