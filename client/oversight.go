package client

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
)

// GetActivity says what the carriers of an epoch have done and are doing, until its revoke is final.
// Look at Unreachable: what was done at those partitions is missing.
func (c *Client) GetActivity(ctx context.Context, request *apiv1.GetActivityRequest) (*apiv1.Activity, error) {
	return c.reader(request.GetRoot()).GetActivity(ctx, request)
}

// GetTop lists the busiest services, roots and carriers of the last minute. Its numbers are approximate.
func (c *Client) GetTop(ctx context.Context, request *apiv1.GetTopRequest) (*apiv1.Top, error) {
	return c.reader("").GetTop(ctx, request)
}

// GetStopReport says what has stopped under the epochs, and what still acts and why.
func (c *Client) GetStopReport(ctx context.Context, request *apiv1.GetStopReportRequest) (*apiv1.StopReport, error) {
	return c.reader(firstRoot(request.GetRoots())).GetStopReport(ctx, request)
}

// ListIncidents returns past and pending revokes, newest first.
func (c *Client) ListIncidents(
	ctx context.Context, request *apiv1.ListIncidentsRequest,
) (*apiv1.ListIncidentsResponse, error) {
	return c.reader("").ListIncidents(ctx, request)
}

// GetIncident returns one of those, with its epochs.
func (c *Client) GetIncident(
	ctx context.Context, request *apiv1.GetIncidentRequest,
) (*apiv1.GetIncidentResponse, error) {
	return c.reader("").GetIncident(ctx, request)
}

// GetBundle returns the evidence bundle of final epochs, if it is small. Package certificate verifies it.
func (c *Client) GetBundle(ctx context.Context, request *apiv1.SignIndexRequest) (*apiv1.GetBundleResponse, error) {
	u := c.toShardOf("")
	u.reads, u.wait = true, IndexTime(request)
	return apiv1.NewAuthorityClient(u).GetBundle(ctx, request)
}
