package authorityapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// indexWorkers is how many certificates one index renders at a time. It is few, so that
// revokes keep their share of the node.
const indexWorkers = 8

// SignIndex renders each certificate itself: the authority never signs a digest that a caller supplies.
func (a *Server) SignIndex(ctx context.Context, r *apiv1.SignIndexRequest) (*apiv1.SignIndexResponse, error) {
	actor, err := a.authorize(ctx, access.Auditor, access.Revoker)
	err = cmp.Or(err, checkEpochs(r.Roots), limits.OptionalText("incident", r.Incident, limits.Reason))
	if err != nil {
		return nil, err
	}
	if !allHaveEpochs(r.Roots) {
		return nil, reason.Invalid.Errorf(
			"roots is empty, or one has no epoch; name each root with the epoch that was revoked")
	}
	roots := distinct(rootsOf(r.Roots))
	if err := a.checkFinal(ctx, roots); err != nil {
		return nil, err
	}
	index := certificate.Index{
		Cluster: a.cluster, Incident: r.Incident, RequestedBy: actor, IssuedAt: time.Now().UTC().Format(time.RFC3339),
	}
	if index.Certificates, err = a.indexEntries(ctx, roots); err != nil {
		return nil, err
	}
	envelope, err := certificate.IssueIndex(index, a.config.Signers[a.config.ActiveSigner])
	if err != nil {
		return nil, reason.Invalid.Errorf("%v; list fewer roots", err)
	}
	return &apiv1.SignIndexResponse{Envelope: string(envelope)}, nil
}

func (a *Server) checkFinal(ctx context.Context, roots []ident.Root) error {
	states, err := a.look(ctx, roots)
	if err != nil {
		return err
	}
	if at := slices.IndexFunc(states, func(s *apiv1.Revocation) bool { return s.State == stateLive }); at >= 0 {
		return reason.Invalid.Errorf("%s is live and has no certificate; revoke it, or leave it out", roots[at])
	}
	for i, state := range states {
		if state.Unconfirmed {
			if states[i], err = a.confirmedState(ctx, state); err != nil {
				return err
			}
		}
	}
	if slices.ContainsFunc(states, func(s *apiv1.Revocation) bool { return !isFinal(s) }) {
		_, err = concludeRevoke(states, false)
	}
	return err
}

func (a *Server) indexEntries(ctx context.Context, roots []ident.Root) ([]certificate.IndexEntry, error) {
	entries := make([]certificate.IndexEntry, len(roots))
	workers, failed := errgroup.WithContext(ctx)
	workers.SetLimit(indexWorkers)
	for i, root := range roots {
		workers.Go(func() error {
			if failed.Err() != nil {
				return reason.Unavailable.Errorf("the call ended before every certificate was read; try again")
			}
			detail, err := a.read(failed, inspectAll(epochOf(root)))
			if err != nil {
				return err
			}
			final, err := a.newestCertificate(failed, detail)
			entries[i] = certificate.NewIndexEntry(root, []byte(final.GetEnvelope()))
			return err
		})
	}
	return entries, workers.Wait()
}
