package client

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

func TestARebindsErrorListsWhatEveryAttemptHasRebound(t *testing.T) {
	carriers := []string{"run/1/1", "run/1/2"}
	for last, want := range map[reason.Reason]reason.Reason{
		reason.Forbidden: reason.Forbidden, reason.Suspended: reason.OutcomeUnknown,
	} {
		var attempts atomic.Int64
		_, c := newFakeCluster(t, func(n *fakeNode) {
			n.onRebind = func() error {
				if attempts.Add(1) == 1 {
					return &reason.Error{Reason: reason.Unavailable, Message: "one home is down", Rebound: carriers[:1]}
				}
				return last.Errorf("none this time")
			}
		})
		_, err := c.Rebind(t.Context(), &apiv1.RebindRequest{Carriers: carriers, ToRoot: "heir", ToEpoch: 1})
		if got := reason.ToProto(err).GetRebound(); reason.Of(err) != want || !slices.Equal(got, carriers[:1]) {
			t.Errorf("after %s it says %v, and lists %q", last, err, got)
		}
	}
}

func TestABatchsAnswersAreTrueOfEveryAttempt(t *testing.T) {
	for first, want := range map[reason.Reason]reason.Reason{
		reason.Unavailable: reason.Overloaded, reason.OutcomeUnknown: reason.OutcomeUnknown,
	} {
		var attempts atomic.Int64
		_, c := newFakeCluster(t, func(n *fakeNode) {
			n.onRebind = func() error {
				if attempts.Add(1) == 1 {
					return first.Errorf("the first attempt")
				}
				return nil
			}
		})
		reply, err := c.RebindBatch(t.Context(), &apiv1.RebindBatchRequest{})
		if err != nil {
			t.Fatal(err)
		}
		if got := reply.Answers; got[0].Error != nil || reason.Of(reason.FromProto(got[1].Error)) != want {
			t.Errorf("after %s it says %v", first, got)
		}
	}
}
