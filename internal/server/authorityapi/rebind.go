package authorityapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/phrase"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// grantWait is how long a shard waits for its partitions before it says which carriers are undecided.
const grantWait = 2 * time.Second

// rebind is one checked request, and what has become of each of its carriers.
type rebind struct {
	to       ident.Root
	carriers []ident.Carrier
	failures []error
	// leftBehind has steps, at the place of the first carrier of each request to a shard.
	leftBehind [][][]byte
}

func (b *rebind) stepsLeftBehind() (ids []string) {
	keys := slices.Concat(b.leftBehind...)
	for _, key := range keys[:min(len(keys), limits.StepsLeftBehind)] {
		ids = append(ids, ident.CarrierFromKey(key).String())
	}
	return ids
}

// rebindItem is one carrier of a rebind.
type rebindItem struct {
	*rebind
	place int
}

func (i rebindItem) home() ident.Slot { return i.carriers[i.place].Home() }

// Rebind implements apiv1.AuthorityServer.
func (a *Server) Rebind(ctx context.Context, r *apiv1.RebindRequest) (*apiv1.RebindResponse, error) {
	ctx = a.withStanding(ctx)
	actor, err := a.authorize(ctx, access.Issuer)
	if err != nil {
		return nil, err
	}
	b, err := checkRebind(r)
	if err != nil {
		return nil, err
	}
	a.rebindAll(ctx, actor, b)
	return b.conclude()
}

// RebindBatch changes nothing if any of the requests is malformed.
func (a *Server) RebindBatch(ctx context.Context, r *apiv1.RebindBatchRequest) (*apiv1.RebindBatchResponse, error) {
	ctx = a.withStanding(ctx)
	actor, err := a.authorize(ctx, access.Issuer)
	if err != nil {
		return nil, err
	}
	carriers := 0
	for _, request := range r.Rebinds {
		carriers += max(len(request.Carriers), 1)
	}
	if err := limits.Count("carriers", carriers, limits.CarriersPerRebind); err != nil {
		return nil, err
	}
	rebinds := make([]*rebind, len(r.Rebinds))
	for i, request := range r.Rebinds {
		if rebinds[i], err = checkRebind(request); err != nil {
			return nil, reason.Of(err).Errorf("rebind %d: %s", i+1, reason.ToProto(err).Message)
		}
	}
	a.rebindAll(ctx, actor, rebinds...)
	answers := relay.Slab[apiv1.RebindAnswer](len(rebinds))
	for i, b := range rebinds {
		answers[i].StepsLeftBehind = b.stepsLeftBehind()
		if _, err := b.conclude(); err != nil {
			answers[i].Error = rpc.Detail(err)
		}
	}
	return &apiv1.RebindBatchResponse{Answers: answers}, nil
}

// rebindAll fills in the failures. A step that is named beside its parent is refused until that has moved, so it is
// asked for a second time.
func (a *Server) rebindAll(ctx context.Context, actor string, rebinds ...*rebind) {
	var items []rebindItem
	for _, b := range rebinds {
		for place := range b.carriers {
			items = append(items, rebindItem{b, place})
		}
	}
	a.sendRebinds(ctx, actor, items)
	steps := slices.DeleteFunc(slices.Clone(items), func(item rebindItem) bool {
		return !errors.Is(item.failures[item.place], reason.Invalid)
	})
	if len(steps) > 0 && len(steps) < len(items) {
		a.sendRebinds(ctx, actor, steps)
	}
}

// sendRebinds makes one request to each home shard.
func (a *Server) sendRebinds(ctx context.Context, actor string, items []rebindItem) {
	rights := a.config.Access.Rights(rpc.Key(ctx))
	send := func(c chunk[rebindItem]) error {
		request := &pb.Rebinds{}
		var firsts []rebindItem
		for i, item := range c.items {
			if i == 0 || item.rebind != c.items[i-1].rebind {
				request.Rebinds = append(request.Rebinds, &pb.Rebind{To: []byte(item.to), Actor: actor, Rights: rights})
				firsts = append(firsts, item)
			}
			last := request.Rebinds[len(request.Rebinds)-1]
			last.Carriers = append(last.Carriers, item.carriers[item.place].Key())
		}
		call := &relay.Call{To: c.shard, Writes: true, Gathered: true, Holds: grantWait}
		call.Allowed = a.stillHas(ctx, access.Issuer)
		list, err := relay.Ask(ctx, a.config.Caller, request, call)
		var refusals []*apiv1.Error
		for i, results := range list.GetResults() {
			firsts[i].leftBehind[firsts[i].place] = results.StepsLeftBehind
			refusals = append(refusals, results.Errors...)
		}
		err = cmp.Or(err, relay.CheckAnswers(c.shard, len(refusals), len(c.items)))
		for i, item := range c.items {
			item.failures[item.place] = err
			if err == nil {
				item.failures[item.place] = call.Qualify(reason.FromProto(refusals[i]))
			}
		}
		return nil
	}
	_ = eachChunk(a.config.Caller.Map(), items, rebindItem.home, limits.CarriersPerRebind, send)
}

func checkRebind(r *apiv1.RebindRequest) (*rebind, error) {
	err := cmp.Or(limits.Text("toRoot", r.ToRoot, limits.RootName),
		limits.Count("carriers", len(r.Carriers), limits.CarriersPerRebind))
	if err != nil {
		return nil, err
	}
	if r.ToEpoch == 0 {
		return nil, reason.Invalid.Errorf("toEpoch is missing; name the live epoch that should hold the carriers")
	}
	if len(r.Carriers) == 0 {
		return nil, reason.Invalid.Errorf("carriers is empty; name at least one carrier by its id")
	}
	carriers := make([]ident.Carrier, len(r.Carriers))
	for i, id := range r.Carriers {
		carriers[i], err = ident.ParseCarrier(id)
		if err != nil {
			return nil, reason.Invalid.Errorf("%v; use the id that Spawn returned", err)
		}
	}
	carriers = distinct(carriers)
	to := ident.NewRoot(r.ToRoot, r.ToEpoch)
	n := len(carriers)
	return &rebind{to: to, carriers: carriers, failures: make([]error, n), leftBehind: make([][][]byte, n)}, nil
}

// conclude reports the least settled failure, so that a caller who acts on the reason loses no carrier.
func (b *rebind) conclude() (*apiv1.RebindResponse, error) {
	carriers, failures := b.carriers, b.failures
	var rebound []string
	for i, carrier := range carriers {
		if failures[i] == nil {
			rebound = append(rebound, carrier.String())
		}
	}
	worst := relay.LeastSettled(failures)
	if worst == nil {
		return &apiv1.RebindResponse{Rebound: rebound, StepsLeftBehind: b.stepsLeftBehind()}, nil
	}
	which := "no carrier is known to be rebound"
	if len(rebound) > 0 {
		some := phrase.SomeOf(rebound, func(id string) string { return id })
		which = fmt.Sprintf("%d of %d carriers are rebound (%s)", len(rebound), len(carriers), some)
	}
	failure := reason.Of(worst).Errorf(
		"%s; for %s: %s", which, carriers[slices.Index(failures, worst)], reason.ToProto(worst).Message)
	failure.Rebound = rebound
	return nil, failure
}
