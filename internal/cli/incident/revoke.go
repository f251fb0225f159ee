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
	// In order of slot, most calls concern one shard, so a shard that is down holds up few of the others' roots.
	open := set.Where(func(r *apiv1.Revocation) bool { return !IsFinal(r) })
	slices.SortFunc(open, func(a, b *apiv1.Revocation) int {
		return cmp.Compare(ident.SlotOf(a.Root), ident.SlotOf(b.Root))
	})

	parts := slices.Collect(slices.Chunk(open, rootsPerCall))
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
