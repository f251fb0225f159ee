package authority_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// rebindWorld has a carrier born under r, and a root q in the other shard.
func rebindWorld(t *testing.T) (w *coretest.World, r, q ident.Root, c ident.Carrier) {
	w = coretest.NewWorld(t)
	r, q = w.Root("r", 0, coretest.Both...), w.Root("q", 1, coretest.Both...)
	return w, r, q, w.Carrier(r, "c", coretest.Both...)
}

func TestAReboundCarrierRunsOnAndKeepsItsKeys(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	child := w.Child(c, "child", "pay")
	w.Expect(coretest.Commit(c, "before"), sink.Recorded)
	w.Must(w.Rebind(c, q))
	w.Must(w.Rebind(c, q))
	w.Acknowledge(r)
	w.Restart()

	w.Check(w.Expect(coretest.Commit(c, "after"), sink.Recorded).Root == q, "not accepted under the new root")
	w.Check(w.Expect(coretest.Commit(c, "before"), sink.Replayed).Root == r, "the replay names another root")
	w.Want(w.Do(coretest.Commit(child, "k")).Err(), reason.Revoked)
	w.Certified(r, c, certificate.Rebound, 1)

	w.Acknowledge(q)
	w.Certified(q, c, certificate.AcceptedBeforeCut, 1)
	w.Want(w.Do(coretest.Commit(c, "last")).Err(), reason.Revoked)
	w.Expect(coretest.Commit(c, "after"), sink.Replayed)
	w.Want(w.Rebind(c, w.Root("late", 0, coretest.Both...)), reason.Revoked)
}

func TestRevokingTheNewRootFirstLeavesTheCarrierWithItsBirthRoot(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	w.Acknowledge(q)
	w.Certified(q, c, certificate.Rebound, 0)
	w.Must(w.Rebind(c, q))
	w.Check(w.Expect(coretest.Commit(c, "k"), sink.Recorded).Root == r, "not accepted under the birth root")
	w.Acknowledge(r)
	w.Certified(r, c, certificate.AcceptedBeforeCut, 1)
	w.Want(w.Do(coretest.Commit(c, "late")).Err(), reason.Revoked)
}

func TestARepeatedRebindSucceedsAndRevivesNothing(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	other := w.Carrier(r, "other", coretest.Both...)
	w.Must(w.Rebind(c, q))
	w.Must(w.Rebind(c, r))
	w.Expect(coretest.Commit(c, "k"), sink.Recorded)
	w.Acknowledge(q)
	w.Acknowledge(r)
	w.Restart()

	w.Hold = func(_, _ *topology.Group, request proto.Message) bool {
		deliver, _ := request.(*pb.Deliver)
		w.Check(len(deliver.GetItems()) == 0, "a repeat added to a feed: %v", deliver)
		return false
	}
	for _, root := range []ident.Root{q, r} {
		w.Must(w.Rebind(c, root))
		w.Want(w.Rebind(other, root), reason.Revoked)
	}
	w.Hold = nil
	w.Want(w.Do(coretest.Commit(c, "late")).Err(), reason.Revoked)
	_, err := w.StartSpawn(c, coretest.Both, "child").Spawned()
	w.Want(err, reason.Revoked)
	w.Want(w.Rebind(c, w.Root("late", 0, coretest.Both...)), reason.Revoked)
	w.Certified(q, c, certificate.Rebound, 1)
	w.Certified(r, c, certificate.Rejected, 0)
}

func TestARebindThatLosesToTheCutDoesNothing(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	coretest.HoldAll[*pb.Adopts](w, "")
	rebind := w.StartRebind(c, q)
	w.Run(coretest.Tick)
	w.Acknowledge(r)
	w.Hold = nil
	w.Want(rebind.Rebound(), reason.Revoked)
	w.Certified(r, c, certificate.Rejected, 0)
	w.Want(w.Do(coretest.Commit(c, "k")).Err(), reason.Revoked)
	w.Acknowledge(q)
	w.Certified(q, c, certificate.Rejected, 0)
}

func TestARootThatHasReleasedACarrierNeverGetsIt(t *testing.T) {
	w, _, q, c := rebindWorld(t)
	coretest.HoldAll[*pb.Adopts](w, "")
	w.Want(w.Rebind(c, q), reason.OutcomeUnknown)
	w.Hold = nil
	w.Run(coretest.Tick) // Step 1 lands after all.
	w.Acknowledge(q)
	w.Certified(q, c, certificate.Rebound, 0)
	w.Want(w.Rebind(c, q), reason.Revoked)
}

func TestARebindIsAnsweredOnlyAfterItsGrantsWhoeverRestarts(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	coretest.HoldAll[*pb.Deliver](w, "mail")
	w.Want(w.Rebind(c, q), reason.InProgress)
	w.Revoke(r)
	w.Calls, w.Hold = nil, nil
	w.Restart()
	w.Acknowledge(r)
	w.Certified(r, c, certificate.Rebound, 0)
	w.Expect(coretest.Admit(c, "k", "h"), sink.Permitted)
}

func TestRevokedIsNotSaidWhileARebindCanStillWin(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	third := w.Root("third", 0, coretest.Both...)
	w.Must(w.Rebind(c, q))
	w.Acknowledge(r)
	coretest.HoldAll[*pb.Releases](w, "")
	w.Check(!w.Revoke(q).Acknowledged, "acknowledged before the release")
	w.Certified(q, c, certificate.Indeterminate, 0)
	w.Want(w.Do(coretest.Commit(c, "k")).Err(), reason.Unavailable)
	_, err := w.StartSpawn(c, coretest.Both, "child").Spawned()
	w.Want(err, reason.Unavailable)

	w.Must(w.Rebind(c, third))
	w.Hold = nil
	w.Acknowledge(q)
	w.Certified(q, c, certificate.Rebound, 0)
	w.Check(w.Expect(coretest.Commit(c, "k"), sink.Recorded).Root == third, "not accepted under the third root")
}

func TestNoRootSettlesACarrierThatStillActsUnderAnother(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	settle := w.Permit(c, "k", ident.Abandoned)
	w.Must(w.Rebind(c, q))
	w.Revoke(r)
	w.Check(!w.Revoke(q).Acknowledged, "acknowledged while the carrier may act under a root that is cut")
	w.Certified(q, c, certificate.Indeterminate, 0)
	w.Expect(settle, sink.Recorded)
	w.Check(w.Revoke(r).Forced, "not forced")
	w.Acknowledge(q)
	w.Certified(q, c, certificate.Indeterminate, 0)
	w.Certified(r, c, certificate.Indeterminate, 0)
}

func TestAnAbandonedPermitTaintsLaterCertificates(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Expect(w.Permit(c, "k", ident.Abandoned), sink.Recorded)
	w.Must(w.Rebind(c, q))
	w.Check(w.Revoke(r).Forced, "not forced")
	w.Acknowledge(q)
	w.Check(!w.Certified(q, c, certificate.Indeterminate, 0).Forced,
		"the certificate of an acknowledged revoke says forced")
}

func TestAGrantedRootNeedsItsOwnShardsView(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	w.Hold = func(from, to *topology.Group, _ proto.Message) bool { return to == w.Shard(q) && from != w.Shard(r) }
	w.Run(coretest.Lease)
	w.Check(w.Expect(coretest.Commit(c, "a"), sink.Recorded).Root == r, "accepted under a root that is out of view")
	w.Acknowledge(r)
	w.Want(w.Do(coretest.Commit(c, "b")).Err(), reason.StaleView)
}

func TestARebindNeedsARootThatCoversTheCarrier(t *testing.T) {
	w, r, _, c := rebindWorld(t)
	w.Want(w.Rebind(c, w.Root("narrow", 1, "pay")), reason.Forbidden)
	w.Want(w.Rebind(c, ident.NewRoot("nobody", 1)), reason.NotFound)
	w.Want(w.Rebind(ident.Carrier{Birth: r, Ordinal: 9}, r), reason.NotFound)
	w.Acknowledge(r)
	w.Certified(r, c, certificate.Rejected, 0)
}

func TestARestartedParentMakesNoTwins(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	early := w.Child(c, "early", "pay")
	w.Must(w.Rebind(c, q))
	late := w.Child(c, "late", "pay")
	w.Check(early.Birth == r && late.Birth == q, "born under %s and %s", early.Birth, late.Birth)
	w.Acknowledge(q)
	w.Restart()

	again, err := w.StartSpawn(c, []string{"pay"}, "late", "fallback", "early").Spawned()
	w.Must(err)
	w.Check(again[0] == late && again[1].Birth == r && again[2] == early, "got %v", again)
	_, err = w.StartSpawn(c, coretest.Both, "late").Spawned()
	w.Want(err, reason.KeyReused)
	w.Certified(q, late, certificate.Rejected, 0)
}

func TestTwoSpawnsOfOneNameUnderDifferentRootsAgree(t *testing.T) {
	w, _, q, c := rebindWorld(t)
	third := w.Root("third", 0, coretest.Both...)
	w.Must(w.Rebind(c, q))
	w.Hold = func(_, to *topology.Group, request proto.Message) bool {
		_, enroll := request.(*pb.Enroll)
		return enroll && to == w.Shard(q)
	}
	slow := w.StartSpawn(c, coretest.Both, "child")
	w.Run(coretest.Tick)
	w.Must(w.Rebind(c, third))
	winner := w.Child(c, "child", coretest.Both...)
	w.Hold = nil
	got, err := slow.Spawned()
	w.Must(err)
	w.Check(got[0] == winner && winner.Birth == third, "got %v and %v", got, winner)
	w.Run(time.Second)
}

func TestARefusedSpawnCreatesNoChild(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, coretest.Both...)
	narrow := w.Carrier(r, "narrow", "pay")
	_, err := w.StartSpawn(narrow, coretest.Both, "wide").Spawned()
	w.Want(err, reason.Forbidden)
	var names []string
	for i := range coretest.ManifestLimit {
		names = append(names, fmt.Sprint(i))
	}
	_, err = w.StartSpawn(narrow, []string{"pay"}, names...).Spawned()
	w.Want(err, reason.TooLarge)
	carriers, err := w.StartSpawn(narrow, []string{"pay"}, names[1:]...).Spawned()
	w.Must(err)
	w.Check(carriers[0].Ordinal == 2, "a refused spawn left carriers behind: %v", carriers[0])
	w.Restart()
	w.Check(w.Child(narrow, "7", "pay") == carriers[6], "a full manifest forgot a name")
}

func TestNoChildIsNamedUnderARootAfterItsAcknowledgement(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	var enrolled func()
	w.Intercept = func(request proto.Message, deliver func()) bool {
		_, enroll := request.(*pb.Enroll)
		if enroll {
			enrolled = deliver
		}
		return enroll
	}
	spawn := w.StartSpawn(c, coretest.Both, "child")
	w.Run(coretest.Tick)
	w.Intercept = nil
	w.Acknowledge(q)
	enrolled()
	_, err := spawn.Spawned()
	w.Want(err, reason.OutcomeUnknown)
	w.Check(w.Child(c, "child", coretest.Both...).Birth == r, "the retry was not born under the root that is left")
}

func TestASpawnThatMadeAChildIsNotSaidToHaveDoneNothing(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	w.Acknowledge(r)
	before := w.RootDetail(q).Root.Revocation.GetCarriers()
	coretest.HoldAll[*pb.GetEnded](w, "")
	_, err := w.StartSpawn(c, coretest.Both, "child").Spawned()
	made := w.RootDetail(q).Root.Revocation.GetCarriers() > before
	w.Check(!made || !reason.Of(err).Temporary(), "the manifest has the child, and the answer is %v", err)
}
