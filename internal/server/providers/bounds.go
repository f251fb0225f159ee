package providers

import (
	"context"
	"crypto/sha256"
	"math"
	"time"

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

// fix returns the signal's bound at the shard. A delivery of it that could not be checked has left that time's bound
// under one of the keys unchecked.
func (b bounds) fix(ctx context.Context, shard *topology.Group, key []byte, unchecked [][]byte) (int64, error) {
	beforeMs, err := b.asOf(ctx, shard, time.Time{})
	if err != nil {
		return 0, err
	}
	earliestMs := int64(math.MaxInt64)
	for _, key := range unchecked {
		earlier, err := relay.Ask(ctx, b.caller, &pb.FindSignal{Digest: key}, &relay.Call{To: shard, Urgent: true})
		if earlier.GetDone() {
			var thenMs int64
			thenMs, err = b.store(ctx, shard, debt{Key: key}, beforeMs)
			earliestMs = min(earliestMs, thenMs)
		}
		if err != nil {
			return 0, err
		}
	}
	firstMs, err := b.store(ctx, shard, debt{Key: key}, min(beforeMs, earliestMs))
	return min(firstMs, earliestMs), err
}

// asOf returns the bound of a signal that had arrived by that time. The zero time means now.
func (b bounds) asOf(ctx context.Context, shard *topology.Group, arrived time.Time) (beforeMs int64, _ error) {
	for after := []byte(nil); ; {
		page, err := b.pageAsOf(ctx, shard, after, arrived)
		if err != nil {
			return 0, err
		}
		if beforeMs, after = max(beforeMs, page.NewestMs+1), page.Next; len(after) == 0 {
			return beforeMs, nil
		}
	}
}

// pageAsOf asks again after a slow answer. The age in a request that was held up is too short, and spares too little.
func (b bounds) pageAsOf(
	ctx context.Context, shard *topology.Group, after []byte, arrived time.Time,
) (*pb.SubjectPage, error) {
	const maxTries, promptAnswer = 3, 250 * time.Millisecond
	sendsAge := !arrived.IsZero()
	for tries := 1; ; tries++ {
		request, sent := &pb.SelectSubject{After: after}, time.Now()
		if sendsAge {
			request.SignalAgeMs = sent.Sub(arrived).Milliseconds()
		}
		page, err := relay.Ask(ctx, b.caller, request, &relay.Call{To: shard, Urgent: true})
		if err != nil || !sendsAge || tries == maxTries || time.Since(sent) < promptAnswer {
			return page, err
		}
	}
}

// store returns the first bound that the shard was given under the debt's key.
func (b bounds) store(ctx context.Context, shard *topology.Group, d debt, beforeMs int64) (int64, error) {
	request := &pb.FixSignal{Digest: d.Key, BeforeMs: beforeMs, Unchecked: d.Unchecked}
	first, err := relay.Ask(ctx, b.caller, request, &relay.Call{To: shard, Urgent: true})
	return first.GetBeforeMs(), err
}
