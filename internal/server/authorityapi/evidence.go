package authorityapi

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// GetRevocation implements apiv1.AuthorityServer.
func (a *Server) GetRevocation(ctx context.Context, r *apiv1.RootEpoch) (*apiv1.Revocation, error) {
	if err := cmp.Or(a.mayRead(ctx, r), checkRoot(r.Root)); err != nil {
		return nil, err
	}
	states, err := a.await(ctx, a.shardOf(r.Root), []*apiv1.RootEpoch{r}, 0)
	if err != nil {
		return nil, err
	}
	if err := a.completeStates(ctx, states); err != nil {
		return nil, err
	}
	return a.confirmedState(ctx, states[0])
}

// confirmedState explains what a revoke waits for. It fails rather than call one pending that may be acknowledged.
func (a *Server) confirmedState(ctx context.Context, state *apiv1.Revocation) (*apiv1.Revocation, error) {
	if state.GetUnconfirmed() {
		epoch := &apiv1.RootEpoch{Root: state.Root, Epoch: state.Epoch}
		states, err := a.await(ctx, a.shardOf(state.Root), []*apiv1.RootEpoch{epoch}, waitSlice)
		if err != nil {
			return nil, err
		}
		state = states[0]
	}
	if isFinal(state) && state.Indeterminate > 0 {
		state = cmp.Or(a.revise(ctx, &apiv1.RootEpoch{Root: state.Root, Epoch: state.Epoch}), state)
	}
	if state = a.judgeParts(ctx, []*apiv1.Revocation{state}, time.Now())[0]; state.GetUnconfirmed() {
		return nil, reason.Unavailable.Errorf("%s; try again", spellWaits(state))
	}
	return a.explainWaits(ctx, state)[0], nil
}

// ListAcceptances fails when a partition does not answer, since a list with a hole would look complete.
func (a *Server) ListAcceptances(
	ctx context.Context, r *apiv1.ListAcceptancesRequest,
) (*apiv1.ListAcceptancesResponse, error) {
	detail, err := a.inspect(ctx, &pb.Inspect{Root: &apiv1.RootEpoch{Root: r.Root, Epoch: r.Epoch}})
	if err != nil {
		return nil, err
	}
	rows, err := a.findRows(ctx, detail)
	if err != nil {
		return nil, err
	}
	partitions, err := a.groups(rows.Partitions)
	if err != nil {
		return nil, err
	}
	list := relay.ListingOf(&apiv1.RootEpoch{Root: r.Root, Epoch: detail.Root.GetEpoch()})
	partitions, at, err := list.Resume(r.PageToken, partitions)
	if err != nil {
		return nil, err
	}
	keep, err := a.rowsOfStop(ctx, detail)
	if err != nil {
		return nil, err
	}
	root, out := authority.RootBehind(detail), &apiv1.ListAcceptancesResponse{}
	out.MissingRows, out.KnownUntil = rows.Missing, rows.KnownUntil
	cluster, generation := authority.RowsOf(detail, a.cluster)
	for asked := 0; len(partitions) > 0 && len(out.Acceptances) < relay.FullPage &&
		proto.Size(out) < relay.FullPageBytes &&
		(generation == 0 && detail.Stop == nil || asked < maxRestoredReads); asked++ {
		// Pages double, so that a short list costs a partition little, and a long one takes few round trips.
		request := &pb.ListAcceptances{Root: []byte(root), After: at.Number, Rows: max(relay.FullPage, at.Listed)}
		request.Generation = generation
		page, err := relay.Ask(ctx, a.config.Caller, request, inBackground(partitions[0]))
		if err != nil {
			return nil, err
		}
		receipts, err := sink.Names{Cluster: cluster, Group: partitions[0]}.Unpack(root, page)
		if err != nil {
			return nil, err
		}
		at = relay.Cursor{Number: page.Next, Listed: at.Listed + uint64(len(receipts))}
		receipts = keep(receipts)
		if generation == 0 { // An earlier generation's partitions are gone.
			amended, err := a.amendedAmong(ctx, partitions[0], root, receipts)
			if err != nil {
				return nil, err
			}
			out.Amended = append(out.Amended, amended...)
		}
		out.Acceptances, out.NextPageToken = append(out.Acceptances, receipts...), list.Advance(&partitions, at)
	}
	return out, a.addCertifiedAmendments(ctx, &apiv1.RootEpoch{Root: r.Root, Epoch: detail.Root.Epoch}, out)
}

// addCertifiedAmendments completes a page's list of amended rows from the certificate. The partitions have no
// amendments of an epoch that has left them, or that a restore has brought back, so it is read after them.
func (a *Server) addCertifiedAmendments(
	ctx context.Context, epoch *apiv1.RootEpoch, page *apiv1.ListAcceptancesResponse,
) error {
	unknown := unknownAttempts(page.Acceptances)
	for _, attempt := range page.Amended {
		delete(unknown, attempt)
	}
	if len(unknown) == 0 {
		return nil
	}
	detail, err := a.read(ctx, &pb.Inspect{Root: epoch})
	if err != nil || !isFinal(detail.Root.Revocation) {
		return err
	}
	if detail, err = a.read(ctx, &pb.Inspect{Root: epoch, Evidence: true}); err != nil {
		return err
	}
	for _, revision := range detail.Revisions {
		for _, amendments := range revision.Amendments {
			if page.Amended, err = appendAmended(page.Amended, amendments, unknown); err != nil {
				return err
			}
		}
	}
	return nil
}

func unknownAttempts(rows []*apiv1.Receipt) map[string]bool {
	unknown := map[string]bool{}
	for _, row := range rows {
		if row.Outcome == ident.Unknown.String() {
			unknown[row.AttemptId] = true
		}
	}
	return unknown
}

// appendAmended adds those of the attempts that have one of the amendments.
func appendAmended(amended []string, from *pb.PartitionAmendments, attempts map[string]bool) ([]string, error) {
	body := &leafv1.Amendments{}
	err := proto.Unmarshal(from.GetSigned().GetBody(), body)
	for _, amendment := range body.Amendments {
		if attempts[amendment.AttemptId] {
			amended = append(amended, amendment.AttemptId)
		}
	}
	return amended, err
}

// amendedAmong returns the attempt ids of those of a partition's rows that have an amendment.
func (a *Server) amendedAmong(
	ctx context.Context, partition *topology.Group, root ident.Root, rows []*apiv1.Receipt,
) (amended []string, _ error) {
	unknown := unknownAttempts(rows)
	for after := uint64(0); len(amended) < len(unknown); {
		request := &pb.GetAmendments{Root: []byte(root), After: after}
		page, err := relay.Ask(ctx, a.config.Caller, request, inBackground(partition))
		if err == nil {
			amended, err = appendAmended(amended, page, unknown)
		}
		if err != nil || page.Signed == nil {
			return amended, err
		}
		after = page.Through
	}
	return amended, nil
}

func (a *Server) groups(ids []uint32) ([]*topology.Group, error) {
	m, groups := a.config.Caller.Map(), make([]*topology.Group, len(ids))
	for i, id := range ids {
		groups[i] = m.Group(topology.GroupID(id))
		if groups[i] == nil {
			return nil, reason.Unavailable.Errorf("this node's map does not have group %d yet; try again", id)
		}
	}
	return groups, nil
}
