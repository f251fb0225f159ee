package admin_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

// requireAnswer repeats a call while a failover is in its way. No reason stands for success.
func (r *rig) requireAnswer(want reason.Reason, call func(context.Context) error) {
	r.t.Helper()
	localtest.Eventually(r.t, func() error {
		switch err := call(r.ctx()); {
		case reason.Of(err) == want:
		case reason.Of(err) != reason.Suspended && (reason.Of(err).Temporary() || reason.Of(err).Uncertain()):
			return err
		default:
			r.t.Fatalf("want %q, and got %v", want, err)
		}
		return nil
	})
}

func (r *rig) requireTicket(token string, want reason.Reason) {
	r.t.Helper()
	r.requireAnswer(want, func(ctx context.Context) error {
		request := &apiv1.CommitRequest{Token: token, Key: rand.Text(), Payload: []byte("effect")}
		_, err := r.client.Commit(ctx, "tickets", request)
		return err
	})
}

func TestASuspensionOfAllOutlastsRestartsAndCoversWhatComesLater(t *testing.T) {
	r := newRig(t, local.Spec{Services: []local.Service{tickets}, Colocate: true})
	before := r.carrier("before", "tickets")
	r.requireTicket(before, "")
	r.refused("suspend --service ticket --reason typo", "no service is named")
	r.refused("suspend before --all --reason both", "nothing that names roots")
	suspend := &apiv1.SuspendServicesRequest{All: true, Reason: "incident", WaitMs: new(uint32(30_000))}
	_, err := r.client.SuspendServices(r.ctx(), suspend)
	r.must(err)
	r.requireTicket(before, reason.Suspended)

	r.run("service grow tickets --partitions 6")
	for _, n := range r.File.Processes() {
		r.must(r.Kill(n.Name))
	}
	for _, n := range r.File.Processes() {
		r.must(r.Restart(n.Name))
	}
	if status := r.awaitHealthy(); !strings.Contains(status, "A suspension stands for all services, by operator") {
		t.Errorf("the status is:\n%s", status)
	}
	for i := range 16 {
		r.requireTicket(r.carrier(fmt.Sprint("later-", i), "tickets"), reason.Suspended)
	}

	r.run("suspend before --reason own")
	resume := &apiv1.ResumeServicesRequest{All: true, WaitMs: suspend.WaitMs}
	_, err = r.client.ResumeServices(r.ctx(), resume)
	r.must(err)
	r.requireTicket(before, reason.Suspended)
	r.run("resume before")
	if _, err = r.client.SuspendServices(r.ctx(), suspend); reason.Of(err) != reason.Overruled {
		t.Errorf("a late retry of the suspension got %v", err)
	}
	r.requireTicket(before, "")
	r.run("suspend --all --reason again")
	if _, err = r.client.ResumeServices(r.ctx(), resume); reason.Of(err) != reason.Overruled {
		t.Errorf("a late retry of the resume got %v", err)
	}
	r.refused("resume --service tickets", "other suspensions still stand")
	r.refused("resume --all --suspended-by nobody", "other suspensions still stand")
	r.requireTicket(before, reason.Suspended)
	want := []string{"operator resume-service all services"}
	if got := r.actions("--action resume-service"); !slices.Equal(got, want) {
		t.Errorf("the audit log has %q", got)
	}
}

func TestAServicesSuspensionWaitsForPermitsAndStopsObserveMode(t *testing.T) {
	r := newRig(t, local.Spec{Services: []local.Service{tickets, {Name: "orders", External: true}}, Colocate: true})
	orders := r.client.Sink("orders", client.Options{})
	permit, err := orders.Admit(r.ctx(), &apiv1.AdmitRequest{
		Token: r.carrier("run", "orders"), Key: "k", Holder: "holder", PayloadDigest: make([]byte, 32),
	})
	r.must(err)
	r.await("service observe orders on", "is observed")
	localtest.Eventually(t, func() error {
		_, said, code := r.try("suspend --service orders --reason look --wait 3s")
		if code == 0 {
			t.Fatal("it succeeded with a permit open")
		} else if code != 3 || !strings.Contains(said, "nothing new is admitted") {
			return fmt.Errorf("it exits %d with %s", code, said)
		}
		return nil
	})
	r.requireAnswer(reason.Suspended, func(ctx context.Context) error {
		_, err := guard.New(orders, slog.Default()).PassUnfenced(ctx, false)
		return err
	})
	r.requireTicket(r.carrier("other", "tickets"), "")
	_, err = orders.Settle(r.ctx(), &apiv1.SettleRequest{Permit: permit.Permit, Outcome: "committed"})
	r.must(err)
	const confirm = "permit confirm-ended --unfenced-at orders --note idle"
	requireForced := func() {
		t.Helper()
		for _, scope := range []string{"--service orders", "--all"} {
			_, said, code := r.try("suspend --reason look --wait 60s " + scope)
			if code != 3 || !strings.Contains(said, "FORCED") || !strings.Contains(said, "may still land at orders") {
				t.Fatalf("suspend %s exits %d with %s", scope, code, said)
			}
		}
	}
	r.run("suspend --service tickets --reason look")
	r.refused("permit confirm-ended --unfenced-at tickets --note idle", "has been observed")
	for period := range 2 {
		r.refused(confirm, "observe mode has not ended")
		requireForced()
		r.await("service observe orders off", "may still land")
		requireForced()
		r.run(confirm)
		r.run(confirm)
		r.run("suspend --all --reason look")
		if got := r.actions("--action confirm-ended"); len(got) != period+1 {
			t.Errorf("the audit log has %q", got)
		}
		r.await("service observe orders on", "is observed")
	}
}
