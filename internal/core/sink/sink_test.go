package sink_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

func TestASinkWithoutAnswersRefusesAfterTheLeaseButStillReplays(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, "pay"), "c", "pay")
	coretest.HoldAll[*pb.Renew](w, "")
	w.Run(coretest.Lease - time.Second)
	w.Expect(coretest.Commit(c, "in time"), sink.Recorded)
	w.Run(time.Second)
	w.Want(w.Do(coretest.Commit(c, "late")).Err(), reason.StaleView)
	w.Expect(coretest.Commit(c, "in time"), sink.Replayed)
	w.Hold = nil
	w.Run(time.Second)
	w.Expect(coretest.Commit(c, "late"), sink.Recorded)
}

func TestAnAnswerCountsOnlyOnceItsFencesAreApplied(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, "pay")
	c := w.Carrier(r, "c", "pay")
	coretest.HoldAll[*pb.Deliver](w, "")
	w.Revoke(r)
	w.Run(coretest.Lease)
	w.Want(w.Do(coretest.Commit(c, "k")).Err(), reason.StaleView)
}

func TestADeclineIsFinalAndLeavesNoTrace(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, "pay")
	c := w.Carrier(r, "c", "pay")
	declined := coretest.Commit(c, "a")
	declined.Payload = []byte("no")
	w.Check(w.Expect(declined, sink.Recorded).Row.Outcome == ident.Declined, "not declined")
	w.Check(string(w.Expect(declined, sink.Replayed).Row.Result) == "refused", "the replay lost the result")
	w.Want(w.Do(coretest.Commit(c, "a")).Err(), reason.KeyReused)
	w.Check(w.Expect(coretest.Commit(c, "b"), sink.Recorded).Row.Result[0] == 1, "the declined effect's write was kept")
	w.Restart()
	w.Check(w.Expect(coretest.Commit(c, "c"), sink.Recorded).Row.Result[0] == 2, "the service's state was lost")
	w.Acknowledge(r)
	w.Certified(r, c, certificate.AcceptedBeforeCut, 2)
}

func TestAMixedBatchKeepsItsOrder(t *testing.T) {
	w := coretest.NewWorld(t)
	dead := w.Root("dead", 0, "pay")
	live, zombie := w.Carrier(w.Root("live", 0, "pay"), "c", "pay"), w.Carrier(dead, "c", "pay")
	w.Expect(coretest.Commit(zombie, "old"), sink.Recorded)
	w.Acknowledge(dead)
	got := w.StartOps(
		coretest.Commit(live, "a"), coretest.Commit(zombie, "new"), coretest.Commit(live, "a"),
		coretest.Commit(zombie, "old"), coretest.Commit(live, "b"),
	).Results()
	w.Want(got[1].Err(), reason.Revoked)
	for i, want := range map[int]sink.Status{0: sink.Recorded, 2: sink.Replayed, 3: sink.Replayed, 4: sink.Recorded} {
		w.Check(got[i].Status == want && (got[i].Root == dead) == (i == 3), "result %d is %+v", i, got[i])
	}
}

func TestAHolderOpensAtMostOneAttempt(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
	first := w.Expect(coretest.Admit(c, "k", "h1"), sink.Permitted).Row.Attempt
	w.Check(w.Expect(coretest.Admit(c, "k", "h1"), sink.Permitted).Row.Attempt == first,
		"asking again opened another attempt")
	w.Want(w.Do(coretest.Admit(c, "k", "h2")).Err(), reason.InProgress)
	w.Want(w.Do(coretest.GiveUp(c, "k", "h2")).Err(), reason.InProgress)
	w.Check(w.Expect(coretest.GiveUp(c, "k", "h1"), sink.Recorded).Row.Outcome == ident.Failed,
		"giving up did not fail the attempt")
	w.Expect(coretest.GiveUp(c, "k", "h3"), sink.Recorded) // It overtook its own Admit.
	w.Restart()
	for _, spent := range []string{"h1", "h2", "h3"} {
		w.Check(w.Expect(coretest.Admit(c, "k", spent), sink.Replayed).Row.Outcome == ident.Failed,
			"holder %s was not turned away", spent)
	}

	settle := w.Permit(c, "k", ident.Committed)
	receipt := w.Expect(settle, sink.Recorded).Row.Sequence
	w.Check(w.Expect(coretest.Admit(c, "k", "h1"), sink.Replayed).Row.Sequence == receipt,
		"an old holder did not get the key's receipt")
	settle.Attempt = first
	w.Check(w.Expect(settle, sink.Replayed).Row.Outcome == ident.Failed, "a failed attempt was settled again")
	settle.Attempt = 99
	w.Want(w.Do(settle).Err(), reason.NotFound)
}

func TestARunawayRootCannotFillTheQueue(t *testing.T) {
	w := coretest.NewWorld(t)
	runaway, calm := w.Carrier(w.Root("runaway", 0, "pay"), "c", "pay"), w.Carrier(w.Root("calm", 0, "pay"), "c", "pay")
	var ops []sink.Op
	for i := range 100_000 {
		ops = append(ops, coretest.Commit(runaway, fmt.Sprint(i)))
	}
	got := w.StartOps(append(ops, coretest.Commit(calm, "k"))...).Results()
	last := len(ops) - 1
	w.Must(got[0].Err())
	w.Want(got[last].Err(), reason.Overloaded)
	w.Must(got[len(ops)].Err())
	w.Check(got[len(ops)].Row.Sequence < 100, "the calm root waited behind %d rows", got[len(ops)].Row.Sequence)
	w.Expect(ops[last], sink.Recorded)
}

func TestResultsComeInPartsWhenARootHasABacklog(t *testing.T) {
	w := coretest.NewWorld(t)
	runaway, calm := w.Carrier(w.Root("runaway", 0, "pay"), "c", "pay"), w.Carrier(w.Root("calm", 0, "pay"), "c", "pay")
	const backlog = 10_000
	request := &pb.Ops{InParts: true}
	for i := range backlog {
		request.Data = new(coretest.Commit(runaway, fmt.Sprint(i))).Append(request.Data)
	}
	request.Data = new(coretest.Commit(calm, "k")).Append(request.Data)
	var parts []*pb.Results
	w.Groups[w.Layout.Partition("pay", calm.Home()).ID].Role.Request(request, func(reply proto.Message, err error) {
		w.Must(err)
		parts = append(parts, reply.(*pb.Results))
	})
	w.Run(coretest.Tick)
	var positions []uint32
	for i, part := range parts {
		w.Check(part.PartialReply == (i < len(parts)-1), "part %d of %d is marked wrongly", i+1, len(parts))
		positions = append(positions, part.Positions...)
	}
	w.Check(len(parts) > 1 && slices.Contains(parts[0].Positions, backlog), "the calm root is not in the first part")
	slices.Sort(positions)
	w.Check(len(positions) == backlog+1 && len(slices.Compact(positions)) == backlog+1, "%d results", len(positions))
}

func TestRootsThatLeavePermitsOpenLeaveRoomForOthers(t *testing.T) {
	w := coretest.NewWorld(t)
	long := strings.Repeat("k", 240)
	for hog := range 6 {
		c := w.Carrier(w.Root(fmt.Sprint("hog", hog), 0, "mail"), "c", "mail")
		var ops []sink.Op
		for i := range 9000 {
			op := coretest.Admit(c, fmt.Sprint(long, i), long[:120])
			op.Operation = []byte(long)
			ops = append(ops, op)
		}
		got := w.StartOps(ops...).Results()
		w.Must(got[0].Err())
		w.Want(got[len(ops)-1].Err(), reason.Overloaded)
	}
	w.Expect(coretest.Admit(w.Carrier(w.Root("calm", 0, "mail"), "c", "mail"), "k", "h"), sink.Permitted)
}

func TestAFullDiskKeepsRoomForRevokes(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, coretest.Both...)
	c := w.Carrier(r, "c", coretest.Both...)
	w.Expect(coretest.Commit(c, "old"), sink.Recorded)
	settle := w.Permit(c, "k", ident.Committed)
	w.LowOnDisk = true
	w.Want(w.Do(coretest.Commit(c, "new")).Err(), reason.Overloaded)
	_, err := w.StartSpawn(c, coretest.Both, "child").Spawned()
	w.Want(err, reason.Overloaded)
	w.Expect(coretest.Commit(c, "old"), sink.Replayed)
	w.Expect(settle, sink.Recorded)
	w.Acknowledge(r)
	w.Certified(r, c, certificate.AcceptedBeforeCut, 2)
}

func TestAMalformedOperationNeverReachesTheLog(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, "pay"), "c", "pay")
	op := coretest.Commit(c, "k")
	whole := op.Append(nil)
	for cut := 1; cut < len(whole); cut++ {
		request := &pb.Ops{Data: append(op.Append(nil), whole[:cut]...)}
		_, err := w.Send(w.Layout.Partition("pay", c.Home()), request).Wait()
		w.Want(err, reason.Invalid)
	}
	_, err := w.Send(w.Layout.Partitions("pay")[1], &pb.Ops{Data: whole}).Wait()
	w.Want(err, reason.Invalid)
	w.Expect(op, sink.Recorded)
}

func TestResolversGetThePermitsOfSilentHolders(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
	due := func() (keys string) {
		page := w.Ask(w.Layout.Partition("mail", c.Home()), &pb.ListPermits{DueOnly: true}).(*pb.PermitPage)
		for _, p := range page.Permits {
			keys += p.Key + " "
		}
		return keys
	}
	alive := w.Permit(c, "alive", ident.Committed)
	w.Permit(c, "retried", ident.Committed)
	w.Permit(c, "forgotten", ident.Committed)
	w.Want(w.Do(coretest.Admit(c, "alive", "another")).Err(), reason.InProgress)
	w.Want(w.Do(coretest.Admit(c, "retried", "another")).Err(), reason.InProgress)
	w.Check(due() == "", "due at once: %s", due())
	for _, want := range []string{"retried ", "retried forgotten "} {
		w.Run(sink.OverdueAfter * 2 / 3)
		w.Expect(sink.Op{Kind: sink.Check, Carrier: c, Key: alive.Key, Attempt: alive.Attempt}, sink.Permitted)
		w.Check(due() == want, "got %q, want %q", due(), want)
	}
}

func TestEveryFailureOfAKeyIsRemembered(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
	var settles []sink.Op
	var receipts []uint64
	for i := range 5 {
		attempt := w.Expect(coretest.Admit(c, "k", fmt.Sprint(i)), sink.Permitted).Row.Attempt
		settles = append(settles, sink.Op{
			Kind: sink.Settle, Carrier: c, Key: []byte("k"), Attempt: attempt, Outcome: ident.Failed,
		})
		receipts = append(receipts, w.Expect(settles[i], sink.Recorded).Row.Sequence)
	}
	w.Restart()
	for i, receipt := range receipts {
		w.Check(w.Expect(coretest.Admit(c, "k", fmt.Sprint(i)), sink.Replayed).Row.Sequence == receipt,
			"holder %d got another receipt", i)
	}
	w.Expect(w.Permit(c, "k", ident.Committed), sink.Recorded)
	for i, receipt := range receipts {
		w.Check(w.Expect(settles[i], sink.Replayed).Row.Sequence == receipt, "attempt %d got another receipt", i)
	}
}
