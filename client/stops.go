package client

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/token"
)

// RevokeCarrier stops a carrier and its descendants, and leaves the rest of its root running. Its errors are those
// of Revoke, and the same request always means the same stops. Each has an id in Revocation.Root, which
// GetCertificate takes.
func (c *Client) RevokeCarrier(
	ctx context.Context, request *apiv1.RevokeCarrierRequest,
) (*apiv1.RevokeResponse, error) {
	birth := ""
	if carrier, err := ident.ParseCarrier(request.GetCarrier()); err == nil {
		birth = carrier.Birth.Name()
	}
	return c.waiter(birth, request.GetWaitMs()).RevokeCarrier(ctx, request)
}

// FinishCarrier records that the token's carrier has ended its work, and needs no key. Call it after the carrier's
// last effect and spawn, since a finished carrier may be sealed to make room in its root.
func (c *Client) FinishCarrier(
	ctx context.Context, request *apiv1.FinishCarrierRequest,
) (*apiv1.FinishCarrierResponse, error) {
	own, err := token.Parse(request.GetToken())
	if err != nil {
		return nil, err
	}
	return c.writer(own.Carrier.Birth.Name()).FinishCarrier(ctx, request)
}

// CheckCarrier says whether a token's carrier is known to have ended. It needs no key, and is no fence.
func (c *Client) CheckCarrier(
	ctx context.Context, request *apiv1.CheckCarrierRequest,
) (*apiv1.CheckCarrierResponse, error) {
	return c.reader("").CheckCarrier(ctx, request)
}

// CheckCarrier is the client's, for a token that may have only this service.
func (s *Sink) CheckCarrier(ctx context.Context, r *apiv1.CheckCarrierRequest) (*apiv1.CheckCarrierResponse, error) {
	_, narrowed, err := narrow(r.GetToken(), s.service)
	if err != nil {
		return nil, err
	}
	return s.client.CheckCarrier(ctx, &apiv1.CheckCarrierRequest{Token: narrowed, Service: s.service})
}
