package authorityapi

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

// earlierPerPage bounds the epochs that one page looks at.
const earlierPerPage = 4096

// listEarlier is ListRoots with Before. It needs no archive. An earlier epoch may be another issuer's, so the
// answer has only its state, without which a limited key could not know whether its own root has stopped.
func (a *Server) listEarlier(ctx context.Context, r *apiv1.ListRootsRequest) (*apiv1.ListRootsResponse, error) {
	if err := cmp.Or(a.mayRead(ctx, r.Before...), checkEpochs(r.Before)); err != nil {
		return nil, err
	}
	if !allHaveEpochs(r.Before) {
		return nil, reason.Invalid.Errorf("a root in before has no epoch; give each one")
	}
	passed, err := strconv.ParseUint(cmp.Or(r.PageToken, "0"), 10, 63)
	if err != nil {
		return nil, reason.Invalid.Errorf("pageToken is damaged, or is another list's; start again without one")
	}
	out, earlier := &apiv1.ListRootsResponse{}, epochsBefore(r.Before, passed, earlierPerPage)
	if len(earlier) == earlierPerPage {
		out.NextPageToken = strconv.FormatUint(passed+earlierPerPage, 10)
	}
	states, err := a.look(ctx, earlier)
	if err != nil {
		return nil, err
	}
	for _, s := range slices.DeleteFunc(states, (*apiv1.Revocation).GetAcknowledged) {
		state := &apiv1.Revocation{
			Root: s.Root, Epoch: s.Epoch, State: s.State, Forced: s.Forced, Unconfirmed: s.Unconfirmed,
		}
		out.Roots = append(out.Roots, &apiv1.Root{Root: s.Root, Epoch: s.Epoch, Revocation: state})
	}
	return out, nil
}

// epochsBefore returns at most limit of the epochs that precede these, without the first skip.
func epochsBefore(epochs []*apiv1.RootEpoch, skip uint64, limit int) (earlier []ident.Root) {
	for _, e := range epochs {
		skipped := min(skip, uint64(e.Epoch-1))
		skip -= skipped
		for n := uint32(skipped) + 1; n < e.Epoch && len(earlier) < limit; n++ {
			earlier = append(earlier, ident.NewRoot(e.Root, n))
		}
	}
	return earlier
}
