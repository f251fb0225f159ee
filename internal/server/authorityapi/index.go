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
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// indexWorkers is how many certificates one index renders at a time. It is few, so that
// revokes keep their share of the node.
const indexWorkers = 8

// SignIndex implements apiv1.AuthorityServer.
func (a *Server) SignIndex(ctx context.Context, r *apiv1.SignIndexRequest) (*apiv1.SignIndexResponse, error) {
	index, roots, err := a.beginIndex(ctx, r)
	if err != nil {
		return nil, err
	}
	envelope, err := a.signIndex(ctx, index, roots, func(context.Context, int, []byte) error { return nil })
	if err != nil {
		return nil, err
	}
	return &apiv1.SignIndexResponse{Envelope: string(envelope)}, nil
}

// beginIndex checks the request, and returns its index with no certificates yet.
func (a *Server) beginIndex(
	ctx context.Context, r *apiv1.SignIndexRequest,
) (index certificate.Index, roots []ident.Root, err error) {
	actor, err := a.authorizeReadOf(ctx, r.Roots...)
	err = cmp.Or(err, checkEpochs(r.Roots), limits.OptionalText("incident", r.Incident, limits.Reason))
	if err != nil {
		return index, nil, err
	}
	if !allHaveEpochs(r.Roots) {
		return index, nil, errNoEpoch
	}
	roots = distinct(rootsOf(r.Roots))
	index = certificate.Index{
		Cluster: a.cluster, Incident: r.Incident, RequestedBy: actor, IssuedAt: time.Now().UTC().Format(time.RFC3339),
	}
	return index, roots, a.checkFinal(ctx, roots)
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

// signIndex renders each certificate itself: the authority never signs a digest that a caller supplies.
// It shows each to visit, with its place in roots.
func (a *Server) signIndex(
	ctx context.Context, index certificate.Index, roots []ident.Root,
	visit func(ctx context.Context, i int, envelope []byte) error,
) ([]byte, error) {
	index.Certificates = make([]certificate.IndexEntry, len(roots))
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
			if err != nil {
				return err
			}
			envelope := []byte(final.Envelope)
			index.Certificates[i] = certificate.NewIndexEntry(root, envelope)
			return visit(failed, i, envelope)
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	envelope, err := certificate.IssueIndex(index, a.config.Signers[a.config.ActiveSigner])
	if err != nil {
		return nil, reason.Invalid.Errorf("%v; list fewer roots", err)
	}
	return envelope, nil
}
