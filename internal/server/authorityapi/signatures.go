package authorityapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	storeSignaturesEvery = time.Second
	// signUnaskedAfter leaves a new certificate to whoever revoked its root, so that it is rendered only once.
	// It is short, since a restore point's "known until" stands still while a certificate is unsigned.
	signUnaskedAfter = time.Second
	// signaturesPerEntry is about a millisecond of a shard's work.
	signaturesPerEntry = 256
	// maxUnstored bounds the signatures that wait on this node. One that is dropped or lost is made again.
	maxUnstored = 1 << 16
)

// unstoredSignatures has the signatures of final certificates that this node has served.
type unstoredSignatures struct {
	mu      sync.Mutex
	waiting []*pb.RootRevision
}

func (u *unstoredSignatures) add(r *pb.RootRevision) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.waiting) < maxUnstored {
		u.waiting = append(u.waiting, r)
	}
}

func (u *unstoredSignatures) take() []*pb.RootRevision {
	u.mu.Lock()
	defer u.mu.Unlock()
	taken := u.waiting
	u.waiting = nil
	return taken
}

// KeepSignatures has every final certificate's signature stored, after which its private key is not needed.
// It also makes the revisions that amendments have left to it. On an authority node it runs until ctx ends.
func (a *Server) KeepSignatures(ctx context.Context) {
	if !a.config.Authority {
		return
	}
	var revising sync.WaitGroup
	defer revising.Wait()
	// A partition that is down slows this, and must not delay the signatures.
	revising.Go(func() { pause.Every(ctx, storeSignaturesEvery, func() { a.reviseUnasked(ctx) }) })
	pause.Every(ctx, storeSignaturesEvery, func() {
		for _, root := range a.amended.tick() {
			a.revise(ctx, epochOf(root))
		}
		if err := a.signUnasked(ctx); err != nil && ctx.Err() == nil {
			a.config.Log.Debug("signatures of certificates will be stored later", "error", err)
		}
	})
}

// signUnasked stores the signatures that wait. It then signs, one at a time, the certificates of the
// shards that this node leads which have had none stored for a while.
func (a *Server) signUnasked(ctx context.Context) error {
	failures := []error{a.storeSignatures(ctx)}
	for _, shard := range a.config.Caller.Map().Shards {
		failures = append(failures, a.signUnaskedIn(ctx, shard))
	}
	return relay.LeastSettled(failures)
}

func (a *Server) signUnaskedIn(ctx context.Context, shard *topology.Group) error {
	request := &pb.ListUnsigned{MissingMs: uint32(signUnaskedAfter.Milliseconds())}
	for a.config.Caller.LeaderOf(shard.ID) == a.config.Self {
		page, err := relay.Ask(ctx, a.config.Caller, request, inBackground(shard))
		if err != nil {
			return err
		}
		for _, unsigned := range page.Certificates {
			if _, hasKey := a.config.Signers[unsigned.KeyId]; hasKey {
				if err := a.signOne(ctx, shard, ident.Root(unsigned.Root)); err != nil {
					return err
				}
			}
		}
		if err := a.storeSignatures(ctx); err != nil || !page.More {
			return err
		}
	}
	return nil
}

// signOne fails only if the shard does not answer, so that one bad certificate holds up no other.
func (a *Server) signOne(ctx context.Context, shard *topology.Group, root ident.Root) error {
	detail, err := relay.Ask(ctx, a.config.Caller, inspectAll(epochOf(root)), inBackground(shard))
	if err != nil {
		return err
	}
	_, unstored, err := a.certifier().Render(detail, 0)
	if err != nil {
		a.config.Log.Error("a final certificate cannot be signed", "root", root.String(), "error", err)
	} else if unstored != nil {
		a.unstored.add(unstored)
	}
	return nil
}

func (a *Server) storeSignatures(ctx context.Context) error {
	slotOf := func(r *pb.RootRevision) ident.Slot { return ident.Root(r.Root).Slot() }
	store := func(c chunk[*pb.RootRevision]) error {
		_, err := relay.Ask(ctx, a.config.Caller, &pb.StoreRevisions{Revisions: c.items}, inBackground(c.shard))
		return err
	}
	// One entry at a time, so that the signatures of a storm leave room for its revokes.
	for waiting := range slices.Chunk(a.unstored.take(), signaturesPerEntry) {
		if err := eachChunk(a.config.Caller.Map(), waiting, slotOf, signaturesPerEntry, store); err != nil {
			return err
		}
	}
	return nil
}

func inBackground(to *topology.Group) *relay.Call { return &relay.Call{To: to, Background: true} }
