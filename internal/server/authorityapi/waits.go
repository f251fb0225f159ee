package authorityapi

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// explainTimeout is how long an answer about a revoke waits for what the partitions know of its permits.
const explainTimeout = 300 * time.Millisecond

// explainWaits returns the states, with what would end each permit that they wait for. It asks each
// partition for one page, and leaves a wait as it is if that does not come or does not have it.
func (a *Server) explainWaits(ctx context.Context, states ...*apiv1.Revocation) []*apiv1.Revocation {
	named := map[string]bool{}
	for _, state := range states {
		for _, wait := range state.GetWaitingOn() {
			if wait.AttemptId != "" {
				named[wait.Group] = true
			}
		}
	}
	if len(named) == 0 {
		return states
	}
	partitions := slices.DeleteFunc(slices.Clone(a.config.Caller.Map().Groups), func(g *topology.Group) bool {
		return !named[g.Name]
	})
	request := &pb.ListPermits{DueOnly: true}
	if len(states) == 1 {
		request.Root = states[0].Root
	}
	permits := a.firstPermits(ctx, partitions, request)
	explained := make([]*apiv1.Revocation, len(states))
	for i, state := range states {
		// A leader's reply must not be changed.
		explained[i] = proto.CloneOf(state)
		for _, wait := range explained[i].GetWaitingOn() {
			if p := permits[wait.AttemptId]; p != nil {
				wait.Operation, wait.HolderState = revocation.Blot(p.Operation), p.HolderState
				wait.Voidable, wait.WouldEnd, wait.EndsInMs = p.Voidable, p.WouldEnd, p.EndsInMs
			}
		}
	}
	return explained
}

// explainBriefly is explainWaits for a revoke that has waited so long. In a mass revoke some permit is always open and
// the partitions are busy, so it must not keep a caller with a short wait from asking again.
func (a *Server) explainBriefly(
	ctx context.Context, wait time.Duration, states []*apiv1.Revocation,
) []*apiv1.Revocation {
	if len(states) > fewEpochs && wait < 2*explainTimeout {
		return states
	}
	return a.explainWaits(ctx, states...)
}

// firstPermits returns, by attempt id, the first page of each partition that answers soon.
func (a *Server) firstPermits(
	ctx context.Context, partitions []*topology.Group, request *pb.ListPermits,
) map[string]*apiv1.Permit {
	timeout := explainTimeout
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	pages := make([]*pb.PermitPage, len(partitions))
	relay.Concurrently(len(partitions), func(i int) (err error) {
		pages[i], err = relay.Ask(ctx, a.config.Caller, request, &relay.Call{To: partitions[i]})
		return err
	})
	permits := map[string]*apiv1.Permit{}
	for _, page := range pages {
		for _, p := range page.GetPermits() {
			permits[p.AttemptId] = p
		}
	}
	return permits
}
