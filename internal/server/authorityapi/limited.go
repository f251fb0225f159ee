package authorityapi

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

const (
	// ownerLookups bounds the roots whose issuers one call reads from the archive at once.
	ownerLookups = 64
	// ownerTimeout is how long the archive may hold up the roots that do not need it.
	// It is below the time after which the command line takes a shard for silent.
	ownerTimeout = 1500 * time.Millisecond
)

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

// checkReach refuses all of the epochs if one is beyond the limit, or may be.
func (a *Server) checkReach(ctx context.Context, limit reach, roots []ident.Root) error {
	sorted, err := a.sortByReach(ctx, limit, roots)
	return cmp.Or(err, sorted.refusal(limit), sorted.doubt)
}

// reached is epochs, sorted by a limit.
type reached struct {
	own, foreign, undecided []ident.Root
	// doubt is why some are undecided.
	doubt error
}

func (r reached) refusal(limit reach) error {
	if len(r.foreign) == 0 {
		return nil
	}
	return limit.refuse("the root " + r.foreign[0].Name())
}

// unfinished returns the error of a call that has changed the own epochs, if it has had to pass over others.
// It names none, since they may be another issuer's.
func (r reached) unfinished() error {
	if r.doubt == nil {
		return nil
	}
	return reason.OutcomeUnknown.Errorf("this call has taken the %d epochs that are known to be this key's, and has "+
		"left %d as they were, since it is not known whose they are (%s); repeat it, or use a key with the role %s",
		len(r.own), len(r.undecided), reason.ToProto(r.doubt).Message, access.Revoker)
}

// sortByReach asks the epochs' shards whose they are. Only what was archived before version 5 needs the archive,
// and an epoch stays undecided if that cannot be read, so that it holds up no other.
func (a *Server) sortByReach(ctx context.Context, limit reach, roots []ident.Root) (sorted reached, _ error) {
	if limit == nil {
		return reached{own: roots}, nil
	}
	owners, failures := a.ownersOf(ctx, roots)
	// Each round ends at its first failure, since the others would most likely wait for the same.
	complete := func(lacks func(i int) bool, read func(ctx context.Context, i int) error) {
		lookups, failed := errgroup.WithContext(ctx)
		lookups.SetLimit(ownerLookups)
		for i := range roots {
			if failures[i] == nil && !limit.covers(owners[i]) && lacks(i) {
				lookups.Go(func() error {
					failures[i] = read(failed, i)
					return failures[i]
				})
			}
		}
		_ = lookups.Wait()
	}
	complete(func(i int) bool { return owners[i].Issuer == "" }, func(ctx context.Context, i int) (err error) {
		owners[i].Issuer, err = a.issuerOf(ctx, roots[i])
		return err
	})
	mayBeReauthorized := func(i int) bool { return owners[i].Creator == "" && roots[i].Epoch() != 1 }
	complete(mayBeReauthorized, func(ctx context.Context, i int) (err error) {
		owners[i].Creator, err = a.issuerOf(ctx, ident.NewRoot(roots[i].Name(), 1))
		return err
	})
	for i, root := range roots {
		switch {
		case failures[i] != nil && !mayPass(failures[i]):
			return reached{}, failures[i]
		case failures[i] != nil:
			sorted.undecided = append(sorted.undecided, root)
			sorted.doubt = errUndecided
		case limit.covers(owners[i]):
			sorted.own = append(sorted.own, root)
		default:
			sorted.foreign = append(sorted.foreign, root)
		}
	}
	return sorted, nil
}

var errUndecided = reason.Unavailable.Errorf(
	"a shard or the archive, which knows whose a root is, does not answer; try again")

func mayPass(err error) bool { return reason.Of(err).Temporary() || reason.Of(err).Uncertain() }

func (limit reach) covers(o *pb.Owner) bool {
	return slices.Contains(limit, o.Issuer) || slices.Contains(limit, o.Creator)
}

// ownersOf returns what the shards know without the archive, or each epoch's error.
func (a *Server) ownersOf(ctx context.Context, roots []ident.Root) (owners []*pb.Owner, failures []error) {
	owners, failures = make([]*pb.Owner, len(roots)), make([]error, len(roots))
	for i := range owners {
		owners[i] = &pb.Owner{}
	}
	_ = eachChunk(a.config.Caller.Map(), roots, ident.Root.Slot, rootsPerChunk, func(c chunk[ident.Root]) error {
		request := &pb.GetOwners{}
		for _, root := range c.items {
			request.Roots = append(request.Roots, epochOf(root))
		}
		reply, err := relay.Ask(ctx, a.config.Caller, request, &relay.Call{To: c.shard, Urgent: true})
		err = cmp.Or(err, relay.CheckAnswers(c.shard, len(reply.GetOwners()), len(c.items)))
		for i, place := range c.places {
			if failures[place] = err; err == nil {
				proto.Merge(owners[place], reply.Owners[i])
			}
		}
		return nil
	})
	return owners, failures
}

// issuerOf may have to read the archive.
func (a *Server) issuerOf(ctx context.Context, root ident.Root) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, ownerTimeout)
	defer cancel()
	call := &relay.Call{To: a.shardOf(root.Name()), Urgent: true}
	detail, err := relay.Ask(ctx, a.config.Caller, &pb.Inspect{Root: epochOf(root)}, call)
	return detail.GetRoot().GetIssuer(), err
}

// targets is allTargets for the caller. A limited revoker's selector passes over others' roots.
// It fails unless some epoch is the caller's own.
func (a *Server) targets(ctx context.Context, r *apiv1.RevokeRequest, actor string) (reached, error) {
	limit := a.reachOf(ctx)
	sorted, err := a.sortByReach(ctx, limit, rootsOf(r.Roots))
	if err := cmp.Or(err, sorted.refusal(limit)); err != nil {
		return reached{}, err
	}
	roots, err := a.allTargets(ctx, r, actor)
	if err != nil {
		return reached{}, err
	}
	if allHaveEpochs(r.Roots) {
		sorted.own = distinct(sorted.own)
	} else { // The set may be one that another key has pinned.
		sorted, err = a.sortByReach(ctx, limit, roots)
	}
	if len(r.Roots) > 0 {
		err = cmp.Or(err, sorted.refusal(limit))
	}
	if err != nil {
		return reached{}, err
	}
	if len(sorted.own) == 0 || r.DryRun && sorted.doubt != nil {
		return reached{}, cmp.Or[error](sorted.doubt, errNoMatch)
	}
	return sorted, nil
}

// visibleRoots returns those of a list that are within the limit, and how many more may be.
func (a *Server) visibleRoots(
	ctx context.Context, limit reach, roots []*apiv1.Root,
) (visible []*apiv1.Root, undecided int, _ error) {
	isOwn := func(root *apiv1.Root) bool { return limit == nil || slices.Contains(limit, root.Issuer) }
	isPlain := func(root *apiv1.Root) bool { return isOwn(root) || root.Epoch == 1 }
	sorted, err := a.sortByReach(ctx, limit, rootsOf(slices.DeleteFunc(slices.Clone(roots), isPlain)))
	for _, root := range roots {
		if isOwn(root) || slices.Contains(sorted.own, ident.NewRoot(root.Root, root.Epoch)) {
			visible = append(visible, root)
		}
	}
	return visible, len(sorted.undecided), err
}

// visiblePermits returns those of a list that the caller may read. A root's earlier epoch may be another issuer's.
func (a *Server) visiblePermits(ctx context.Context, permits []*apiv1.Permit) ([]*apiv1.Permit, error) {
	limit := a.reachOf(ctx, access.Auditor)
	if limit == nil {
		return permits, nil
	}
	sorted, err := a.sortByReach(ctx, limit, distinct(rootsOf(permits)))
	return slices.DeleteFunc(slices.Clone(permits), func(p *apiv1.Permit) bool {
		return !slices.Contains(sorted.own, ident.NewRoot(p.Root, p.Epoch))
	}), cmp.Or(err, sorted.doubt)
}
