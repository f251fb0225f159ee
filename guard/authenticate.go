package guard

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// Authenticate checks that the cluster issued the token for this service, and records nothing. Call it before
// spending much memory or disk on a caller. It grants no authority: a revoked token passes, and only Do refuses it.
func (g *Guard) Authenticate(ctx context.Context, token string) error {
	// A sink verifies the token first, and then refuses an admission that has no digest.
	_, err := g.sink.Admit(ctx, &apiv1.AdmitRequest{Token: token, Key: "authenticate"})
	switch reason.Of(err) {
	case reason.Invalid:
		return nil
	case reason.OutcomeUnknown, "":
		return reason.Unavailable.Errorf("the sink did not say whether the token is valid; try again")
	}
	return err
}
