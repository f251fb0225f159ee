package providers

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/audit"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const rootsPerCut = 256

// cutter cuts the roots of one signal. The revokes then go on by themselves.
type cutter struct {
	caller replica.Caller
	debts  *debts
	signal *signal
	actor  string
	// The keeper is the shard that remembers the digest once the signal is done.
	keeper *relay.Call
	// Version 3 remembered a signal by its token alone, and version 4 by the digest that has its labels.
	digest, labelled, token []byte
	// boundKey is the digest under which each shard has the signal's bound.
	boundKey []byte
	// pending has, after cutAll, the subject's epochs that had been cut before, and under which a call may still land.
	pending []ident.Root
}

func (c *cutter) digests() [][]byte {
	return slices.CompactFunc([][]byte{c.digest, c.labelled}, bytes.Equal)
}

// checkNotDone returns errRepeated if a copy of the signal has succeeded.
func (c *cutter) checkNotDone(ctx context.Context) error {
	for _, digest := range c.digests() {
		state, err := relay.Ask(ctx, c.caller, &pb.FindSignal{Digest: digest, Token: c.token}, c.keeper)
		if err != nil {
			return err
		}
		if state.Done {
			return errRepeated
		}
	}
	return nil
}

// begin asks the keeper whether the signal may act.
func (c *cutter) begin(ctx context.Context) (err error) {
	if c.signal.bearer {
		_, err = relay.Ask(ctx, c.caller, &pb.ClaimSignal{Token: c.token, Digest: c.digest}, c.keeper)
	}
	if errors.Is(err, reason.KeyReused) {
		return errReused
	}
	if err == nil {
		err = c.checkNotDone(ctx)
	}
	return err
}

func (c *cutter) cutAll(ctx context.Context, shards []*topology.Group) ([]ident.Root, error) {
	cut, pending := make([][]ident.Root, len(shards)), make([][]ident.Root, len(shards))
	errs := relay.Concurrently(len(shards), func(i int) (err error) {
		cut[i], pending[i], err = c.cutIn(ctx, shards[i])
		return err
	})
	c.pending = slices.Concat(pending...)
	if errors.Is(errors.Join(errs...), errRepeated) {
		return nil, errRepeated
	}
	return slices.Concat(cut...), relay.LeastSettled(errs)
}

// cutIn cuts one shard's matching roots, a page at a time.
func (c *cutter) cutIn(ctx context.Context, shard *topology.Group) (cut, pending []ident.Root, err error) {
	// The first bound stands, so that of an earlier delivery must reach the shard first.
	if c.debts.hasAny(shard, append([][]byte{c.boundKey}, c.signal.deliveryKeys...)) {
		if err := c.debts.pay(ctx, shard); reason.Of(err).Temporary() {
			return nil, nil, err
		}
	}
	beforeMs, err := bounds{c.caller}.fix(ctx, shard, c.boundKey, c.signal.deliveryKeys)
	if err != nil {
		return nil, nil, err
	}
	if !c.signal.before.IsZero() {
		issuedMs := max(c.signal.before.UnixMilli(), 1)
		beforeMs = min(cmp.Or(beforeMs, issuedMs), issuedMs)
	}
	call := &relay.Call{To: shard, Urgent: true}
	for after := []byte(nil); ; {
		request := &pb.SelectSubject{Labels: c.signal.labels, After: after, BeforeMs: beforeMs}
		page, err := relay.Ask(ctx, c.caller, request, call)
		if err == nil && len(page.Roots) > 0 {
			// If a copy has succeeded on another node, the person may have got these roots since.
			err = c.checkNotDone(ctx)
		}
		if err != nil {
			return cut, pending, err
		}
		for roots := range slices.Chunk(page.Roots, rootsPerCut) {
			request := &pb.Cut{Roots: roots, Actor: c.actor, Reason: c.signal.reason()}
			if _, err := relay.Ask(ctx, c.caller, request, call); err != nil {
				return cut, pending, err
			}
		}
		for _, key := range page.Roots {
			cut = append(cut, ident.Root(key))
		}
		for _, key := range page.Pending {
			pending = append(pending, ident.Root(key))
		}
		if after = page.Next; len(after) == 0 {
			return cut, pending, nil
		}
	}
}

// everCut returns the epochs that any attempt at the signal has cut, as the shards' audit logs have them.
// The reason names the signal, and no attempt comes before its token was issued.
func (c *cutter) everCut(ctx context.Context, shards []*topology.Group) ([]ident.Root, error) {
	cut := make([][]ident.Root, len(shards))
	errs := relay.Concurrently(len(shards), func(i int) error {
		for before := uint64(0); ; {
			request := &pb.ListCuts{
				Before: before, SinceMs: c.signal.issued.Add(-2 * leeway).UnixMilli(),
				Tag: audit.Tag(c.actor, c.signal.reason()), Epochs: true,
			}
			page, err := relay.Ask(ctx, c.caller, request, &relay.Call{To: shards[i]})
			for _, run := range page.GetRuns() {
				for _, epoch := range run.Epochs {
					cut[i] = append(cut[i], ident.NewRoot(epoch.Root, epoch.Epoch))
				}
			}
			if before = page.GetNext(); before == 0 {
				return err
			}
		}
	})
	return slices.Concat(cut...), relay.LeastSettled(errs)
}
