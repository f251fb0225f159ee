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
	forEach(t, cluster, "its settled hold covers no later call", setups, helperAfterAnEmptyHoldIsSettled)
	forEach(t, cluster, "a resumed root keeps its later helpers", setups, helperAfterAResume)
	// This one declares a time, so it comes last.
	forEach(t, cluster, "after its fence, at a shared process", setups, func(t *testing.T, r *rig) {
		a := r.failAfterFence(t, "")
		guardtest.Declare(t, cluster, service, &apiv1.Declarations{FinishedWithinMs: 1})
		for range 5 {
			a.RevokeAndBeHeldUp()
		}
		a.settleCall()
		a.Revoke()
	})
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
	a, goOn := r.agent(t, r.version).warm(), filepath.Join(t.TempDir(), "go-on")
	orders := fmt.Sprintf(`{%s"say":[%s],"waitForFile":%q,"error":%s}`, moreOrders, progress, goOn, rpcError(-32603))
	call := a.start(t.Context(), "tools/call", toolCall("", orders))
	<-call.messages
	a.RevokeAndBeHeldUp()
	must.Do(t, os.WriteFile(goOn, nil, 0o600))
	answer, _ := call.finish()
	answer.expect(t, "").failsWith(t, -32603)
	return a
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

// A person may end a hold while no helper runs, and nothing tells the gateway.
func helperAfterAnEmptyHoldIsSettled(t *testing.T, r *rig) {
	a, operator := r.agent(t, r.version), localtest.Connect(t, r.cluster.File)
	a.call("", `{"error":`+rpcError(-32603)+`}`, "")
	open := must.Get(operator.ListPermits(t.Context(), &apiv1.ListPermitsRequest{Root: a.Name})).GetPermits()
	at := slices.IndexFunc(open, func(p *apiv1.Permit) bool { return p.Operation == "helper processes" })
	if at < 0 {
		t.Fatalf("the call in doubt has no hold: %v", open)
	}
	r.endHoldEarly(t, open[at].AttemptId)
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
