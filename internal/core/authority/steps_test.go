package authority_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func startSteps(w *coretest.World, parent ident.Carrier, names ...string) *coretest.Pending {
	return w.StartSpawnOf(limits.StepKind, parent, coretest.Both, names...)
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

// holdAnswer runs the world until a request of that type has been answered, and returns what delivers the answer.
func holdAnswer[R proto.Message](w *coretest.World) (answer func()) {
	w.T.Helper()
	w.Intercept = func(request proto.Message, deliver func()) bool {
		_, wanted := request.(R)
		if wanted {
			answer = deliver
		}
		return wanted
	}
	for start := w.Now; answer == nil; w.Run(coretest.Tick) {
		w.Check(w.Now-start < coretest.Lease, "no such request was answered")
	}
	w.Intercept = nil
	return answer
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
	spawn := startSteps(w, c, "step")
	answer := holdAnswer[*pb.Enroll](w)
	w.Must(w.Rebind(c, third))
	// The former root is cut, and has yet to let the parent go.
	coretest.HoldAll[*pb.Releases](w, "")
	w.Ask(w.Shard(q), &pb.Cut{Roots: [][]byte{[]byte(q)}, Actor: "operator"})
	answer()
	steps, err := spawn.Spawned()
	w.Must(err)
	w.Hold = nil
	w.Acknowledge(q)
	wantActsUnder(w, steps[0], "k", third)
}

func TestAStepThatARebindHasMissedTakesNoName(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	third := w.Root("third", 0, coretest.Both...)
	spawn := startSteps(w, c, "step")
	answer := holdAnswer[*pb.Rebinds](w)
	w.Must(w.Rebind(c, third))
	answer()
	_, err := spawn.Spawned()
	w.Want(err, reason.OutcomeUnknown)
	w.Acknowledge(r)
	w.Acknowledge(q)
	wantActsUnder(w, stepOf(w, c, "step"), "k", third)
}

func TestASpawnThatARevokeOvertakesGivesAStepOfTheRootThatIsLeft(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	spawn := startSteps(w, c, "step")
	answer := holdAnswer[*pb.Enroll](w)
	// The newer root is cut, and has yet to let the parent go.
	coretest.HoldAll[*pb.Releases](w, "")
	w.Ask(w.Shard(q), &pb.Cut{Roots: [][]byte{[]byte(q)}, Actor: "operator"})
	answer()
	steps, err := spawn.Spawned()
	w.Must(err)
	w.Hold = nil
	w.Acknowledge(q)
	wantActsUnder(w, steps[0], "k", r)
}

func TestAStepWhoseSpawnFailedHalfwayIsNotLostWithTheNewerRoot(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	coretest.HoldAll[*pb.Rebinds](w, "")
	_, err := startSteps(w, c, "step").Spawned()
	w.Want(err, reason.OutcomeUnknown)
	w.Calls, w.Hold = nil, nil
	w.Acknowledge(q)
	wantActsUnder(w, stepOf(w, c, "step"), "k", r)
}

func TestAStepsChildIsBornUnderTheRootThatTheStepActsUnder(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	step, third := stepOf(w, c, "step"), w.Root("third", 0, coretest.Both...)
	wantBorn := func(name string, root ident.Root) {
		t.Helper()
		child := w.Child(step, name, "pay")
		w.Check(child.Birth == root, "the child %q was born under %s, want %s", name, child.Birth, root)
	}
	wantBorn("first", q)
	w.Must(w.Rebind(c, third))
	wantBorn("second", third)
	w.Acknowledge(third)
	wantBorn("third", q)
	w.Acknowledge(q)
	wantBorn("last", r)
}

// Two rebinds race for the parent's last grant. The step is younger, and has grants to spare.
func TestNoStepIsReboundWhenItsParentIsRefusedAfterTheAdoption(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	for i := range limits.RebindsPerCarrier - 1 {
		earlier := w.Root(fmt.Sprint("earlier", i), 1, coretest.Both...)
		w.Must(w.Rebind(c, earlier))
		w.Acknowledge(earlier)
	}
	step, winner := stepOf(w, c, "step"), w.Root("winner", 1, coretest.Both...)
	loser := w.StartRebind(c, q)
	answer := holdAnswer[*pb.Adopts](w)
	w.Must(w.Rebind(c, winner))
	answer()
	w.Want(loser.Rebound(), reason.TooLarge)
	w.Acknowledge(r)
	w.Acknowledge(winner)
	w.Want(w.Do(coretest.Commit(step, "k")).Err(), reason.Revoked)
}

func TestASpawnThatFallsBackToTheBirthRootSeesARebindMeanwhile(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	third := w.Root("third", 0, coretest.Both...)
	suspend(w, q)
	spawn := startSteps(w, c, "step")
	answer := holdAnswer[*pb.Enroll](w)
	w.Must(w.Rebind(c, third))
	coretest.HoldAll[*pb.Rebinds](w, "")
	answer()
	w.Run(coretest.Tick)
	w.Acknowledge(r)
	w.Hold = nil
	steps, err := spawn.Spawned()
	w.Must(err)
	wantActsUnder(w, steps[0], "k", third)
}

// suspend returns the function that resumes the root.
func suspend(w *coretest.World, root ident.Root) (resume func()) {
	roots := [][]byte{[]byte(root)}
	states := w.Ask(w.Shard(root), &pb.Suspend{Roots: roots, Actor: "operator", RequestId: "first"})
	number := states.(*pb.SuspensionStates).States[0].Revocation.Suspension.Number
	return func() { w.Ask(w.Shard(root), &pb.Resume{Roots: roots, Actor: "operator", Numbers: []uint32{number}}) }
}

// A Temporal worker of release 0.5.0 spawns each activity as a job, also one that a newer worker has begun.
func TestASpawnOfAJobFindsTheStepOfThatName(t *testing.T) {
	w, _, q, c := rebindWorld(t)
	spawnAs := func(kind, name string, services ...string) ([]ident.Carrier, error) {
		spec := &apiv1.CarrierSpec{Name: name, Kind: kind, Services: services}
		spawn := &pb.Spawn{Parent: c.Key(), Children: []*apiv1.CarrierSpec{spec}}
		return w.Send(w.Shard(c.Birth), &pb.Spawns{Spawns: []*pb.Spawn{spawn}}).Spawned()
	}
	steps := map[string]ident.Carrier{"at home": stepOf(w, c, "at home")}
	w.Must(w.Rebind(c, q))
	steps["elsewhere"] = stepOf(w, c, "elsewhere")
	for name, step := range steps {
		found, err := spawnAs("job", name, coretest.Both...)
		w.Must(err)
		w.Check(found[0] == step, "the job %q is %s, and the step is %s", name, found[0], step)
		_, err = spawnAs("job", name, "pay")
		w.Want(err, reason.KeyReused)
		_, err = spawnAs("task", name, coretest.Both...)
		w.Want(err, reason.KeyReused)
	}
	_, err := spawnAs("job", "untied", coretest.Both...)
	w.Must(err)
	_, err = spawnAs(limits.StepKind, "untied", coretest.Both...)
	w.Want(err, reason.KeyReused)
}

// A verifier of release 0.5.0 refuses a kind that it does not know.
func TestACertificateListsAStepAsAJob(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	atHome := stepOf(w, c, "at home")
	w.Must(w.Rebind(c, q))
	elsewhere := stepOf(w, c, "elsewhere")
	w.Restart()
	for _, root := range []ident.Root{r, q} {
		w.Acknowledge(root)
		verified, err := certificate.Verify([]byte(w.Envelope(root)), w.Trust)
		w.Must(err)
		certified, listed := map[string]string{}, map[string]string{}
		for _, entry := range verified.Carriers {
			certified[entry.ID] = entry.Kind
		}
		for _, carrier := range authority.Carriers(w.RootDetail(root)) {
			listed[carrier.Id] = carrier.Kind
		}
		for _, step := range []string{atHome.String(), elsewhere.String()} {
			w.Check(certified[step] == "job" && listed[step] == limits.StepKind,
				"%s has %s as a %q, and certifies it as a %q", root, step, listed[step], certified[step])
		}
	}
}
