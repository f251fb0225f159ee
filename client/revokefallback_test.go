package client

import (
	"context"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// RevokeAndCertify says nothing.
func (*fakeNode) RevokeAndCertify(_ *apiv1.RevokeRequest, s apiv1.Authority_RevokeAndCertifyServer) error {
	<-s.Context().Done()
	return s.Context().Err()
}

func TestABrokenStreamDoesNotBeginTheWaitAgain(t *testing.T) {
	const wait = time.Minute
	_, c := newFakeCluster(t, func(n *fakeNode) {
		n.onRevoke = func(_ context.Context, r *apiv1.RevokeRequest) error {
			if left := time.Duration(r.GetWaitMs()) * time.Millisecond; left == 0 || left > wait-revokeSilence {
				t.Errorf("the second call waits for %v", left)
			}
			return nil
		}
	})
	request := &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{{Root: "run"}}, WaitMs: new(uint32(wait.Milliseconds()))}
	err := c.RevokeAndCertify(t.Context(), request, func(*apiv1.RevokeEvent) error { return nil })
	if err != nil || int64(request.GetWaitMs()) != wait.Milliseconds() {
		t.Errorf("got %v, and the request is now %v", err, request)
	}
}

// The error of a very large revoke has only the epochs that are not acknowledged, and not all of their fields.
func TestAForcedRevokeThatMayHaveLeftOutEpochsIsPendingAfterABrokenStream(t *testing.T) {
	for revokedAt, want := range map[string]reason.Reason{"": reason.Pending, "2026-01-01T00:00:00Z": reason.Forced} {
		forced := reason.Forced.Errorf("a permit was abandoned")
		forced.Revocations = []*apiv1.Revocation{{Root: "run", Epoch: 1, Forced: true, RevokedAt: revokedAt}}
		_, c := newFakeCluster(t, func(n *fakeNode) {
			n.onRevoke = func(context.Context, *apiv1.RevokeRequest) error { return forced }
		})
		request := &apiv1.RevokeRequest{Labels: map[string]string{"team": "all"}}
		err := c.RevokeAndCertify(t.Context(), request, func(*apiv1.RevokeEvent) error { return nil })
		if reason.Of(err) != want {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func (*fakeNode) GetCertificate(context.Context, *apiv1.RootEpoch) (*apiv1.GetCertificateResponse, error) {
	return &apiv1.GetCertificateResponse{Final: true}, nil
}
