package authorityapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/server/sinkapi"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/reason"
)

// AttestExit implements apiv1.AuthorityServer. It stores no list of containers. An admission that arrives late makes
// its container silent again, and the attester then repeats its word. See journal/dead-holders.md.
func (a *Server) AttestExit(ctx context.Context, r *apiv1.AttestExitRequest) (*apiv1.AttestExitResponse, error) {
	actor, err := a.authorize(ctx, access.Attester)
	if err != nil {
		return nil, err
	}
	partitions, err := sinkapi.ExternalPartitions(a.config.Caller.Map(), "")
	if err := cmp.Or(err, checkAttestation(r)); err != nil {
		return nil, err
	}
	out := &apiv1.AttestExitResponse{}
	for list, more := new(apiv1.ListPermitsRequest), true; more; more = list.PageToken != "" {
		page, err := a.config.Sinks.Permits(ctx, list, slices.Clone(partitions))
		if err != nil {
			return nil, err
		}
		var exited []string
		for _, p := range page.Permits {
			switch container := ident.ContainerOf(p.Holder); {
			case container == "" || p.HolderState == ident.HolderStopped:
			case slices.Contains(r.Containers, container):
				exited = append(exited, p.Permit)
			case p.HolderState == ident.HolderSilent:
				out.Silent = append(out.Silent, container)
			}
		}
		if err := relay.LeastSettled(relay.Concurrently(len(exited), func(i int) error {
			return a.markStopped(ctx, exited[i], actor, revocation.Reason(r.Note))
		})); err != nil {
			return nil, reason.OutcomeUnknown.Errorf("not every permit is known to be marked (%v); try again", err)
		}
		out.Permits += uint32(len(exited))
		out.Unreachable, list.PageToken = append(out.Unreachable, page.Unreachable...), page.NextPageToken
	}
	out.Silent = distinct(out.Silent)
	return out, nil
}

func checkAttestation(r *apiv1.AttestExitRequest) error {
	if len(r.Containers) == 0 {
		return nil
	}
	for _, id := range r.Containers {
		if !ident.IsContainer(id) {
			return reason.Invalid.Errorf("%.80q is no container's id; send the %s that were in %s",
				id, ident.ContainerRule, ident.ContainerVariable)
		}
	}
	return cmp.Or(limits.Count("containers", len(r.Containers), limits.CallsPerBatch), checkNote(r.Note))
}

func (a *Server) markStopped(ctx context.Context, permit, actor, note string) error {
	id, err := permitid.Parse(permit, a.cluster)
	partition, unknown := a.partitionOfPermit(permit)
	if err := cmp.Or(err, unknown); err != nil {
		return err
	}
	op := sinkapi.OpOn(id, sink.Settle)
	op.Outcome, op.SettledBy, op.Note = ident.Open, []byte(actor), []byte(note)
	call := &relay.Call{To: partition, Writes: true, Allowed: a.stillHas(ctx, access.Attester)}
	return relay.Retry(ctx, call, func(time.Duration) error {
		_, err := a.config.Sinks.Send(partition, &op)
		return err
	})
}
