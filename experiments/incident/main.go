// Command incident fills a cluster with the roots that the incident commands are timed on. run.sh does the timing.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
)

var (
	clusterFile = flag.String("cluster", "", "the cluster's cluster.json; it needs the services payments and tickets")
	prefix      = flag.String("prefix", "run", "the start of each root's id")
	roots       = flag.Int("roots", 5000, "how many roots")
	carriers    = flag.Int("carriers", 300, "carriers under each root")
	effects     = flag.Int("effects", 300, "effects under each root, spread over its carriers")
)

// inFlight is how many commits are open at once, over all roots.
const inFlight = 2048

func main() {
	flag.Parse()
	if err := fill(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func fill(ctx context.Context) error {
	file, err := client.ReadClusterFile(*clusterFile)
	if err != nil {
		return err
	}
	c, err := file.Connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	atOnce := min(*roots, 64)
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(atOnce)
	for i := range *roots {
		root := fmt.Sprintf("%s-%05d", *prefix, i)
		fmt.Println(root)
		workers.Go(func() error { return fillRoot(ctx, c, root, inFlight/atOnce) })
	}
	return workers.Wait()
}

func fillRoot(ctx context.Context, c *client.Client, root string, atOnce int) error {
	services := []string{"payments", "tickets"}
	grant, err := c.CreateRoot(ctx, &apiv1.CreateRootRequest{Root: root, Services: services})
	if err != nil {
		return err
	}
	request := &apiv1.SpawnRequest{Token: grant.Token}
	for i := range *carriers {
		request.Carriers = append(request.Carriers, &apiv1.CarrierSpec{
			Name: "worker-" + strconv.Itoa(i), Kind: "task", Services: services,
		})
	}
	spawned, err := c.Spawn(ctx, request)
	if err != nil {
		return err
	}
	commits, ctx := errgroup.WithContext(ctx)
	commits.SetLimit(atOnce)
	for i := range *effects {
		commits.Go(func() error {
			key := "effect-" + strconv.Itoa(i)
			_, err := c.Commit(ctx, "tickets", &apiv1.CommitRequest{
				Token: spawned.Carriers[i%*carriers].Token, Key: key, Payload: []byte(key),
			})
			return err
		})
	}
	return commits.Wait()
}
