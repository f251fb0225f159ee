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

	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestProcesses(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	forEach(t, cluster, "each root has its own until its revoke", stdioSetups, processForEachRoot)
	forEach(t, cluster, "a root is told that it has lost its own", stdioSetups, processMakesRoom)
	forEach(t, cluster, "one that ends takes only its root's state", stdioSetups, processEnds)
	forEach(t, cluster, "the owner may share one", stdioSetups, sharedProcess)
	forEach(t, cluster, "a revoke waits for a shared one's helpers", stdioSetups, sharedHelpers)
	forEach(t, cluster, "its helpers end with it", stdioSetups, helpersEnd)
	forEach(t, cluster, "an acknowledgement waits for its helpers", stdioSetups, helpersHoldARevoke)
	forEach(t, cluster, "a worker that it starts at once is a helper", stdioSetups, workerHoldsARevoke)
	forEach(t, cluster, "a wrapper is no helper", stdioSetups, wrapperIsNoHelper)
	forEach(t, cluster, "an open permit does not hold one", stdioSetups, openPermitsMakeRoom)
}

func (a *agent) pid() int { return int(a.call("", `{"pid":true}`, "").result().Int("pid")) }

func awaitEnd(t *testing.T, pid int) {
	localtest.Eventually(t, func() error {
		if syscall.Kill(pid, 0) == nil {
			return errors.New("the process still runs")
		}
		return nil
	})
}

// shareProcess lets one root's call reach what another's waits on, as at a URL.
func (r *rig) shareProcess(t *testing.T) {
	if r.stdio {
		r.config.SharedProcess = true
		r.restart(t)
	}
}

func processForEachRoot(t *testing.T, r *rig) {
	a, b := r.agent(t, sessions), r.agent(t, stateless)
	sibling := &agent{Root: new(*a.Root), t: t, rig: r, version: stateless}
	sibling.Token = a.Child("sibling", service)
	ofA, ofB := a.pid(), b.pid()
	if ofA == ofB || sibling.pid() != ofA {
		t.Fatalf("two roots have the processes %d and %d, and a sibling of the first %d", ofA, ofB, sibling.pid())
	}
	a.Revoke()
	awaitEnd(t, ofA)
	if b.pid() != ofB {
		t.Error("a live root has lost its process")
	}
}

func processMakesRoom(t *testing.T, r *rig) {
	r.config.MaxProcesses = 1
	r.restart(t)
	a, b := r.agent(t, sessions), r.agent(t, stateless)
	ofA := a.pid()
	b.pid()
	awaitEnd(t, ofA)
	a.expectEnded("k")
	a.pid()
	b.call("k", "{}", reason.Unavailable).says(t, "did not run the call")

	// A process with a task under way keeps its place, also once its root is revoked.
	r.setTask(t, `"status":"working"`)
	b.startTask("k")
	c := r.agent(t, stateless)
	c.call("", "{}", reason.Unavailable).says(t, "busy for another root")
	b.RevokeAndBeHeldUp()
	for range 5 {
		r.awaitPolls(t)
		c.call("", "{}", reason.Unavailable).says(t, "busy for another root")
	}
	r.setTask(t, `"status":"completed","result":{}`)
	b.Revoke()
	c.awaitRoom()
}

func (a *agent) awaitRoom() {
	localtest.Eventually(a.t, func() error {
		if got := a.ask("tools/call", toolCall("", "{}")); got.reason() != "" {
			return errors.New(got.String())
		}
		return nil
	})
}

// helperOf has the agent's server start a daemon that is deaf to SIGTERM.
func helperOf(a *agent) int {
	if runtime.GOOS != "linux" {
		a.t.Skip("only Linux lets a process adopt a daemon")
	}
	return int(a.call("", `{"helper":true}`, "").result().Int("pid"))
}

func helpersHoldARevoke(t *testing.T, r *rig) {
	expectGone := func(helper int, after string) {
		t.Helper()
		if helper == 0 || syscall.Kill(helper, 0) == nil {
			t.Errorf("a helper still runs after %s", after)
		}
	}
	a := r.agent(t, r.version)
	helper := helperOf(a)
	a.pid()
	a.Revoke()
	expectGone(helper, "the acknowledgement")
	a.CheckCertified(3)

	a = r.agent(t, r.version)
	helper = helperOf(a)
	must.Do(t, a.Suspend(time.Minute))
	expectGone(helper, "a suspension has taken hold")

	// A result with this member is no task, whose own permit would cover the helper.
	a = r.agent(t, r.version)
	helper = int(a.call("", `{"helper":true,"result":{"content":[],"taskId":"job-1"}}`, "").result().Int("pid"))
	must.Do(t, a.Suspend(time.Minute))
	expectGone(helper, "the suspension of a call that named a job")

	// The helper begins after its root's fence, in a call that was under way.
	a = r.agent(t, r.version)
	goOn := filepath.Join(t.TempDir(), "go-on")
	late := a.start(t.Context(), "tools/call",
		toolCall("", fmt.Sprintf(`{"helper":true,"say":[%s],"waitForFile":%q}`, progress, goOn)))
	<-late.messages
	a.RevokeAndBeHeldUp()
	must.Do(t, os.WriteFile(goOn, nil, 0o600))
	a.Revoke()
	answer, _ := late.finish()
	expectGone(int(answer.result().Int("pid")), "a revoke that its call held up")

	// A task leaves one, and ends before or after the fence.
	for _, fenceFirst := range []bool{false, true} {
		a = r.agent(t, r.version)
		r.setTask(t, `"status":"working"`)
		helper = int(a.call("", `{"helper":true,`+r.taskOrders()[1:], "").result().Int("pid"))
		if fenceFirst {
			a.RevokeAndBeHeldUp()
		}
		r.setTask(t, `"status":"completed","result":{}`)
		localtest.Eventually(t, func() error {
			if len(a.rows()) == 0 {
				return errors.New("the task is not settled")
			}
			return nil
		})
		a.Revoke()
		expectGone(helper, "its task and the acknowledgement")
	}

	// One that ends by itself holds nothing, and costs the root no process.
	a = r.agent(t, r.version)
	server := a.pid()
	must.Do(t, syscall.Kill(helperOf(a), syscall.SIGKILL))
	localtest.Eventually(t, func() error {
		if len(a.OpenPermits()) > 0 {
			return errors.New("a permit is still open")
		}
		return nil
	})
	if a.pid() != server {
		t.Error("the root has lost its process")
	}
}

func workerHoldsARevoke(t *testing.T, r *rig) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shows a server's other processes")
	}
	must.Do(t, os.WriteFile(filepath.Join(r.server.dir, "worker"), nil, 0o600))
	a := r.agent(t, r.version)
	worker := int(a.call("", `{"pid":true}`, "").result().Int("worker"))
	must.Do(t, a.Suspend(time.Minute))
	if worker == 0 || syscall.Kill(worker, 0) == nil {
		t.Error("the worker still runs after a suspension has taken hold")
	}
}

func wrapperIsNoHelper(t *testing.T, r *rig) {
	wrapper := []string{"sh", "-c", `"$@"; exit`, "sh"}
	r.config.Command = slices.Concat(wrapper, wrapper, r.config.Command)
	r.restart(t)
	a := r.agent(t, r.version)
	a.pid()
	a.expectOutcomes("committed")
}

func helpersEnd(t *testing.T, r *rig) {
	revoked, crashed, live := r.agent(t, r.version), r.agent(t, r.version), r.agent(t, r.version)
	ofRevoked, ofCrashed, ofLive := helperOf(revoked), helperOf(crashed), helperOf(live)
	// This permit stays open, and must not keep the helper at work.
	revoked.call("", `{"error":`+rpcError(-32603)+`}`, "")
	revoked.RevokeAndBeHeldUp()
	awaitEnd(t, ofRevoked)
	crashed.call("", `{"exit":true}`, reason.OutcomeUnknown)
	awaitEnd(t, ofCrashed)
	if syscall.Kill(ofLive, 0) != nil {
		t.Error("a live root has lost its helper")
	}
	r.stopGateway()
	awaitEnd(t, ofLive)
	revoked.Force()
	crashed.Force()
}

func openPermitsMakeRoom(t *testing.T, r *rig) {
	r.config.MaxProcesses = 1
	r.restart(t)
	fail := func(a *agent) { a.call("", `{"error":`+rpcError(-32603)+`}`, "") }
	task := func(status string) func(*agent) {
		return func(a *agent) {
			r.setTask(t, `"status":"`+status+`"`)
			a.startTask("")
		}
	}
	for _, c := range []struct {
		leaveOpen func(*agent)
		revoked   bool
	}{{fail, true}, {fail, false}, {task("cancelled"), false}} {
		a := r.agent(t, r.version)
		c.leaveOpen(a)
		if c.revoked {
			a.RevokeAndBeHeldUp()
		}
		r.agent(t, r.version).awaitRoom()
		a.Force()
	}
}

func processEnds(t *testing.T, r *rig) {
	a, b := r.agent(t, sessions), r.agent(t, sessions)
	ofB := b.pid()
	a.call("", `{"exit":true}`, reason.OutcomeUnknown)
	a.expectEnded("k")
	if a.pid() == ofB || b.pid() != ofB {
		t.Error("the other root no longer has its process to itself")
	}
}

func sharedProcess(t *testing.T, r *rig) {
	r.shareProcess(t)
	if r.agent(t, sessions).pid() != r.agent(t, stateless).pid() {
		t.Error("two roots have two processes")
	}
}

func sharedHelpers(t *testing.T, r *rig) {
	r.shareProcess(t)
	a, other := r.agent(t, r.version), r.agent(t, r.version)
	server, helper := other.pid(), helperOf(a)
	a.RevokeAndBeHeldUp()
	must.Do(t, syscall.Kill(helper, syscall.SIGKILL))
	a.Revoke()
	if other.pid() != server {
		t.Error("another root has lost the process")
	}
	helper = helperOf(other)
	r.stopGateway()
	other.Revoke()
	awaitEnd(t, helper)
}
