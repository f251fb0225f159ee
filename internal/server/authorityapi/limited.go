package authorityapi

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// ownerLookups bounds the roots whose issuers one call asks for at once.
const ownerLookups = 64

// reach has the issuers to whose roots a call is limited. It is nil for a key with no such limit.
// An epoch is the issuer's who created it or its root's first, and that never changes, so no check can go stale.
type reach []string

// reachOf returns the limit of a key that has been authorized, unless it has one of the roles that lift it.
func (a *Server) reachOf(ctx context.Context, lifting ...access.Role) reach {
	return a.config.Access.RevokesOnly(rpc.Key(ctx), lifting...)
}

// authorizeReadOf opens a read of these epochs alone, which a limited revoker may make of its own.
func (a *Server) authorizeReadOf(ctx context.Context, epochs ...*apiv1.RootEpoch) (actor string, err error) {
	if actor, err = a.authorize(ctx, access.Auditor, access.Revoker, access.LimitedRevoker); err != nil {
		return "", err
	}
	limit := a.reachOf(ctx, access.Auditor)
	if limit == nil {
		return actor, nil
	}
	if len(epochs) == 0 || slices.ContainsFunc(epochs, func(e *apiv1.RootEpoch) bool { return e.GetRoot() == "" }) {
		return "", limit.refuse("a call that names no root")
	}
	if err := checkEpochs(epochs); err != nil {
		return "", err
	}
	return actor, a.checkReach(ctx, limit, rootsOf(epochs))
}

func (a *Server) mayRead(ctx context.Context, epochs ...*apiv1.RootEpoch) error {
	_, err := a.authorizeReadOf(ctx, epochs...)
	return err
}

func (limit reach) refuse(what string) error {
	return reason.Forbidden.Errorf("this key is limited to the roots of %s, so %s is refused and nothing was changed; "+
		"use a key with the role %s", strings.Join(limit, ", "), what, access.Revoker)
}

// checkReach refuses all of the epochs if one is beyond the limit.
func (a *Server) checkReach(ctx context.Context, limit reach, roots []ident.Root) error {
	own, err := a.withinReach(ctx, limit, roots)
	if err != nil || len(own) == len(roots) {
		return err
	}
	// Own keeps the order of roots.
	at := 0
	for at < len(own) && own[at] == roots[at] {
		at++
	}
	return limit.refuse("the root " + roots[at].Name())
}

// withinReach returns the epochs that the limit covers.
func (a *Server) withinReach(ctx context.Context, limit reach, roots []ident.Root) ([]ident.Root, error) {
	if limit == nil {
		return roots, nil
	}
	own := slices.Clone(roots)
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(ownerLookups)
	for i, root := range roots {
		lookups.Go(func() error {
			covered, err := a.covers(ctx, limit, root)
			if !covered {
				own[i] = ""
			}
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(own, func(root ident.Root) bool { return root == "" }), nil
}

func (a *Server) covers(ctx context.Context, limit reach, root ident.Root) (bool, error) {
	call := &relay.Call{To: a.shardOf(root.Name()), Urgent: true}
	detail, err := relay.Ask(ctx, a.config.Caller, &pb.Inspect{Root: epochOf(root)}, call)
	if err != nil {
		return false, err
	}
	return a.coversRoot(ctx, limit, detail.Root)
}

func (a *Server) coversRoot(ctx context.Context, limit reach, root *apiv1.Root) (bool, error) {
	if own := slices.Contains(limit, root.GetIssuer()); own || root.GetEpoch() <= 1 {
		return own, nil
	}
	// An operator may have reauthorized it.
	return a.covers(ctx, limit, ident.NewRoot(root.Root, 1))
}

// targets is allTargets for the caller. A limited revoker's selector passes over others' roots.
func (a *Server) targets(ctx context.Context, r *apiv1.RevokeRequest) ([]ident.Root, error) {
	limit := a.reachOf(ctx)
	if err := a.checkReach(ctx, limit, rootsOf(r.Roots)); err != nil {
		return nil, err
	}
	roots, err := a.allTargets(ctx, r)
	if err != nil || limit == nil || allHaveEpochs(r.Roots) {
		return roots, err
	}
	// The set may be one that another key has pinned.
	if roots, err = a.withinReach(ctx, limit, roots); err == nil && len(roots) == 0 {
		return nil, errNoMatch
	}
	return roots, err
}

// visibleRoots returns those of a list that the caller may see.
func (a *Server) visibleRoots(ctx context.Context, roots []*apiv1.Root) (visible []*apiv1.Root, _ error) {
	limit := a.reachOf(ctx, access.Auditor)
	if limit == nil {
		return roots, nil
	}
	for _, root := range roots {
		if covered, err := a.coversRoot(ctx, limit, root); err != nil {
			return nil, err
		} else if covered {
			visible = append(visible, root)
		}
	}
	return visible, nil
}
