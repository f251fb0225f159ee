package authority_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

func TestARevokeStopsNewEffectsAndKeepsOldAnswers(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, coretest.Both...)
	acted := w.Carrier(r, "acted", coretest.Both...)
	idle := w.Child(acted, "idle", "pay")
	first := w.Expect(coretest.Commit(acted, "k"), sink.Recorded)
	w.Acknowledge(r)
	envelope := w.Envelope(r)

	for range 2 {
		w.Want(w.Do(coretest.Commit(acted, "new")).Err(), reason.Revoked)
		w.Want(w.Do(coretest.Commit(idle, "k")).Err(), reason.Revoked)
		w.Want(w.Do(coretest.Admit(acted, "new", "h")).Err(), reason.Revoked)
		_, err := w.StartSpawn(acted, coretest.Both, "late").Spawned()
		w.Want(err, reason.Revoked)
		replay := w.Expect(coretest.Commit(acted, "k"), sink.Replayed)
		w.Check(replay.Row.Sequence == first.Row.Sequence && replay.Root == r, "the replay got %+v", replay)
		w.Certified(r, acted, certificate.AcceptedBeforeCut, 1)
		w.Certified(r, idle, certificate.Rejected, 0)
		w.Check(w.Envelope(r) == envelope, "the final certificate changed")
		w.Restart()
	}
}

func TestAFenceOvertakesAnEffectThatPassedTheLeadersCheck(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, "pay")
	c := w.Carrier(r, "c", "pay")
	coretest.HoldAll[*pb.Deliver](w, "")
	w.Check(!w.Revoke(r).Acknowledged, "acknowledged with no fence")
	effect := w.StartOps(coretest.Commit(c, "k"))
	w.Hold = nil
	w.Travel() // The fence is proposed first, and the effect at the next step.
	for _, do := range w.Work {
		do()
	}
	w.Want(effect.Results()[0].Err(), reason.Revoked)
	w.Acknowledge(r)
	w.Certified(r, c, certificate.Rejected, 0)
}

func TestAnUnreachableServiceDelaysOnlyItsRootsAndIsNamed(t *testing.T) {
	w := coretest.NewWorld(t)
	r, other := w.Root("r", 0, coretest.Both...), w.Root("other", 0, coretest.Both...)
	mails, pays := w.Carrier(r, "mails", "mail"), w.Carrier(r, "pays", "pay")
	w.Carrier(other, "c", "pay")
	coretest.HoldAll[*pb.Deliver](w, "mail")

	status := w.Revoke(r)
	w.Check(!status.Acknowledged && len(status.WaitingOn) == 1 && status.WaitingOn[0].Service == "mail",
		"got %v", status)
	w.Acknowledge(other)
	w.Check(!w.Certified(r, mails, certificate.Indeterminate, 0).Final, "final without a leaf")
	w.Certified(r, pays, certificate.Rejected, 0)

	// A new leader that hears from nobody must not take back what was certified.
	coretest.HoldAll[*pb.Deliver](w, "")
	w.Restart()
	w.Certified(r, pays, certificate.Rejected, 0)

	w.Hold = nil
	w.Acknowledge(r)
	w.Certified(r, mails, certificate.Rejected, 0)
}

func TestARevokeWaitsForItsOwnPermitsOnly(t *testing.T) {
	w := coretest.NewWorld(t)
	r, other := w.Root("r", 1, "mail"), w.Root("other", 1, "mail")
	c := w.Carrier(r, "c", "mail")
	w.Carrier(other, "c", "mail")
	settle := w.Permit(c, "k", ident.Committed)
	check := sink.Op{Kind: sink.Check, Carrier: c, Key: settle.Key, Attempt: settle.Attempt}
	w.Expect(check, sink.Permitted)

	status := w.Revoke(r)
	w.Check(status.State == "fenced" && status.WaitingOn[0].Carrier == c.String(), "got %v", status)
	w.Expect(check, sink.Fenced)
	w.Want(w.Do(coretest.Admit(c, "k", "another")).Err(), reason.InProgress)
	w.Acknowledge(other)
	w.Certified(r, c, certificate.Indeterminate, 0)

	w.Restart()
	coretest.HoldAll[*pb.Delivered](w, "") // The partition's report is lost, so the shard must ask again.
	w.Expect(settle, sink.Recorded)
	w.Acknowledge(r)
	w.Certified(r, c, certificate.AcceptedBeforeCut, 1)
}

func TestUnknownAndAbandonedPermitsStayIndeterminate(t *testing.T) {
	for outcome, forced := range map[ident.Outcome]bool{ident.Unknown: false, ident.Abandoned: true} {
		w := coretest.NewWorld(t)
		r := w.Root("r", 0, "mail")
		c := w.Carrier(r, "c", "mail")
		settle := w.Permit(c, "k", outcome)
		w.Expect(settle, sink.Recorded)
		settle.Outcome = ident.Committed
		w.Check(w.Expect(settle, sink.Replayed).Row.Outcome == outcome, "a second settlement won")
		status := w.Revoke(r)
		w.Check(status.Forced == forced && status.Acknowledged != forced, "%s: got %v", outcome, status)
		got := w.Certified(r, c, certificate.Indeterminate, 0)
		w.Check(got.Verdict == certificate.VerdictIndeterminate && got.Forced == forced,
			"%s: got %s, forced %t", outcome, got.Verdict, got.Forced)
	}
}

func TestAStormOfRootsIsResumedByNewLeaders(t *testing.T) {
	w := coretest.NewWorld(t)
	cut := &pb.Cut{Actor: "operator"}
	var carriers []ident.Carrier
	for i := range 100 {
		r := w.Root(fmt.Sprint("r", i, "-"), 0, coretest.Both...)
		carriers, cut.Roots = append(carriers, w.Carrier(r, "c", coretest.Both...)), append(cut.Roots, []byte(r))
	}
	coretest.HoldAll[*pb.Deliver](w, "mail")
	w.Ask(w.Layout.Shards[0], cut)
	w.Run(2 * time.Second)
	w.Calls, w.Hold = nil, nil
	w.Restart()
	w.Run(time.Second)
	for _, c := range carriers {
		w.Check(w.Certified(c.Birth, c, certificate.Rejected, 0).Final, "%s is not final", c.Birth)
	}
}

func TestEpochsAreNeverRevived(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, "pay")
	authorize := func(after uint32) error {
		request := &pb.Authorize{Root: r.Name(), AfterEpoch: after, Services: []string{"pay"}, Actor: "issuer"}
		_, err := w.Send(w.Shard(r), request).Wait()
		return err
	}
	w.Must(authorize(0))
	w.Want(authorize(1), reason.Invalid)
	w.Want(authorize(7), reason.NotFound)
	old := w.Carrier(r, "c", "pay")
	w.Acknowledge(r)
	w.Want(authorize(0), reason.Revoked)
	w.Must(authorize(1))
	w.Must(authorize(1))

	second := ident.NewRoot(r.Name(), 2)
	w.Expect(coretest.Commit(w.Carrier(second, "c", "pay"), "k"), sink.Recorded)
	w.Want(w.Do(coretest.Commit(old, "k")).Err(), reason.Revoked)
	w.Acknowledge(second)
	w.Want(authorize(1), reason.Revoked)
}

func TestACutWithAnUnknownRootRevokesNothing(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, "pay")
	_, err := w.Send(w.Shard(r), &pb.Cut{Roots: [][]byte{[]byte(r), []byte(ident.NewRoot(r.Name(), 2))}}).Wait()
	w.Want(err, reason.NotFound)
	status := w.Ask(w.Shard(r), &pb.Await{Roots: []*apiv1.RootEpoch{{Root: r.Name()}}}).(*pb.Revocations).Revocations[0]
	w.Check(status.State == "live" && status.Epoch == 1, "got %v", status)
}

func TestSelectorsAndPins(t *testing.T) {
	w := coretest.NewWorld(t)
	shard := w.Layout.Shards[0]
	red, blue := w.Root("red", 0, "pay"), w.Root("blue", 0, "pay")
	selected := func() []*apiv1.Root {
		return w.Ask(shard, &pb.SelectRoots{Labels: map[string]string{"team": "red"}}).(*pb.RootPage).Roots
	}
	w.Check(len(selected()) == 1 && selected()[0].Root == red.Name(), "got %v", selected())
	w.Ask(shard, &pb.Pin{RequestId: "id", Selector: []byte("a"), Roots: [][]byte{[]byte(red)}})
	w.Acknowledge(red)
	w.Restart()
	w.Check(len(selected()) == 0, "an acknowledged root still matches")
	pin := w.Ask(shard, &pb.Pin{RequestId: "id", Selector: []byte("a"), Roots: [][]byte{[]byte(blue)}}).(*pb.Pin)
	w.Check(ident.Root(pin.Roots[0]) == red, "a retry changed the set")
	_, err := w.Send(shard, &pb.Pin{RequestId: "id", Selector: []byte("b")}).Wait()
	w.Want(err, reason.KeyReused)
}
