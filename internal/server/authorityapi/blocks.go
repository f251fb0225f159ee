package authorityapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/blocks"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/reason"
)

// targetsOrBlock is targets, after it has set the block that the revoke asks for. Every shard has the block before
// any is searched, so a root that matches is either found or never created.
func (a *Server) targetsOrBlock(ctx context.Context, r *apiv1.RevokeRequest, actor string) (reached, error) {
	if !r.Block {
		return a.targets(ctx, r, actor)
	}
	roots, err := a.blockAndMatch(ctx, r, actor)
	return reached{own: roots}, err
}

func (a *Server) blockAndMatch(ctx context.Context, r *apiv1.RevokeRequest, actor string) ([]ident.Root, error) {
	if limit := a.reachOf(ctx); limit != nil {
		return nil, limit.refuse("a block, which holds for every issuer,")
	}
	if len(r.Labels) == 0 || r.Issuer != "" {
		return nil, reason.Invalid.Errorf(
			"a block goes by labels alone, so nothing was revoked; send labels, and neither roots nor an issuer")
	}
	if r.DryRun {
		return a.match(ctx, r.Labels, "")
	}
	claim := pinClaim{r.RequestId, append(digestSelector(r, nil), 'B'), actor}
	roots, whole, err := a.pinned(ctx, claim)
	if err == nil && !whole {
		block := &pb.BlockRecord{
			Labels: blocks.HideSecrets(r.Labels), Stands: true, Actor: actor, Reason: revocation.Reason(r.Reason),
		}
		if err := a.setBlock(ctx, &pb.SetBlock{Block: block, RequestId: r.RequestId}); err != nil {
			return nil, err
		}
		if roots, err = a.match(ctx, r.Labels, ""); err == nil {
			roots, err = a.fix(ctx, claim, roots)
		}
		if reason.Of(err) == reason.KeyReused {
			// Another call has taken the id meanwhile, and that reason would say that nothing has changed.
			return nil, reason.OutcomeUnknown.Errorf("the block is set, and no root was revoked, since another " +
				"call has this requestId; repeat this call with a new one, or lift the block")
		}
		err = afterBlock(err)
	}
	return roots, err
}

// setBlock has the labels' owner take the request, and then hands the owner's state to every shard.
func (a *Server) setBlock(ctx context.Context, request *pb.SetBlock) error {
	m, block := a.config.Caller.Map(), request.Block
	call := &relay.Call{To: m.Shard(blocks.Slot(block.Labels)), Writes: true, Urgent: true}
	if !block.Stands {
		call.Allowed = a.stillHas(ctx, access.Revoker)
	}
	current, err := relay.Ask(ctx, a.config.Caller, request, call)
	if err != nil {
		return err
	}
	// The copies go on if the caller hangs up.
	return afterBlock(relay.LeastSettled(relay.Concurrently(len(m.Shards), func(i int) error {
		call := &relay.Call{To: m.Shards[i], Writes: true, Urgent: true}
		_, err := relay.Ask(context.Background(), a.config.Caller, current, call)
		return err
	})))
}

// afterBlock keeps an error from saying that nothing was done.
func afterBlock(err error) error {
	if !mayPass(err) {
		return err
	}
	return reason.OutcomeUnknown.Errorf("the change to the block may not have reached every shard, and no root "+
		"was revoked (%s); repeat this call, with the same requestId", reason.ToProto(err).Message)
}

// Unblock implements apiv1.AuthorityServer.
func (a *Server) Unblock(ctx context.Context, r *apiv1.UnblockRequest) (*apiv1.UnblockResponse, error) {
	actor, err := a.authorize(ctx, access.Revoker)
	err = cmp.Or(err, checkLabels(r.Labels), limits.OptionalText("requestId", r.RequestId, limits.RequestID))
	if err != nil {
		return nil, err
	}
	if len(r.Labels) == 0 {
		return nil, reason.Invalid.Errorf("labels is empty; send those of the block, as ListBlocks has them")
	}
	if err := a.lift(ctx, r, actor); err != nil {
		return nil, err
	}
	remaining, err := a.standingBlocks(ctx, r.Labels)
	if err != nil {
		return nil, afterBlock(err)
	}
	return &apiv1.UnblockResponse{Remaining: remaining}, nil
}

// lift lifts the blocks that have the labels in any spelling. A request id pins those spellings, or that there was
// none, so that a retry lifts no block that was set since.
func (a *Server) lift(ctx context.Context, r *apiv1.UnblockRequest, actor string) error {
	id := cmp.Or(r.RequestId, rand.Text())
	if r.Revision != 0 { // A revision belongs to one spelling.
		liftAs := func(labels map[string]string) error {
			lifted := &pb.BlockRecord{Labels: labels, Actor: actor}
			return afterBlock(a.setBlock(ctx, &pb.SetBlock{Block: lifted, RequestId: id, Revision: r.Revision}))
		}
		err := liftAs(r.Labels)
		if hidden := blocks.HideSecrets(r.Labels); reason.Of(err) == reason.NotFound && !maps.Equal(hidden, r.Labels) {
			return liftAs(hidden)
		}
		return err
	}
	claim := pinClaim{selector: digestSelector(&apiv1.RevokeRequest{Labels: r.Labels}, nil), actor: actor}
	if r.RequestId != "" {
		claim.requestID = r.RequestId + "\nunblock"
	}
	spellings, whole, err := a.pinned(ctx, claim)
	if err == nil && !whole {
		if spellings, err = a.spellingsToLift(ctx, r.Labels); err == nil {
			spellings, err = a.fix(ctx, claim, spellings)
			err = afterBlock(err)
		}
	}
	if err == nil && len(spellings) == 0 {
		err = reason.NotFound.Errorf("no block has exactly the labels %s, or none had when this requestId was first "+
			"used, so nothing was lifted; see ListBlocks", selector.Spell(r.Labels))
	}
	var lifts []*pb.SetBlock
	for i := 0; err == nil && i < len(spellings); i++ {
		lifted := &pb.BlockRecord{}
		err = proto.Unmarshal([]byte(spellings[i]), lifted)
		if lifted.Actor = actor; maps.Equal(lifted.Labels, r.Labels) {
			// It goes first, since its owner refuses an id that a block has used, and nothing may have changed by then.
			lifts = slices.Insert(lifts, 0, &pb.SetBlock{Block: lifted, RequestId: id})
		} else {
			lifts = append(lifts, &pb.SetBlock{Block: lifted, RequestId: fmt.Sprintf("%s\nspelling %d", id, i)})
		}
	}
	for i := 0; err == nil && i < len(lifts); i++ {
		err = afterBlock(a.setBlock(ctx, lifts[i]))
		if i > 0 && reason.Of(err) == reason.Unauthenticated {
			return errRevokedMeanwhile
		}
	}
	return err
}

// spellingsToLift returns the labels of each standing block that has just these, encoded as keys of a pin.
// If none stands, it returns the given ones, unless their owner says that they were never blocked.
// It must change nothing, since another call with the same request id may yet pin another answer.
func (a *Server) spellingsToLift(ctx context.Context, labels map[string]string) (spellings []ident.Root, _ error) {
	encode := func(labels map[string]string) ident.Root {
		return ident.Root(store.Encode(&pb.BlockRecord{Labels: labels}))
	}
	standing, unlisted := a.standingBlocks(ctx, labels)
	for _, block := range standing {
		if selector.Matches(block.Labels, labels) || selector.Matches(block.Labels, blocks.HideSecrets(labels)) {
			spellings = append(spellings, encode(block.Labels))
		}
	}
	if len(spellings) > 0 {
		return spellings, nil
	}
	// The block may have been lifted, or a shard may be silent. A copy of revision 0 is older than any,
	// so the owner keeps what it has, and answers with that.
	call := &relay.Call{To: a.config.Caller.Map().Shard(blocks.Slot(labels)), Urgent: true}
	switch stored, err := relay.Ask(ctx, a.config.Caller, &pb.BlockRecord{Labels: labels}, call); {
	case err != nil:
		return nil, err
	case stored.GetRevision() == 0:
		return nil, unlisted
	}
	return []ident.Root{encode(labels)}, nil
}

// ListBlocks implements apiv1.AuthorityServer.
func (a *Server) ListBlocks(ctx context.Context, r *apiv1.ListBlocksRequest) (*apiv1.ListBlocksResponse, error) {
	if err := cmp.Or(a.authorizeRead(ctx), checkLabels(r.Labels)); err != nil {
		return nil, err
	}
	standing, err := a.standingBlocks(ctx, r.Labels)
	return &apiv1.ListBlocksResponse{Blocks: standing}, err
}

// standingBlocks returns those that stand on any shard, newest first, so that an unfinished Unblock shows.
// With labels, it returns only those that refuse a root with them.
func (a *Server) standingBlocks(ctx context.Context, labels map[string]string) ([]*apiv1.Block, error) {
	shards := a.config.Caller.Map().Shards
	lists := make([]*pb.Blocks, len(shards))
	err := relay.LeastSettled(relay.Concurrently(len(shards), func(i int) (err error) {
		lists[i], err = relay.Ask(ctx, a.config.Caller, &pb.ListBlocks{}, &relay.Call{To: shards[i], Background: true})
		return err
	}))
	if err != nil {
		return nil, err
	}
	merged := blocks.Merge(lists)
	hidden := blocks.HideSecrets(labels)
	return slices.DeleteFunc(merged, func(b *apiv1.Block) bool {
		return len(labels) > 0 && !selector.Matches(labels, b.Labels) && !selector.Matches(hidden, b.Labels)
	}), nil
}

// ParseLabels implements apiv1.AuthorityServer.
func (a *Server) ParseLabels(ctx context.Context, r *apiv1.ParseLabelsRequest) (*apiv1.ParseLabelsResponse, error) {
	const longest = 4 * limits.LabelsPerRoot * limits.Label
	_, err := a.authorize(ctx, access.Auditor, access.Revoker, access.LimitedRevoker)
	if err := cmp.Or(err, limits.Text("text", r.Text, longest)); err != nil {
		return nil, err
	}
	labels := map[string]string{}
	if err := selector.ParseLabels(r.Text, labels); err != nil {
		return nil, reason.Invalid.Errorf("%v", err)
	}
	return &apiv1.ParseLabelsResponse{Labels: labels}, checkLabels(labels)
}
