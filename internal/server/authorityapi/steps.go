package authorityapi

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// suspensionChange is one epoch of a Suspend or a Resume, with what its partitions have said.
type suspensionChange struct {
	// Revocation.WaitingOn has the partitions that have yet to apply the change, or to drain.
	Revocation *apiv1.Revocation
	// runsSomewhere says that a partition has applied the change or a later one, and takes the root's effects.
	runsSomewhere, abandoned bool
	// notResumed is as in pb.SuspensionState.
	notResumed bool
}

func (c *suspensionChange) epoch() *apiv1.RootEpoch {
	return &apiv1.RootEpoch{Root: c.Revocation.Root, Epoch: c.Revocation.Epoch}
}

// followSteps waits until the partitions have applied the shard's states, or the time is up.
// A resumption waits only for the epochs that it has left running.
func (a *Server) followSteps(
	ctx context.Context, states []*pb.SuspensionState, resumes bool, until time.Time,
) []*suspensionChange {
	changes := make([]*suspensionChange, len(states))
	places, steps := map[uint32][]int{}, map[uint32][]*pb.SuspensionStep{}
	for i, s := range states {
		// A leader's reply must not be changed.
		changes[i] = &suspensionChange{Revocation: proto.CloneOf(s.Revocation), notResumed: s.NotResumed}
		if resumes && s.Step%2 == 1 {
			continue
		}
		step := &pb.SuspensionStep{Root: []byte(ident.NewRoot(s.Revocation.Root, s.Revocation.Epoch)), Step: s.Step}
		for _, p := range s.Partitions {
			places[p], steps[p] = append(places[p], i), append(steps[p], step)
		}
	}
	ids := slices.Sorted(maps.Keys(steps))
	groups, answers := make([]*topology.Group, len(ids)), make([][]*pb.StepReached, len(ids))
	relay.Concurrently(len(ids), func(i int) error {
		if groups[i] = a.config.Caller.Map().Group(topology.GroupID(ids[i])); groups[i] == nil {
			groups[i] = &topology.Group{ID: topology.GroupID(ids[i]), Name: "(newly added)"}
		}
		answers[i] = a.awaitSteps(ctx, groups[i], steps[ids[i]], until)
		return nil
	})
	for i, id := range ids {
		for j, place := range places[id] {
			changes[place].take(groups[i], answers[i][j])
		}
	}
	for _, c := range changes {
		if s := c.Revocation.Suspension; s != nil && !resumes {
			s.State = c.hold()
		}
	}
	return changes
}

// hold says how far a suspension has come.
func (c *suspensionChange) hold() string {
	switch {
	case c.runsSomewhere:
		return ""
	case len(c.Revocation.WaitingOn) > 0:
		return revocation.HoldPending
	case c.abandoned:
		return revocation.HoldForced
	}
	return revocation.HoldAcknowledged
}

// take adds a partition's answer, which is nil if it gave none.
func (c *suspensionChange) take(partition *topology.Group, answer *pb.StepReached) {
	wait := &apiv1.Wait{Step: "fence", Service: partition.Service, Group: partition.Name}
	switch {
	case !answer.GetApplied():
	case answer.OpenPermits > 0:
		wait.Step, wait.Carrier, wait.AttemptId = "permit", answer.Carrier, answer.AttemptId
		c.Revocation.OpenPermits += answer.OpenPermits
	default:
		c.runsSomewhere, c.abandoned = c.runsSomewhere || !answer.Stopped, c.abandoned || answer.Abandoned
		return
	}
	c.Revocation.WaitingOn = append(c.Revocation.WaitingOn, wait)
}

// awaitSteps returns the partition's last answer to each step. It asks at least once.
func (a *Server) awaitSteps(
	ctx context.Context, partition *topology.Group, steps []*pb.SuspensionStep, until time.Time,
) []*pb.StepReached {
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(until), 0)+replyMargin/2)
	defer cancel()
	answers := make([]*pb.StepReached, len(steps))
	for {
		wait := nextWait(until)
		request := &pb.AwaitSteps{Steps: steps, WaitMs: uint32(wait.Milliseconds())}
		reply, err := relay.Ask(ctx, a.config.Caller, request, &relay.Call{To: partition, Urgent: true, Holds: wait})
		if err == nil && len(reply.Roots) == len(steps) {
			answers = reply.Roots
		} else {
			backoff.Wait(ctx, 1)
		}
		waits := slices.ContainsFunc(answers, func(r *pb.StepReached) bool {
			return !r.GetApplied() || r.OpenPermits > 0
		})
		if !waits || nextWait(until) == 0 || ctx.Err() != nil || a.config.Life.Err() != nil {
			return answers
		}
	}
}
