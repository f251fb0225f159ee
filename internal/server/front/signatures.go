package front

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	storeSignaturesEvery = time.Second
	// signUnaskedAfter leaves a new certificate to whoever revoked its root, so that it is rendered only once.
	signUnaskedAfter = 5 * time.Second
	// signaturesPerEntry is about a millisecond of a shard's work.
	signaturesPerEntry = 256
	// maxUnstored bounds the signatures that wait in a front. One that is dropped or lost is made again.
	maxUnstored = 1 << 16
)

// unstoredSignatures has the signatures of final certificates that this front has served.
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
// On an authority node it runs until ctx ends.
func (f *Front) KeepSignatures(ctx context.Context) {
	if !f.config.Authority {
		return
	}
	ticker := time.NewTicker(storeSignaturesEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			if err := f.signUnasked(ctx); err != nil && ctx.Err() == nil {
				f.config.Log.Debug("signatures of certificates will be stored later", "error", err)
			}
		}
	}
}

// signUnasked stores the signatures that wait. It then signs, one at a time, the certificates of the
// shards that this node leads which have had none stored for a while.
func (f *Front) signUnasked(ctx context.Context) error {
	failures := []error{f.storeSignatures(ctx)}
	for _, shard := range f.config.Caller.Map().Shards {
		failures = append(failures, f.signUnaskedIn(ctx, shard))
	}
	return leastSettled(failures)
}

func (f *Front) signUnaskedIn(ctx context.Context, shard *topology.Group) error {
	request := &pb.ListUnsigned{MissingMs: uint32(signUnaskedAfter.Milliseconds())}
	for f.config.Caller.LeaderOf(shard.ID) == f.config.Self {
		page, err := ask[*pb.UnsignedPage](ctx, f.config.Caller, inBackground(shard, request))
		if err != nil {
			return err
		}
		for _, unsigned := range page.Certificates {
			if _, hasKey := f.config.Signers[unsigned.KeyId]; hasKey {
				if err := f.signOne(ctx, shard, ident.Root(unsigned.Root)); err != nil {
					return err
				}
			}
		}
		if err := f.storeSignatures(ctx); err != nil || !page.More {
			return err
		}
	}
	return nil
}

// signOne fails only if the shard does not answer, so that one bad certificate holds up no other.
func (f *Front) signOne(ctx context.Context, shard *topology.Group, root ident.Root) error {
	dossier, err := ask[*pb.Dossier](ctx, f.config.Caller, inBackground(shard, wholeDossier(epochOf(root))))
	if err != nil {
		return err
	}
	_, unstored, err := f.certifier().Render(dossier, 0)
	if err != nil {
		f.config.Log.Error("a final certificate cannot be signed", "root", root.String(), "error", err)
	} else if unstored != nil {
		f.unstored.add(unstored)
	}
	return nil
}

func (f *Front) storeSignatures(ctx context.Context) error {
	slotOf := func(r *pb.RootRevision) ident.Slot { return ident.Root(r.Root).Slot() }
	store := func(c chunk[*pb.RootRevision]) error {
		_, err := ask[*pb.Empty](ctx, f.config.Caller, inBackground(c.shard, &pb.StoreRevisions{Revisions: c.items}))
		return err
	}
	// One entry at a time, so that the signatures of a storm leave room for its revokes.
	for waiting := range slices.Chunk(f.unstored.take(), signaturesPerEntry) {
		if err := eachChunk(f.config.Caller.Map(), waiting, slotOf, signaturesPerEntry, store); err != nil {
			return err
		}
	}
	return nil
}

func inBackground(to *topology.Group, request proto.Message) *question {
	return &question{to: to, request: request, background: true}
}
