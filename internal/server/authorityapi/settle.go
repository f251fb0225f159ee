package authorityapi

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/server/sinkapi"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// SettlePermit implements apiv1.AuthorityServer.
func (a *Server) SettlePermit(ctx context.Context, r *apiv1.SettlePermitRequest) (*apiv1.Receipt, error) {
	actor, err := a.authorize(ctx, access.Revoker)
	if err != nil {
		return nil, err
	}
	outcome := ident.ParseOutcome(r.Outcome)
	if outcome != ident.Committed && outcome != ident.Failed && outcome != ident.Unknown {
		return nil, reason.Invalid.Errorf("a person cannot settle a permit as %.40q; use committed, failed or unknown",
			r.Outcome)
	}
	settlement := &apiv1.SettleRequest{
		Outcome: r.Outcome, ExternalRef: r.ExternalRef, Result: r.Result, UpstreamFinished: r.UpstreamFinished,
	}
	if err := cmp.Or(checkNote(r.Note), sinkapi.CheckSettlement(settlement)); err != nil {
		return nil, err
	}
	permits, err := a.findPermits(ctx, []string{r.Permit})
	if err != nil {
		return nil, err
	}
	op := sinkapi.OpOn(permits[0].ID, sink.Settle)
	op.Outcome, op.ExternalRef, op.Payload = outcome, codec.BytesOf(revocation.Reference(r.ExternalRef)), r.Result
	return a.sendForPerson(ctx, permits[0].partition, op, actor, r.Note)
}

// AmendOutcome implements apiv1.AuthorityServer.
func (a *Server) AmendOutcome(ctx context.Context, r *apiv1.AmendOutcomeRequest) (*apiv1.Receipt, error) {
	actor, err := a.authorize(ctx, access.Revoker)
	if err != nil {
		return nil, err
	}
	op := sink.Op{
		Kind: sink.Amend, Key: codec.BytesOf(r.Key),
		Outcome: ident.ParseOutcome(r.Outcome), ExternalRef: codec.BytesOf(revocation.Reference(r.ExternalRef)),
	}
	if op.Outcome != ident.Committed && op.Outcome != ident.Failed {
		return nil, reason.Invalid.Errorf("an outcome cannot be amended to %.40q; use committed or failed", r.Outcome)
	}
	if op.Carrier, err = ident.ParseCarrier(r.Carrier); err != nil {
		return nil, reason.Invalid.Errorf("%.60q is not a carrier's id; copy it from the ledger", r.Carrier)
	}
	if err := cmp.Or(
		checkNote(r.Note), limits.Text("service", r.Service, limits.ServiceName), limits.Text("key", r.Key, limits.Key),
		limits.OptionalText("externalRef", r.ExternalRef, limits.ExternalRef),
	); err != nil {
		return nil, err
	}
	m := a.config.Caller.Map()
	if _, err := sinkapi.ExternalPartitions(m, r.Service); err != nil {
		return nil, err
	}
	// A carrier's id does not name its layout, as its token does.
	birth := &apiv1.RootEpoch{Root: op.Carrier.Birth.Name(), Epoch: op.Carrier.Birth.Epoch()}
	detail, err := a.read(ctx, &pb.Inspect{Root: birth})
	if err != nil {
		return nil, err
	}
	if cluster, generation := authority.RowsOf(detail, a.cluster); generation != 0 {
		return nil, reason.Invalid.Errorf("this carrier acted in the cluster %s, from which this one was restored; "+
			"only that cluster's sinks could sign an amendment, so keep your finding beside the certificate", cluster)
	}
	op.Layout = ident.Layouts(detail.Layouts).Of(r.Service)
	partition, err := sinkapi.PartitionOf(m, r.Service, &op)
	if err != nil {
		return nil, err
	}
	amendment, err := a.sendForPerson(ctx, partition, op, actor, r.Note)
	if err != nil {
		return nil, err
	}
	if amendment.Outcome != r.Outcome {
		return nil, reason.Invalid.Errorf("%s has amended this outcome to %s already (%s); an amendment is for good",
			amendment.SettledBy, amendment.Outcome, amendment.Note)
	}
	epoch := &apiv1.RootEpoch{Root: amendment.Root, Epoch: amendment.Epoch}
	if err := a.reviseAll(ctx, epoch, op.Carrier, partition); err != nil {
		return nil, reason.OutcomeUnknown.Errorf(
			"the amendment is in the ledger, and may not be in its certificate yet (%v); repeat the call", err)
	}
	return amendment, nil
}

func checkNote(note string) error {
	if strings.TrimSpace(note) == "" {
		return reason.Invalid.Errorf("note is empty; say how you know, since others will rely on your word")
	}
	return limits.Text("note", note, limits.Note)
}

// sendForPerson returns the first settlement or amendment, so it may be repeated through a failover.
// The receipt lacks the upstream's answer, which is only for the agent.
func (a *Server) sendForPerson(
	ctx context.Context, partition *topology.Group, op sink.Op, actor, note string,
) (receipt *apiv1.Receipt, err error) {
	op.SettledBy, op.Note = codec.BytesOf(actor), codec.BytesOf(revocation.Reason(note))
	call := &relay.Call{To: partition, Writes: true, Allowed: a.stillHas(ctx, access.Revoker)}
	err = relay.Retry(ctx, call, func(time.Duration) error {
		answer, err := a.config.Sinks.Send(partition, &op)
		receipt = answer.Receipt
		return err
	})
	if err != nil {
		return nil, err
	}
	receipt.Result = nil
	return receipt, nil
}
