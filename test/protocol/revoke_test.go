package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

func TestARevokeStopsNewEffectsAndKeepsOldAnswers(t *testing.T) {
	w := newWorld(t)
	r := w.root("r", 0, both...)
	acted := w.carrier(r, "acted", both...)
	idle := w.child(acted, "idle", "pay")
	first := w.expect(commit(acted, "k"), sink.Recorded)
	w.acknowledge(r)
	envelope := w.envelope(r)

	for range 2 {
		w.want(w.do(commit(acted, "new")).Err(), reason.Revoked)
		w.want(w.do(commit(idle, "k")).Err(), reason.Revoked)
		w.want(w.do(admit(acted, "new", "h")).Err(), reason.Revoked)
		_, err := w.startSpawn(acted, both, "late").spawned()
		w.want(err, reason.Revoked)
		replay := w.expect(commit(acted, "k"), sink.Replayed)
		w.check(replay.Row.Sequence == first.Row.Sequence && replay.Root == r, "the replay got %+v", replay)
		w.certified(r, acted, certificate.AcceptedBeforeCut, 1)
		w.certified(r, idle, certificate.Rejected, 0)
		w.check(w.envelope(r) == envelope, "the final certificate changed")
		w.restart()
	}
}

func TestAFenceOvertakesAnEffectThatPassedTheLeadersCheck(t *testing.T) {
	w := newWorld(t)
	r := w.root("r", 0, "pay")
	c := w.carrier(r, "c", "pay")
	holdAll[*pb.Deliver](w, "")
	w.check(!w.revoke(r).Acknowledged, "acknowledged with no fence")
	effect := w.startOps(commit(c, "k"))
	w.hold = nil
	w.travel() // The fence is proposed first, and the effect at the next step.
	for _, do := range w.work {
		do()
	}
	w.want(effect.results()[0].Err(), reason.Revoked)
	w.acknowledge(r)
	w.certified(r, c, certificate.Rejected, 0)
}

func TestAnUnreachableServiceDelaysOnlyItsRootsAndIsNamed(t *testing.T) {
	w := newWorld(t)
	r, other := w.root("r", 0, both...), w.root("other", 0, both...)
	mails, pays := w.carrier(r, "mails", "mail"), w.carrier(r, "pays", "pay")
	w.carrier(other, "c", "pay")
	holdAll[*pb.Deliver](w, "mail")

	status := w.revoke(r)
	w.check(!status.Acknowledged && len(status.WaitingOn) == 1 && status.WaitingOn[0].Service == "mail",
		"got %v", status)
	w.acknowledge(other)
	w.check(!w.certified(r, mails, certificate.Indeterminate, 0).Final, "final without a leaf")
	w.certified(r, pays, certificate.Rejected, 0)

	// A new leader that hears from nobody must not take back what was certified.
	holdAll[*pb.Deliver](w, "")
	w.restart()
	w.certified(r, pays, certificate.Rejected, 0)

	w.hold = nil
	w.acknowledge(r)
	w.certified(r, mails, certificate.Rejected, 0)
}

func TestARevokeWaitsForItsOwnPermitsOnly(t *testing.T) {
	w := newWorld(t)
	r, other := w.root("r", 1, "mail"), w.root("other", 1, "mail")
	c := w.carrier(r, "c", "mail")
	w.carrier(other, "c", "mail")
	settle := w.permit(c, "k", ident.Committed)
	check := sink.Op{Kind: sink.Check, Carrier: c, Key: settle.Key, Attempt: settle.Attempt}
	w.expect(check, sink.Permitted)

	status := w.revoke(r)
	w.check(status.State == "fenced" && status.WaitingOn[0].Carrier == c.String(), "got %v", status)
	w.expect(check, sink.Stop)
	w.want(w.do(admit(c, "k", "another")).Err(), reason.InProgress)
	w.acknowledge(other)
	w.certified(r, c, certificate.Indeterminate, 0)

	w.restart()
	holdAll[*pb.Delivered](w, "") // The partition's report is lost, so the shard must ask again.
	w.expect(settle, sink.Recorded)
	w.acknowledge(r)
	w.certified(r, c, certificate.AcceptedBeforeCut, 1)
}

func TestUnknownAndAbandonedPermitsStayIndeterminate(t *testing.T) {
	for outcome, forced := range map[ident.Outcome]bool{ident.Unknown: false, ident.Abandoned: true} {
		w := newWorld(t)
		r := w.root("r", 0, "mail")
		c := w.carrier(r, "c", "mail")
		settle := w.permit(c, "k", outcome)
		w.expect(settle, sink.Recorded)
		settle.Outcome = ident.Committed
		w.check(w.expect(settle, sink.Replayed).Row.Outcome == outcome, "a second settlement won")
		status := w.revoke(r)
		w.check(status.Forced == forced && status.Acknowledged != forced, "%s: got %v", outcome, status)
		got := w.certified(r, c, certificate.Indeterminate, 0)
		w.check(got.Verdict == certificate.VerdictIndeterminate && got.Forced == forced,
			"%s: got %s, forced %t", outcome, got.Verdict, got.Forced)
	}
}

func TestAStormOfRootsIsResumedByNewLeaders(t *testing.T) {
	w := newWorld(t)
	cut := &pb.Cut{Actor: "operator"}
	var carriers []ident.Carrier
	for i := range 100 {
		r := w.root(fmt.Sprint("r", i, "-"), 0, both...)
		carriers, cut.Roots = append(carriers, w.carrier(r, "c", both...)), append(cut.Roots, []byte(r))
	}
	holdAll[*pb.Deliver](w, "mail")
	w.ask(w.layout.Shards[0], cut)
	w.run(2 * time.Second)
	w.calls, w.hold = nil, nil
	w.restart()
	w.run(time.Second)
	for _, c := range carriers {
		w.check(w.certified(c.Birth, c, certificate.Rejected, 0).Final, "%s is not final", c.Birth)
	}
}

func TestEpochsAreNeverRevived(t *testing.T) {
	w := newWorld(t)
	r := w.root("r", 0, "pay")
	authorize := func(after uint32) error {
		request := &pb.Authorize{Root: r.Name(), AfterEpoch: after, Services: []string{"pay"}, Actor: "issuer"}
		_, err := w.send(w.shard(r), request).wait()
		return err
	}
	w.must(authorize(0))
	w.want(authorize(1), reason.Invalid)
	w.want(authorize(7), reason.NotFound)
	old := w.carrier(r, "c", "pay")
	w.acknowledge(r)
	w.want(authorize(0), reason.Revoked)
	w.must(authorize(1))
	w.must(authorize(1))

	second := ident.NewRoot(r.Name(), 2)
	w.expect(commit(w.carrier(second, "c", "pay"), "k"), sink.Recorded)
	w.want(w.do(commit(old, "k")).Err(), reason.Revoked)
	w.acknowledge(second)
	w.want(authorize(1), reason.Revoked)
}

func TestACutWithAnUnknownRootRevokesNothing(t *testing.T) {
	w := newWorld(t)
	r := w.root("r", 0, "pay")
	_, err := w.send(w.shard(r), &pb.Cut{Roots: [][]byte{[]byte(r), []byte(ident.NewRoot(r.Name(), 2))}}).wait()
	w.want(err, reason.NotFound)
	status := w.ask(w.shard(r), &pb.Await{Roots: []*apiv1.RootEpoch{{Root: r.Name()}}}).(*pb.Revocations).Revocations[0]
	w.check(status.State == "live" && status.Epoch == 1, "got %v", status)
}

func TestSelectorsAndPins(t *testing.T) {
	w := newWorld(t)
	shard := w.layout.Shards[0]
	red, blue := w.root("red", 0, "pay"), w.root("blue", 0, "pay")
	selected := func() []*apiv1.Root {
		return w.ask(shard, &pb.SelectRoots{Labels: map[string]string{"team": "red"}}).(*pb.RootPage).Roots
	}
	w.check(len(selected()) == 1 && selected()[0].Root == red.Name(), "got %v", selected())
	w.ask(shard, &pb.Pin{RequestId: "id", Selector: []byte("a"), Roots: [][]byte{[]byte(red)}})
	w.acknowledge(red)
	w.restart()
	w.check(len(selected()) == 0, "an acknowledged root still matches")
	pin := w.ask(shard, &pb.Pin{RequestId: "id", Selector: []byte("a"), Roots: [][]byte{[]byte(blue)}}).(*pb.Pin)
	w.check(ident.Root(pin.Roots[0]) == red, "a retry changed the set")
	_, err := w.send(shard, &pb.Pin{RequestId: "id", Selector: []byte("b")}).wait()
	w.want(err, reason.KeyReused)
}
