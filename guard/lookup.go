package guard

import (
	"cmp"
	"context"
	"crypto/rand"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/reason"
)

// LookUp returns the receipt that the effect's key has for good, or that of its open permit if that has an answer,
// whatever the payload was. It never acts. It returns nil if the key has none.
func (g *Guard) LookUp(ctx context.Context, effect Effect) (*apiv1.Receipt, error) {
	asked := &apiv1.AdmitRequest{
		Token: effect.Token, Key: effect.Key, Call: cmp.Or(effect.Call, effect.Operation),
		PayloadDigest: []byte(permitid.AnyPayload), Holder: rand.Text(),
	}
	found, err := g.sink.Admit(ctx, asked)
	if transient(err) {
		return nil, failed(reason.Unavailable, "the sink did not say what the key was used for", err)
	}
	return found.GetReceipt(), nil
}
