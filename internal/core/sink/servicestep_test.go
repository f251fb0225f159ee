package sink_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func partitionFor(w *coretest.World, service string, carrier ident.Carrier) *topology.Group {
	for _, g := range w.Layout.Partitions(service) {
		if g.Takes(0, carrier) {
			return g
		}
	}
	return nil
}

func takeServiceStep(w *coretest.World, at *topology.Group, step uint64, suspended bool) *pb.ServiceStepReached {
	request := &pb.AwaitServiceStep{Step: &pb.ServiceStep{Step: step, Suspended: suspended}, WaitMs: 10}
	return w.Ask(at, request).(*pb.ServiceStepReached)
}

func TestAServicesSuspensionOvertakesEffectsThatWaitOrAreDrafted(t *testing.T) {
	w := coretest.NewWorld(t)
	carrier := w.Carrier(w.Root("run", 0, "pay"), "c", "pay")
	pay := partitionFor(w, "pay", carrier)
	w.Expect(coretest.Commit(carrier, "before"), sink.Recorded)
	var finish func()
	w.HoldJob = func(_ *topology.Group, run func()) bool {
		finish, w.HoldJob = run, nil
		return true
	}
	drafted := w.StartOps(coretest.Commit(carrier, "drafted"))
	w.Run(5 * time.Millisecond)
	w.Check(takeServiceStep(w, pay, 5, true).Applied.GetSuspended(), "the step waited for the service")
	finish()
	w.Want(drafted.Results()[0].Err(), reason.Suspended)
	w.Expect(coretest.Commit(carrier, "before"), sink.Replayed)

	w.Restart()
	w.Check(takeServiceStep(w, pay, 4, false).Applied.GetSuspended(), "an older step has ended it")
	w.Want(w.Do(coretest.Commit(carrier, "drafted")).Err(), reason.Suspended)
	takeServiceStep(w, pay, 6, false)
	w.Run(coretest.Lease)
	w.Expect(coretest.Commit(carrier, "drafted"), sink.Recorded)

	waiting := w.StartOps(coretest.Commit(carrier, "waiting"))
	takeServiceStep(w, pay, 7, true)
	w.Want(waiting.Results()[0].Err(), reason.Suspended)
}

func TestAPartitionLearnsAServicesSuspensionFromTheMap(t *testing.T) {
	w := coretest.NewWorld(t)
	live, dead := w.Carrier(w.Root("live", 0, "mail"), "c", "mail"), w.Carrier(w.Root("dead", 0, "mail"), "c", "mail")
	mail := partitionFor(w, "mail", live)
	w.Acknowledge(dead.Birth)
	abandon := w.Permit(live, "open", ident.Abandoned)

	w.Layout.Proto.Suspended = &apiv1.SuspendedServices{Step: 1, Services: []string{"mail"}}
	w.Want(w.Do(coretest.Admit(live, "new", "holder")).Err(), reason.Suspended)
	w.Want(w.Do(coretest.Admit(dead, "new", "holder")).Err(), reason.Revoked)
	check := sink.Op{Kind: sink.Check, Carrier: live, Key: abandon.Key, Attempt: abandon.Attempt}
	w.Expect(check, sink.Stop)
	w.Restart()
	w.Run(coretest.Lease)
	w.Expect(check, sink.Stop)
	reached := takeServiceStep(w, mail, 1, true)
	w.Check(reached.OpenPermits == 1 && reached.Carrier == live.String(), "it says %v", reached)
	w.Expect(abandon, sink.Recorded)
	reached = takeServiceStep(w, mail, 1, true)
	w.Check(reached.OpenPermits == 0 && reached.AbandonedPermits == 1, "it says %v", reached)
}

func TestAnAbandonedPermitCountsUntilItsEndIsConfirmed(t *testing.T) {
	w := coretest.NewWorld(t)
	carrier := w.Carrier(w.Root("run", 0, "mail"), "c", "mail")
	mail := partitionFor(w, "mail", carrier)
	const abandoned = 1100 // More than a block of the audit log.
	var ids []string
	for i := range abandoned {
		op := w.Permit(carrier, fmt.Sprint("k", i), ident.Abandoned)
		w.Expect(op, sink.Recorded)
		ids = append(ids, sink.Names{Cluster: coretest.Cluster, Group: mail}.AttemptID(op.Attempt))
	}
	expect := func(count uint32, oldest string) {
		t.Helper()
		for range 2 {
			got := takeServiceStep(w, mail, 1, true)
			w.Check(got.AbandonedPermits == count && got.AbandonedAttemptId == oldest, "it says %v", got)
			w.Restart()
		}
	}
	_, err := w.Send(mail, &pb.ConfirmEnded{AttemptIds: []string{ids[0], ids[0] + "0000"}}).Wait()
	w.Want(err, reason.NotFound)
	w.Ask(mail, &pb.ConfirmEnded{AttemptIds: ids, DryRun: true})
	expect(abandoned, ids[0])
	w.Ask(mail, &pb.ConfirmEnded{AttemptIds: ids[:abandoned-1]})
	expect(1, ids[abandoned-1])
	w.Ask(mail, &pb.ConfirmEnded{AttemptIds: ids, Actor: "second"})
	expect(0, "")
	events := w.Ask(mail, &pb.ListAudit{Actor: "second"}).(*pb.AuditPage).Events
	w.Check(len(events) == 1, "a repeated word has made %d events", len(events))
}
