package mcpguard_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

func TestAStartIsCoveredWhateverItIsFor(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lets a process adopt a daemon")
	}
	cluster, setups := startCluster(t), []setup{stdioStateless}
	forEach(t, cluster, "a question about a task", setups, pollStartsAWorker)
	forEach(t, cluster, "a call that is declared to have no effects during it", setups, func(t *testing.T, r *rig) {
		a := r.agent(t, r.version)
		note, answer := a.meetStart(t)
		if open := len(a.OpenPermits()); open != 2 {
			t.Errorf("%d permits are open, want the call's and a hold", open)
		}
		guardtest.Declare(t, cluster, service, &apiv1.Declarations{NoEffects: []string{"tool:do"}})
		a.Revoke()
		expectGone(t, int(note.Int("pid")))
		<-answer
	})
	guardtest.Declare(t, cluster, service, &apiv1.Declarations{NoEffects: []string{"tool:do"}})
	forEach(t, cluster, "unless its owner has ruled helpers out", setups, func(t *testing.T, r *rig) {
		r.config.NoHelpers = true
		r.restart(t)
		a := r.agent(t, r.version)
		_, answer := a.meetStart(t)
		// After a crash, a hold would end as unknown.
		if len(a.OpenPermits()) > 1 {
			t.Error("the start has a hold")
		}
		must.Do(t, os.Remove(filepath.Join(r.server.dir, "slow-start")))
		<-answer
	})
	forEach(t, cluster, "a call with no effects", setups, workerHoldsARevoke)
	forEach(t, cluster, "a revoke meets it", setups, func(t *testing.T, r *rig) {
		a := r.agent(t, r.version)
		note, answer := a.meetStart(t)
		// Without a hold, the gateway might kill the helper just in time.
		a.awaitHold()
		a.Revoke()
		expectGone(t, int(note.Int("pid")))
		<-answer
	})
	forEach(t, cluster, "with no helper, it is no effect", setups, func(t *testing.T, r *rig) {
		a := r.agent(t, r.version).warm()
		a.Revoke()
		a.CheckCertified(0)
	})
}

func TestAPersonsSettlementUncoversNoHelper(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lets a process adopt a daemon")
	}
	cluster, setups := startCluster(t), []setup{stdioStateless}
	forEach(t, cluster, "of a cancelled task", setups, func(t *testing.T, r *rig) {
		a := r.agent(t, r.version)
		r.setTask(t, `"status":"cancelled"`)
		helper := int(a.call("", `{"helper":true,`+r.taskOrders()[1:], "").result().Int("pid"))
		a.settleCall()
		must.Do(t, a.Suspend(time.Minute))
		expectGone(t, helper)
	})
	forEach(t, cluster, "of a task that a shared process gave after the fence", setups, func(t *testing.T, r *rig) {
		taskAfterAFence(t, r, mcpwire.Fields{"extensions": mcpwire.Fields{mcpwire.TasksExtension: mcpwire.Fields{}}})
	})
	forEach(t, cluster, "of such a task that was not asked for", stdioSetups, func(t *testing.T, r *rig) {
		must.Do(t, os.WriteFile(filepath.Join(r.server.dir, "offers-tasks"), nil, 0o600))
		taskAfterAFence(t, r, nil)
	})
	forEach(t, cluster, "of such a task that was not offered either", stdioSetups, func(t *testing.T, r *rig) {
		taskAfterAFence(t, r, nil)
	})
	forEach(t, cluster, "of one that the root's own process gave", stdioSetups, func(t *testing.T, r *rig) {
		a := r.agent(t, r.version).warm()
		helper := a.getTaskAfterAFence(t)
		// Without a hold, the gateway might kill the helper just in time.
		a.awaitHold()
		a.settleCall()
		a.Revoke()
		expectGone(t, helper)
	})
	for _, kind := range []string{"a call", "a task", "a task that was asked for", "a task that was offered"} {
		forEach(t, cluster, "of "+kind+" beside a rebound sibling's call", setups, func(t *testing.T, r *rig) {
			settledBesideASibling(t, r, kind)
		})
	}
	forEach(t, cluster, "of a call that a shared process failed after the fence", setups, func(t *testing.T, r *rig) {
		later := filepath.Join(t.TempDir(), "later")
		a := r.failAfterFence(t, fmt.Sprintf(`"leaveAfter":%q,`, later))
		a.expectWaitFor(t, r.leaveHelper(t, later))
	})
	forEach(t, cluster, "which has no spare if helpers are ruled out", setups, func(t *testing.T, r *rig) {
		must.Do(t, os.WriteFile(filepath.Join(r.server.dir, "offers-tasks"), nil, 0o600))
		r.config.NoHelpers = true
		r.restart(t)
		a := r.agent(t, r.version)
		r.setTask(t, `"status":"working"`)
		a.startTask("")
		if open := a.OpenPermits(); len(open) != 1 {
			t.Errorf("%d permits are open, want only the task's", len(open))
		}
	})
	forEach(t, cluster, "of a hold before its call", setups, func(t *testing.T, r *rig) {
		holdIsSettledFirst(t, r, `{"error":`+rpcError(-32603)+`}`)
	})
	forEach(t, cluster, "of a hold before its task", setups, func(t *testing.T, r *rig) {
		r.setTask(t, `"status":"cancelled"`)
		holdIsSettledFirst(t, r, r.taskOrders())
	})
}

func expectGone(t *testing.T, helper int) {
	t.Helper()
	if helper == 0 || syscall.Kill(helper, 0) == nil {
		t.Error("the helper still runs after the acknowledgement")
	}
}

// awaitHold returns the attempt of an open hold of the root's.
func (a *agent) awaitHold() (attempt string) {
	operator := localtest.Connect(a.t, a.rig.cluster.File)
	localtest.Eventually(a.t, func() error {
		page, err := operator.ListPermits(a.t.Context(), &apiv1.ListPermitsRequest{Root: a.Name})
		at := slices.IndexFunc(page.GetPermits(), func(p *apiv1.Permit) bool {
			return p.Operation == "helper processes"
		})
		if at < 0 {
			return errors.Join(err, errors.New("no hold has been opened"))
		}
		attempt = page.Permits[at].AttemptId
		return nil
	})
	return attempt
}

// A new gateway starts the root's process to look for a task that the server may have kept.
func pollStartsAWorker(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	r.setTask(t, `"status":"completed","result":{}`)
	task := a.startTask("")
	a.ask("tasks/get", task).says(t, "completed")
	must.Do(t, a.Suspend(time.Minute))
	a.Resume()
	must.Do(t, os.WriteFile(filepath.Join(r.server.dir, "worker"), nil, 0o600))
	r.restart(t)
	a.ask("tasks/get", task).says(t, "completed")
	a.Revoke()
	a.CheckCertified(2)
}

// getTaskAfterAFence makes the agent's second call, and returns the helper that its task has left.
func (a *agent) getTaskAfterAFence(t *testing.T) int {
	r, goOn := a.rig, filepath.Join(t.TempDir(), "go-on")
	r.setTask(t, `"status":"cancelled"`)
	orders := fmt.Sprintf(`{"helper":true,"say":[%s],"waitForFile":%q,%s`, progress, goOn, r.taskOrders()[1:])
	answered := make(chan reply, 1)
	go func() { answered <- a.ask("tools/call", toolCall("", orders)) }()
	localtest.Eventually(t, func() error {
		if len(r.received("tools/call")) < 2 {
			return errors.New("the call has not been sent")
		}
		return nil
	})
	a.RevokeAndBeHeldUp()
	must.Do(t, os.WriteFile(goOn, nil, 0o600))
	return int((<-answered).expect(t, "").result().Int("pid"))
}

func taskAfterAFence(t *testing.T, r *rig, capabilities mcpwire.Fields) {
	r.shareProcess(t)
	a := r.agent(t, r.version).warm()
	a.capabilities = capabilities
	a.expectWaitFor(t, a.getTaskAfterAFence(t))
}

// A root's own process is killed only after a rebound sibling's call, which the first root's revoke does not list.
func settledBesideASibling(t *testing.T, r *rig, kind string) {
	if kind == "a task that was offered" {
		must.Do(t, os.WriteFile(filepath.Join(r.server.dir, "offers-tasks"), nil, 0o600))
		r.restart(t)
	}
	a, dir := r.agent(t, r.version).warm(), t.TempDir()
	sibling, orders := a.sibling(), "}"
	if kind == "a task that was asked for" {
		a.capabilities = mcpwire.Fields{"extensions": mcpwire.Fields{mcpwire.TasksExtension: mcpwire.Fields{}}}
	}
	if kind != "a call" {
		r.setTask(t, `"status":"cancelled"`)
		orders = "," + r.taskOrders()[1:]
	}
	let := func(name string) { must.Do(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600)) }
	defer let("long") // The gateway would wait for the call after a failure.
	begin := func(by *agent, name, more string) exchange {
		orders := fmt.Sprintf(`{"say":[%s],"waitForFile":%q%s`, progress, filepath.Join(dir, name), more)
		call := by.start(t.Context(), "tools/call", toolCall("", orders))
		<-call.messages
		return call
	}
	sibling.rebind()
	short := begin(a, "short", fmt.Sprintf(`,"leaveAfter":%q%s`, filepath.Join(dir, "helper"), orders))
	a.RevokeAndBeHeldUp()
	long := begin(sibling, "long", "}")
	helper := r.leaveHelper(t, filepath.Join(dir, "helper"))
	let("short")
	operator := localtest.Connect(t, r.cluster.File)
	for _, p := range must.Get(operator.ListPermits(t.Context(), &apiv1.ListPermitsRequest{Root: a.Name})).Permits {
		if p.Operation == "do" && p.Carrier == must.Get(token.Parse(a.Token)).Carrier.String() {
			must.Get(operator.SettlePermit(t.Context(), &apiv1.SettlePermitRequest{
				Permit: p.Permit, Outcome: "committed", Note: "the tool has finished",
			}))
		}
	}
	for range 4 {
		a.RevokeAndBeHeldUp()
	}
	let("long")
	answer, _ := long.finish()
	answer.expect(t, "")
	a.Revoke()
	expectGone(t, helper)
	short.finish()
}

// expectWaitFor settles the agent's call, and expects its revoke to wait until the helper has ended.
func (a *agent) expectWaitFor(t *testing.T, helper int) {
	a.settleCall()
	for range 8 {
		a.RevokeAndBeHeldUp()
	}
	if helper == 0 {
		t.Fatal("the server has not named its helper")
	}
	must.Do(t, syscall.Kill(helper, syscall.SIGKILL))
	a.Revoke()
}

// expectHoldToStay tries to settle a hold whose call is open.
func (r *rig) expectHoldToStay(t *testing.T, attempt string) {
	t.Helper()
	operator := localtest.Connect(t, r.cluster.File)
	_, err := operator.SettlePermit(t.Context(), &apiv1.SettlePermitRequest{
		Permit: attempt, Outcome: "committed", Note: "no helper runs",
	})
	if !errors.Is(err, reason.Invalid) {
		t.Fatalf("settling the hold before its call gave %v", err)
	}
}

func holdIsSettledFirst(t *testing.T, r *rig, orders string) {
	a, later := r.agent(t, r.version), filepath.Join(t.TempDir(), "later")
	a.call("", fmt.Sprintf(`{"leaveAfter":%q,%s`, later, orders[1:]), "")
	r.expectHoldToStay(t, a.awaitHold())
	helper := r.leaveHelper(t, later)
	a.settleCall()
	must.Do(t, a.Suspend(time.Minute))
	expectGone(t, helper)
}
