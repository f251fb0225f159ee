package providers

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// A provider may withdraw a key before its retry. So every node checks a stored token as soon as it has the keys, and
// stores a genuine one again, under its signedKey.

// backlog has the tokens that wait for keys. One for which it has no room is still checked at its retry.
type backlog struct {
	mu    sync.Mutex
	debts []debt
	bytes int
}

func (b *backlog) add(d debt) {
	b.mu.Lock()
	defer b.mu.Unlock()
	same := func(other debt) bool { return bytes.Equal(other.Key, d.Key) }
	hasRoom := len(b.debts) < maxOwed && b.bytes < maxOwed*uncheckedUnit
	if d.Unchecked != nil && hasRoom && !slices.ContainsFunc(b.debts, same) {
		b.debts, b.bytes = append(b.debts, d), b.bytes+len(d.Unchecked.Text)
	}
}

func (b *backlog) take() (debts []debt) {
	b.mu.Lock()
	defer b.mu.Unlock()
	debts, b.debts, b.bytes = b.debts, nil, 0
	return debts
}

func (r *Receiver) keepRechecking(ctx context.Context) {
	for pause.For(ctx, fetchGap) {
		r.recheck(ctx)
	}
}

// recheck takes all tokens at once, so that the forged ones share a fetch.
func (r *Receiver) recheck(ctx context.Context) {
	var checking sync.WaitGroup
	defer checking.Wait()
	for _, waiting := range r.backlog.take() {
		d := delivery{token: string(waiting.Unchecked.Text)}
		for _, p := range r.config.Cache.State().Providers {
			switch {
			case !bytes.Equal(d.key(p), waiting.Key):
			case r.keys.source(p.KeysUrl).last.Load().err != nil:
				r.backlog.add(waiting)
			default:
				checking.Go(func() {
					if s, err := r.readStored(ctx, p, d.token); err == nil {
						key := s.signedKey(p)
						checked := &pb.UncheckedEvent{Token: key, Text: waiting.Unchecked.Text}
						r.debts.incur(ctx, debt{Key: key, Unchecked: checked})
					} else if comesAgain(err) {
						r.backlog.add(waiting)
					}
				})
			}
		}
	}
}

// findRechecked gives the signal the keys of the earlier deliveries that some node has found to be genuine.
func findRechecked(ctx context.Context, p *apiv1.Provider, c *cutter) error {
	key := c.signal.signedKey(p)
	keeper := &relay.Call{To: keeperOf(c.caller.Map(), key)}
	state, err := relay.Ask(ctx, c.caller, &pb.FindSignal{Digest: key, Token: key}, keeper)
	for _, text := range state.GetUnchecked() {
		c.signal.deliveryKeys = append(c.signal.deliveryKeys, delivery{token: string(text)}.key(p))
	}
	return err
}
