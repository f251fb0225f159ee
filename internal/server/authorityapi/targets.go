package authorityapi

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func checkRevoke(r *apiv1.RevokeRequest) error {
	switch selects := len(r.Labels) > 0 || r.Issuer != ""; {
	case selects && len(r.Roots) > 0:
		return reason.Invalid.Errorf(
			"the revoke has both roots and a selector, so nothing was revoked; " +
				"send either roots, or labels and issuer")
	case !selects && len(r.Roots) == 0:
		return reason.Invalid.Errorf(
			"the revoke names nothing, so nothing was revoked; send roots, or at least one label or an issuer")
	case r.Reason != "" && strings.TrimSpace(r.Reason) == "":
		return reason.Invalid.Errorf("the reason is blank, so nothing was revoked; say why, for the certificates")
	}
	err := cmp.Or(
		checkEpochs(r.Roots),
		checkSelector(r.Labels, r.Issuer),
		limits.OptionalText("requestId", r.RequestId, limits.RequestID),
		limits.OptionalText("reason", r.Reason, limits.Reason),
	)
	if err == nil && r.RequestId == "" && !r.DryRun && !allHaveEpochs(r.Roots) {
		return reason.Invalid.Errorf(
			"a revoke by selector, or without an epoch, needs a requestId, so that a retry cannot hit a newer " +
				"epoch; add a unique one")
	}
	return err
}

func checkEpochs(roots []*apiv1.RootEpoch) error {
	err := limits.Count("roots", len(roots), limits.RootsPerRevoke)
	for i := 0; err == nil && i < len(roots); i++ {
		err = checkRoot(roots[i].Root)
	}
	return err
}

func epochOf(root ident.Root) *apiv1.RootEpoch {
	return &apiv1.RootEpoch{Root: root.Name(), Epoch: root.Epoch()}
}

func allHaveEpochs(roots []*apiv1.RootEpoch) bool {
	return len(roots) > 0 && !slices.ContainsFunc(roots, func(root *apiv1.RootEpoch) bool { return root.Epoch == 0 })
}

// allTargets returns the epochs that a revoke means, distinct. They all exist,
// unless one Cut takes them all, which then refuses them together.
func (a *Server) allTargets(ctx context.Context, r *apiv1.RevokeRequest, actor string) ([]ident.Root, error) {
	named := distinct(rootsOf(r.Roots))
	if allHaveEpochs(r.Roots) {
		if r.DryRun || a.fitOneCut(named) {
			return named, nil
		}
		return named, a.checkExist(ctx, named)
	}
	claim := pinClaim{r.RequestId, digestSelector(r, named), actor}
	// A set that is already pinned wins, since by now the selector may match newer epochs, or none.
	roots, whole, err := a.pinned(ctx, claim)
	if err != nil || whole {
		return roots, err
	}
	if len(named) > 0 {
		roots, err = a.resolve(ctx, named)
	} else {
		roots, err = a.match(ctx, r.Labels, r.Issuer)
	}
	if err == nil && !r.DryRun {
		// A concurrent call with the same id may have pinned first, and then its set wins.
		roots, err = a.fix(ctx, claim, roots)
	}
	return roots, err
}

// idWait is how long the shard of a request id may hold up the cut of exact epochs. It spans an election.
const idWait = 1500 * time.Millisecond

var errIDUnchecked = reason.OutcomeUnknown.Errorf("the epochs are cut or suspended, as was asked, but the shard " +
	"that keeps the requestId does not answer, so it is not known whether the id has been used for others; " +
	"repeat this call, or leave the id out")

// claimID ties the request id of a call with exact epochs to them, or refuses the call. Other calls pin their sets.
// After errIDUnchecked the epochs must be cut all the same, since their agents must not outlive another shard's fault.
func (a *Server) claimID(ctx context.Context, r *apiv1.RevokeRequest) error {
	if r.RequestId == "" || !allHaveEpochs(r.Roots) {
		return nil
	}
	// It is a part of the cut, which goes on if the caller hangs up.
	ctx, named := context.WithoutCancel(ctx), distinct(rootsOf(r.Roots))
	if a.fitOneCut(named) { // A misspelt root leaves the id free. allTargets has checked larger sets.
		if err := a.checkExist(ctx, named); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, idWait)
	defer cancel()
	err := a.tieID(ctx, r, named)
	if err != nil && reason.Of(err) != reason.KeyReused {
		return errIDUnchecked
	}
	return err
}

// tieID names no key, since exact epochs mean the same whichever key names them.
func (a *Server) tieID(ctx context.Context, r *apiv1.RevokeRequest, named []ident.Root) error {
	_, err := a.fix(ctx, pinClaim{requestID: r.RequestId, selector: digestSelector(r, named)}, nil)
	return err
}

var errNoMatch = reason.NotFound.Errorf(
	"the selector matches no root that is still to be revoked, or matched none when this requestId was first used, " +
		"so nothing was revoked; check it with ListRoots")

func rootsOf[Epoch interface {
	GetRoot() string
	GetEpoch() uint32
}](epochs []Epoch) []ident.Root {
	roots := make([]ident.Root, len(epochs))
	for i, e := range epochs {
		roots[i] = ident.NewRoot(e.GetRoot(), e.GetEpoch())
	}
	return roots
}

func (a *Server) fitOneCut(roots []ident.Root) bool {
	shard := a.config.Caller.Map().Shard(roots[0].Slot())
	return len(roots) <= rootsPerChunk &&
		!slices.ContainsFunc(roots, func(root ident.Root) bool { return !shard.Owns(root.Slot()) })
}

// digestSelector identifies what a revoke asks for, whatever its order. The digest is stored: never change it.
func digestSelector(r *apiv1.RevokeRequest, named []ident.Root) []byte {
	b := codec.AppendBytes([]byte("rootfence selector v1\x00"), r.Issuer)
	for _, name := range slices.Sorted(maps.Keys(r.Labels)) {
		b = codec.AppendBytes(codec.AppendBytes(append(b, 'L'), name), r.Labels[name])
	}
	for _, root := range slices.Sorted(slices.Values(named)) {
		b = codec.AppendBytes(append(b, 'R'), root)
	}
	digest := sha256.Sum256(b)
	return digest[:]
}

// rootsPerPin bounds one entry. A pin of exactly this size is followed by another, which starts with its last epoch.
const rootsPerPin = limits.RootsPerRevoke + 1

// noRoot is pinned for an empty set, so that a retry cannot hit what has come since.
var noRoot = ident.NewRoot("", 0)

func withoutNoRoot(roots []ident.Root) []ident.Root {
	return slices.DeleteFunc(roots, func(root ident.Root) bool { return root == noRoot })
}

// pinClaim is one use of a request id. A later use with another selector or another key gets KEY_REUSED.
type pinClaim struct {
	requestID string
	selector  []byte
	// actor is empty if any key may repeat the request.
	actor string
}

// pinned returns the set that the request id means, if whole says that it means one. That may be empty.
func (a *Server) pinned(ctx context.Context, claim pinClaim) (_ []ident.Root, whole bool, _ error) {
	set, whole, err := a.pinSet(ctx, claim, nil)
	return withoutNoRoot(set), whole, err
}

// fix returns the set that the request id means, which is roots if it meant none yet.
func (a *Server) fix(ctx context.Context, claim pinClaim, roots []ident.Root) ([]ident.Root, error) {
	if len(roots) == 0 {
		roots = []ident.Root{noRoot}
	}
	set, _, err := a.pinSet(ctx, claim, roots)
	return withoutNoRoot(set), err
}

// pinSet returns the set that the request id means, which is roots if it meant none yet.
// Without roots it only reads, and whole says whether every part was there.
func (a *Server) pinSet(
	ctx context.Context, claim pinClaim, roots []ident.Root,
) (set []ident.Root, whole bool, err error) {
	if claim.requestID == "" {
		return roots, false, nil
	}
	for requestID, parts := claim.requestID, 1; ; parts++ {
		part, err := a.pin(ctx, claim, roots[:min(len(roots), rootsPerPin)])
		set = append(set, part...)
		if err != nil || len(part) < rootsPerPin {
			return distinct(set), len(part) > 0, err
		}
		if len(roots) > 0 {
			pinned := make(map[ident.Root]bool, len(part))
			for _, root := range part {
				pinned[root] = true
			}
			roots = slices.Concat(part[len(part)-1:],
				slices.DeleteFunc(roots, func(root ident.Root) bool { return pinned[root] }))
		}
		claim.requestID = fmt.Sprintf("%s\n%d", requestID, parts) // No caller's id has a line break.
	}
}

// pin returns the epochs that the id means, which are roots if it meant none yet.
func (a *Server) pin(ctx context.Context, claim pinClaim, roots []ident.Root) ([]ident.Root, error) {
	request := &pb.Pin{RequestId: claim.requestID, Selector: claim.selector, Roots: keysOf(roots), Actor: claim.actor}
	request.InDoubt = doubtOf(ctx) != nil
	call := &relay.Call{To: a.shardOf(claim.requestID), Writes: len(roots) > 0, Urgent: true}
	stored, err := relay.Ask(ctx, a.config.Caller, request, call)
	if err != nil {
		return nil, err
	}
	if stored.InDoubt {
		doubtOf(ctx).met.Store(true)
	}
	pinned := make([]ident.Root, len(stored.Roots))
	for i, key := range stored.Roots {
		pinned[i] = ident.Root(key)
	}
	return pinned, nil
}

func (a *Server) checkExist(ctx context.Context, roots []ident.Root) error {
	check := func(c chunk[ident.Root]) error {
		call := &relay.Call{To: c.shard, Urgent: true}
		_, err := relay.Ask(ctx, a.config.Caller, &pb.CheckRoots{Roots: keysOf(c.items)}, call)
		return err
	}
	return eachChunk(a.config.Caller.Map(), roots, ident.Root.Slot, rootsPerChunk, check)
}

// resolve checks that the epochs exist, and replaces epoch 0 with the newest.
func (a *Server) resolve(ctx context.Context, roots []ident.Root) ([]ident.Root, error) {
	states, err := a.look(ctx, roots)
	if err != nil {
		return nil, err
	}
	return distinct(rootsOf(states)), nil
}

// look returns the state of each epoch, without waiting.
func (a *Server) look(ctx context.Context, roots []ident.Root) ([]*apiv1.Revocation, error) {
	states := make([]*apiv1.Revocation, len(roots))
	read := func(c chunk[ident.Root]) error {
		epochs := make([]*apiv1.RootEpoch, len(c.items))
		for i, root := range c.items {
			epochs[i] = epochOf(root)
		}
		found, err := a.await(ctx, c.shard, epochs, 0)
		if err != nil {
			return err
		}
		for i, place := range c.places {
			states[place] = found[i]
		}
		return nil
	}
	return states, eachChunk(a.config.Caller.Map(), roots, ident.Root.Slot, rootsPerChunk, read)
}

// match returns every epoch that the selector matches and whose revoke has not ended.
func (a *Server) match(ctx context.Context, labels map[string]string, issuer string) ([]ident.Root, error) {
	shards := a.config.Caller.Map().Shards
	found := make([][]ident.Root, len(shards))
	err := relay.LeastSettled(relay.Concurrently(len(shards), func(i int) (err error) {
		found[i], err = a.matchIn(ctx, shards[i], labels, issuer)
		return err
	}))
	return slices.Concat(found...), err
}

func (a *Server) matchIn(
	ctx context.Context,
	shard *topology.Group,
	labels map[string]string,
	issuer string,
) ([]ident.Root, error) {
	var roots []ident.Root
	for after := []byte(nil); ; {
		request := &pb.SelectRoots{Labels: labels, Issuer: issuer, After: after}
		page, err := relay.Ask(ctx, a.config.Caller, request, &relay.Call{To: shard, Urgent: true})
		if err != nil {
			return nil, err
		}
		roots, after = append(roots, rootsOf(page.Roots)...), page.Next
		if len(after) == 0 {
			return roots, nil
		}
	}
}
