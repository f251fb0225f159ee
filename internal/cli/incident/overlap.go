package incident

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

// withoutOverlaps leaves out each stop whose rows are among those of its root or of a wider stop in the set.
// Two stops under one root either have no carrier in common, or one has all of the other's.
func (e Epochs) withoutOverlaps(ctx context.Context, c *client.Client) (Epochs, error) {
	roots := map[string]bool{}
	for _, r := range e {
		roots[Name(r)] = true
	}
	e = e.Where(func(r *apiv1.Revocation) bool { return r.Stop == nil || !roots[revocation.Name(r.Stop)] })

	type member struct{ root, carrier string }
	descendants := map[member]bool{}
	for _, r := range e.Where(func(r *apiv1.Revocation) bool { return r.Stop != nil && r.Carriers > 1 }) {
		listed, err := Patiently(ctx, c.ListCarriers, &apiv1.RootEpoch{Root: r.Root, Epoch: r.Epoch})
		if err != nil {
			return nil, err
		}
		for _, carrier := range listed.Carriers {
			if carrier.Id != r.Stop.Carrier {
				descendants[member{revocation.Name(r.Stop), carrier.Id}] = true
			}
		}
	}
	return e.Where(func(r *apiv1.Revocation) bool {
		return r.Stop == nil || !descendants[member{revocation.Name(r.Stop), r.Stop.Carrier}]
	}), nil
}
