package authorityapi

import (
	"cmp"
	"context"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/token"
)

// CheckCarrier tells a token's holder of a revoke, so that it can spare work. It is no fence, and records nothing.
func (a *Server) CheckCarrier(
	ctx context.Context, r *apiv1.CheckCarrierRequest,
) (*apiv1.CheckCarrierResponse, error) {
	text := r.Token
	if r.SealedFor != "" && a.config.Authority {
		var err error
		if text, err = a.config.Keyring.Open(text, r.SealedFor); err != nil {
			return nil, err
		}
	}
	carrier, err := a.bearerOf(text, cmp.Or(r.Service, token.Authority))
	if err != nil {
		return nil, err
	}
	// A carrier that has ended under a live root may only be sealed, and its retry still gets its first answers.
	request := &pb.GetEnded{Carriers: [][]byte{ident.Carrier{Birth: carrier.Birth}.Key(), carrier.Key()}}
	request.WithStanding = true
	answer, err := relay.Ask(ctx, a.config.Caller, request, &relay.Call{To: a.shardOf(carrier.Birth.Name())})
	if err != nil {
		return nil, err
	}
	revoked := slices.Equal(answer.Ended, []bool{true, true})
	ended := revoked || slices.Equal(answer.Ended, []bool{false, true})
	return &apiv1.CheckCarrierResponse{Revoked: revoked, Ended: ended, Standing: answer.Standing}, nil
}
