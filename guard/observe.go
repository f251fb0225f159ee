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
// if you ask for each request, after it has arrived, and send it within a second of asking.
// The sink counts the request, unless you are asking again.
func (g *Guard) PassUnfenced(ctx context.Context, again bool) (bool, error) {
	answer, err := g.askUnfenced(ctx, &apiv1.PassUnfencedRequest{Again: again})
	return answer.GetPass(), err
}

// PassUnfencedCall is PassUnfenced for a request that is named as in Effect.Call. The error is FORBIDDEN if the service
// does not allow that call. limited says that it allows only some.
func (g *Guard) PassUnfencedCall(ctx context.Context, call string) (pass, limited bool, err error) {
	answer, err := g.AskToPass(ctx, call)
	return answer.GetPass(), answer.GetLimited(), err
}

// AskToPass is PassUnfencedCall with the sink's whole answer. A nil answer is a no.
func (g *Guard) AskToPass(ctx context.Context, call string) (*apiv1.PassUnfencedResponse, error) {
	answer, err := g.askUnfenced(ctx, &apiv1.PassUnfencedRequest{Call: call})
	if answer.GetLimited() && !answer.GetPass() {
		err = reason.Forbidden.Errorf("the service does not allow %.200q, with a token or without; "+
			"its owner can add it with `rootfence service set --allow`", call)
	}
	return answer, err
}

func (g *Guard) askUnfenced(ctx context.Context, r *apiv1.PassUnfencedRequest) (*apiv1.PassUnfencedResponse, error) {
	sink, ok := g.sink.(ObservingSink)
	if !ok {
		return &apiv1.PassUnfencedResponse{}, nil
	}
	answer, err := sink.PassUnfenced(ctx, r)
	if r := reason.Of(err); r == reason.Suspended {
		return nil, err
	} else if r.Temporary() || r.Uncertain() {
		return nil, reason.Unavailable.Errorf("the request has no token, and the sink did not say whether such " +
			"requests pass; send the carrier's token, or try again")
	}
	// Any other error is a no.
	return answer, nil
}
