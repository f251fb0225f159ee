package guard

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// ObservingSink is a Sink that knows whether its service is in observe mode. The client's and a node's own are.
type ObservingSink interface {
	PassUnfenced(context.Context, *apiv1.PassUnfencedRequest) (*apiv1.PassUnfencedResponse, error)
}

// PassUnfenced reports whether a request without a token may go on, with no permit, because an operator has put
// the service in observe mode. Certificates then say that the service is not fully fenced, which holds only
// if you ask for each request, after it has arrived. The sink counts the request, unless you are asking again.
func (g *Guard) PassUnfenced(ctx context.Context, again bool) (bool, error) {
	sink, ok := g.sink.(ObservingSink)
	if !ok {
		return false, nil
	}
	answer, err := sink.PassUnfenced(ctx, &apiv1.PassUnfencedRequest{Again: again})
	if r := reason.Of(err); r.Temporary() || r.Uncertain() {
		return false, reason.Unavailable.Errorf("the request has no token, and the sink did not say whether such " +
			"requests pass; send the carrier's token, or try again")
	}
	// Any other error is a no.
	return answer.GetPass(), nil
}
