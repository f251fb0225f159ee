package client

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// IndexTimePerRoot is how much longer SignIndex waits for each root, since the authority renders
// every certificate that it lists.
const IndexTimePerRoot = 20 * time.Millisecond

// toShardOf routes by a root's id. Any authority node serves any call, so for a
// call about many roots the first one's shard is as good as any.
func (c *Client) toShardOf(root string) *unary {
	r := c.routes.Load()
	return &unary{group: r.shard(ident.SlotOf(root)), spares: r.hosts}
}

func (c *Client) writer(root string) apiv1.AuthorityClient {
	return apiv1.NewAuthorityClient(c.toShardOf(root))
}

func (c *Client) reader(root string) apiv1.AuthorityClient {
	u := c.toShardOf(root)
	u.reads = true
	return apiv1.NewAuthorityClient(u)
}

// CreateRoot starts a root's first epoch, or returns the live one.
func (c *Client) CreateRoot(ctx context.Context, request *apiv1.CreateRootRequest) (*apiv1.RootGrant, error) {
	return c.writer(request.GetRoot()).CreateRoot(ctx, request)
}

// Reauthorize starts the epoch after a revoked one.
func (c *Client) Reauthorize(ctx context.Context, request *apiv1.ReauthorizeRequest) (*apiv1.RootGrant, error) {
	return c.writer(request.GetRoot()).Reauthorize(ctx, request)
}

// Spawn creates carriers under the token's holder, and returns them in the same order.
func (c *Client) Spawn(ctx context.Context, request *apiv1.SpawnRequest) (*apiv1.SpawnResponse, error) {
	g, spawn, err := c.spawnCall(ctx, request)
	if err != nil {
		return nil, err
	}
	answer, err := g.await(spawn)
	return spawned(answer, err, firstScoped(request))
}

// SpawnFunc is Spawn with a callback, under the rules of CommitFunc.
func (c *Client) SpawnFunc(
	ctx context.Context, request *apiv1.SpawnRequest, options Options, done func(*apiv1.SpawnResponse, error),
) {
	g, spawn, err := c.spawnCall(ctx, request)
	if err == nil {
		scoped := firstScoped(request)
		spawn.options, spawn.done = options, func(answer []byte, err error) { done(spawned(answer, err, scoped)) }
		err = g.submit(spawn)
	}
	if err != nil {
		done(nil, err)
	}
}

func spawned(answer []byte, err error, scoped int) (*apiv1.SpawnResponse, error) {
	if err != nil {
		return nil, err
	}
	var a apiv1.SpawnAnswer
	if err := decode(bytes.Clone(answer), &a); err != nil {
		return nil, err
	}
	if err := checkScoped(a.Carriers, scoped); err != nil {
		return nil, err
	}
	return &apiv1.SpawnResponse{Carriers: a.Carriers}, nil
}

// spawnCall keeps the authority's MAC, and those that prove the parent's right to the children's services.
func (c *Client) spawnCall(ctx context.Context, request *apiv1.SpawnRequest) (*group, *call, error) {
	parent, err := token.Parse(request.GetToken())
	if err != nil {
		return nil, nil, err
	}
	// A node refuses a far larger list unread, and with it the other calls of its batch.
	if err := limits.Count("carriers", len(request.Carriers), limits.CarriersPerSpawn); err != nil {
		return nil, nil, err
	}
	if err := checkScopes(request); err != nil {
		return nil, nil, err
	}
	audiences := append(make([]string, 0, 16), token.Authority)
	for audience := range parent.Audiences() {
		if slices.ContainsFunc(request.Carriers, func(s *apiv1.CarrierSpec) bool {
			return slices.Contains(s.GetServices(), audience)
		}) {
			audiences = append(audiences, audience)
		}
	}
	narrowed, err := parent.Narrow(audiences...)
	if err != nil {
		return nil, nil, err
	}
	body, err := encode(&apiv1.SpawnRequest{Token: narrowed, Carriers: request.Carriers}, maxStreamed)
	spawn := &call{ctx: ctx, op: framing.Spawn, body: body}
	return c.routes.Load().shard(parent.Carrier.Home()), spawn, err
}

// Rebind puts carriers under another root. If only some are rebound, the error lists those.
func (c *Client) Rebind(ctx context.Context, request *apiv1.RebindRequest) (*apiv1.RebindResponse, error) {
	return c.writer(homeOf(request)).Rebind(ctx, request)
}

// RebindBatch makes many rebinds in one call, as when a fleet moves to new roots. Each has its own answer.
// Send one again if that is temporary or uncertain, as Rebind would by itself.
func (c *Client) RebindBatch(
	ctx context.Context, request *apiv1.RebindBatchRequest,
) (*apiv1.RebindBatchResponse, error) {
	home := ""
	if len(request.GetRebinds()) > 0 {
		home = homeOf(request.Rebinds[0])
	}
	return c.writer(home).RebindBatch(ctx, request)
}

// homeOf returns the birth root of the first carrier, whose shard decides its rebind.
func homeOf(request *apiv1.RebindRequest) string {
	if len(request.GetCarriers()) > 0 {
		if carrier, err := ident.ParseCarrier(request.Carriers[0]); err == nil {
			return carrier.Birth.Name()
		}
	}
	return ""
}

// Revoke cuts roots, and succeeds only if all are acknowledged within the
// request's wait. Otherwise the error is PENDING or FORCED, and lists every epoch.
//
// If the request needs a RequestId and has none, Revoke sets one in it. Passing
// the same request again then means the same set of epochs.
func (c *Client) Revoke(ctx context.Context, request *apiv1.RevokeRequest) (*apiv1.RevokeResponse, error) {
	c.ensureRequestID(request)
	u := c.toShardOf(firstRoot(request.GetRoots()))
	u.reads, u.wait = request.GetDryRun(), time.Duration(request.GetWaitMs())*time.Millisecond
	return apiv1.NewAuthorityClient(u).Revoke(ctx, request)
}

func (c *Client) ensureRequestID(request *apiv1.RevokeRequest) {
	roots := request.GetRoots()
	fixed := len(roots) > 0 && !slices.ContainsFunc(roots, func(r *apiv1.RootEpoch) bool { return r.GetEpoch() == 0 })
	if request != nil && request.RequestId == "" && !request.DryRun && !fixed {
		request.RequestId = c.idBeside(firstRoot(roots), func(id string) string { return id })
	}
}

// RevokeAndWait is Revoke, asked again while it is PENDING. If ctx ends first, it
// returns the last PENDING, and the revoke goes on in the cluster.
func (c *Client) RevokeAndWait(ctx context.Context, request *apiv1.RevokeRequest) (*apiv1.RevokeResponse, error) {
	var pending error
	for round := 1; ; round++ {
		response, err := c.Revoke(ctx, request)
		switch r := reason.Of(err); {
		case r == reason.Pending:
			pending = err
		case pending != nil && r != "" && r != reason.Forced:
			return nil, stillPending(pending, err)
		default:
			return response, err
		}
		if !backoff.Wait(ctx, min(round, 5)) {
			return nil, pending
		}
	}
}

// stillPending keeps a later failure from hiding that the roots are already cut.
func stillPending(pending, cause error) error {
	p := reason.ToProto(pending)
	p.Message += "; asking again got " + cause.Error()
	return reason.FromProto(p)
}

// AbandonPermits gives up on open permits. Their carriers stay indeterminate, and their revokes end as forced.
func (c *Client) AbandonPermits(
	ctx context.Context, request *apiv1.AbandonPermitsRequest,
) (*apiv1.AbandonPermitsResponse, error) {
	return c.writer("").AbandonPermits(ctx, request)
}

// AttestExit says that containers have exited for good, and returns the others whose holders are silent.
func (c *Client) AttestExit(ctx context.Context, request *apiv1.AttestExitRequest) (*apiv1.AttestExitResponse, error) {
	return c.writer("").AttestExit(ctx, request)
}

// SettlePermit ends a permit on the word of this client's key, and returns its first settlement, whoever made that.
func (c *Client) SettlePermit(ctx context.Context, request *apiv1.SettlePermitRequest) (*apiv1.Receipt, error) {
	return c.writer("").SettlePermit(ctx, request)
}

// AmendOutcome says, on the word of this client's key, what became of an effect whose outcome is unknown.
func (c *Client) AmendOutcome(ctx context.Context, request *apiv1.AmendOutcomeRequest) (*apiv1.Receipt, error) {
	return c.writer("").AmendOutcome(ctx, request)
}

// GetRevocation says how far the revoke of an epoch has come.
func (c *Client) GetRevocation(ctx context.Context, epoch *apiv1.RootEpoch) (*apiv1.Revocation, error) {
	return c.reader(epoch.GetRoot()).GetRevocation(ctx, epoch)
}

// GetCertificate returns a revoked epoch's certificate, final or provisional. Package certificate verifies it.
func (c *Client) GetCertificate(ctx context.Context, epoch *apiv1.RootEpoch) (*apiv1.GetCertificateResponse, error) {
	return c.reader(epoch.GetRoot()).GetCertificate(ctx, epoch)
}

// GetCertificateRevision returns a certificate that a later one may follow. Revision 0 has no amendments.
func (c *Client) GetCertificateRevision(
	ctx context.Context, request *apiv1.GetCertificateRevisionRequest,
) (*apiv1.GetCertificateResponse, error) {
	return c.reader(request.GetRoot()).GetCertificateRevision(ctx, request)
}

// IndexTime is how much longer than other calls SignIndex and GetBundle may take.
func IndexTime(request *apiv1.SignIndexRequest) time.Duration {
	// An incident or a period may have as many epochs as a list.
	return time.Duration(cmp.Or(len(request.GetRoots()), limits.RootsPerRevoke)) * IndexTimePerRoot
}

// SignIndex returns the signed list of final certificates that an evidence bundle needs.
func (c *Client) SignIndex(ctx context.Context, request *apiv1.SignIndexRequest) (*apiv1.SignIndexResponse, error) {
	return c.SignIndexWith(ctx, request, Options{})
}

// SignIndexWith is SignIndex for a caller that can wait long for one attempt, and not as long for a shard that is down.
func (c *Client) SignIndexWith(
	ctx context.Context, request *apiv1.SignIndexRequest, options Options,
) (*apiv1.SignIndexResponse, error) {
	u := c.toShardOf("")
	u.reads, u.wait, u.options = true, IndexTime(request), options
	return apiv1.NewAuthorityClient(u).SignIndex(ctx, request)
}

// GetRoot describes an epoch.
func (c *Client) GetRoot(ctx context.Context, epoch *apiv1.RootEpoch) (*apiv1.Root, error) {
	return c.reader(epoch.GetRoot()).GetRoot(ctx, epoch)
}

// ListCarriers returns an epoch's manifest.
func (c *Client) ListCarriers(ctx context.Context, epoch *apiv1.RootEpoch) (*apiv1.ListCarriersResponse, error) {
	return c.reader(epoch.GetRoot()).ListCarriers(ctx, epoch)
}

// ListAcceptances returns one page of an epoch's ledger. Its receipts share the page's
// memory, about 3 MiB at most: to keep a few out of many, copy them and their strings.
func (c *Client) ListAcceptances(
	ctx context.Context, request *apiv1.ListAcceptancesRequest,
) (*apiv1.ListAcceptancesResponse, error) {
	return c.reader(request.GetRoot()).ListAcceptances(ctx, request)
}

// Acceptances yields an epoch's whole ledger, and reads one page ahead. An error is the
// last thing that it yields, also after the rows of a ledger that a restore has left incomplete.
// Receipts share memory, as those of ListAcceptances do.
func (c *Client) Acceptances(ctx context.Context, epoch *apiv1.RootEpoch) iter.Seq2[*apiv1.Receipt, error] {
	return func(yield func(*apiv1.Receipt, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var page *apiv1.ListAcceptancesResponse
		read := make(chan error, 1)
		ask := func(pageToken string) {
			var err error
			page, err = c.ListAcceptances(ctx, &apiv1.ListAcceptancesRequest{
				Root: epoch.GetRoot(), Epoch: epoch.GetEpoch(), PageToken: pageToken,
			})
			read <- err
		}
		ask("")
		var missing []string
		pages(func(string) ([]*apiv1.Receipt, string, error) {
			if len(missing) > 0 {
				return nil, "", reason.NotFound.Errorf("a restore has lost rows: %s", strings.Join(missing, "; "))
			}
			err := <-read
			rows, next := page.GetAcceptances(), page.GetNextPageToken()
			if next != "" {
				go ask(next)
			} else if missing = page.GetMissingRows(); len(missing) > 0 {
				next = "the error"
			}
			return rows, next, err
		})(yield)
	}
}

// ListRoots returns one page of the roots that match.
func (c *Client) ListRoots(ctx context.Context, request *apiv1.ListRootsRequest) (*apiv1.ListRootsResponse, error) {
	return c.reader("").ListRoots(ctx, request)
}

// Roots yields every root that matches, from the first page on. An error is the last thing that it yields.
func (c *Client) Roots(ctx context.Context, filter *apiv1.ListRootsRequest) iter.Seq2[*apiv1.Root, error] {
	return pages(func(pageToken string) ([]*apiv1.Root, string, error) {
		request := clone(filter)
		request.PageToken = pageToken
		page, err := c.ListRoots(ctx, request)
		return page.GetRoots(), page.GetNextPageToken(), err
	})
}

// ListPermits returns one page of open permits, from the authority. A service lists its own with Sink.
func (c *Client) ListPermits(
	ctx context.Context, request *apiv1.ListPermitsRequest,
) (*apiv1.ListPermitsResponse, error) {
	return c.reader(request.GetRoot()).ListPermits(ctx, request)
}

// Permits yields every open permit that matches. If a partition did not answer,
// an UNAVAILABLE that names it follows the permits of the others.
func (c *Client) Permits(ctx context.Context, filter *apiv1.ListPermitsRequest) iter.Seq2[*apiv1.Permit, error] {
	var unreachable []string
	return pages(func(pageToken string) ([]*apiv1.Permit, string, error) {
		request := clone(filter)
		request.PageToken = pageToken
		if pageToken == "" {
			unreachable = nil
		}
		page, err := c.ListPermits(ctx, request)
		unreachable = append(unreachable, page.GetUnreachable()...)
		if err == nil && page.NextPageToken == "" && len(unreachable) > 0 {
			err = reason.Unavailable.Errorf("the list lacks the permits of %s, which did not answer; try again",
				strings.Join(unreachable, ", "))
		}
		return page.GetPermits(), page.GetNextPageToken(), err
	})
}
