package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/reason"
)

// An issuer authorizes an agent, and an operator revokes it. Start the cluster with: rootfence dev --dir fleet
func Example() {
	ctx := context.Background()
	c, err := client.Open(ctx, "fleet/cluster.json")
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	grant, err := c.CreateRoot(ctx, &apiv1.CreateRootRequest{Root: "run-1", Services: []string{"tickets"}})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("give this to the agent:", grant.Token)

	epoch := &apiv1.RootEpoch{Root: grant.Root, Epoch: grant.Epoch}
	if _, err := c.RevokeAndWait(ctx, &apiv1.RevokeRequest{
		Roots: []*apiv1.RootEpoch{epoch}, Reason: "leaked",
	}); err != nil {
		log.Fatal(err)
	}
	issued, err := c.GetCertificate(ctx, epoch)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(issued.Envelope)
}

// An agent needs a node's URL and its token, and no key.
func ExampleClient_Commit() {
	ctx := context.Background()
	c, err := client.New(ctx, client.Config{URLs: []string{os.Getenv("ROOTFENCE_URL")}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	spawned, err := c.Spawn(ctx, &apiv1.SpawnRequest{
		Token:    os.Getenv("ROOTFENCE_TOKEN"),
		Carriers: []*apiv1.CarrierSpec{{Name: "triage", Kind: "task", Services: []string{"tickets"}}},
	})
	if err != nil {
		log.Fatal(err)
	}
	done, err := c.Commit(ctx, "tickets", &apiv1.CommitRequest{
		Token: spawned.Carriers[0].Token, Key: "order-17", Payload: []byte("It is late"),
	})
	switch {
	case err == nil:
		fmt.Println(done.Receipt.Outcome, done.Receipt.Id)
	case errors.Is(err, reason.Revoked):
		fmt.Println("it did not happen and never will, so stop")
	case reason.Of(err).Uncertain():
		fmt.Println("it may have happened, so ask again with the same key")
	default:
		fmt.Println("nothing happened:", err)
	}
}
