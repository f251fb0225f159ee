package incident

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
)

// CheckEarlier fails if the list, which may be nil, names a root by its id alone, and a call may still land under an
// earlier epoch of it that the set lacks. A root can be reauthorized while its revoke is pending.
func (l *List) CheckEarlier(ctx context.Context, c *client.Client, set Epochs) error {
	if l == nil {
		return nil
	}
	renewed := set.Where(func(r *apiv1.Revocation) bool {
		_, byID := slices.BinarySearch(l.meant, Ref{Root: r.Root}.key())
		return byID && r.Epoch > 1
	}).distinct().Newest()
	s, err := newSearch(c, CallTimeout)
	if err != nil {
		return err
	}
	byShard, newest := map[string]Epochs{}, map[string]uint32{}
	for _, r := range renewed {
		shard := s.shardOf(r.Root)
		byShard[shard], newest[r.Root] = append(byShard[shard], r), r.Epoch
	}
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	var pending Epochs
	var failures []error
	inSet := set.places()
	for _, shard := range s.shards.Shards {
		if len(byShard[shard.Name]) == 0 {
			continue
		}
		filter := &apiv1.ListRootsRequest{States: []string{"cut", "fenced"}, Shard: shard.Name}
		err := EachRoot(ctx, c, filter, func(root *apiv1.Root) error {
			if _, named := inSet[ident.NewRoot(root.Root, root.Epoch)]; !named && root.Epoch < newest[root.Root] {
				pending = append(pending, root.Revocation)
			}
			return nil
		})
		if err != nil {
			failures = append(failures, fmt.Errorf("it is not known whether the epochs before %s have stopped: %w",
				byShard[shard.Name].Some(), err))
		}
	}
	if len(pending) > 0 {
		failures = append(failures, fmt.Errorf("a call may still land under %s, an earlier epoch whose revoke is "+
			"pending; `rootfence revocation` with its --epoch names what it waits for", pending.distinct().Some()))
	}
	return errors.Join(failures...)
}
