package mcpguard_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

func TestNoHelperOutlivesAnAcknowledgement(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lets a process adopt a daemon")
	}
	cluster, setups := startCluster(t), []setup{stdioStateless}
	guardtest.Declare(t, cluster, service, &apiv1.Declarations{FinishedWithinMs: 1})
	forEach(t, cluster, "a hold's supervisor is killed", setups, holdLosesItsSupervisor)
	forEach(t, cluster, "a call's supervisor is killed", setups, callLosesItsSupervisor)
	forEach(t, cluster, "a start's supervisor is killed", setups, startLosesItsSupervisor)
	forEach(t, cluster, "a revoke meets a start", setups, revokeMeetsAStart)
	forEach(t, cluster, "a shared process fails a fenced call", setups, func(t *testing.T, r *rig) {
		r.failAfterFence(t, "").Revoke()
	})
}

// awaitNote returns what the scripted server has first recorded under this method.
func (r *rig) awaitNote(t *testing.T, method string) mcpwire.Object {
	localtest.Eventually(t, func() error {
		if len(r.received(method)) == 0 {
			return errors.New("the server has recorded no " + method)
		}
		return nil
	})
	return r.received(method)[0]
}

// orphan kills a helper's supervisor, and expects the revoke to wait for a person.
func (a *agent) orphan(helper, supervisor int) {
	if helper == 0 || supervisor == 0 {
		a.t.Fatal("the server has not named its processes")
	}
	defer func() { _ = syscall.Kill(helper, syscall.SIGKILL) }()
	must.Do(a.t, syscall.Kill(supervisor, syscall.SIGKILL))
	for range 10 {
		a.RevokeAndBeHeldUp()
	}
	a.Force()
}

func holdLosesItsSupervisor(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	a.orphan(helperOf(a), int(a.call("", `{"pid":true}`, "").result().Int("parent")))
}

func callLosesItsSupervisor(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	supervisor := int(a.call("", `{"pid":true}`, "").result().Int("parent"))
	orders := fmt.Sprintf(`{"say":[%s],"wait":"ever","leaveAfter":"/"}`, progress)
	<-a.start(t.Context(), "tools/call", toolCall("", orders)).messages
	a.orphan(int(r.awaitNote(t, "left").Int("pid")), supervisor)
}

// meetStart makes a call that waits for its process's start, and returns that process's note.
func (a *agent) meetStart(t *testing.T) (note mcpwire.Object, answer <-chan reply) {
	must.Do(t, os.WriteFile(filepath.Join(a.rig.server.dir, "slow-start"), nil, 0o600))
	answered := make(chan reply, 1)
	go func() { answered <- a.ask("tools/call", toolCall("", "{}")) }()
	return a.rig.awaitNote(t, "starting"), answered
}

func startLosesItsSupervisor(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	note, answer := a.meetStart(t)
	a.orphan(int(note.Int("pid")), int(note.Int("parent")))
	(<-answer).expect(t, reason.OutcomeUnknown)
}

func revokeMeetsAStart(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	note, answer := a.meetStart(t)
	a.Revoke()
	if syscall.Kill(int(note.Int("pid")), 0) == nil {
		t.Error("the start's helper still runs")
	}
	<-answer
	r.expectCalls(t, 0)
}
