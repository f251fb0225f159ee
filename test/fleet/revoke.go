package fleet

import (
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/reason"
)

// First names a root's first epoch.
func First(root string) *apiv1.RootEpoch { return &apiv1.RootEpoch{Root: root, Epoch: 1} }

// Revocation returns the request that revokes the roots' first epochs.
func Revocation(roots ...string) *apiv1.RevokeRequest {
	request := &apiv1.RevokeRequest{Reason: "test"}
	for _, root := range roots {
		request.Roots = append(request.Roots, First(root))
	}
	return request
}

// Acknowledge revokes the roots, and waits for the acknowledgement.
func (f *Fleet) Acknowledge(roots ...string) {
	f.Helper()
	_, err := f.Client.RevokeAndWait(f.Ctx, Revocation(roots...))
	f.Must(err)
}

// Pending sends a revoke that waits briefly, and requires that it is cut and not acknowledged.
func (f *Fleet) Pending(request *apiv1.RevokeRequest) {
	f.Helper()
	request.WaitMs = new(uint32(300))
	_, err := f.Client.Revoke(f.Ctx, request)
	f.Want(err, reason.Pending)
}

// Envelope returns the root's certificate as it is served.
func (f *Fleet) Envelope(root string) string {
	f.Helper()
	reply, err := f.Client.GetCertificate(f.Ctx, First(root))
	f.Must(err)
	return reply.Envelope
}

// Certificate returns the root's certificate, verified.
func (f *Fleet) Certificate(root string) *certificate.Certificate {
	f.Helper()
	c, err := certificate.Verify([]byte(f.Envelope(root)), f.trust)
	f.Must(err)
	return c
}

// Certified requires that the root's certificate has the carrier in that bucket, with that many effects.
func (f *Fleet) Certified(
	root string, carrier *apiv1.SpawnedCarrier, bucket certificate.Bucket, accepted uint64,
) *certificate.Certificate {
	f.Helper()
	c := f.Certificate(root)
	at := slices.IndexFunc(c.Carriers, func(e certificate.Carrier) bool { return e.ID == carrier.Id })
	if at < 0 {
		f.Fatalf("%s is not in the certificate of %s", carrier.Id, root)
	}
	if got := c.Carriers[at]; got.Bucket != bucket || got.Accepted != accepted {
		f.Fatalf("in %s: got %+v, want %s with %d", root, got, bucket, accepted)
	}
	return c
}

// StopCarrier stops the carrier with this id, waits for the acknowledgement, and returns the id of its first stop.
func (f *Fleet) StopCarrier(id string) (stop string) {
	f.Helper()
	f.Until("the stop of "+id+" is acknowledged", func() bool {
		reply, err := f.Client.RevokeCarrier(f.Ctx, &apiv1.RevokeCarrierRequest{Carrier: id, Reason: "test"})
		if reason.Of(err) == reason.Pending || Passing(err) {
			return false
		}
		f.Must(err)
		stop = reply.Revocations[0].Root
		return true
	})
	return stop
}
