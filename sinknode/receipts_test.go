package sinknode_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/sinknode"
	"github.com/rootfence/rootfence/test/must"
)

// A node makes the first receipt of the usual effect by itself, and a replay's comes from the ledger.
func TestAnEmbeddedEffectsReceiptIsItsRowAndItsUpstreamMayKeepThePayload(t *testing.T) {
	results := map[string]guard.Result{
		"empty":   {},
		"whole":   {Body: []byte("answer"), ExternalRef: "order 7"},
		"private": {ExternalRef: "order 7 private: its address"},
		"secret":  {ExternalRef: "by rfk_" + strings.Repeat("0", 64)},
		"refused": {Status: 404, Body: []byte("no such thing")},
	}
	var kept sync.Map
	upstream := guard.Func(func(_ context.Context, a guard.Attempt, payload []byte) (guard.Result, error) {
		kept.Store(a.Key, payload)
		kind, _, _ := strings.Cut(a.Key, " ")
		return results[kind], nil
	})
	operator := localtest.Connect(t, runNodes(t, sinknode.Implementation{Upstream: upstream}))
	token := localtest.Carrier(t, operator, "r", "orders")
	commit := func(key string) *apiv1.CommitResponse {
		return must.Get(operator.Commit(t.Context(), "orders", &apiv1.CommitRequest{
			Token: token, Key: key, Payload: []byte("for " + key),
		}))
	}
	var callers sync.WaitGroup
	for kind := range results {
		callers.Go(func() {
			for i := range 10 {
				key := fmt.Sprint(kind, " ", i)
				first, again := commit(key), commit(key)
				if !again.Replayed || !proto.Equal(first.Receipt, again.Receipt) {
					t.Errorf("%s got\n%v and then\n%v", key, first, again)
				}
			}
		})
	}
	callers.Wait()
	for key, payload := range kept.Range {
		if got := string(payload.([]byte)); got != "for "+key.(string) {
			t.Errorf("the payload of %s has become %q", key, got)
		}
	}
}
