package incident

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// rootsPerCall keeps a PENDING answer, which travels in a header, small enough to name its waits.
const rootsPerCall = 500

// Revoke cuts the epochs that are not yet final, waits for up to wait, and updates their states in the set.
// Being pending or forced is a state, not an error. A call that fails stops no other.
func Revoke(ctx context.Context, c *client.Client, set Epochs, why string, wait time.Duration) error {
	places := map[ident.Root]int{}
	for i, r := range set {
		places[keyOf(r)] = i
	}
	shards, err := topology.New(c.Map())
	if err != nil {
		return err
	}
	// A call concerns one shard, so one that is down holds up none of the others' roots.
	open := map[*topology.Group]Epochs{}
	// One that finished or expired is sent too, so that the incident has it.
	for _, r := range set.Where(func(r *apiv1.Revocation) bool { return !IsFinal(r) || revocation.Unattended(r) }) {
		shard := shards.Shard(ident.SlotOf(r.Root))
		open[shard] = append(open[shard], r)
	}
	var parts []Epochs
	for _, shard := range shards.Shards {
		parts = slices.AppendSeq(parts, slices.Chunk(open[shard], rootsPerCall))
	}
	failures := make([]error, len(parts))
	var calls sync.WaitGroup
	for i, part := range parts {
		calls.Go(func() {
			var states Epochs
			states, failures[i] = revokePart(ctx, c, part, why, wait)
			for _, state := range states {
				if place, asked := places[keyOf(state)]; asked {
					set[place] = state
				}
			}
		})
	}
	calls.Wait()
	return cmp.Or(failures...)
}

func revokePart(ctx context.Context, c *client.Client, part Epochs, why string, wait time.Duration) (Epochs, error) {
	response, err := Patiently(ctx, c.Revoke, &apiv1.RevokeRequest{Roots: part.refs(), Reason: why,
		WaitMs: proto.Uint32(uint32(wait.Milliseconds()))})
	if r := reason.Of(err); r == reason.Pending || r == reason.Forced {
		return reason.ToProto(err).Revocations, nil
	}
	return response.GetRevocations(), err
}
