package guard

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// Authenticate checks that the cluster issued the token for this service, and records nothing. Call it before
// spending much memory or disk on a caller. It grants no authority: a revoked token passes, and only Do refuses it.
func (g *Guard) Authenticate(ctx context.Context, text string) error {
	parsed, err := token.Parse(text)
	if err != nil {
		return err
	}
	// A sink verifies the token first, and then refuses an admission that has no digest.
	request := &apiv1.AdmitRequest{Token: text, Key: "authenticate"}
	if parsed.Caveats != "" {
		request.Call = token.NoCall
	}
	_, err = g.sink.Admit(ctx, request)
	switch reason.Of(err) {
	case reason.Invalid:
		identifyCaller(ctx, parsed.Carrier)
		return nil
	case reason.OutcomeUnknown, "":
		return reason.Unavailable.Errorf("the sink did not say whether the token is valid; try again")
	}
	return err
}

// identifyCaller tells a server that shares out its connections whose this call's is. Its token must be valid.
func identifyCaller(ctx context.Context, carrier ident.Carrier) {
	if conn := connlimit.FromContext(ctx); conn.Anonymous() {
		conn.Identify(connlimit.Caller{Name: carrier.Birth.String()})
	}
}
