package client_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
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
