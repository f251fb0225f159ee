package providers

import (
	"context"
	"crypto/sha256"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// bounds keeps a signal that is sent again from reaching the roots that a person has got since its first delivery.
//
// A signal's bound at a shard is just past the start of the newest root that the shard had when it first heard of the
// signal. No two clocks are compared: every root that was live by then is below the bound, whatever a clock has done.
// A bound that is fixed late, or never, only revokes more.
type bounds struct{ caller replica.Caller }

func boundKey(signal [sha256.Size]byte) []byte {
	key := sha256.Sum256(append([]byte("bound "), signal[:]...))
	return key[:]
}

// fix returns the signal's bound at the shard.
// If its delivery has come before, and could not be checked then, that time's bound is under the key unchecked.
func (b bounds) fix(ctx context.Context, shard *topology.Group, key, unchecked []byte) (int64, error) {
	beforeMs, err := b.current(ctx, shard)
	if err != nil {
		return 0, err
	}
	earlier, err := relay.Ask(ctx, b.caller, &pb.FindSignal{Digest: unchecked}, &relay.Call{To: shard, Urgent: true})
	if earlier.GetDone() {
		beforeMs, err = b.store(ctx, shard, unchecked, beforeMs)
	}
	if err != nil {
		return 0, err
	}
	firstMs, err := b.store(ctx, shard, key, beforeMs)
	if earlier.Done {
		firstMs = min(firstMs, beforeMs)
	}
	return firstMs, err
}

// current returns the bound of a signal that arrives now.
func (b bounds) current(ctx context.Context, shard *topology.Group) (beforeMs int64, _ error) {
	for after := []byte(nil); ; {
		page, err := relay.Ask(ctx, b.caller, &pb.SelectSubject{After: after}, &relay.Call{To: shard, Urgent: true})
		if err != nil {
			return 0, err
		}
		if beforeMs, after = max(beforeMs, page.NewestMs+1), page.Next; len(after) == 0 {
			return beforeMs, nil
		}
	}
}

// store returns the first bound that the shard was given under the key.
func (b bounds) store(ctx context.Context, shard *topology.Group, key []byte, beforeMs int64) (int64, error) {
	request := &pb.FixSignal{Digest: key, BeforeMs: beforeMs}
	first, err := relay.Ask(ctx, b.caller, request, &relay.Call{To: shard, Urgent: true})
	return first.GetBeforeMs(), err
}
