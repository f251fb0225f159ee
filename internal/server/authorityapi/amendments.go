package authorityapi

import (
	"context"
	"slices"
	"sync"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/revisions"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A revision is a whole certificate, so one for each of a root's amendments would cost their number squared.
// Amendments that come in quick succession therefore share one. A request for the root's certificate or
// status makes it at once, and otherwise the next tick does.

// amendedRoots has the epochs that were amended through this node since the tick before last.
type amendedRoots struct {
	mu sync.Mutex
	// behind says of each whether it has an amendment for which no revision has been asked.
	behind map[ident.Root]bool
}

// note reports whether the amendment is the first in a while.
func (s *amendedRoots) note(root ident.Root) (first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.behind == nil {
		s.behind = map[ident.Root]bool{}
	}
	_, recent := s.behind[root]
	s.behind[root] = recent
	return !recent
}

// tick returns the epochs that are behind, and forgets the others.
func (s *amendedRoots) tick() (behind []ident.Root) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for root, isBehind := range s.behind {
		if isBehind {
			behind, s.behind[root] = append(behind, root), false
		} else {
			delete(s.behind, root)
		}
	}
	return behind
}

// reviseCertificate makes an amendment show in lists of roots, now or at the next tick.
func (a *Server) reviseCertificate(ctx context.Context, epoch *apiv1.RootEpoch) {
	if a.amended.note(ident.NewRoot(epoch.Root, epoch.Epoch)) {
		a.revise(ctx, epoch)
	}
}

// oweToArchive returns once no restore can call this moment known, and have the epoch's certificate without
// the partition's amendments so far.
func (a *Server) oweToArchive(ctx context.Context, epoch *apiv1.RootEpoch, partition *topology.Group) error {
	for {
		detail, err := a.read(ctx, &pb.Inspect{Root: epoch})
		if err != nil || detail.CopyWillAsk {
			return err
		}
		if detail, err = a.read(ctx, inspectAll(epoch)); err != nil {
			return err
		}
		requests := revisions.AmendmentRequests(detail)
		at := slices.IndexFunc(requests, func(r revisions.AmendmentRequest) bool {
			return r.Partition == uint32(partition.ID)
		})
		if at < 0 {
			return nil
		}
		news, err := relay.Ask(ctx, a.config.Caller, requests[at].Request, &relay.Call{To: partition})
		if err != nil || news.Signed == nil {
			return err
		}
		if err := a.storeRevision(ctx, detail, news); err != nil {
			return err
		}
	}
}

// revise returns the epoch's status with all its amendments, or nil. If it fails, or the epoch has
// no final certificate yet, reviseUnasked makes the revision.
func (a *Server) revise(ctx context.Context, epoch *apiv1.RootEpoch) *apiv1.Revocation {
	detail, err := a.read(ctx, inspectAll(epoch))
	if err == nil {
		detail, err = a.withAmendments(ctx, detail)
	}
	if err != nil {
		a.config.Log.Warn("an amendment may not be in its certificate yet", "root", epoch.Root, "error", err)
	}
	return detail.GetRoot().GetRevocation()
}

// reviseUnasked makes the revisions that are missing in the shards which this node leads, a few for each call.
func (a *Server) reviseUnasked(ctx context.Context) {
	shards := a.config.Caller.Map().Shards
	relay.Concurrently(len(shards), func(i int) error {
		if err := a.reviseUnaskedIn(ctx, shards[i]); err != nil && ctx.Err() == nil {
			a.config.Log.Debug("amendments will be looked for later", "error", err)
		}
		return nil
	})
}

func (a *Server) reviseUnaskedIn(ctx context.Context, shard *topology.Group) error {
	if a.config.Caller.LeaderOf(shard.ID) != a.config.Self {
		return nil
	}
	page, err := relay.Ask(ctx, a.config.Caller, &pb.ListAmendable{}, inBackground(shard))
	if err != nil {
		return err
	}
	return relay.LeastSettled(relay.Concurrently(len(page.Roots), func(i int) error {
		epoch := epochOf(ident.Root(page.Roots[i]))
		// Most have no amendment, and need no manifest.
		inspect := &pb.Inspect{Root: epoch, Evidence: true}
		detail, err := relay.Ask(ctx, a.config.Caller, inspect, inBackground(shard))
		if err != nil {
			return err
		}
		if news, _ := a.newAmendments(ctx, detail); len(news) == 0 || !pause.For(ctx, 2*storeSignaturesEvery) {
			return nil
		}
		// The node that took the amendments has had its tick. If it made a revision, it will make the next too.
		later, err := relay.Ask(ctx, a.config.Caller, inspect, inBackground(shard))
		if err == nil && authority.NewestRevision(later) == authority.NewestRevision(detail) {
			a.revise(ctx, epoch)
		}
		return err
	}))
}
