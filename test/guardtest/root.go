// Package guardtest is the operator's side of a test that revokes a root while its effects are under way.
package guardtest

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

// Root is a live root with one carrier.
type Root struct {
	Name string
	// Token is the carrier's.
	Token string

	t        testing.TB
	cluster  *local.Cluster
	operator *client.Client
	// carrier is the id of the carrier that a branch stops, and stop the id of that stop once it is made.
	carrier, stop string
}

// NewRoot creates a root that reaches the service.
func NewRoot(t testing.TB, cluster *local.Cluster, name, service string) *Root {
	t.Helper()
	operator := localtest.Connect(t, cluster.File)
	return &Root{
		Name: name, Token: localtest.Carrier(t, operator, name, service), t: t, cluster: cluster, operator: operator,
	}
}

// Child returns the token of a new carrier below the first, which reaches the service with the calls that allow names.
func (r *Root) Child(name, service string, allow ...string) string {
	r.t.Helper()
	spawned, err := r.operator.Spawn(r.t.Context(), &apiv1.SpawnRequest{
		Token:    r.Token,
		Carriers: []*apiv1.CarrierSpec{{Name: name, Kind: "task", Services: []string{service}, Allow: allow}},
	})
	if err != nil {
		r.t.Fatal(err)
	}
	return spawned.Carriers[0].Token
}

// Branch returns a new child as a Root whose revoke stops only that child, and whose certificate is the stop's.
func (r *Root) Branch(name, service string) *Root {
	r.t.Helper()
	branch := *r
	branch.Token = r.Child(name, service)
	branch.carrier = must.Get(token.Parse(branch.Token)).Carrier.String()
	return &branch
}

func (r *Root) epoch() *apiv1.RootEpoch {
	return &apiv1.RootEpoch{Root: cmp.Or(r.stop, r.Name), Epoch: 1}
}

func (r *Root) revokeOnce() error {
	wait := new(uint32(300))
	if r.carrier == "" {
		_, err := r.operator.Revoke(r.t.Context(),
			&apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{r.epoch()}, Reason: "test", WaitMs: wait})
		return err
	}
	reply, err := r.operator.RevokeCarrier(r.t.Context(),
		&apiv1.RevokeCarrierRequest{Carrier: r.carrier, Reason: "test", WaitMs: wait})
	if err == nil {
		r.stop = reply.Revocations[0].Root
	}
	return err
}

// revokeUntil revokes until the answer has the reason, which is "" for an acknowledgement.
// Another final answer fails the test.
func (r *Root) revokeUntil(want reason.Reason, also func(*reason.Error) bool) {
	r.t.Helper()
	localtest.Eventually(r.t, func() error {
		err := r.revokeOnce()
		detail, _ := errors.AsType[*reason.Error](err)
		switch got := reason.Of(err); {
		case got == want && also(detail):
			return nil
		case got == "" || got == reason.Forced:
			r.t.Fatalf("the revoke of %s ended with %v, want %q", r.Name, err, want)
		}
		return err
	})
}

func always(*reason.Error) bool { return true }

// Revoke returns once the revoke is acknowledged.
func (r *Root) Revoke() {
	r.t.Helper()
	r.revokeUntil("", always)
}

// RevokeAndBeHeldUp returns once the revoke is fenced and waits for a permit.
func (r *Root) RevokeAndBeHeldUp() {
	r.t.Helper()
	r.revokeUntil(reason.Pending, func(e *reason.Error) bool {
		return len(e.Revocations) == 1 && len(e.Revocations[0].WaitingOn) > 0 &&
			e.Revocations[0].WaitingOn[0].Step == "permit"
	})
}

// Suspend makes one call, which waits that long.
func (r *Root) Suspend(wait time.Duration) error {
	_, err := r.operator.Suspend(r.t.Context(), &apiv1.SuspendRequest{
		Roots: []*apiv1.RootEpoch{r.epoch()}, Reason: "test", WaitMs: new(uint32(wait.Milliseconds())),
	})
	return err
}

// Resume returns once the root's tokens work again.
func (r *Root) Resume() {
	r.t.Helper()
	_, err := r.operator.Resume(r.t.Context(), &apiv1.ResumeRequest{Roots: []*apiv1.RootEpoch{r.epoch()}})
	if err != nil {
		r.t.Fatal(err)
	}
}

// OpenPermits returns the root's permits that are not settled.
func (r *Root) OpenPermits() (permits []string) {
	r.t.Helper()
	localtest.Eventually(r.t, func() error {
		page, err := r.operator.ListPermits(r.t.Context(), &apiv1.ListPermitsRequest{Root: r.Name})
		if len(page.GetUnreachable()) > 0 {
			return fmt.Errorf("%v did not answer", page.Unreachable)
		}
		permits = nil
		for _, permit := range page.GetPermits() {
			permits = append(permits, permit.Permit)
		}
		return err
	})
	return permits
}

// Force checks that the revoke waits for a permit, abandons the root's permits, and checks that the
// certificate says so.
func (r *Root) Force() {
	r.t.Helper()
	r.RevokeAndBeHeldUp()
	_, err := r.operator.AbandonPermits(r.t.Context(), &apiv1.AbandonPermitsRequest{
		Permits: r.OpenPermits(), Note: "test",
	})
	if err != nil {
		r.t.Fatal(err)
	}
	r.revokeUntil(reason.Forced, always)
	if carrier := r.certified(); carrier.Bucket != "indeterminate" {
		r.t.Errorf("a carrier with an abandoned permit is %s", carrier.Bucket)
	}
}

// CheckCertified checks that the certificate settles the carrier with so many effects.
func (r *Root) CheckCertified(effects int) {
	r.t.Helper()
	if carrier := r.certified(); carrier.Bucket == "indeterminate" || int(carrier.Accepted) != effects {
		r.t.Errorf("the carrier of %s is %s with %d effects, want it settled with %d",
			r.Name, carrier.Bucket, carrier.Accepted, effects)
	}
}

// CheckIndeterminate checks that the certificate leaves the carrier indeterminate, with so many of each outcome.
func (r *Root) CheckIndeterminate(effects, unknown int) {
	r.t.Helper()
	if c := r.certified(); c.Bucket != "indeterminate" || int(c.Accepted) != effects || int(c.Unknown) != unknown {
		r.t.Errorf("the carrier of %s is %s with %d effects and %d unknown, want it indeterminate with %d and %d",
			r.Name, c.Bucket, c.Accepted, c.Unknown, effects, unknown)
	}
}

func (r *Root) certified() certificate.Carrier {
	r.t.Helper()
	issued, issueErr := r.operator.GetCertificate(r.t.Context(), r.epoch())
	trust, trustErr := certificate.ReadTrust(r.cluster.File.TrustFile)
	if err := errors.Join(issueErr, trustErr); err != nil {
		r.t.Fatal(err)
	}
	verified, err := certificate.Verify([]byte(issued.Envelope), trust)
	if err != nil || !verified.Final {
		r.t.Fatalf("the certificate of %s is not valid and final: %v", r.Name, err)
	}
	return verified.Carriers[0]
}
