package incident

import (
	"context"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

// ledgerPart is an epoch's ledger, without the rows that another part has.
type ledgerPart struct {
	epoch *apiv1.Revocation
	// repeated has the ids of the carriers that an earlier stop under the same root has too.
	repeated map[string]bool
}

// withoutOverlaps returns parts that have each row of the set once.
// Of two stops that share carriers, neither need have all of the other's, since a stop lacks those that were sealed.
func (e Epochs) withoutOverlaps(ctx context.Context, c *client.Client) (parts []ledgerPart, _ error) {
	roots, stopsUnder := map[string]bool{}, map[string]int{}
	for _, r := range e {
		if roots[Name(r)] = true; r.Stop != nil {
			stopsUnder[revocation.Name(r.Stop)]++
		}
	}
	type member struct{ root, carrier string }
	seen := map[member]bool{}
	e = e.Where(func(r *apiv1.Revocation) bool { return r.Stop == nil || !roots[revocation.Name(r.Stop)] })
	for _, r := range e {
		if r.Stop == nil || stopsUnder[revocation.Name(r.Stop)] == 1 {
			parts = append(parts, ledgerPart{epoch: r})
			continue
		}
		listed, err := Patiently(ctx, c.ListCarriers, &apiv1.RootEpoch{Root: r.Root, Epoch: r.Epoch})
		if err != nil {
			return nil, err
		}
		part := ledgerPart{r, map[string]bool{}}
		for _, carrier := range listed.Carriers {
			m := member{revocation.Name(r.Stop), carrier.Id}
			part.repeated[carrier.Id], seen[m] = seen[m], true
		}
		parts = append(parts, part)
	}
	return parts, nil
}

// emitPart is emitLedger for a part.
func emitPart[T any](
	ctx context.Context, c *client.Client, part ledgerPart,
	encode func(*apiv1.ListAcceptancesResponse) (T, error), emit func(piece[T]) error,
) (Lack, error) {
	isRepeated := func(row *apiv1.Receipt) bool { return part.repeated[row.Carrier] }
	return emitLedger(ctx, c, part.epoch, func(page *apiv1.ListAcceptancesResponse) (T, error) {
		page.Acceptances = slices.DeleteFunc(page.Acceptances, isRepeated)
		return encode(page)
	}, emit)
}
