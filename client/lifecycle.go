package client

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/token"
)

// Renew puts off the expiry of a root that was created with a TtlMs. REVOKED means that it came too late.
func (c *Client) Renew(ctx context.Context, request *apiv1.RenewRequest) (*apiv1.RenewResponse, error) {
	if request = clone(request); request.Sender == "" {
		request.Sender, request.Sequence = c.renewals.next()
	}
	return c.writer(request.Root).Renew(ctx, request)
}

// Finish revokes the root whose own token it is given, and needs no key. Its errors are those of Revoke.
func (c *Client) Finish(ctx context.Context, request *apiv1.FinishRequest) (*apiv1.RevokeResponse, error) {
	own, err := token.Parse(request.GetToken())
	if err != nil {
		return nil, err
	}
	return c.waiter(own.Carrier.Birth.Name(), request.GetWaitMs()).Finish(ctx, request)
}

// waiter is writer for a call that the authority may hold for that long.
func (c *Client) waiter(root string, waitMs uint32) apiv1.AuthorityClient {
	u := c.toShardOf(root)
	u.wait = time.Duration(waitMs) * time.Millisecond
	return apiv1.NewAuthorityClient(u)
}

// Suspend succeeds once nothing can commit under the roots until they are resumed. After PENDING the suspension
// goes on, and passing the same request again waits for it. Suspend sets a RequestId in a request that has none,
// so suspending the roots again after a resume takes a new request.
func (c *Client) Suspend(ctx context.Context, request *apiv1.SuspendRequest) (*apiv1.SuspendResponse, error) {
	if request != nil && request.RequestId == "" {
		request.RequestId = c.idBeside(firstRoot(request.Roots), revocation.SuspendPin)
	}
	return c.waiter(firstRoot(request.GetRoots()), request.GetWaitMs()).Suspend(ctx, request)
}

// idBeside draws a request id whose pin the root's own shard keeps, so that no other shard's fault holds up the call.
func (c *Client) idBeside(root string, pin func(id string) string) string {
	for r := c.routes.Load(); ; {
		if id := rand.Text(); r.Shard(ident.SlotOf(pin(id))) == r.Shard(ident.SlotOf(root)) {
			return id
		}
	}
}

// Resume succeeds once the roots' tokens work again. It sets a RequestId in a request that has neither that nor a
// suspension's number, so passing the same request again never ends a later suspension.
func (c *Client) Resume(ctx context.Context, request *apiv1.ResumeRequest) (*apiv1.ResumeResponse, error) {
	if request != nil && request.RequestId == "" && request.Suspension == 0 {
		request.RequestId = c.idBeside(firstRoot(request.Roots), revocation.ResumePin)
	}
	return c.waiter(firstRoot(request.GetRoots()), request.GetWaitMs()).Resume(ctx, request)
}

func firstRoot(roots []*apiv1.RootEpoch) string {
	if len(roots) == 0 {
		return ""
	}
	return roots[0].GetRoot()
}

// Unblock lifts the block that a Revoke set on exactly these labels. It sets a RequestId in a request that has none.
func (c *Client) Unblock(ctx context.Context, request *apiv1.UnblockRequest) (*apiv1.UnblockResponse, error) {
	if request != nil && request.RequestId == "" {
		request.RequestId = rand.Text()
	}
	return c.writer("").Unblock(ctx, request)
}

// ListBlocks returns the blocks that stand, newest first.
func (c *Client) ListBlocks(ctx context.Context, request *apiv1.ListBlocksRequest) (*apiv1.ListBlocksResponse, error) {
	return c.reader("").ListBlocks(ctx, request)
}
