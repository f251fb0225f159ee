package protocol

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// rebindWorld has a carrier born under r, and a root q in the other shard.
func rebindWorld(t *testing.T) (w *world, r, q ident.Root, c ident.Carrier) {
	w = newWorld(t)
	r, q = w.root("r", 0, both...), w.root("q", 1, both...)
	return w, r, q, w.carrier(r, "c", both...)
}

func TestAReboundCarrierRunsOnAndKeepsItsKeys(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	child := w.child(c, "child", "pay")
	w.expect(commit(c, "before"), sink.Recorded)
	w.must(w.rebind(c, q))
	w.must(w.rebind(c, q))
	w.acknowledge(r)
	w.restart()

	w.check(w.expect(commit(c, "after"), sink.Recorded).Root == q, "not accepted under the new root")
	w.check(w.expect(commit(c, "before"), sink.Replayed).Root == r, "the replay names another root")
	w.want(w.do(commit(child, "k")).Err(), reason.Revoked)
	w.certified(r, c, certificate.Rebound, 1)

	w.acknowledge(q)
	w.certified(q, c, certificate.AcceptedBeforeCut, 1)
	w.want(w.do(commit(c, "last")).Err(), reason.Revoked)
	w.expect(commit(c, "after"), sink.Replayed)
	w.want(w.rebind(c, w.root("late", 0, both...)), reason.Revoked)
}

func TestRevokingTheNewRootFirstLeavesTheCarrierWithItsBirthRoot(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.must(w.rebind(c, q))
	w.acknowledge(q)
	w.certified(q, c, certificate.Rebound, 0)
	w.must(w.rebind(c, q))
	w.check(w.expect(commit(c, "k"), sink.Recorded).Root == r, "not accepted under the birth root")
	w.acknowledge(r)
	w.certified(r, c, certificate.AcceptedBeforeCut, 1)
	w.want(w.do(commit(c, "late")).Err(), reason.Revoked)
}

func TestARepeatedRebindSucceedsAndRevivesNothing(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	other := w.carrier(r, "other", both...)
	w.must(w.rebind(c, q))
	w.must(w.rebind(c, r))
	w.expect(commit(c, "k"), sink.Recorded)
	w.acknowledge(q)
	w.acknowledge(r)
	w.restart()

	w.hold = func(_, _ *topology.Group, request proto.Message) bool {
		deliver, _ := request.(*pb.Deliver)
		w.check(len(deliver.GetItems()) == 0, "a repeat added to a feed: %v", deliver)
		return false
	}
	for _, root := range []ident.Root{q, r} {
		w.must(w.rebind(c, root))
		w.want(w.rebind(other, root), reason.Revoked)
	}
	w.hold = nil
	w.want(w.do(commit(c, "late")).Err(), reason.Revoked)
	_, err := w.startSpawn(c, both, "child").spawned()
	w.want(err, reason.Revoked)
	w.want(w.rebind(c, w.root("late", 0, both...)), reason.Revoked)
	w.certified(q, c, certificate.Rebound, 1)
	w.certified(r, c, certificate.Rejected, 0)
}

func TestARebindThatLosesToTheCutDoesNothing(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	holdAll[*pb.Adopt](w, "")
	rebind := w.startRebind(c, q)
	w.run(tick)
	w.acknowledge(r)
	w.hold = nil
	w.want(rebind.rebound(), reason.Revoked)
	w.certified(r, c, certificate.Rejected, 0)
	w.want(w.do(commit(c, "k")).Err(), reason.Revoked)
	w.acknowledge(q)
	w.certified(q, c, certificate.Rejected, 0)
}

func TestARootThatHasReleasedACarrierNeverGetsIt(t *testing.T) {
	w, _, q, c := rebindWorld(t)
	holdAll[*pb.Adopt](w, "")
	w.want(w.rebind(c, q), reason.OutcomeUnknown)
	w.hold = nil
	w.run(tick) // Step 1 lands after all.
	w.acknowledge(q)
	w.certified(q, c, certificate.Rebound, 0)
	w.want(w.rebind(c, q), reason.Revoked)
}

func TestARebindIsAnsweredOnlyAfterItsGrantsWhoeverRestarts(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	holdAll[*pb.Deliver](w, "mail")
	w.want(w.rebind(c, q), reason.InProgress)
	w.revoke(r)
	w.calls, w.hold = nil, nil
	w.restart()
	w.acknowledge(r)
	w.certified(r, c, certificate.Rebound, 0)
	w.expect(admit(c, "k", "h"), sink.Permitted)
}

func TestRevokedIsNotSaidWhileARebindCanStillWin(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	third := w.root("third", 0, both...)
	w.must(w.rebind(c, q))
	w.acknowledge(r)
	holdAll[*pb.Releases](w, "")
	w.check(!w.revoke(q).Acknowledged, "acknowledged before the release")
	w.certified(q, c, certificate.Indeterminate, 0)
	w.want(w.do(commit(c, "k")).Err(), reason.Unavailable)
	_, err := w.startSpawn(c, both, "child").spawned()
	w.want(err, reason.Unavailable)

	w.must(w.rebind(c, third))
	w.hold = nil
	w.acknowledge(q)
	w.certified(q, c, certificate.Rebound, 0)
	w.check(w.expect(commit(c, "k"), sink.Recorded).Root == third, "not accepted under the third root")
}

func TestNoRootSettlesACarrierThatStillActsUnderAnother(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	settle := w.permit(c, "k", ident.Abandoned)
	w.must(w.rebind(c, q))
	w.revoke(r)
	w.check(!w.revoke(q).Acknowledged, "acknowledged while the carrier may act under a root that is cut")
	w.certified(q, c, certificate.Indeterminate, 0)
	w.expect(settle, sink.Recorded)
	w.check(w.revoke(r).Forced, "not forced")
	w.acknowledge(q)
	w.certified(q, c, certificate.Indeterminate, 0)
	w.certified(r, c, certificate.Indeterminate, 0)
}

func TestAnAbandonedPermitTaintsLaterCertificates(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.expect(w.permit(c, "k", ident.Abandoned), sink.Recorded)
	w.must(w.rebind(c, q))
	w.check(w.revoke(r).Forced, "not forced")
	w.acknowledge(q)
	w.check(!w.certified(q, c, certificate.Indeterminate, 0).Forced,
		"the certificate of an acknowledged revoke says forced")
}

func TestAGrantedRootNeedsItsOwnShardsView(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.must(w.rebind(c, q))
	w.hold = func(from, to *topology.Group, _ proto.Message) bool { return to == w.shard(q) && from != w.shard(r) }
	w.run(lease)
	w.check(w.expect(commit(c, "a"), sink.Recorded).Root == r, "accepted under a root that is out of view")
	w.acknowledge(r)
	w.want(w.do(commit(c, "b")).Err(), reason.StaleView)
}

func TestARebindNeedsARootThatCoversTheCarrier(t *testing.T) {
	w, r, _, c := rebindWorld(t)
	w.want(w.rebind(c, w.root("narrow", 1, "pay")), reason.Forbidden)
	w.want(w.rebind(c, ident.NewRoot("nobody", 1)), reason.NotFound)
	w.want(w.rebind(ident.Carrier{Birth: r, Ordinal: 9}, r), reason.NotFound)
	w.acknowledge(r)
	w.certified(r, c, certificate.Rejected, 0)
}

func TestARestartedParentMakesNoTwins(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	early := w.child(c, "early", "pay")
	w.must(w.rebind(c, q))
	late := w.child(c, "late", "pay")
	w.check(early.Birth == r && late.Birth == q, "born under %s and %s", early.Birth, late.Birth)
	w.acknowledge(q)
	w.restart()

	again, err := w.startSpawn(c, []string{"pay"}, "late", "fallback", "early").spawned()
	w.must(err)
	w.check(again[0] == late && again[1].Birth == r && again[2] == early, "got %v", again)
	_, err = w.startSpawn(c, both, "late").spawned()
	w.want(err, reason.KeyReused)
	w.certified(q, late, certificate.Rejected, 0)
}

func TestTwoSpawnsOfOneNameUnderDifferentRootsAgree(t *testing.T) {
	w, _, q, c := rebindWorld(t)
	third := w.root("third", 0, both...)
	w.must(w.rebind(c, q))
	w.hold = func(_, to *topology.Group, request proto.Message) bool {
		_, enroll := request.(*pb.Enroll)
		return enroll && to == w.shard(q)
	}
	slow := w.startSpawn(c, both, "child")
	w.run(tick)
	w.must(w.rebind(c, third))
	winner := w.child(c, "child", both...)
	w.hold = nil
	got, err := slow.spawned()
	w.must(err)
	w.check(got[0] == winner && winner.Birth == third, "got %v and %v", got, winner)
	w.run(time.Second)
}

func TestARefusedSpawnCreatesNoChild(t *testing.T) {
	w := newWorld(t)
	r := w.root("r", 0, both...)
	narrow := w.carrier(r, "narrow", "pay")
	_, err := w.startSpawn(narrow, both, "wide").spawned()
	w.want(err, reason.Forbidden)
	var names []string
	for i := range manifestLimit {
		names = append(names, fmt.Sprint(i))
	}
	_, err = w.startSpawn(narrow, []string{"pay"}, names...).spawned()
	w.want(err, reason.TooLarge)
	carriers, err := w.startSpawn(narrow, []string{"pay"}, names[1:]...).spawned()
	w.must(err)
	w.check(carriers[0].Ordinal == 2, "a refused spawn left carriers behind: %v", carriers[0])
	w.restart()
	w.check(w.child(narrow, "7", "pay") == carriers[6], "a full manifest forgot a name")
}

func TestNoChildIsNamedUnderARootAfterItsAcknowledgement(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.must(w.rebind(c, q))
	var enrolled func()
	w.intercept = func(request proto.Message, deliver func()) bool {
		_, enroll := request.(*pb.Enroll)
		if enroll {
			enrolled = deliver
		}
		return enroll
	}
	spawn := w.startSpawn(c, both, "child")
	w.run(tick)
	w.intercept = nil
	w.acknowledge(q)
	enrolled()
	_, err := spawn.spawned()
	w.want(err, reason.Unavailable)
	w.check(w.child(c, "child", both...).Birth == r, "the retry was not born under the root that is left")
}
