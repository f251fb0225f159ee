package incident

import (
	"cmp"
	"context"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

// A shard that was silent when a set was confirmed gives its part later, and may have newer epochs by then.

// add takes the epochs of the shards that were unreached. The run that confirmed the set takes every root that they
// have, as it has said that it would. A later run leaves out what began since, and so does either of a root in the set.
func (p *Plan) add(ctx context.Context, s *search, now Epochs, unreached []string) error {
	places, inSet := p.Epochs.places(), map[string]bool{}
	for _, r := range p.Epochs {
		inSet[r.Root] = true
	}
	late := now.Where(func(r *apiv1.Revocation) bool {
		_, known := places[keyOf(r)]
		return !known && slices.Contains(p.record.Unreached, s.shardOf(r.Root))
	})
	confirmed, newer := p.confirmedByCluster(), make([]bool, len(late))
	err := each(ctx, len(late), func(ctx context.Context, i int) error {
		if r := late[i]; !IsLive(r) || p.ConfirmedAt.IsZero() && !inSet[r.Root] || p.request.List.pins(r) {
			return nil
		}
		created, err := s.createdAt(ctx, late[i])
		newer[i] = created > confirmed
		return err
	})
	if err != nil {
		return err
	}
	var older Epochs
	for i, r := range late {
		if newer[i] {
			// Clocks have decided this, so the operator must be told.
			p.LeftOut, p.Resumes = append(p.LeftOut, r), false
		} else {
			older = append(older, r)
		}
	}
	p.Include(older)
	p.record.Unreached = slices.DeleteFunc(slices.Clone(p.record.Unreached), func(shard string) bool {
		return !slices.Contains(unreached, shard)
	})
	return nil
}

// confirmedByCluster returns the time of the set's first cut, which does not depend on this machine's clock.
// If there has been none, that must do.
func (p *Plan) confirmedByCluster() (first string) {
	wasLive := map[Ref]bool{}
	for _, ref := range p.record.Live {
		wasLive[ref] = true
	}
	for _, r := range p.Epochs {
		if wasLive[Ref{r.Root, r.Epoch}] && r.RevokedAt != "" {
			first = min(cmp.Or(first, r.RevokedAt), r.RevokedAt)
		}
	}
	return cmp.Or(first, revocation.Time(p.record.ConfirmedAt.UnixMilli()))
}

// pins reports that the list, which may be nil, has meant this very epoch all along.
func (l *List) pins(r *apiv1.Revocation) bool {
	if l == nil {
		return false
	}
	_, named := slices.BinarySearch(l.meant, Ref{r.Root, r.Epoch}.key())
	return named || r.Epoch == 1
}

func (s *search) createdAt(ctx context.Context, r *apiv1.Revocation) (string, error) {
	if created, listed := s.created[keyOf(r)]; listed {
		return created, nil
	}
	root, err := Patiently(ctx, s.client.GetRoot, refOf(r))
	return root.GetCreatedAt(), err
}
