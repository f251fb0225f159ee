package authority_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// revokeAroundPermit begins a revoke that waits for the carrier's permit, and returns what closes the permit.
func revokeAroundPermit(w *coretest.World, carrier ident.Carrier, root ident.Root) (settle func()) {
	w.T.Helper()
	op := w.Permit(carrier, "slow", ident.Committed)
	w.Check(w.Revoke(root).OpenPermits == 1, "the revoke does not wait for the permit")
	return func() { w.Must(w.Do(op).Err()) }
}

func TestALateRebindTakesTheStepsAlong(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	atHome := stepOf(w, c, "at home")
	w.Must(w.Rebind(c, q))
	ofBoth := stepOf(w, c, "of both roots")
	w.Acknowledge(r)
	ofOne, third := stepOf(w, c, "of one root"), w.Root("third", 0, coretest.Both...)
	settle := revokeAroundPermit(w, c, q)
	w.Restart()
	w.Must(w.Rebind(c, third))
	settle()
	w.Acknowledge(q)
	for _, step := range []ident.Carrier{atHome, ofBoth, ofOne} {
		wantActsUnder(w, step, "k", third)
		w.Certified(q, step, certificate.Rebound, 0)
	}
}

func TestAStepEndsWithItsParent(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	w.Acknowledge(r)
	step := stepOf(w, c, "step")
	w.Run(2 * coretest.Lease) // A grant that stayed in the feed would make the view stale.
	wantActsUnder(w, step, "before", q)
	settle := revokeAroundPermit(w, c, q)
	refusal := reason.Of(w.Do(coretest.Commit(step, "k")).Err())
	w.Check(refusal.Temporary(), "the step got %q while its parent could be rebound", refusal)
	settle()
	w.Acknowledge(q)
	w.Want(w.Do(coretest.Commit(step, "k")).Err(), reason.Revoked)
	w.Certified(q, step, certificate.AcceptedBeforeCut, 1)
}

func TestARevokeHandsOverTheStepsThatARebindHasNotMovedYet(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	coretest.HoldAll[*pb.Adopts](w, "")
	rebind := w.StartRebind(c, q)
	w.Run(coretest.Tick)
	atHome := stepOf(w, c, "born during the rebind")
	coretest.HoldAll[*pb.Deliver](w, "")
	w.Want(rebind.Rebound(), reason.InProgress)
	w.Hold = nil
	w.Acknowledge(r)
	wantActsUnder(w, atHome, "first", q)

	elsewhere, third := stepOf(w, c, "elsewhere"), w.Root("third", 0, coretest.Both...)
	coretest.HoldAll[*pb.Rebinds](w, "")
	w.Want(w.Rebind(c, third), reason.InProgress)
	w.Calls, w.Hold = nil, nil
	w.Acknowledge(q)
	wantActsUnder(w, atHome, "second", third)
	wantActsUnder(w, elsewhere, "second", third)
}

func TestAStepGetsARootThatIsSuspended(t *testing.T) {
	for _, suspendsOlder := range []bool{false, true} {
		w, r, q, c := rebindWorld(t)
		w.Must(w.Rebind(c, q))
		stays, goes := q, r
		if suspendsOlder {
			stays, goes = r, q
		}
		resume := suspend(w, stays)
		step := stepOf(w, c, "step")
		wantActsUnder(w, step, "before", goes)
		w.Acknowledge(goes)
		w.Want(w.Do(coretest.Commit(step, "k")).Err(), reason.Suspended)
		resume()
		w.Run(coretest.Lease)
		wantActsUnder(w, step, "k", stays)
	}
}

func TestASuspensionReachesAStepsPartitionsBeforeItsGrant(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	suspend(w, r)
	w.Run(coretest.Lease)
	w.Hold = func(from, _ *topology.Group, request proto.Message) bool {
		_, delivers := request.(*pb.Deliver)
		return delivers && from == w.Shard(r)
	}
	_, err := startSteps(w, c, "step").Spawned()
	w.Want(err, reason.OutcomeUnknown)
	w.Hold = nil
	stepOf(w, c, "step")
}

func TestAStepGetsARootThatIsFullOrIsRefused(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	var sibling ident.Carrier
	var names []string
	for i := range coretest.ManifestLimit - 1 {
		sibling, names = w.Carrier(r, fmt.Sprint(i), coretest.Both...), append(names, fmt.Sprint(i))
	}
	w.Must(w.Rebind(c, q))
	steps, err := startSteps(w, c, names...).Spawned()
	w.Must(err)
	w.Acknowledge(q)
	wantActsUnder(w, steps[len(steps)-1], "k", r)

	third := w.Root("third", 1, coretest.Both...)
	w.Must(w.Rebind(sibling, third))
	stepOf(w, sibling, "the last that fits")
	_, err = startSteps(w, sibling, "one more").Spawned()
	w.Want(err, reason.TooLarge)
	w.Acknowledge(r)
	w.Certified(r, steps[0], certificate.Rejected, 0)
	wantActsUnder(w, stepOf(w, sibling, "one more"), "k", third)
}

func TestASpawnThatHasEnteredAStepDoesNotSayThatItDidNothing(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	suspend(w, r)
	spawn := startSteps(w, c, "step")
	answer := holdAnswer[*pb.Enroll](w)
	w.Acknowledge(q)
	answer()
	_, err := spawn.Spawned()
	w.Want(err, reason.OutcomeUnknown)
}

// A revoke never waits for room, so the rebind must not succeed before it, and its certificate must show the loss.
func TestAStepThatFindsNoRoomHoldsUpItsRebindAndNoRevoke(t *testing.T) {
	for _, triesAnother := range []bool{false, true} {
		w, r, q, c := rebindWorld(t)
		coretest.HoldAll[*pb.Adopts](w, "")
		rebind := w.StartRebind(c, q)
		w.Run(coretest.Tick)
		step := stepOf(w, c, "born during the rebind")
		coretest.HoldAll[*pb.Rebinds](w, "")
		w.Want(rebind.Rebound(), reason.InProgress)
		w.Calls, w.Hold = nil, nil

		others := []ident.Carrier{w.Carrier(q, "a", coretest.Both...), w.Carrier(q, "b", coretest.Both...)}
		for _, other := range others {
			w.Must(w.Rebind(other, w.Root(fmt.Sprint("other-", other.Ordinal, "-"), 0, coretest.Both...)))
			for i, err := 0, error(nil); err == nil; i++ {
				_, err = startSteps(w, other, fmt.Sprint(i)).Spawned()
			}
		}
		w.Want(w.Rebind(c, q), reason.InProgress)
		want := certificate.Rejected
		if triesAnother {
			w.Must(w.Rebind(c, w.Root("third", 0, coretest.Both...)))
			want = certificate.Rebound
		}
		w.Acknowledge(r)
		w.Certified(r, step, want, 0)
		if !triesAnother {
			wantLeftBehind(w, c, q, step)
		}
	}
}

func wantLeftBehind(w *coretest.World, parent ident.Carrier, to ident.Root, want ...ident.Carrier) {
	w.T.Helper()
	reply, err := w.StartRebind(parent, to).Wait()
	w.Must(err)
	results := reply.(*pb.CarrierResultsList).Results[0]
	w.Must(reason.FromProto(results.Errors[0]))
	var got []ident.Carrier
	for _, key := range results.StepsLeftBehind {
		got = append(got, ident.CarrierFromKey(key))
	}
	w.Check(slices.Equal(got, want), "the rebind left %v behind, want %v", got, want)
}

func TestARebindNamesAStepOfAnotherShardThatCannotFollow(t *testing.T) {
	w, _, q, c := rebindWorld(t)
	stepOf(w, c, "follows")
	third := w.Root("third", 0, coretest.Both...)
	wantLeftBehind(w, c, third)
	wantLeftBehind(w, c, q)
	w.Acknowledge(third)
	wantLeftBehind(w, c, third, stepOf(w, c, "too late"))
}

// A revoke lets a step go after its parent. In between, the step is no child that runs on.
func TestASpawnOfAStepThatIsAboutToEndIsNotRefusedForGood(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	w.Acknowledge(r)
	step := stepOf(w, c, "step")
	w.Send(w.Shard(q), &pb.Cut{Roots: [][]byte{[]byte(q)}, Actor: "operator"})
	answer := holdAnswer[*pb.Releases](w)
	_, err := startSteps(w, c, "step").Spawned()
	w.Want(err, reason.Unavailable)
	answer()
	w.Acknowledge(q)
	w.Check(stepOf(w, c, "step") == step, "the step's name gives another carrier")
	w.Want(w.Do(coretest.Commit(step, "k")).Err(), reason.Revoked)
}

func TestARepeatedSpawnOfAStepWaitsForItsGrantToo(t *testing.T) {
	w, _, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	suspend(w, q) // The step is then born at its parent's home.
	w.Run(coretest.Lease)
	coretest.HoldAll[*pb.Deliver](w, "")
	for range 2 {
		_, err := startSteps(w, c, "step").Spawned()
		w.Want(err, reason.OutcomeUnknown)
	}
	w.Hold = nil
	stepOf(w, c, "step")
}
