package incident

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// rootsPerCall keeps a PENDING answer, which travels in a header, small enough to name its waits.
const rootsPerCall = 500

// Revoke cuts the epochs that are not yet final, waits for up to wait, and updates their states in the set.
// Being pending or forced is a state, not an error. A call that fails stops no other.
func Revoke(ctx context.Context, c *client.Client, set Epochs, why string, wait time.Duration) error {
	return set.change(c, set.Where(needsRevoke), func(part Epochs) (Epochs, error) {
		response, err := Patiently(ctx, c.Revoke, revokeRequest(part, why, wait))
		if err != nil {
			return statesIn(err)
		}
		return response.Revocations, nil
	})
}

// needsRevoke includes an epoch that finished or expired, so that the incident has it. A brief state does not say.
func needsRevoke(r *apiv1.Revocation) bool { return !IsFinal(r) || revocation.Unattended(r) || r.Brief }

// Revoke is the package's Revoke, and keeps for Save the certificates that come in the same calls.
// It leaves those of a large set for Save to fetch, since they might not fit in memory.
func (f *Folder) Revoke(ctx context.Context, c *client.Client, set Epochs, why string, wait time.Duration) error {
	open := set.Where(needsRevoke)
	if f.Dir == "" || len(open) > callsAtOnce {
		return Revoke(ctx, c, set, why, wait)
	}
	var mu sync.Mutex
	f.received = map[Ref][]byte{}
	return set.change(c, open, func(part Epochs) (states Epochs, _ error) {
		ctx, cancel := context.WithTimeout(ctx, CallTimeout)
		defer cancel()
		err := c.RevokeAndCertify(ctx, revokeRequest(part, why, wait), func(e *apiv1.RevokeEvent) error {
			mu.Lock()
			defer mu.Unlock()
			if got := e.Certificate; got != nil {
				f.received[Ref{got.Root, got.Epoch}] = got.Envelope
			}
			states = append(states, e.Revocations...)
			return nil
		})
		rest, err := statesIn(err)
		return append(rest, states...), err
	})
}

// Suspend is Revoke for a suspension. It is sent once, since each request begins a new one.
// A stop is left out: its carriers are cut already, and its shard would refuse the whole call.
func Suspend(ctx context.Context, c *client.Client, set Epochs, why string, waitMs *uint32) error {
	open := set.Where(func(r *apiv1.Revocation) bool { return !IsFinal(r) && r.Stop == nil })
	return set.change(c, open, func(part Epochs) (Epochs, error) {
		ctx, cancel := context.WithTimeout(ctx, time.Duration(*waitMs)*time.Millisecond+CallTimeout)
		defer cancel()
		done, err := c.Suspend(ctx, &apiv1.SuspendRequest{Roots: part.refs(), Reason: why, WaitMs: waitMs})
		if err != nil {
			return statesIn(err)
		}
		return done.Revocations, nil
	})
}

// change calls for those of the set that are open, and puts the answers into the set.
// A call concerns one shard, so one that is down holds up none of the others' roots.
func (e Epochs) change(c *client.Client, open Epochs, call func(part Epochs) (Epochs, error)) error {
	shards, err := topology.New(c.Map())
	if err != nil {
		return err
	}
	byShard := map[*topology.Group]Epochs{}
	for _, r := range open {
		shard := shards.Shard(ident.SlotOf(r.Root))
		byShard[shard] = append(byShard[shard], r)
	}
	var parts []Epochs
	for _, shard := range shards.Shards {
		parts = slices.AppendSeq(parts, slices.Chunk(byShard[shard], rootsPerCall))
	}
	failures, places := make([]error, len(parts)), e.places()
	var calls sync.WaitGroup
	for i, part := range parts {
		calls.Go(func() {
			var states Epochs
			states, failures[i] = call(part)
			e.update(places, states)
		})
	}
	calls.Wait()
	return cmp.Or(failures...)
}

func (e Epochs) places() map[ident.Root]int {
	places := make(map[ident.Root]int, len(e))
	for i, r := range e {
		places[keyOf(r)] = i
	}
	return places
}

func (e Epochs) update(places map[ident.Root]int, states Epochs) {
	for _, state := range states {
		if place, asked := places[keyOf(state)]; asked {
			e[place] = state
		}
	}
}

// statesIn returns the states that an error has. Being pending or forced is then no error.
func statesIn(err error) (Epochs, error) {
	states := reason.ToProto(err).GetRevocations()
	if r := reason.Of(err); r == reason.Pending || r == reason.Forced {
		err = nil
	}
	return states, err
}

func revokeRequest(part Epochs, why string, wait time.Duration) *apiv1.RevokeRequest {
	return &apiv1.RevokeRequest{Roots: part.refs(), Reason: why, WaitMs: proto.Uint32(uint32(wait.Milliseconds()))}
}
