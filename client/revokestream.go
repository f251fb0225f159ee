package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/reason"
)

// defaultRevokeWait is how long a node waits for a revoke that has no WaitMs.
const defaultRevokeWait = 10 * time.Second

// RevokeAndCertify is Revoke and Certificates in one call. It passes each epoch's state to take as soon as the epoch
// is acknowledged or forced, and later its final certificate. Each comes once, and take gets one event at a time.
// An error of take ends the call, but not the revoke.
//
// If the result is nil or FORCED, every certificate has come. The result is PENDING if an acknowledgement or a
// certificate is still missing after the request's wait; pass the same request again to wait longer.
func (c *Client) RevokeAndCertify(
	ctx context.Context, request *apiv1.RevokeRequest, take func(*apiv1.RevokeEvent) error,
) error {
	if request.GetDryRun() {
		return reason.Invalid.Errorf("a dry run has no certificates; pass it to Revoke")
	}
	c.ensureRequestID(request)
	wait := defaultRevokeWait
	if request != nil && request.WaitMs != nil {
		wait = time.Duration(*request.WaitMs) * time.Millisecond
	}
	until, events := time.Now().Add(wait), &revokeEvents{take: take, certified: map[ident.Root]bool{}}

	shard := c.routes.Load().shard(ident.SlotOf(firstRoot(request.GetRoots())))
	ended, err := receiveAll(ctx, shard, apiv1.AuthorityClient.RevokeAndCertify, request, revokeSilence, events.pass)
	if err != nil {
		return err
	}
	// A node that stops answers PENDING before the wait is over.
	waited := func() bool { return time.Until(until) < time.Millisecond }
	if ended == nil || errors.Is(ended, reason.Forced) || errors.Is(ended, reason.Pending) && waited() {
		return ended
	}

	// A single call answers for all epochs at once, so each waits only briefly. The first gets its time even if the
	// stream has used it all, since that may have reached nobody.
	request = clone(request)
	for ; ; wait = max(time.Until(until), time.Millisecond) {
		request.WaitMs = new(uint32(min(wait, streamSilence).Milliseconds()))
		var held bool
		held, ended = c.revokeThenFetch(ctx, request, events, until, ended)
		if !held || waited() || !backoff.Wait(ctx, 1) {
			return ended
		}
	}
}

// revokeThenFetch goes on from an attempt that has ended with an error. Its single calls find another node, and
// every release serves them. It reports whether some epoch's revoke is still under way.
func (c *Client) revokeThenFetch(
	ctx context.Context, request *apiv1.RevokeRequest, events *revokeEvents, until time.Time, ended error,
) (held bool, _ error) {
	response, outcome := c.Revoke(ctx, request)
	switch why := reason.Of(outcome); {
	case outcome == nil || why == reason.Pending || why == reason.Forced:
	case errors.Is(ended, reason.Pending):
		return false, stillPending(ended, outcome)
	case !why.Uncertain() && reason.Of(ended).Uncertain():
		return false, reason.OutcomeUnknown.Errorf(
			"an earlier attempt may have taken effect, and the last one got %v", outcome)
	default:
		return false, outcome
	}
	states := slices.Concat(response.GetRevocations(), reason.ToProto(outcome).GetRevocations())
	if err := events.pass(&apiv1.RevokeEvent{Revocations: slices.Clone(states)}); err != nil {
		return false, err
	}
	patience := streamSilence
	if held = errors.Is(outcome, reason.Pending); !held {
		patience = max(patience, time.Until(until))
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	unfetched := c.Certificates(ctx, events.uncertified(states), func(got *apiv1.StreamedCertificate) error {
		return events.pass(&apiv1.RevokeEvent{Certificate: got})
	})
	if unfetched == nil && outcome != nil && len(request.Roots) == 0 && !slices.ContainsFunc(states, showsWholeList) {
		unfetched = errors.New("the stream broke, and the epochs are too many for one answer; repeat this call")
	}
	switch {
	case events.err != nil:
		return false, events.err
	case unfetched == nil || held:
		return held, outcome
	}
	pending := reason.Pending.Errorf(
		"every epoch's revoke has ended, but some certificates have not come: %v", unfetched)
	pending.Revocations = states
	return false, pending
}

// showsWholeList reports a state that an error would not have if it had left out epochs for its size.
func showsWholeList(state *apiv1.Revocation) bool { return state.Acknowledged || state.RevokedAt != "" }

// revokeEvents passes on what is new.
type revokeEvents struct {
	mu   sync.Mutex
	take func(*apiv1.RevokeEvent) error
	// certified has the epochs whose states have been passed on, and says whether their certificates have too.
	certified map[ident.Root]bool
	// err is the first error of take.
	err error
}

func (e *revokeEvents) pass(event *apiv1.RevokeEvent) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	event.Revocations = slices.DeleteFunc(event.Revocations, func(state *apiv1.Revocation) bool {
		_, passed := e.certified[ident.NewRoot(state.Root, state.Epoch)]
		return passed || !state.Acknowledged && !state.Forced
	})
	for _, state := range event.Revocations {
		e.certified[ident.NewRoot(state.Root, state.Epoch)] = false
	}
	if c := event.Certificate; c != nil {
		e.certified[ident.NewRoot(c.Root, c.Epoch)] = true
	}
	if e.err == nil && (len(event.Revocations) > 0 || event.Certificate != nil) {
		e.err = e.take(event)
	}
	return e.err
}

func (e *revokeEvents) uncertified(states []*apiv1.Revocation) (epochs []*apiv1.RootEpoch) {
	for _, state := range states {
		if certified, passed := e.certified[ident.NewRoot(state.Root, state.Epoch)]; passed && !certified {
			epochs = append(epochs, &apiv1.RootEpoch{Root: state.Root, Epoch: state.Epoch})
		}
	}
	return epochs
}
