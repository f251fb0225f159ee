package client

import (
	"context"
	"crypto/rand"

	"github.com/rootfence/rootfence/api/apiv1"
)

// SuspendServices succeeds once nothing can commit at the services, under any root, until they are resumed.
// After PENDING the suspension goes on, and passing the same request again waits for it. It sets a RequestId in a
// request that has none, so suspending the services again after a resume takes a new request.
func (c *Client) SuspendServices(
	ctx context.Context, request *apiv1.SuspendServicesRequest,
) (*apiv1.ServiceSuspensions, error) {
	if request != nil && request.RequestId == "" {
		request.RequestId = rand.Text()
	}
	return c.waiter("", request.GetWaitMs()).SuspendServices(ctx, request)
}

// ResumeServices succeeds once the services take effects again, and returns the suspensions of other services.
// It sets a RequestId in a request that has none, so passing the same request again never ends a later suspension.
func (c *Client) ResumeServices(
	ctx context.Context, request *apiv1.ResumeServicesRequest,
) (*apiv1.ServiceSuspensions, error) {
	if request != nil && request.RequestId == "" {
		request.RequestId = rand.Text()
	}
	return c.waiter("", request.GetWaitMs()).ResumeServices(ctx, request)
}

// ListServiceSuspensions returns those that stand, and how far each has come.
func (c *Client) ListServiceSuspensions(
	ctx context.Context, request *apiv1.ListServiceSuspensionsRequest,
) (*apiv1.ServiceSuspensions, error) {
	return c.reader("").ListServiceSuspensions(ctx, request)
}

// ConfirmEnded records a person's word that the calls of abandoned permits, or those of a lost cluster, can no longer
// land. They then force no suspension of their service.
func (c *Client) ConfirmEnded(
	ctx context.Context, request *apiv1.ConfirmEndedRequest,
) (*apiv1.ConfirmEndedResponse, error) {
	return c.writer("").ConfirmEnded(ctx, request)
}
