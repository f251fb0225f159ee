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
		var roots []ident.Root
		for _, unsigned := range page.Certificates {
			if _, hasKey := a.config.Signers[unsigned.KeyId]; hasKey {
				roots = append(roots, ident.Root(unsigned.Root))
			}
		}
		if err := a.signAll(ctx, shard, roots); err != nil {
			return err
		}
		if err := a.storeSignatures(ctx); err != nil || !page.More {
			return err
		}
	}
	return nil
}

// signAll reads final roots from their shard in batches, and signs their certificates.
// It fails only if the shard does not answer, so that one bad certificate holds up no other.
func (a *Server) signAll(ctx context.Context, shard *topology.Group, roots []ident.Root) error {
	for len(roots) > 0 {
		batch, err := relay.Ask(ctx, a.config.Caller, &pb.AwaitFinal{Roots: keysOf(roots)}, inBackground(shard))
		if err != nil || len(batch.Details) == 0 { // A deposed leader may not know them to be final.
			return err
		}
		for _, detail := range batch.Details {
			if len(detail.Revisions) > 0 {
				continue
			}
			if _, err := a.render(a.bulkRenders, detail, 0); err != nil {
				a.config.Log.Error("a final certificate cannot be signed",
					"root", spellEpoch(detail.Root.Revocation), "error", err)
			}
		}
		roots = roots[len(batch.Details):]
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
