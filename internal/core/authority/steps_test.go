package authority_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func startSteps(w *coretest.World, parent ident.Carrier, names ...string) *coretest.Pending {
	s := &pb.Spawn{Parent: parent.Key()}
	for _, name := range names {
		s.Children = append(s.Children, &apiv1.CarrierSpec{Name: name, Kind: limits.StepKind, Services: coretest.Both})
	}
	return w.Send(w.Shard(parent.Birth), &pb.Spawns{Spawns: []*pb.Spawn{s}})
}

func stepOf(w *coretest.World, parent ident.Carrier, name string) ident.Carrier {
	w.T.Helper()
	steps, err := startSteps(w, parent, name).Spawned()
	w.Must(err)
	return steps[0]
}

func wantActsUnder(w *coretest.World, carrier ident.Carrier, key string, root ident.Root) {
	w.T.Helper()
	got := w.Expect(coretest.Commit(carrier, key), sink.Recorded).Root
	w.Check(got == root, "%s has acted under %s, want %s", carrier, got, root)
}

func TestARebindTakesStepsAlongWithTheirKeys(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	step, child := stepOf(w, c, "step"), w.Child(c, "child", "pay")
	stranger := stepOf(w, w.Carrier(r, "sibling", coretest.Both...), "step")
	wantActsUnder(w, step, "before", r)
	w.Restart()
	w.Must(w.Rebind(c, q))
	w.Acknowledge(r)

	w.Expect(coretest.Commit(step, "before"), sink.Replayed)
	wantActsUnder(w, step, "after", q)
	w.Check(stepOf(w, c, "step") == step, "the step's name gives another carrier")
	for _, left := range []ident.Carrier{child, stranger} {
		w.Want(w.Do(coretest.Commit(left, "k")).Err(), reason.Revoked)
	}
	w.Certified(r, step, certificate.Rebound, 1)
	w.Acknowledge(q)
	w.Want(w.Do(coretest.Commit(step, "last")).Err(), reason.Revoked)
	w.Certified(q, step, certificate.AcceptedBeforeCut, 1)
}

func TestAStepIsNotReboundAlone(t *testing.T) {
	w, _, q, c := rebindWorld(t)
	step := stepOf(w, c, "step")
	w.Want(w.Rebind(step, q), reason.Invalid)
	w.Check(len(w.RootDetail(q).Adopted) == 0, "the refused step is in the manifest")
	w.Must(w.Rebind(c, q))
	w.Must(w.Rebind(step, q))
	w.Want(w.Rebind(step, w.Root("third", 0, coretest.Both...)), reason.Invalid)
}

func TestOnlyACarrierThatCanBeReboundHasSteps(t *testing.T) {
	w, r, _, c := rebindWorld(t)
	for _, parent := range []ident.Carrier{{Birth: r}, stepOf(w, c, "step")} {
		_, err := startSteps(w, parent, "step").Spawned()
		w.Want(err, reason.Invalid)
	}
}

func TestAStepThatIsBornDuringARebindFollows(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	coretest.HoldAll[*pb.Adopts](w, "")
	rebind := w.StartRebind(c, q)
	w.Run(coretest.Tick)
	step := stepOf(w, c, "late")
	w.Check(step.Birth == r && !rebind.Done, "the step was not born during the rebind")
	w.Hold = nil
	w.Must(rebind.Rebound())
	w.Acknowledge(r)
	wantActsUnder(w, step, "k", q)
}

func TestStepsFollowFromEveryRootThatTheyWereBornUnder(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	first := stepOf(w, c, "first")
	w.Must(w.Rebind(c, q))
	w.Acknowledge(r)
	second, third := stepOf(w, c, "second"), w.Root("third", 0, coretest.Both...)
	w.Check(second.Birth == q, "the step was born under %s", second.Birth)
	w.Must(w.Rebind(c, third))
	w.Acknowledge(q)
	for _, step := range []ident.Carrier{first, second} {
		wantActsUnder(w, step, "k", third)
		w.Certified(q, step, certificate.Rebound, 0)
	}
	w.Acknowledge(third)
	w.Certified(third, second, certificate.AcceptedBeforeCut, 1)
}

func TestARebindIsUndecidedUntilItsStepsHaveFollowed(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	step, third := stepOf(w, c, "step"), w.Root("third", 0, coretest.Both...)
	coretest.HoldAll[*pb.Rebinds](w, "")
	w.Want(w.Rebind(c, third), reason.InProgress)
	w.Calls, w.Hold = nil, nil
	w.Must(w.Rebind(c, third))
	w.Acknowledge(r)
	w.Acknowledge(q)
	wantActsUnder(w, step, "k", third)
}

func TestAStepOutlivesItsBirthRootIfItsParentDoes(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	step := stepOf(w, c, "step")
	w.Run(coretest.Lease) // The spawn does not wait for the older root's grant.
	wantActsUnder(w, step, "before", q)
	w.Acknowledge(q)
	w.Restart()
	w.Certified(q, step, certificate.Rebound, 1)
	w.Expect(coretest.Commit(step, "before"), sink.Replayed)
	wantActsUnder(w, step, "after", r)
	w.Check(len(w.RootDetail(r).Adopted) == 1, "the older root does not list the step")

	w.Acknowledge(r)
	w.Want(w.Do(coretest.Commit(step, "last")).Err(), reason.Revoked)
	w.Certified(r, step, certificate.AcceptedBeforeCut, 1)
}

func TestAStepsSpawnIsUnknownUntilItHasItsParentsRoots(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	coretest.HoldAll[*pb.Rebinds](w, "")
	_, err := startSteps(w, c, "step").Spawned()
	w.Want(err, reason.OutcomeUnknown)
	w.Calls, w.Hold = nil, nil
	step := stepOf(w, c, "step")
	w.Acknowledge(q)
	wantActsUnder(w, step, "k", r)
}

func TestNoStepOutlivesAParentWhoseRebindLosesToTheCut(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	step := stepOf(w, c, "step")
	coretest.HoldAll[*pb.Adopts](w, "")
	rebind := w.StartRebind(c, q)
	w.Run(coretest.Tick)
	w.Acknowledge(r)
	w.Hold = nil
	w.Want(rebind.Rebound(), reason.Revoked)
	w.Want(w.Do(coretest.Commit(step, "k")).Err(), reason.Revoked)
	w.Acknowledge(q)
	w.Certified(q, step, certificate.Rejected, 0)
}

func TestACutCannotPartAParentFromItsSteps(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	step := stepOf(w, c, "step")
	w.Hold = func(_, _ *topology.Group, request proto.Message) bool {
		_, follows := request.(*pb.Rebinds)
		w.Check(!follows, "a step of the parent's own home was left for a later entry")
		return false
	}
	w.Must(w.Rebind(c, q))
	w.Acknowledge(r)
	wantActsUnder(w, step, "k", q)
}

func TestARootWithoutRoomForTheStepsTakesNothing(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	var names []string
	for i := range coretest.ManifestLimit / 2 {
		names = append(names, fmt.Sprint(i))
	}
	steps, err := startSteps(w, c, names...).Spawned()
	w.Must(err)
	_, err = w.StartSpawn(ident.Carrier{Birth: q}, coretest.Both, names...).Spawned()
	w.Must(err)
	w.Want(w.Rebind(c, q), reason.TooLarge)
	w.Check(len(w.RootDetail(q).Adopted) == 0, "the refused rebind has taken room")
	wantActsUnder(w, c, "k", r)

	roomy := w.Root("roomy", 1, coretest.Both...)
	w.Must(w.Rebind(c, roomy))
	w.Acknowledge(r)
	wantActsUnder(w, steps[len(steps)-1], "k", roomy)
}

func TestASpawnThatARebindOvertakesGivesNoStepOfTheFormerRoot(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	w.Acknowledge(r)
	third := w.Root("third", 0, coretest.Both...)
	var answer func()
	w.Intercept = func(request proto.Message, deliver func()) bool {
		_, enrolls := request.(*pb.Enroll)
		if enrolls {
			answer = deliver
		}
		return enrolls
	}
	spawn := startSteps(w, c, "step")
	w.Run(2 * coretest.Tick)
	w.Intercept = nil
	w.Must(w.Rebind(c, third))
	// The former root is cut, and has yet to let the parent go.
	coretest.HoldAll[*pb.Releases](w, "")
	w.Ask(w.Shard(q), &pb.Cut{Roots: [][]byte{[]byte(q)}, Actor: "operator"})
	answer()
	_, err := spawn.Spawned()
	w.Want(err, reason.OutcomeUnknown)
	w.Hold = nil
	w.Acknowledge(q)
	wantActsUnder(w, stepOf(w, c, "step"), "k", third)
}
