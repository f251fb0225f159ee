package mcpguard_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

func TestHelpersAndFences(t *testing.T) {
	t.Parallel()
	cluster, setups := startCluster(t), []setup{stdioStateless}
	forEach(t, cluster, "a fenced call at a shared process keeps its answer", setups, sharedCallAfterAFence)
	forEach(t, cluster, "a suspended call at a shared process is answered", setups, sharedCallAfterAResume)
	forEach(t, cluster, "a suspended call is answered before a longer one ends", setups, callAfterAResume)
	forEach(t, cluster, "a settled hold covers no later helper", setups, sharedHoldIsSettled)
	forEach(t, cluster, "a rebound carrier's task is not killed", setups, reboundTaskLives)
	forEach(t, cluster, "a rebound carrier goes on while its process ends", setups, reboundCarrierGoesOn)
	forEach(t, cluster, "another call's permit does not cover a helper", setups, helperBesideACall)
	forEach(t, cluster, "a task's supervisor is killed", setups, taskLosesItsSupervisor)
}

// rebind puts the agent's carrier under another root too, and returns that.
func (a *agent) rebind() *guardtest.Root {
	to := a.rig.agent(a.t, a.version).Root
	must.Get(localtest.Connect(a.t, a.rig.cluster.File).Rebind(a.t.Context(), &apiv1.RebindRequest{
		Carriers: []string{must.Get(token.Parse(a.Token)).Carrier.String()}, ToRoot: to.Name, ToEpoch: 1,
	}))
	return to
}

func sharedCallAfterAFence(t *testing.T, r *rig) {
	r.shareProcess(t)
	a, goOn := r.agent(t, r.version).warm(), filepath.Join(t.TempDir(), "go-on")
	orders := fmt.Sprintf(`{"say":[%s],"waitForFile":%q}`, progress, goOn)
	late := a.start(t.Context(), "tools/call", toolCall("", orders))
	<-late.messages
	helper := helperOf(r.agent(t, r.version))
	a.RevokeAndBeHeldUp()
	must.Do(t, os.WriteFile(goOn, nil, 0o600))
	a.RevokeAndBeHeldUp()
	a.RevokeAndBeHeldUp()
	must.Do(t, syscall.Kill(helper, syscall.SIGKILL))
	answer, _ := late.finish()
	answer.expect(t, "")
	a.expectOutcomes("committed", "committed")
}

func sharedCallAfterAResume(t *testing.T, r *rig) {
	r.shareProcess(t)
	a, goOn := r.agent(t, r.version).warm(), filepath.Join(t.TempDir(), "go-on")
	orders := fmt.Sprintf(`{"say":[%s],"waitForFile":%q}`, progress, goOn)
	late := a.start(t.Context(), "tools/call", toolCall("", orders))
	<-late.messages
	helperOf(r.agent(t, r.version))
	for range 2 {
		if err := a.Suspend(time.Second); !errors.Is(err, reason.Pending) {
			t.Fatalf("with the call under way, Suspend said %v", err)
		}
		must.Do(t, os.WriteFile(goOn, nil, 0o600))
	}
	a.Resume()
	answer, _ := late.finish()
	answer.expect(t, "")
}

func callAfterAResume(t *testing.T, r *rig) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lets a process adopt a daemon")
	}
	a, dir := r.agent(t, r.version), t.TempDir()
	server := a.pid()
	begin := func(name, more string) exchange {
		orders := fmt.Sprintf(`{%s"say":[%s],"waitForFile":%q}`, more, progress, filepath.Join(dir, name))
		call := a.start(t.Context(), "tools/call", toolCall("", orders))
		<-call.messages
		return call
	}
	long, quick := begin("long", ""), begin("quick", `"helper":true,`)
	for range 2 {
		if err := a.Suspend(time.Second); !errors.Is(err, reason.Pending) {
			t.Fatalf("with the calls under way, Suspend said %v", err)
		}
		must.Do(t, os.WriteFile(filepath.Join(dir, "quick"), nil, 0o600))
	}
	a.Resume()
	answer, _ := quick.finish()
	helper := int(answer.expect(t, "").result().Int("pid"))
	must.Do(t, os.WriteFile(filepath.Join(dir, "long"), nil, 0o600))
	answer, _ = long.finish()
	answer.expect(t, "")
	if a.pid() != server || syscall.Kill(helper, 0) != nil {
		t.Error("the carrier has lost its process or its helper")
	}
	a.Revoke()
	if syscall.Kill(helper, 0) == nil {
		t.Error("the helper still runs")
	}
}

func sharedHoldIsSettled(t *testing.T, r *rig) {
	r.shareProcess(t)
	a := r.agent(t, r.version)
	helperOf(a)
	second := a.rebind()
	a.RevokeAndBeHeldUp()
	a.RevokeAndBeHeldUp()
	must.Get(localtest.Connect(t, r.cluster.File).SettlePermit(t.Context(), &apiv1.SettlePermitRequest{
		Permit: a.OpenPermits()[0], Outcome: "committed", Note: "that helper is harmless",
	}))
	a.Revoke()
	// The gateway hears of the fence a moment after the sink.
	localtest.Eventually(t, func() error {
		if helperOf(a); len(second.OpenPermits()) == 0 {
			return errors.New("the new helper has no permit")
		}
		return nil
	})
	second.RevokeAndBeHeldUp()
}

func reboundTaskLives(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	server := a.pid()
	r.setTask(t, `"status":"input_required","inputRequests":{"q":{"method":"sampling/createMessage"}}`)
	a.startTask("")
	a.rebind()
	a.RevokeAndBeHeldUp()
	r.awaitPolls(t)
	if a.pid() != server {
		t.Error("the carrier has lost its process")
	}
	r.setTask(t, `"status":"completed","result":{}`)
	a.expectOutcomes("committed", "committed")
}

func reboundCarrierGoesOn(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	sibling := &agent{Root: new(*a.Root), t: t, rig: r, version: r.version}
	sibling.Token = a.Child("sibling", service)
	helper, first := helperOf(a), a.pid()
	sibling.rebind()
	r.setTask(t, `"status":"working"`)
	task := sibling.startTask("k")
	a.RevokeAndBeHeldUp()
	// It is told once that its state is lost.
	localtest.Eventually(t, func() error {
		got, _ := sibling.start(t.Context(), "tools/call", toolCall("", `{"pid":true}`)).finish()
		if pid := int(got.result().Int("pid")); pid == 0 || pid == first {
			return fmt.Errorf("got %s", got)
		}
		return nil
	})
	second := sibling.pid()
	sibling.ask("tasks/get", task).expect(t, "").says(t, "working")
	a.RevokeAndBeHeldUp()
	r.setTask(t, `"status":"completed","result":{}`)
	a.Revoke()
	if syscall.Kill(helper, 0) == nil || sibling.pid() != second {
		t.Error("the helper still runs, or the carrier has lost its second process")
	}
	must.Do(t, os.Remove(filepath.Join(r.server.dir, "task"))) // No other process has it.
	sibling.ask("tasks/get", task).expect(t, "").says(t, "completed", strings.Trim(task, "{}"))
	r.agent(t, r.version).ask("tasks/get", task).expect(t, reason.NotFound)
}

func helperBesideACall(t *testing.T, r *rig) {
	a, goOn := r.agent(t, r.version).warm(), filepath.Join(t.TempDir(), "go-on")
	orders := fmt.Sprintf(`{"say":[%s],"waitForFile":%q}`, progress, goOn)
	other := a.start(t.Context(), "tools/call", toolCall("", orders))
	<-other.messages
	helperOf(a)
	if open := a.OpenPermits(); len(open) != 3 {
		t.Errorf("the call, its spare and the helper have %d permits", len(open))
	}
	must.Do(t, os.WriteFile(goOn, nil, 0o600))
	other.finish()
	a.Revoke()
}

func taskLosesItsSupervisor(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	r.setTask(t, `"status":"working"`)
	supervisor := int(a.call("", `{"pid":true}`, "").result().Int("parent"))
	helper := int(a.call("", `{"helper":true,`+r.taskOrders()[1:], "").result().Int("pid"))
	if helper == 0 || supervisor == 0 {
		t.Fatal("the server has not named its processes")
	}
	t.Cleanup(func() { _ = syscall.Kill(helper, syscall.SIGKILL) })
	must.Do(t, syscall.Kill(supervisor, syscall.SIGKILL))
	awaitEnd(t, supervisor)
	// The server keeps its tasks on disk, so another run of it can say that this one has ended.
	r.setTask(t, `"status":"completed","result":{}`)
	for range 10 {
		a.RevokeAndBeHeldUp()
	}
	a.Force()
}
