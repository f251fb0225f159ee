package authorityapi

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// detailsWait is how long a revoke that has nothing left to do waits for the archive.
	detailsWait = 250 * time.Millisecond
	// detailReads is how many archived epochs one call reads at a time.
	detailReads = 16
	// maxRestoredReads bounds the work for one page of a lost epoch, whose rows are scattered over a stream.
	maxRestoredReads = 16
)

// completeStates replaces each brief state with the whole one, from the archive.
func (a *Server) completeStates(ctx context.Context, states []*apiv1.Revocation) error {
	reads, failed := errgroup.WithContext(ctx)
	reads.SetLimit(detailReads)
	for i, state := range states {
		if state.Brief && failed.Err() == nil {
			reads.Go(func() error {
				detail, err := a.read(failed, &pb.Inspect{Root: &apiv1.RootEpoch{Root: state.Root, Epoch: state.Epoch}})
				if err == nil {
					states[i] = detail.Root.Revocation
				}
				return err
			})
		}
	}
	return reads.Wait()
}

// completeIfIdle completes the states of a revoke whose epochs are all archived, as far as the archive answers in
// time. Any other revoke never waits for it.
func (a *Server) completeIfIdle(ctx context.Context, states []*apiv1.Revocation) {
	if !slices.ContainsFunc(states, func(state *apiv1.Revocation) bool { return !state.GetBrief() }) {
		ctx, cancel := context.WithTimeout(ctx, detailsWait)
		defer cancel()
		_ = a.completeStates(ctx, states) // A state that stays brief is still true, and says that it is brief.
	}
}

// findRows asks nobody, unless a restore has left a gap that the epoch may have rows in.
func (a *Server) findRows(ctx context.Context, detail *pb.RootDetail) (authority.Rows, error) {
	return authority.FindRows(detail, a.config.Caller.Map(),
		func(g *topology.Group, request *pb.FindRows) (*pb.ArchivedRows, error) {
			return relay.Ask(ctx, a.config.Caller, request, inBackground(g))
		})
}

// withMissingRows adds to a certificate's reply what its ledger lacks. The certificate does not wait long for that.
func (a *Server) withMissingRows(
	ctx context.Context, detail *pb.RootDetail, response *apiv1.GetCertificateResponse,
) *apiv1.GetCertificateResponse {
	ctx, cancel := context.WithTimeout(ctx, amendmentTimeout)
	defer cancel()
	rows, err := a.findRows(ctx, detail)
	if response.MissingRows = rows.Missing; err != nil {
		response.MissingRows = []string{"perhaps some at a partition that does not answer"}
	}
	return response
}
