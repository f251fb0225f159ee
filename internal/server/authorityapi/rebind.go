package authorityapi

import (
	"cmp"
	"context"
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

func (a *Server) Rebind(ctx context.Context, r *apiv1.RebindRequest) (*apiv1.RebindResponse, error) {
	actor, err := a.authorize(ctx, access.Issuer)
	if err != nil {
		return nil, err
	}
	carriers, err := checkRebind(r)
	if err != nil {
		return nil, err
	}
	to, failures := []byte(ident.NewRoot(r.ToRoot, r.ToEpoch)), make([]error, len(carriers))
	send := func(c chunk[ident.Carrier]) error {
		request := &pb.Rebind{To: to, Actor: actor, Rights: a.config.Access.Rights(rpc.Key(ctx))}
		for _, carrier := range c.items {
			request.Carriers = append(request.Carriers, carrier.Key())
		}
		call := &relay.Call{To: c.shard, Writes: true, Urgent: true, Holds: grantWait}
		results, err := relay.Ask(ctx, a.config.Caller, request, call)
		err = cmp.Or(err, checkAnswers(c.shard, len(results.GetErrors()), len(c.items)))
		for i, place := range c.places {
			failures[place] = err
			if err == nil {
				failures[place] = call.Qualify(reason.FromProto(results.Errors[i]))
			}
		}
		return nil
	}
	_ = eachChunk(a.config.Caller.Map(), carriers, ident.Carrier.Home, limits.CarriersPerRebind, send)
	return concludeRebind(carriers, failures)
}

func checkRebind(r *apiv1.RebindRequest) ([]ident.Carrier, error) {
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
	return distinct(carriers), nil
}

// concludeRebind reports the least settled failure, so that a caller who acts on the reason loses no carrier.
func concludeRebind(carriers []ident.Carrier, failures []error) (*apiv1.RebindResponse, error) {
	var rebound []string
	for i, carrier := range carriers {
		if failures[i] == nil {
			rebound = append(rebound, carrier.String())
		}
	}
	worst := relay.LeastSettled(failures)
	if worst == nil {
		return &apiv1.RebindResponse{Rebound: rebound}, nil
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
