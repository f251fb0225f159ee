package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

func TestStockSurvivesARestartAndStopsAtTheFence(t *testing.T) {
	program := localtest.Build(t, "github.com/rootfence/rootfence/examples/inventory")
	cluster := localtest.Start(t, local.Spec{
		Shards: 1, Services: []local.Service{{Name: "stock", Handler: "inventory", Command: []string{program}}},
	})
	operator := localtest.Connect(t, cluster.File)
	token := localtest.Carrier(t, operator, "picker", "stock")
	move := func(key, payload, want string) {
		t.Helper()
		reply, err := operator.Commit(t.Context(), "stock", &apiv1.CommitRequest{
			Token: token, Key: key, Payload: []byte(payload),
		})
		got := reply.GetReceipt().GetOutcome() + " " + string(reply.GetReceipt().GetResult())
		if err != nil || got != want {
			t.Errorf("%s gave %q and the error %v, want %q", key, got, err, want)
		}
	}
	move("delivery", `{"item": "bolt", "count": 10}`, "committed 10")
	move("order-1", `{"item": "bolt", "count": -4}`, "committed 6")
	if err := errors.Join(cluster.Restart("stock-0"), cluster.Restart("stock-1"),
		cluster.Restart("stock-2")); err != nil {
		t.Fatal(err)
	}
	move("order-1", `{"item": "bolt", "count": -4}`, "committed 6")
	move("order-2", `{"item": "bolt", "count": -7}`, "declined only 6 in stock")

	// All roots share the stock, so a second partition would have another.
	grow := &apiv1.GrowServiceRequest{Service: "stock", Partitions: 2}
	if _, err := operator.Cluster(client.Options{}).GrowService(t.Context(), grow); !errors.Is(err, reason.Invalid) ||
		!strings.Contains(err.Error(), "may share state") {
		t.Errorf("growing the service gave %v", err)
	}

	if _, err := operator.RevokeAndWait(t.Context(), &apiv1.RevokeRequest{
		Roots: []*apiv1.RootEpoch{{Root: "picker", Epoch: 1}}, Reason: "done",
	}); err != nil {
		t.Fatal(err)
	}
	_, err := operator.Commit(t.Context(), "stock", &apiv1.CommitRequest{
		Token: token, Key: "order-3", Payload: []byte(`{"item": "bolt", "count": -1}`),
	})
	if !errors.Is(err, reason.Revoked) {
		t.Errorf("after the revoke, an order gave %v", err)
	}
}
