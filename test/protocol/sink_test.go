package protocol

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

func TestASinkWithoutAnswersRefusesAfterTheLeaseButStillReplays(t *testing.T) {
	w := newWorld(t)
	c := w.carrier(w.root("r", 0, "pay"), "c", "pay")
	holdAll[*pb.Renew](w, "")
	w.run(lease - time.Second)
	w.expect(commit(c, "in time"), sink.Recorded)
	w.run(time.Second)
	w.want(w.do(commit(c, "late")).Err(), reason.StaleView)
	w.expect(commit(c, "in time"), sink.Replayed)
	w.hold = nil
	w.run(time.Second)
	w.expect(commit(c, "late"), sink.Recorded)
}

func TestAnAnswerCountsOnlyOnceItsFencesAreApplied(t *testing.T) {
	w := newWorld(t)
	r := w.root("r", 0, "pay")
	c := w.carrier(r, "c", "pay")
	holdAll[*pb.Deliver](w, "")
	w.revoke(r)
	w.run(lease)
	w.want(w.do(commit(c, "k")).Err(), reason.StaleView)
}

func TestADeclineIsFinalAndLeavesNoTrace(t *testing.T) {
	w := newWorld(t)
	r := w.root("r", 0, "pay")
	c := w.carrier(r, "c", "pay")
	declined := commit(c, "a")
	declined.Payload = []byte("no")
	w.check(w.expect(declined, sink.Recorded).Row.Outcome == ident.Declined, "not declined")
	w.check(string(w.expect(declined, sink.Replayed).Row.Result) == "refused", "the replay lost the result")
	w.want(w.do(commit(c, "a")).Err(), reason.KeyReused)
	w.check(w.expect(commit(c, "b"), sink.Recorded).Row.Result[0] == 1, "the declined effect's write was kept")
	w.restart()
	w.check(w.expect(commit(c, "c"), sink.Recorded).Row.Result[0] == 2, "the service's state was lost")
	w.acknowledge(r)
	w.certified(r, c, certificate.AcceptedBeforeCut, 2)
}

func TestAMixedBatchKeepsItsOrder(t *testing.T) {
	w := newWorld(t)
	dead := w.root("dead", 0, "pay")
	live, zombie := w.carrier(w.root("live", 0, "pay"), "c", "pay"), w.carrier(dead, "c", "pay")
	w.expect(commit(zombie, "old"), sink.Recorded)
	w.acknowledge(dead)
	got := w.startOps(
		commit(live, "a"), commit(zombie, "new"), commit(live, "a"), commit(zombie, "old"), commit(live, "b"),
	).results()
	w.want(got[1].Err(), reason.Revoked)
	for i, want := range map[int]sink.Status{0: sink.Recorded, 2: sink.Replayed, 3: sink.Replayed, 4: sink.Recorded} {
		w.check(got[i].Status == want && (got[i].Root == dead) == (i == 3), "result %d is %+v", i, got[i])
	}
}

func TestAHolderOpensAtMostOneAttempt(t *testing.T) {
	w := newWorld(t)
	c := w.carrier(w.root("r", 0, "mail"), "c", "mail")
	first := w.expect(admit(c, "k", "h1"), sink.Permitted).Row.Attempt
	w.check(w.expect(admit(c, "k", "h1"), sink.Permitted).Row.Attempt == first, "asking again opened another attempt")
	w.want(w.do(admit(c, "k", "h2")).Err(), reason.InProgress)
	w.want(w.do(giveUp(c, "k", "h2")).Err(), reason.InProgress)
	w.check(w.expect(giveUp(c, "k", "h1"), sink.Recorded).Row.Outcome == ident.Failed,
		"giving up did not fail the attempt")
	w.expect(giveUp(c, "k", "h3"), sink.Recorded) // It overtook its own Admit.
	w.restart()
	for _, spent := range []string{"h1", "h2", "h3"} {
		w.check(w.expect(admit(c, "k", spent), sink.Replayed).Row.Outcome == ident.Failed,
			"holder %s was not turned away", spent)
	}

	settle := w.permit(c, "k", ident.Committed)
	receipt := w.expect(settle, sink.Recorded).Row.Sequence
	w.check(w.expect(admit(c, "k", "h1"), sink.Replayed).Row.Sequence == receipt,
		"an old holder did not get the key's receipt")
	settle.Attempt = first
	w.check(w.expect(settle, sink.Replayed).Row.Outcome == ident.Failed, "a failed attempt was settled again")
	settle.Attempt = 99
	w.want(w.do(settle).Err(), reason.NotFound)
}

func TestARunawayRootCannotFillTheQueue(t *testing.T) {
	w := newWorld(t)
	runaway, calm := w.carrier(w.root("runaway", 0, "pay"), "c", "pay"), w.carrier(w.root("calm", 0, "pay"), "c", "pay")
	var ops []sink.Op
	for i := range 100_000 {
		ops = append(ops, commit(runaway, fmt.Sprint(i)))
	}
	got := w.startOps(append(ops, commit(calm, "k"))...).results()
	last := len(ops) - 1
	w.must(got[0].Err())
	w.want(got[last].Err(), reason.Overloaded)
	w.must(got[len(ops)].Err())
	w.check(got[len(ops)].Row.Sequence < 100, "the calm root waited behind %d rows", got[len(ops)].Row.Sequence)
	w.expect(ops[last], sink.Recorded)
}

func TestResultsComeInPartsWhenARootHasABacklog(t *testing.T) {
	w := newWorld(t)
	runaway, calm := w.carrier(w.root("runaway", 0, "pay"), "c", "pay"), w.carrier(w.root("calm", 0, "pay"), "c", "pay")
	const backlog = 10_000
	request := &pb.Ops{InParts: true}
	for i := range backlog {
		request.Data = new(commit(runaway, fmt.Sprint(i))).Append(request.Data)
	}
	request.Data = new(commit(calm, "k")).Append(request.Data)
	var parts []*pb.Results
	w.groups[w.layout.Partition("pay", calm.Home()).ID].role.Request(request, func(reply proto.Message, err error) {
		w.must(err)
		parts = append(parts, reply.(*pb.Results))
	})
	w.run(tick)
	var positions []uint32
	for i, part := range parts {
		w.check(part.More == (i < len(parts)-1), "part %d of %d says more: %v", i+1, len(parts), part.More)
		positions = append(positions, part.Positions...)
	}
	w.check(len(parts) > 1 && slices.Contains(parts[0].Positions, backlog), "the calm root is not in the first part")
	slices.Sort(positions)
	w.check(len(positions) == backlog+1 && len(slices.Compact(positions)) == backlog+1, "%d results", len(positions))
}

func TestRootsThatLeavePermitsOpenLeaveRoomForOthers(t *testing.T) {
	w := newWorld(t)
	long := strings.Repeat("k", 240)
	for hog := range 6 {
		c := w.carrier(w.root(fmt.Sprint("hog", hog), 0, "mail"), "c", "mail")
		var ops []sink.Op
		for i := range 9000 {
			op := admit(c, fmt.Sprint(long, i), long[:120])
			op.Operation = []byte(long)
			ops = append(ops, op)
		}
		got := w.startOps(ops...).results()
		w.must(got[0].Err())
		w.want(got[len(ops)-1].Err(), reason.Overloaded)
	}
	w.expect(admit(w.carrier(w.root("calm", 0, "mail"), "c", "mail"), "k", "h"), sink.Permitted)
}

func TestAFullDiskKeepsRoomForRevokes(t *testing.T) {
	w := newWorld(t)
	r := w.root("r", 0, both...)
	c := w.carrier(r, "c", both...)
	w.expect(commit(c, "old"), sink.Recorded)
	settle := w.permit(c, "k", ident.Committed)
	w.lowOnDisk = true
	w.want(w.do(commit(c, "new")).Err(), reason.Overloaded)
	_, err := w.startSpawn(c, both, "child").spawned()
	w.want(err, reason.Overloaded)
	w.expect(commit(c, "old"), sink.Replayed)
	w.expect(settle, sink.Recorded)
	w.acknowledge(r)
	w.certified(r, c, certificate.AcceptedBeforeCut, 2)
}

func TestAMalformedOperationNeverReachesTheLog(t *testing.T) {
	w := newWorld(t)
	c := w.carrier(w.root("r", 0, "pay"), "c", "pay")
	op := commit(c, "k")
	whole := op.Append(nil)
	for cut := 1; cut < len(whole); cut++ {
		request := &pb.Ops{Data: append(op.Append(nil), whole[:cut]...)}
		_, err := w.send(w.layout.Partition("pay", c.Home()), request).wait()
		w.want(err, reason.Invalid)
	}
	_, err := w.send(w.layout.Partitions("pay")[1], &pb.Ops{Data: whole}).wait()
	w.want(err, reason.Invalid)
	w.expect(op, sink.Recorded)
}

func TestResolversGetThePermitsOfSilentHolders(t *testing.T) {
	w := newWorld(t)
	c := w.carrier(w.root("r", 0, "mail"), "c", "mail")
	due := func() (keys string) {
		page := w.ask(w.layout.Partition("mail", c.Home()), &pb.ListPermits{DueOnly: true}).(*pb.PermitPage)
		for _, p := range page.Permits {
			keys += p.Key + " "
		}
		return keys
	}
	alive := w.permit(c, "alive", ident.Committed)
	w.permit(c, "retried", ident.Committed)
	w.permit(c, "forgotten", ident.Committed)
	w.want(w.do(admit(c, "alive", "another")).Err(), reason.InProgress)
	w.want(w.do(admit(c, "retried", "another")).Err(), reason.InProgress)
	w.check(due() == "", "due at once: %s", due())
	for _, want := range []string{"retried ", "retried forgotten "} {
		w.run(sink.OverdueAfter * 2 / 3)
		w.expect(sink.Op{Kind: sink.Check, Carrier: c, Key: alive.Key, Attempt: alive.Attempt}, sink.Permitted)
		w.check(due() == want, "got %q, want %q", due(), want)
	}
}

func TestEveryFailureOfAKeyIsRemembered(t *testing.T) {
	w := newWorld(t)
	c := w.carrier(w.root("r", 0, "mail"), "c", "mail")
	var settles []sink.Op
	var receipts []uint64
	for i := range 5 {
		attempt := w.expect(admit(c, "k", fmt.Sprint(i)), sink.Permitted).Row.Attempt
		settles = append(settles, sink.Op{
			Kind: sink.Settle, Carrier: c, Key: []byte("k"), Attempt: attempt, Outcome: ident.Failed,
		})
		receipts = append(receipts, w.expect(settles[i], sink.Recorded).Row.Sequence)
	}
	w.restart()
	for i, receipt := range receipts {
		w.check(w.expect(admit(c, "k", fmt.Sprint(i)), sink.Replayed).Row.Sequence == receipt,
			"holder %d got another receipt", i)
	}
	w.expect(w.permit(c, "k", ident.Committed), sink.Recorded)
	for i, receipt := range receipts {
		w.check(w.expect(settles[i], sink.Replayed).Row.Sequence == receipt, "attempt %d got another receipt", i)
	}
}
