package field

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/standin"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
)

// awaitHeld waits until that many calls have passed their last check, and are stuck on their way to the upstream.
func (s *site) awaitHeld(upstream *standin.Control, calls int) {
	s.Helper()
	s.Until(fmt.Sprint(calls, " calls are held"), func() bool {
		status, err := upstream.Status(s.Ctx)
		s.Must(err)
		return status.Held == calls
	})
}

func (s *site) awaitWaitForPermit(root string) {
	s.Helper()
	s.Until(root+" waits for a permit", func() bool {
		return slices.ContainsFunc(s.revocation(root).WaitingOn, func(w *apiv1.Wait) bool { return w.Step == "permit" })
	})
}

// https://github.com/langchain-ai/langgraphjs/issues/2755
func TestCancellationMistakenForAStop(t *testing.T) {
	s := start(t, local.Spec{Colocate: true, Services: fleet.StandIns("jobs", "mail", "runner")})

	// The job is a carrier, so its mail is fenced whatever the runner believes.
	launcher := s.Root("fenced", 1, "jobs", "mail")[0]
	job := s.child(launcher, "job", "mail")
	s.Commit("jobs", fleet.Effect(launcher, "launch"))
	s.Acknowledge("fenced")
	s.RefusedEverywhere("mail", fleet.Effect(job, "k"))
	s.check(len(s.RealCalls("mail")) == 0, "the job's mail was sent")
	s.Certified("fenced", launcher, certificate.AcceptedBeforeCut, 1)
	s.Certified("fenced", job, certificate.Rejected, 0)

	// This runner's jobs send mail that nothing fences, so the whole job is one effect.
	launcher = s.Root("unfenced", 1, "runner")[0]
	runner, sink := s.Client.Guard("runner"), s.Client.Sink("runner", client.Options{})
	_, err := runner.Do(s.Ctx, guard.Effect{Token: launcher.Token, Key: "job"},
		guard.Func(func(context.Context, guard.Attempt, []byte) (guard.Result, error) {
			return guard.Result{}, context.Canceled
		}))
	s.Want(err, reason.OutcomeUnknown)
	s.Pending(fleet.Revocation("unfenced"))
	s.awaitWaitForPermit("unfenced")
	open, err := sink.ListPermits(s.Ctx, &apiv1.ListPermitsRequest{Service: "runner"})
	s.Must(err)
	settlement := &apiv1.SettleRequest{Permit: open.Permits[0].Permit, Outcome: "unknown"}
	_, err = sink.Settle(s.Ctx, settlement)
	s.Want(err, reason.Forbidden)

	// The runner asks for its own permits.
	own := &apiv1.ListPermitsRequest{Service: "runner", HolderPrefix: open.Permits[0].Holder}
	open, err = sink.ListPermits(s.Ctx, own)
	s.Must(err)
	settlement.Permit = open.Permits[0].Permit
	_, err = sink.Settle(s.Ctx, settlement)
	s.Want(err, reason.Invalid)
	s.check(!s.Certified("unfenced", launcher, certificate.Indeterminate, 0).Final, "final while the job may still run")

	settlement.UpstreamFinished = true
	_, err = sink.Settle(s.Ctx, settlement)
	s.Must(err)
	s.Acknowledge("unfenced")
	c := s.Certified("unfenced", launcher, certificate.Indeterminate, 0)
	s.check(c.Verdict == certificate.VerdictIndeterminate, "the verdict is %s", c.Verdict)
}

// One first attempt stalls in a sink node, and one between a sink node and its upstream.
//
// https://github.com/dust-tt/dust/pull/4272
func TestZombieAttempt(t *testing.T) {
	s := start(t, local.Spec{Services: fleet.StandIns("payments", "mail")})
	carrier := s.Root("r", 1, "payments", "mail")[0]
	payment := &apiv1.CommitRequest{Token: carrier.Token, Key: "k", Payload: []byte(`{"to": "shop", "cents": 100}`)}
	mail := fleet.Effect(carrier, "k")
	stalled := []string{s.leader("payments.0", s.Nodes("payments")), s.leader("mail.0", s.Nodes("mail"))}
	upstream := s.Upstream("mail")

	s.Must(upstream.Set(s.Ctx, standin.Behavior{HoldActs: true}))
	zombieMail := s.Send(stalled[1], "mail", mail)
	s.awaitHeld(upstream, 1)
	s.Each(s.Cluster.Pause, stalled...)
	zombiePayment := s.Send(stalled[0], "payments", payment)

	paid := s.Commit("payments", payment)
	var mailed *apiv1.CommitResponse
	retried := make(chan error, 1)
	go func() {
		var err error
		mailed, err = s.Client.Commit(s.Ctx, "mail", mail)
		retried <- err
	}()
	s.awaitHeld(upstream, 2)
	s.Must(upstream.Set(s.Ctx, standin.Behavior{}))
	s.Must(<-retried)
	s.Acknowledge("r")
	s.Each(s.Cluster.Resume, stalled...)

	for first, zombie := range map[*apiv1.Receipt]func() (*apiv1.CommitResponse, error){
		paid.Receipt: zombiePayment, mailed.Receipt: zombieMail,
	} {
		reply, err := zombie()
		s.check(first.Outcome == "committed" && (fleet.Passing(err) || reply.GetReceipt().GetId() == first.Id),
			"after %v, the zombie got %v, %v", first, reply, err)
	}
	s.ReplayedEverywhere("payments", payment, paid.Receipt)
	s.ReplayedEverywhere("mail", mail, mailed.Receipt)
	sent := s.RealCalls("mail")[[2]string{carrier.Id, "k"}]
	s.check(len(sent) == 1, "the mail was sent as %v", sent)
	s.Certified("r", carrier, certificate.AcceptedBeforeCut, 2)
}

// Every reply is lost, and about half of the mails were sent all the same.
//
// https://github.com/smg-project/smg/pull/2441
func TestUnknownOutcomeRetried(t *testing.T) {
	s := start(t, local.Spec{Colocate: true})
	carriers, upstream, nodes := s.Root("r", 8, "mail"), s.Upstream("mail"), s.Nodes("mail")
	s.Must(upstream.Set(s.Ctx, standin.Behavior{LostReplies: 1, Seed: 1, HoldResolves: true}))
	calls := func() (n int) {
		s.Must(upstream.Record(s.Ctx, "", func(*standin.Entry) { n++ }))
		return n
	}
	for i, carrier := range carriers {
		s.Until("the gateway has forwarded the mail", func() bool {
			_, err := s.CommitAt(nodes[0], "mail", fleet.Effect(carrier, "k"))
			s.check(fleet.Passing(err), "with its reply lost, a mail got %v", err)
			return calls() > i
		})
	}
	s.Pending(fleet.Revocation("r"))
	s.awaitWaitForPermit("r")
	for _, carrier := range carriers {
		for _, node := range nodes {
			_, err := s.CommitAt(node, "mail", fleet.Effect(carrier, "k"))
			s.check(fleet.Passing(err), "a retry at %s got %v", node, err)
		}
		s.check(!s.Certified("r", carrier, certificate.Indeterminate, 0).Final,
			"final before the upstream has answered")
	}
	s.Pending(fleet.Revocation("r"))

	s.Must(upstream.Set(s.Ctx, standin.Behavior{}))
	s.Acknowledge("r")
	sent := s.RealCalls("mail")
	s.check(0 < len(sent) && len(sent) < len(carriers), "%d mails were sent, so one outcome is not tested", len(sent))
	for _, carrier := range carriers {
		if len(sent[[2]string{carrier.Id, "k"}]) == 0 {
			s.RefusedEverywhere("mail", fleet.Effect(carrier, "k"))
			s.Certified("r", carrier, certificate.Rejected, 0)
		} else {
			s.check(s.Commit("mail", fleet.Effect(carrier, "k")).Replayed, "a mail that was sent is not replayed")
			s.Certified("r", carrier, certificate.AcceptedBeforeCut, 1)
		}
	}
	s.check(calls() == len(carriers), "the upstream got %d calls for %d mails", calls(), len(carriers))
}

// Both outcomes, in one pause. The mail upstream answers resolvers, so it refuses the late commit.
// The jobs upstream does not, so the acknowledgement waits.
//
// https://github.com/etcd-io/etcd/issues/11456
func TestPauseBetweenCheckAndCommit(t *testing.T) {
	s := start(t, local.Spec{Services: fleet.StandIns("mail", "jobs")})
	carriers, answers := map[string]*apiv1.SpawnedCarrier{}, map[string]func() (*apiv1.CommitResponse, error){}
	var paused []string
	for _, service := range []string{"mail", "jobs"} { // Each root has the name of its service.
		carriers[service] = s.Root(service, 1, service)[0]
		upstream, leader := s.Upstream(service), s.leader(service+".0", s.Nodes(service))
		s.Must(upstream.Set(s.Ctx, standin.Behavior{HoldActs: true}))
		answers[service] = s.Send(leader, service, fleet.Effect(carriers[service], "k"))
		s.awaitHeld(upstream, 1)
		s.Must(upstream.Set(s.Ctx, standin.Behavior{HoldActs: true, HoldResolves: service == "jobs"}))
		s.Must(s.Cluster.Pause(leader))
		paused = append(paused, leader)
	}
	wake := time.Now().Add(outage)
	s.Acknowledge("mail")
	s.Pending(fleet.Revocation("jobs"))
	s.awaitWaitForPermit("jobs")
	time.Sleep(time.Until(wake))
	s.check(!s.Certified("jobs", carriers["jobs"], certificate.Indeterminate, 0).Final,
		"time alone ended the wait for a permit")

	s.Each(s.Cluster.Resume, paused...)
	s.Must(s.Upstream("mail").Set(s.Ctx, standin.Behavior{}))
	_, err := answers["mail"]()
	s.check(err != nil && len(s.RealCalls("mail")) == 0, "the mail was sent after the acknowledgement: %v", err)
	s.RefusedEverywhere("mail", fleet.Effect(carriers["mail"], "k"))
	s.Certified("mail", carriers["mail"], certificate.Rejected, 0)

	s.Must(s.Upstream("jobs").Set(s.Ctx, standin.Behavior{HoldResolves: true}))
	s.check(len(s.RealCalls("jobs")) == 1, "the held job did not start")
	s.Must(s.Upstream("jobs").Set(s.Ctx, standin.Behavior{}))
	s.Acknowledge("jobs")
	_, err = answers["jobs"]()
	s.check(err == nil || fleet.Passing(err), "a job that started was answered %v", err)
	s.Certified("jobs", carriers["jobs"], certificate.AcceptedBeforeCut, 1)
}
