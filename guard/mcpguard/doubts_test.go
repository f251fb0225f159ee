package mcpguard_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

func TestACallInDoubtMayYetStartAHelper(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lets a process adopt a daemon")
	}
	cluster, setups := startCluster(t), []setup{stdioStateless}
	forEach(t, cluster, "after its timeout", setups, helperAfterATimeout)
	forEach(t, cluster, "after an error, at a shared process", setups, sharedHelperAfterAnError)
	forEach(t, cluster, "if it starts none, it costs no process and no effect", setups, doubtWithoutAHelper)
	forEach(t, cluster, "its spare cannot be settled before it", setups, helperAfterARefusedSettlement)
	forEach(t, cluster, "a fence ends the helper before the call is settled", setups, helperOfAFencedDoubt)
	forEach(t, cluster, "a resumed root keeps its later helpers", setups, helperAfterAResume)
	// This one declares a time, so it comes last.
	forEach(t, cluster, "after its fence, at a shared process", setups, func(t *testing.T, r *rig) {
		later := filepath.Join(t.TempDir(), "later")
		a := r.failAfterFence(t, fmt.Sprintf(`"leaveAfter":%q,`, later))
		helper := r.leaveHelper(t, later)
		// This ends the call's permit, and says nothing of the helper.
		guardtest.Declare(t, cluster, service, &apiv1.Declarations{FinishedWithinMs: 1})
		for range 8 {
			a.RevokeAndBeHeldUp()
		}
		must.Do(t, syscall.Kill(helper, syscall.SIGKILL))
		a.Revoke()
	})
}

func TestACallThatFailsAfterAFenceCostsNoProcess(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lets a process adopt a daemon")
	}
	cluster, setups := startCluster(t), []setup{stdioStateless}
	for _, noHelpers := range []bool{false, true} {
		name := fmt.Sprintf("with NoHelpers %v, ", noHelpers)
		begin := func(t *testing.T, r *rig) (a *agent, server int) {
			r.config.NoHelpers = noHelpers
			r.restart(t)
			a = r.agent(t, r.version)
			return a, a.pid()
		}
		forEach(t, cluster, name+"of a rebound sibling", setups, func(t *testing.T, r *rig) {
			a, server := begin(t, r)
			sibling := a.sibling().warm()
			sibling.rebind()
			a.failAfter(t, a.RevokeAndBeHeldUp, "")
			a.settleCall()
			a.Revoke()
			if sibling.pid() != server {
				t.Error("the rebound carrier has lost its process")
			}
		})
		forEach(t, cluster, name+"of a suspended root", setups, func(t *testing.T, r *rig) {
			a, server := begin(t, r)
			a.failAfter(t, func() { a.suspendAndBeHeldUp(t) }, "")
			a.settleCall()
			must.Do(t, a.Suspend(time.Minute))
			a.Resume()
			if a.pid() != server {
				t.Error("the root has lost its process")
			}
		})
	}
}

func TestADeclaredReadHasNoSpare(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	guardtest.Declare(t, cluster, service, &apiv1.Declarations{ReadsHaveNoEffects: true})
	forEach(t, cluster, "while it runs", []setup{stdioStateless}, func(t *testing.T, r *rig) {
		a, goOn := r.agent(t, r.version).warm(), filepath.Join(t.TempDir(), "go-on")
		localtest.Eventually(t, func() error {
			if open := a.OpenPermits(); len(open) > 0 {
				return errors.New("the start's permit is still open")
			}
			return nil
		})
		read := a.start(t.Context(), "prompts/get", fmt.Sprintf(
			`{"name":"p","arguments":{"say":[%s],"waitForFile":%q},"_meta":{"progressToken":7}}`, progress, goOn))
		<-read.messages
		if open := a.OpenPermits(); len(open) != 1 {
			t.Errorf("%d permits are open, want only the read's", len(open))
		}
		must.Do(t, os.WriteFile(goOn, nil, 0o600))
		read.finish()
		a.expectOutcomes("committed", "read")
	})
}

func (a *agent) suspendAndBeHeldUp(t *testing.T) {
	t.Helper()
	if err := a.Suspend(time.Second); !errors.Is(err, reason.Pending) {
		t.Fatalf("with a call open, Suspend said %v", err)
	}
}

// settleCall is a person's word that the tool has finished. It waits until the gateway has given up on the call.
func (a *agent) settleCall() {
	operator := localtest.Connect(a.t, a.rig.cluster.File)
	localtest.Eventually(a.t, func() error {
		page, err := operator.ListPermits(a.t.Context(), &apiv1.ListPermitsRequest{Root: a.Name})
		for _, p := range page.GetPermits() {
			if p.Operation == "do" && p.HolderState == ident.HolderStopped {
				_, err = operator.SettlePermit(a.t.Context(), &apiv1.SettlePermitRequest{
					Permit: p.Permit, Outcome: "committed", Note: "the tool has finished",
				})
				if err != nil {
					a.t.Fatal(err)
				}
				return nil
			}
		}
		return errors.Join(err, errors.New("no call has been given up"))
	})
}

// leaveHelper lets a call with the order leaveAfter start its helper.
func (r *rig) leaveHelper(t *testing.T, file string) int {
	must.Do(t, os.WriteFile(file, nil, 0o600))
	return int(r.awaitNote(t, "left").Int("pid"))
}

// failAfterFence returns an agent whose call a shared process has answered with an error, while its revoke waited.
func (r *rig) failAfterFence(t *testing.T, moreOrders string) *agent {
	r.shareProcess(t)
	a := r.agent(t, r.version).warm()
	a.failAfter(t, a.RevokeAndBeHeldUp, moreOrders)
	return a
}

// failAfter makes a call that is under way during stop, and then ends in doubt.
func (a *agent) failAfter(t *testing.T, stop func(), moreOrders string) {
	goOn := filepath.Join(t.TempDir(), "go-on")
	orders := fmt.Sprintf(`{%s"say":[%s],"waitForFile":%q,"error":%s}`, moreOrders, progress, goOn, rpcError(-32603))
	call := a.start(t.Context(), "tools/call", toolCall("", orders))
	<-call.messages
	stop()
	must.Do(t, os.WriteFile(goOn, nil, 0o600))
	answer, _ := call.finish()
	answer.expect(t, "").failsWith(t, -32603)
}

func helperAfterATimeout(t *testing.T, r *rig) {
	r.config.Timeout = time.Second
	r.restart(t)
	a, later := r.agent(t, r.version), filepath.Join(t.TempDir(), "later")
	call := toolCall("k", fmt.Sprintf(`{"wait":"ever","leaveAfter":%q}`, later))
	// On a busy machine, the time may run out before the call is sent.
	localtest.Eventually(t, func() error {
		got, _ := a.start(t.Context(), "tools/call", call).finish()
		if len(r.received("tools/call")) == 0 {
			return errors.New(got.String())
		}
		return nil
	})
	helper := r.leaveHelper(t, later)
	a.settleCall()
	must.Do(t, a.Suspend(time.Minute))
	if syscall.Kill(helper, 0) == nil {
		t.Error("the helper still runs after a suspension has taken hold")
	}
}

func sharedHelperAfterAnError(t *testing.T, r *rig) {
	r.shareProcess(t)
	a, other, later := r.agent(t, r.version), r.agent(t, r.version), filepath.Join(t.TempDir(), "later")
	a.call("", fmt.Sprintf(`{"error":%s,"leaveAfter":%q}`, rpcError(-32603), later), "")
	other.call("", `{"error":`+rpcError(-32603)+`}`, "")
	a.RevokeAndBeHeldUp()
	helper := r.leaveHelper(t, later)
	a.settleCall()
	for range 8 {
		a.RevokeAndBeHeldUp()
	}
	must.Do(t, syscall.Kill(helper, syscall.SIGKILL))
	// Another root's doubt does not hold this one.
	a.Revoke()
	other.settleCall()
	other.Revoke()
}

func doubtWithoutAHelper(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	server := a.pid()
	a.call("", `{"error":`+rpcError(-32603)+`}`, "")
	if err := a.Suspend(time.Second); !errors.Is(err, reason.Pending) {
		t.Fatalf("with the call in doubt, Suspend said %v", err)
	}
	a.settleCall()
	must.Do(t, a.Suspend(time.Minute))
	a.Resume()
	if a.pid() != server {
		t.Error("the root has lost its process")
	}
	a.expectOutcomes("committed", "committed", "committed")
}

// The helper would otherwise act for as long as nobody settles the call.
func helperOfAFencedDoubt(t *testing.T, r *rig) {
	a, later := r.agent(t, r.version).warm(), filepath.Join(t.TempDir(), "later")
	a.failAfter(t, func() { a.suspendAndBeHeldUp(t) }, fmt.Sprintf(`"leaveAfter":%q,`, later))
	awaitEnd(t, r.leaveHelper(t, later))
	a.settleCall()
	must.Do(t, a.Suspend(time.Minute))
}

func helperAfterARefusedSettlement(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	a.call("", `{"error":`+rpcError(-32603)+`}`, "")
	r.expectHoldToStay(t, a.awaitHold())
	helper := helperOf(a)
	a.settleCall()
	must.Do(t, a.Suspend(time.Minute))
	if syscall.Kill(helper, 0) == nil {
		t.Error("the helper still runs after a suspension has taken hold")
	}
}

func helperAfterAResume(t *testing.T, r *rig) {
	a := r.agent(t, r.version)
	server := a.pid()
	a.call("", `{"error":`+rpcError(-32603)+`}`, "")
	if err := a.Suspend(2 * time.Second); !errors.Is(err, reason.Pending) {
		t.Fatalf("with the call in doubt, Suspend said %v", err)
	}
	a.Resume()
	helper := helperOf(a)
	for until := time.Now().Add(3 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		if a.pid() != server || syscall.Kill(helper, 0) != nil {
			t.Fatal("the root has lost its process or its helper")
		}
	}
	a.settleCall()
	must.Do(t, a.Suspend(time.Minute))
	if syscall.Kill(helper, 0) == nil {
		t.Error("the helper still runs after a second suspension has taken hold")
	}
}
