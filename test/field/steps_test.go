package field

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/test/fleet"
)

// A parent with thousands of steps goes from root to root, and each root is revoked as soon as the next has it.
// Meanwhile it spawns more steps, and a node of the authority is killed.
func TestStepsFollowTheirParentFromRootToRoot(t *testing.T) {
	const roots, early, spawners, eachRound = 6, 5000, 8, 50
	s := start(t, local.Spec{Services: fleet.StandIns("tickets"), Shards: 3})
	name := func(i int) string { return fmt.Sprint("shift-", i) }
	parent := s.Root(name(0), 1, "tickets")[0]
	spawn := func(prefix string, n int) ([]*apiv1.SpawnedCarrier, error) {
		request := &apiv1.SpawnRequest{Token: parent.Token}
		for i := range n {
			spec := &apiv1.CarrierSpec{Name: fmt.Sprint(prefix, "-", i), Kind: "step", Services: []string{"tickets"}}
			request.Carriers = append(request.Carriers, spec)
		}
		spawned, err := s.Client.Spawn(s.Ctx, request)
		return spawned.GetCarriers(), err
	}
	var steps []*apiv1.SpawnedCarrier
	for i := range early / 1000 {
		more, err := spawn(fmt.Sprint("early-", i), 1000)
		s.Must(err)
		steps = append(steps, more[0], more[len(more)-1])
	}
	for round := 1; round < roots; round++ {
		s.Root(name(round), 1, "tickets")
		var busy errgroup.Group
		var spawned atomic.Int64
		late := make([][]*apiv1.SpawnedCarrier, spawners)
		for i := range late {
			busy.Go(func() error {
				for n := range eachRound {
					more, err := spawn(fmt.Sprint(round, "-", i, "-", n), 1)
					if err != nil {
						return err
					}
					late[i] = append(late[i], more...)
					spawned.Add(1)
				}
				return nil
			})
		}
		s.Until("steps are being spawned", func() bool { return spawned.Load() > 0 })
		if round == roots/2 {
			s.Each(s.Cluster.Kill, s.Nodes("authority")[0])
		}
		began := time.Now()
		s.Must(s.Rebind(parent, name(round)))
		t.Logf("the rebind took %v", time.Since(began).Round(time.Millisecond))
		s.Acknowledge(name(round - 1))
		s.Must(busy.Wait())
		for _, some := range late {
			steps = append(steps, some...)
		}
	}
	last := name(roots - 1)
	for _, step := range steps {
		if root := s.Commit("tickets", fleet.Effect(step, "k")).Receipt.Root; root != last {
			t.Fatalf("%s has acted under %s", step.Id, root)
		}
	}
	s.Acknowledge(last)
	s.RefusedEverywhere("tickets", fleet.Effect(steps[0], "late"))
	if got := s.Certificate(last).Counts.Effects; int(got) != len(steps) {
		t.Errorf("the last root has %d effects, want %d", got, len(steps))
	}
}

func TestARebindNamesTheStepsThatItLeavesBehind(t *testing.T) {
	s := start(t, local.Spec{Services: fleet.StandIns("tickets")})
	parents := s.Root("old", 2, "tickets")
	s.Root("new", 1, "tickets")
	spec := &apiv1.CarrierSpec{Name: "step", Kind: "step", Services: []string{"tickets"}}
	spawned, err := s.Client.Spawn(s.Ctx,
		&apiv1.SpawnRequest{Token: parents[1].Token, Carriers: []*apiv1.CarrierSpec{spec}})
	s.Must(err)
	step := []string{spawned.Carriers[0].Id}
	_, err = s.Client.RevokeCarrier(s.Ctx, &apiv1.RevokeCarrierRequest{Carrier: step[0], Reason: "test"})
	s.Must(err)

	var batch apiv1.RebindBatchRequest
	for _, parent := range parents {
		request := &apiv1.RebindRequest{Carriers: []string{parent.Id}, ToRoot: "new", ToEpoch: 1}
		batch.Rebinds = append(batch.Rebinds, request)
	}
	one, err := s.Client.Rebind(s.Ctx, batch.Rebinds[1])
	s.Must(err)
	var both *apiv1.RebindBatchResponse
	s.Until("the batch succeeds", func() bool {
		both, err = s.Client.RebindBatch(s.Ctx, &batch)
		return err == nil && both.Answers[1].Error == nil
	})
	if !slices.Equal(one.StepsLeftBehind, step) || !slices.Equal(both.Answers[1].StepsLeftBehind, step) ||
		both.Answers[0].StepsLeftBehind != nil {
		t.Errorf("the answers %v and %v do not name just %s", one, both, step)
	}
}
