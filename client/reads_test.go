package client

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

func TestOnlyAChangeIsUncertainAfterALostAnswer(t *testing.T) {
	var attempts atomic.Int64
	loseOneAndRefuse := func() error {
		if attempts.Add(1)%2 == 1 {
			return reason.OutcomeUnknown.Errorf("the answer was lost")
		}
		return reason.Unauthenticated.Errorf("the key was revoked")
	}
	_, c := newFakeCluster(t, func(n *fakeNode) { n.onKeys = loseOneAndRefuse })
	cluster := c.Cluster(Options{Node: "n1"})
	if _, err := cluster.ListKeys(t.Context(), &apiv1.ListKeysRequest{}); reason.Of(err) != reason.Unauthenticated {
		t.Errorf("a read got %v", err)
	}
	if _, err := cluster.RevokeKey(t.Context(), &apiv1.RevokeKeyRequest{}); reason.Of(err) != reason.OutcomeUnknown {
		t.Errorf("a change got %v", err)
	}
}

// CreateKey answers with the secret that it was sent.
func (n *fakeNode) CreateKey(_ context.Context, r *apiv1.CreateKeyRequest) (*apiv1.KeyChange, error) {
	return &apiv1.KeyChange{Secret: r.Secret}, nil
}

func TestAKeysSecretIsDrawnBeforeItsFirstAttempt(t *testing.T) {
	_, c := newFakeCluster(t, func(*fakeNode) {})
	request := &apiv1.CreateKeyRequest{Name: "ci"}
	made, err := c.Cluster(Options{}).CreateKey(t.Context(), request)
	if err != nil || made.Secret == "" || request.Secret != "" {
		t.Errorf("got %v and %v, and the caller's request is %v", made, err, request)
	}
}

func TestACallThatEndsInAnAttemptSaysWhyTheOneBeforeFailed(t *testing.T) {
	ctx, cancel := context.WithCancel(patient(t))
	defer cancel()
	var attempts atomic.Int64
	_, c := newFakeCluster(t, func(n *fakeNode) {
		n.onKeys = func() error {
			if attempts.Add(1) > 1 {
				cancel()
				<-t.Context().Done()
			}
			return reason.Unavailable.Errorf("the archive lacks it")
		}
	})
	_, err := c.Cluster(Options{Node: "n1"}).RevokeKey(ctx, &apiv1.RevokeKeyRequest{})
	if reason.Of(err) != reason.OutcomeUnknown || !strings.Contains(err.Error(), "the archive lacks it") {
		t.Errorf("got %v", err)
	}
}
