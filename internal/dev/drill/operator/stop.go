package operator

import (
	"context"
	"errors"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/reason"
)

// stop asks until the carrier's stop is acknowledged, and then fetches its certificate.
func (t *task) stop(ctx context.Context) {
	request := &apiv1.RevokeCarrierRequest{
		Carrier: t.Carrier, Reason: "drill stop", WaitMs: new(uint32(laterWait.Milliseconds())),
	}
	for ; ctx.Err() == nil; pause.For(ctx, betweenCalls) {
		call, cancel := context.WithTimeout(ctx, laterWait+answerTimeout)
		response, err := t.client.RevokeCarrier(call, request)
		cancel()
		switch {
		case errors.Is(err, reason.Pending) || err != nil && worthRepeating(err):
			continue
		case err != nil:
			t.tell(Refused, 0, err.Error())
		case response.Revocations[0].Stop == nil: // Its root was revoked first.
			t.tell(Acknowledged, 0, "")
		default:
			t.Roots = []string{response.Revocations[0].Root}
			t.tell(Acknowledged, 0, t.Roots[0])
			t.certify(ctx, []int{0})
		}
		return
	}
}
