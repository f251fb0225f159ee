package client_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// The root "held" has a permit open, which is settled only once all other roots are certified and the leader is paused.
func TestOneCallCertifiesEachRootWithoutWaitingForTheSlowest(t *testing.T) {
	t.Parallel()
	const others = 40
	f := startFleet(t, local.Spec{Shards: 1, Services: []local.Service{{Name: "custom", External: true}}}, "tickets")
	sink := f.Sink("custom", client.Options{})
	admitted := must.Get(sink.Admit(f.ctx, &apiv1.AdmitRequest{
		Token: localtest.Carrier(t, f.Client, "held", "custom"), Key: "k", Holder: "h", PayloadDigest: make([]byte, 32),
	}))
	epochs := []*apiv1.RootEpoch{{Root: "held", Epoch: 1}}
	for i := range others {
		epochs = append(epochs, &apiv1.RootEpoch{Root: fmt.Sprint("other", i), Epoch: 1})
		localtest.Carrier(t, f.Client, epochs[i+1].Root, "tickets")
	}

	for want, request := range map[reason.Reason]*apiv1.RevokeRequest{
		reason.Invalid:  {Roots: epochs, DryRun: true},
		reason.NotFound: {Roots: []*apiv1.RootEpoch{run, {Root: "nobody", Epoch: 1}}},
		reason.Pending:  {Roots: epochs[:1], WaitMs: new(uint32(20))},
	} {
		err := f.RevokeAndCertify(f.ctx, request, func(e *apiv1.RevokeEvent) error { return fmt.Errorf("%v came", e) })
		// A crowded machine may make a node seem silent.
		if !errors.Is(err, want) && !errors.Is(err, reason.OutcomeUnknown) {
			t.Errorf("got %v, want %s", err, want)
		}
	}

	leader, acknowledged, envelopes := f.shardLeader(t), map[string]bool{}, map[string]string{}
	request := &apiv1.RevokeRequest{Roots: epochs, WaitMs: new(uint32(100_000))}
	must.Get(0, f.RevokeAndCertify(f.ctx, request, func(e *apiv1.RevokeEvent) error {
		for _, state := range e.Revocations {
			if acknowledged[state.Root] || !state.Acknowledged || state.Root == "held" && len(envelopes) < others {
				t.Errorf("%v came twice, or too soon", state)
			}
			acknowledged[state.Root] = true
		}
		c := e.Certificate
		if c == nil {
			return nil
		}
		if !acknowledged[c.Root] || envelopes[c.Root] != "" {
			t.Errorf("the certificate of %s came twice, or before its acknowledgement", c.Root)
		}
		if envelopes[c.Root] = string(c.Envelope); len(envelopes) != others {
			return nil
		}
		must.Get(0, f.cluster.Pause(leader))
		_, err := sink.Settle(f.ctx, &apiv1.SettleRequest{Permit: admitted.Permit, Outcome: "committed"})
		return err
	}))
	for _, e := range epochs {
		if want := must.Get(f.GetCertificate(f.ctx, e)); envelopes[e.Root] != want.Envelope || !want.Final {
			t.Fatalf("the certificate of %s is %.100q, not %.100q", e.Root, envelopes[e.Root], want.Envelope)
		}
	}

	certificates := 0
	byName := &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{{Root: run.Root}, {Root: "held"}}, WaitMs: request.WaitMs}
	err := f.RevokeAndCertify(f.ctx, byName, func(e *apiv1.RevokeEvent) error {
		if e.Certificate != nil {
			certificates++
		}
		return nil
	})
	if err != nil || certificates != 2 || byName.RequestId == "" {
		t.Errorf("got %d certificates and %v for %v", certificates, err, byName)
	}
	full := errors.New("the disk is full")
	err = f.RevokeAndCertify(f.ctx, request, func(*apiv1.RevokeEvent) error { return full })
	if !errors.Is(err, full) {
		t.Errorf("got %v", err)
	}
}

// heldFleet has the root "held", whose permit is open, beside run. It returns the permit, and a revoke of both.
func heldFleet(t *testing.T) (*fleet, string, *apiv1.RevokeRequest) {
	t.Helper()
	f := startFleet(t, local.Spec{
		Shards: 1, Colocate: true, Services: []local.Service{{Name: "custom", External: true}},
	}, "tickets")
	admitted := must.Get(f.Sink("custom", client.Options{}).Admit(f.ctx, &apiv1.AdmitRequest{
		Token: localtest.Carrier(t, f.Client, "held", "custom"), Key: "k", Holder: "h", PayloadDigest: make([]byte, 32),
	}))
	roots := []*apiv1.RootEpoch{{Root: "held", Epoch: 1}, run}
	return f, admitted.Permit, &apiv1.RevokeRequest{Roots: roots, WaitMs: new(uint32(100_000))}
}

func TestAStreamedRevokeIsPendingAndThenForced(t *testing.T) {
	t.Parallel()
	f, permit, request := heldFleet(t)
	localtest.Eventually(t, func() error {
		short := &apiv1.RevokeRequest{Roots: request.Roots, WaitMs: new(uint32(100))}
		err := f.RevokeAndCertify(f.ctx, short, func(e *apiv1.RevokeEvent) error {
			if e.Certificate.GetRoot() == "held" || slices.ContainsFunc(e.Revocations, isHeld) {
				t.Errorf("%v came while the permit is open", e)
			}
			return nil
		})
		states := reason.ToProto(err).GetRevocations()
		if !errors.Is(err, reason.Pending) || len(states) != 2 {
			t.Fatalf("got %v, with %v", err, states)
		}
		if states[0].OpenPermits != 1 || !states[1].Acknowledged {
			return fmt.Errorf("the states are %v", states)
		}
		return nil
	})

	events, trust := map[string][]string{}, must.Get(certificate.ReadTrust(f.cluster.File.TrustFile))
	err := f.RevokeAndCertify(f.ctx, request, func(e *apiv1.RevokeEvent) (err error) {
		for _, state := range e.Revocations {
			events[state.Root] = append(events[state.Root], state.State)
		}
		if c := e.Certificate; c != nil {
			verified := must.Get(certificate.Verify(c.Envelope, trust))
			events[c.Root] = append(events[c.Root], fmt.Sprint(verified.Verdict, " ", verified.Final))
		}
		if e.Certificate.GetRoot() == run.Root {
			_, err = f.AbandonPermits(f.ctx, &apiv1.AbandonPermitsRequest{Permits: []string{permit}, Note: "lost"})
		}
		return err
	})
	want := map[string][]string{"held": {"forced", "indeterminate true"}, run.Root: {"acknowledged", "quiescent true"}}
	if !errors.Is(err, reason.Forced) || !maps.EqualFunc(events, want, slices.Equal) {
		t.Errorf("got %v after %v", err, events)
	}
}

func isHeld(state *apiv1.Revocation) bool { return state.Root == "held" }

// The roots are cut, so the error must not be one that says that nothing has changed.
func TestAStreamWhoseKeyIsRevokedEndsAndDoesNotDenyItsCut(t *testing.T) {
	t.Parallel()
	f, permit, request := heldFleet(t)
	admin, file := f.Cluster(client.Options{}), *f.cluster.File
	key := &apiv1.CreateKeyRequest{Name: "on-call", Roles: []string{"revoker"}}
	file.OperatorKey = must.Get(admin.CreateKey(f.ctx, key)).Secret
	revoked := false
	err := localtest.Connect(t, &file).RevokeAndCertify(f.ctx, request, func(e *apiv1.RevokeEvent) error {
		if revoked {
			t.Errorf("%.100v came after the key was revoked", e)
		}
		if e.Certificate == nil {
			return nil
		}
		localtest.Eventually(t, func() error {
			change, err := admin.RevokeKey(f.ctx, &apiv1.RevokeKeyRequest{Name: key.Name})
			if len(change.GetUnconfirmed()) > 0 {
				return fmt.Errorf("%v may not know yet", change.Unconfirmed)
			}
			return err
		})
		revoked = true
		_, err := f.AbandonPermits(f.ctx, &apiv1.AbandonPermitsRequest{Permits: []string{permit}, Note: "lost"})
		return err
	})
	// On a crowded machine the stream may break first, and the client then knows that the revoke is pending.
	if !errors.Is(err, reason.OutcomeUnknown) && !errors.Is(err, reason.Pending) ||
		!strings.Contains(err.Error(), "was revoked") {
		t.Errorf("got %v", err)
	}
}

// A node keeps back some of the caller's time for its answer, which a crowded machine may still miss.
func TestARevokeWhoseDeadlineComesBeforeItsWaitIsPending(t *testing.T) {
	t.Parallel()
	f, _, request := heldFleet(t)
	localtest.Eventually(t, func() error {
		ctx, cancel := context.WithTimeout(f.ctx, 300*time.Millisecond)
		defer cancel()
		if _, err := f.Revoke(ctx, request); !errors.Is(err, reason.Pending) {
			return fmt.Errorf("got %w", err)
		}
		return nil
	})
}
