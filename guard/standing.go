package guard

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// CarrierSink is a Sink that can ask the authority about a carrier. The client's is.
type CarrierSink interface {
	CheckCarrier(context.Context, *apiv1.CheckCarrierRequest) (*apiv1.CheckCarrierResponse, error)
}

// Standing is for mcpguard. It returns what the authority knows of a token's carrier, which grants no authority.
// It returns nil and no error if the sink, or a node of release 0.6.0, has no way to tell.
func (g *Guard) Standing(ctx context.Context, token string) (*apiv1.CarrierStanding, error) {
	sink, ok := g.sink.(CarrierSink)
	if !ok {
		return nil, nil
	}
	answer, err := sink.CheckCarrier(ctx, &apiv1.CheckCarrierRequest{Token: token})
	if why := reason.Of(err); why == reason.Invalid || why == reason.NotFound {
		return nil, nil
	}
	return answer.GetStanding(), err
}
