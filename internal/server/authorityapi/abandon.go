package authorityapi

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/server/sinkapi"
	"github.com/rootfence/rootfence/internal/wire/externalref"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// ListPermits implements apiv1.AuthorityServer.
func (a *Server) ListPermits(
	ctx context.Context, r *apiv1.ListPermitsRequest,
) (*apiv1.ListPermitsResponse, error) {
	ctx = a.withStanding(ctx)
	if err := a.mayRead(ctx, &apiv1.RootEpoch{Root: r.Root}); err != nil {
		return nil, err
	}
	partitions, err := sinkapi.ExternalPartitions(a.config.Caller.Map(), r.Service)
	if err != nil {
		return nil, err
	}
	page, err := a.config.Sinks.Permits(ctx, r, partitions)
	if err == nil {
		page.Permits, err = a.visiblePermits(ctx, page.Permits)
	}
	if err := cmp.Or(err, a.checkKey(ctx)); err != nil { // It may have waited.
		return nil, err
	}
	for i, permit := range page.GetPermits() {
		ref, scope := externalref.ForAuditors(permit.ExternalRef), externalref.ForAuditors(permit.VoidScope)
		operation := revocation.Blot(permit.Operation)
		if ref != permit.ExternalRef || scope != permit.VoidScope || operation != permit.Operation {
			// A partition shares one reply among all who ask the same, so the reply must not be changed.
			page.Permits[i] = proto.CloneOf(permit)
			page.Permits[i].ExternalRef, page.Permits[i].VoidScope, page.Permits[i].Operation = ref, scope, operation
		}
	}
	return page, nil
}

// AbandonPermits implements apiv1.AuthorityServer.
func (a *Server) AbandonPermits(
	ctx context.Context, r *apiv1.AbandonPermitsRequest,
) (*apiv1.AbandonPermitsResponse, error) {
	actor, err := a.authorize(ctx, access.Revoker)
	if err != nil {
		return nil, err
	}
	if len(r.Permits) == 0 {
		return nil, reason.Invalid.Errorf("permits is empty; name at least one, as ListPermits gives it")
	}
	if err := cmp.Or(limits.Count("permits", len(r.Permits), limits.CallsPerBatch), checkNote(r.Note)); err != nil {
		return nil, err
	}
	permits, err := a.findPermits(ctx, r.Permits)
	if err != nil {
		return nil, err
	}
	receipts := make([]*apiv1.Receipt, len(permits))
	abandon := func(thoseOpen bool) error {
		return relay.LeastSettled(relay.Concurrently(len(permits), func(i int) (err error) {
			if permits[i].open == thoseOpen {
				op := sinkapi.OpOn(permits[i].ID, sink.Settle)
				op.Outcome = ident.Abandoned
				receipts[i], err = a.sendForPerson(ctx, permits[i].partition, op, actor, r.Note)
			}
			if reason.Of(err) == reason.NotFound {
				return reason.NotFound.Errorf("%s never issued the permit %q, so nothing was abandoned; "+
					"copy it from ListPermits", permits[i].partition.Name, permits[i].ID)
			}
			return err
		}))
	}
	// Abandoning cannot be undone, so a wrong permit must stop the whole list.
	// Those that are not open go first: they change nothing, and a wrong one is among them.
	if err := abandon(false); err != nil {
		return nil, err
	}
	if err := abandon(true); err != nil {
		return nil, reason.OutcomeUnknown.Errorf("not every permit is known to be abandoned (%v); "+
			"send the same request again, with permits in place of any attempts' ids", err)
	}
	return &apiv1.AbandonPermitsResponse{Receipts: receipts}, nil
}

// namedPermit is a permit that a person has named.
type namedPermit struct {
	permitid.ID
	partition *topology.Group
	open      bool
}

// findPermits takes permits, and the ids of open attempts.
func (a *Server) findPermits(ctx context.Context, names []string) ([]namedPermit, error) {
	permits := make([]namedPermit, len(names))
	partitions := make([]*topology.Group, len(names))
	for i, name := range names {
		var err error
		if partitions[i], err = a.partitionOfPermit(name); err != nil {
			return nil, err
		}
	}
	open, err := a.openPermits(ctx, distinct(slices.Clone(partitions)))
	if err != nil {
		return nil, err
	}
	for i, name := range names {
		id, err := permitid.Parse(cmp.Or(open[name], name), a.cluster)
		if err != nil {
			return nil, reason.NotFound.Errorf("no open permit is known as %s; "+
				"it may have been settled, so list the open permits or look in the ledger; nothing was changed", name)
		}
		permits[i] = namedPermit{ID: id, partition: partitions[i]}
		// A guard's permit has two spellings, and people's lists have only one.
		for _, id.Listed = range []bool{false, true} {
			permits[i].open = permits[i].open || open[id.String()] != ""
		}
	}
	return permits, nil
}

// partitionOfPermit takes a permit or an attempt's id.
func (a *Server) partitionOfPermit(name string) (*topology.Group, error) {
	m := a.config.Caller.Map()
	permit, err := permitid.Parse(name, a.cluster)
	if err == nil {
		if partitions := m.Partitions(permit.Service); partitions != nil && partitions[0].External {
			return sinkapi.PartitionOf(m, permit.Service, new(sinkapi.OpOn(permit, sink.Settle)))
		}
		return nil, reason.NotFound.Errorf("this cluster has no external service %.60q, so nothing was changed; "+
			"copy the permit from ListPermits", permit.Service)
	}
	if origin, _, err := ident.ParseAcceptanceID(name); err == nil {
		for _, partition := range m.Groups {
			if partition.External && origin == a.cluster+"-"+partition.Name {
				return partition, nil
			}
		}
	}
	return nil, reason.Invalid.Errorf("%.60q is neither a permit nor an attempt's id of this cluster; "+
		"copy one from the list of open permits", name)
}

// openPermits returns each open permit, by itself and by its attempt's id.
func (a *Server) openPermits(ctx context.Context, partitions []*topology.Group) (map[string]string, error) {
	open := map[string]string{}
	for _, partition := range partitions {
		for after, more := uint64(0), true; more; more = after != 0 {
			call := &relay.Call{To: partition}
			page, err := relay.Ask(ctx, a.config.Caller, &pb.ListPermits{After: after}, call)
			if err != nil {
				return nil, err
			}
			for _, p := range page.Permits {
				open[p.Permit], open[p.AttemptId] = p.Permit, p.Permit
			}
			after = page.Next
		}
	}
	return open, nil
}
