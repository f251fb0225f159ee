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

// holdOne acknowledges "quick" at once, and "held" when released is closed.
func holdOne(released <-chan struct{}, note func(wait time.Duration)) func(*fakeNode) {
	return func(n *fakeNode) {
		n.onRevoke = func(ctx context.Context, r *apiv1.RevokeRequest) error {
			wait := time.Duration(r.GetWaitMs()) * time.Millisecond
			note(wait)
			select {
			case <-released:
				return nil
			case <-ctx.Done():
			case <-time.After(wait):
			}
			pending := reason.Pending.Errorf("a permit is open")
			pending.Revocations = []*apiv1.Revocation{
				{Root: "held", Epoch: 1}, {Root: "quick", Epoch: 1, Acknowledged: true},
			}
			return pending
		}
	}
}

func revokeOfTwo(wait time.Duration) *apiv1.RevokeRequest {
	return &apiv1.RevokeRequest{
		Roots: []*apiv1.RootEpoch{{Root: "held"}, {Root: "quick"}}, WaitMs: new(uint32(wait.Milliseconds())),
	}
}

func TestABrokenStreamDoesNotBeginTheWaitAgain(t *testing.T) {
	t.Parallel()
	const wait = 2 * time.Second
	_, c := newFakeCluster(t, holdOne(nil, func(again time.Duration) {
		if again == 0 || again > wait-revokeSilence {
			t.Errorf("a later call waits for %v", again)
		}
	}))
	request, began := revokeOfTwo(wait), time.Now()
	err := c.RevokeAndCertify(t.Context(), request, func(*apiv1.RevokeEvent) error { return nil })
	took := time.Since(began)
	if reason.Of(err) != reason.Pending || took < wait-time.Millisecond || *request.WaitMs != 2000 {
		t.Errorf("got %v after %v, and the request is now %v", err, took, request)
	}
}

func TestAfterABrokenStreamNoEpochWaitsForTheSlowest(t *testing.T) {
	t.Parallel()
	certified := make(chan struct{})
	_, c := newFakeCluster(t, holdOne(certified, func(time.Duration) {}))
	err := c.RevokeAndCertify(t.Context(), revokeOfTwo(30*time.Second), func(e *apiv1.RevokeEvent) error {
		if e.Certificate != nil {
			close(certified)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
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
