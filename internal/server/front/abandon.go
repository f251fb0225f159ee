package front

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func (a *authorityServer) AbandonPermits(ctx context.Context, r *apiv1.AbandonPermitsRequest) (*apiv1.AbandonPermitsResponse, error) {
	actor, err := a.authorize(ctx, access.Revoker)
	if err != nil {
		return nil, err
	}
	permits, partitions, err := a.checkAbandon(r)
	if err != nil {
		return nil, err
	}
	open, err := a.openPermits(ctx, distinct(slices.Clone(partitions)))
	if err != nil {
		return nil, err
	}
	receipts := make([]*apiv1.Receipt, len(permits))
	abandon := func(thoseOpen bool) error {
		return leastSettled(concurrently(len(permits), func(i int) (err error) {
			if open[permits[i].String()] == thoseOpen {
				receipts[i], err = a.abandon(ctx, partitions[i], permits[i], actor, r.Note)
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
		return nil, reason.OutcomeUnknown.Errorf("not every permit is known to be abandoned (%v); send the same request again", err)
	}
	return &apiv1.AbandonPermitsResponse{Receipts: receipts}, nil
}

func (a *authorityServer) checkAbandon(r *apiv1.AbandonPermitsRequest) (permits []permitid.ID, partitions []*topology.Group, err error) {
	if len(r.Permits) == 0 {
		return nil, nil, reason.Invalid.Errorf("permits is empty; name at least one, as ListPermits gives it")
	}
	if err := cmp.Or(limits.Count("permits", len(r.Permits), limits.CallsPerBatch), limits.Text("note", r.Note, limits.Note)); err != nil {
		return nil, nil, err
	}
	m := a.config.Caller.Map()
	for _, text := range r.Permits {
		permit, err := permitid.Parse(text, a.cluster)
		if err != nil {
			return nil, nil, err
		}
		partition := m.Partition(permit.Service, permit.Carrier.Home())
		if partition == nil || !partition.External {
			return nil, nil, reason.NotFound.Errorf("this cluster has no external service %.60q, so nothing was abandoned; copy the permit from ListPermits", permit.Service)
		}
		permits, partitions = append(permits, permit), append(partitions, partition)
	}
	return permits, partitions, nil
}

func (a *authorityServer) openPermits(ctx context.Context, partitions []*topology.Group) (map[string]bool, error) {
	open := map[string]bool{}
	for _, partition := range partitions {
		for after, more := uint64(0), true; more; more = after != 0 {
			page, err := ask[*pb.PermitPage](ctx, a.config.Caller, &question{to: partition, request: &pb.ListPermits{After: after}})
			if err != nil {
				return nil, err
			}
			for _, p := range page.Permits {
				open[p.Permit] = true
			}
			after = page.Next
		}
	}
	return open, nil
}

// abandon returns the permit's first settlement, so it may be repeated through a failover.
func (a *authorityServer) abandon(ctx context.Context, partition *topology.Group, permit permitid.ID, actor, note string) (receipt *apiv1.Receipt, err error) {
	op := opOn(permit, sink.Settle)
	op.Outcome, op.Holder, op.ExternalRef = ident.Abandoned, codec.BytesOf(actor), codec.BytesOf(note)
	err = persist(ctx, &question{to: partition, writes: true}, func(time.Duration) error {
		answer, err := a.send(partition, &op, false)
		receipt = answer.Receipt
		return err
	})
	if reason.Of(err) == reason.NotFound {
		return nil, reason.NotFound.Errorf("%s never issued the permit %q, so nothing was abandoned; copy it from ListPermits", partition.Name, permit)
	}
	return receipt, err
}
