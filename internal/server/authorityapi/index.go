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
	"github.com/rootfence/rootfence/internal/wire/revocation"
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

// beginIndex checks the request. It returns its index with no certificates yet, and the epochs that will have one.
func (a *Server) beginIndex(ctx context.Context, r *apiv1.SignIndexRequest) (certificate.Index, []ident.Root, error) {
	actor, err := a.authorizeReadOf(ctx, r.Roots...)
	index := certificate.Index{
		Cluster: a.cluster, Incident: revocation.Reason(r.Incident), RequestedBy: actor,
		IssuedAt: time.Now().UTC().Format(time.RFC3339),
	}
	err = cmp.Or(err, checkEpochs(r.Roots), limits.OptionalText("incident", r.Incident, limits.Reason))
	var roots []ident.Root
	switch isList, isIncident, isPeriod := len(r.Roots) > 0, r.IncidentId != "", r.SinceMs != 0 || r.UntilMs != 0; {
	case err != nil:
	case isList && !isIncident && !isPeriod:
		roots, err = a.takeList(ctx, r, &index)
	case !isList && isIncident != isPeriod:
		roots, err = a.takeWhole(ctx, r, &index)
	default:
		err = reason.Invalid.Errorf("send exactly one of roots, an incidentId, and a period")
	}
	return index, roots, err
}

// takeList returns the epochs that the caller named, which must all be final.
func (a *Server) takeList(
	ctx context.Context, r *apiv1.SignIndexRequest, index *certificate.Index,
) ([]ident.Root, error) {
	if !allHaveEpochs(r.Roots) {
		return nil, errNoEpoch
	}
	roots := distinct(rootsOf(r.Roots))
	states, err := a.statesToIndex(ctx, roots)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(states, func(s *apiv1.Revocation) bool { return !isFinal(s) }) {
		_, err = concludeRevoke(a.judgeParts(ctx, states, time.Now()), false)
		return nil, err
	}
	if index.WholeStops, err = a.wholeStopsAmong(ctx, states); err != nil {
		return nil, err
	}
	index.Selection = a.recognize(ctx, index.RequestedBy, roots, states[0])
	return roots, nil
}

// takeWhole returns the final epochs of an incident or a period, and puts the others into the index as pending.
func (a *Server) takeWhole(
	ctx context.Context, r *apiv1.SignIndexRequest, index *certificate.Index,
) (final []ident.Root, err error) {
	var whole wholeList
	if r.IncidentId != "" {
		whole, err = a.listIncident(ctx, r.IncidentId)
	} else {
		whole, err = a.listPeriod(ctx, r.SinceMs, r.UntilMs)
	}
	if err != nil {
		return nil, err
	}
	states, err := a.statesToIndex(ctx, whole.roots)
	if err != nil {
		return nil, err
	}
	if index.WholeStops, err = a.wholeStopsAmong(ctx, states); err != nil {
		return nil, err
	}
	index.Selection, index.Incident = whole.selection, cmp.Or(index.Incident, whole.selection.Reason)
	for i, root := range whole.roots {
		if isFinal(states[i]) {
			final = append(final, root)
		} else {
			index.Pending = append(index.Pending, certificate.PendingEntry{Root: root.Name(), Epoch: root.Epoch()})
		}
	}
	return final, nil
}

// statesToIndex returns the confirmed states of epochs that must all have been cut.
func (a *Server) statesToIndex(ctx context.Context, roots []ident.Root) ([]*apiv1.Revocation, error) {
	states, err := a.look(ctx, roots)
	if err != nil {
		return nil, err
	}
	if at := slices.IndexFunc(states, func(s *apiv1.Revocation) bool { return s.State == stateLive }); at >= 0 {
		return nil, reason.Invalid.Errorf("%s is live and has no certificate; revoke it, or leave it out", roots[at])
	}
	for i, state := range states {
		if state.Unconfirmed {
			if states[i], err = a.confirmedState(ctx, state); err != nil {
				return nil, err
			}
		}
	}
	return states, nil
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
			final, err := a.newestCertificate(failed, a.bulkRenders, detail)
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
