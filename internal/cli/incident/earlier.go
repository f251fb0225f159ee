package incident

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
)

// renewedPerCall bounds the roots whose earlier epochs one call asks for.
const renewedPerCall = 1000

// CheckEarlier is for the roots that the list, which may be nil, names by their id alone. It says if a call may still
// land under an earlier epoch that the set lacks, or if that is not known.
// A root can be reauthorized while its revoke is pending, or after that was forced.
func (l *List) CheckEarlier(ctx context.Context, c *client.Client, set Epochs) (unknown, mayLand error) {
	if l == nil {
		return nil, nil
	}
	renewed := set.Where(func(r *apiv1.Revocation) bool {
		_, byID := slices.BinarySearch(l.meant, Ref{Root: r.Root}.key())
		return byID && r.Epoch > 1
	}).distinct().Newest()
	s, err := newSearch(c, CallTimeout)
	if err != nil {
		return err, nil
	}
	byShard := map[string]Epochs{}
	for _, r := range renewed {
		shard := s.shardOf(r.Root)
		byShard[shard] = append(byShard[shard], r)
	}
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	var open Epochs
	for _, shard := range s.shards.Shards {
		found, err := unacknowledgedBefore(ctx, c, shard.Name, byShard[shard.Name])
		if open = append(open, found...); err != nil {
			unknown = errors.Join(unknown, fmt.Errorf("it is not known whether the epochs before %s have stopped: %w",
				byShard[shard.Name].Some(), err))
		}
	}
	inSet := set.places()
	open = open.Where(func(r *apiv1.Revocation) bool {
		_, named := inSet[keyOf(r)]
		return !named
	})
	if len(open) > 0 {
		mayLand = fmt.Errorf("a call may still land under %s, an earlier epoch whose revoke is pending or forced; "+
			"`rootfence revocation` with its --epoch says why, to a key that may read it", open.distinct().Some())
	}
	return unknown, mayLand
}

// unacknowledgedBefore returns the earlier epochs of these, which are of one shard, that are pending or forced.
func unacknowledgedBefore(ctx context.Context, c *client.Client, shard string, epochs Epochs) (found Epochs, _ error) {
	for part := range slices.Chunk(epochs, renewedPerCall) {
		// A node of an earlier release goes by the shard and the states alone.
		filter := &apiv1.ListRootsRequest{States: []string{"cut", "fenced", "forced"}, Shard: shard}
		newest := map[string]uint32{}
		for _, r := range part {
			filter.Before = append(filter.Before, &apiv1.RootEpoch{Root: r.Root, Epoch: r.Epoch})
			newest[r.Root] = r.Epoch
		}
		err := EachRoot(ctx, c, filter, func(root *apiv1.Root) error {
			if root.Epoch < newest[root.Root] {
				found = append(found, root.Revocation)
			}
			return nil
		})
		if err != nil {
			return found, err
		}
	}
	return found, nil
}
