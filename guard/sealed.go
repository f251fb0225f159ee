package guard

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// OpeningSink is a Sink that opens sealed tokens. The client's and a node's own are.
type OpeningSink interface {
	OpenToken(context.Context, *apiv1.OpenTokenRequest) (*apiv1.OpenTokenResponse, error)
}

// OpenToken returns the token that token.Token.Seal has sealed for this service, such as a queued job's.
func (g *Guard) OpenToken(ctx context.Context, sealed string) (string, error) {
	sink, ok := g.sink.(OpeningSink)
	if !ok {
		return "", reason.Invalid.Errorf("this guard's sink cannot open a sealed token; make it a guard.OpeningSink")
	}
	opened, err := sink.OpenToken(ctx, &apiv1.OpenTokenRequest{Sealed: sealed})
	return opened.GetToken(), err
}
