// Command deadroots measures reads on a cluster with a long history. See journal/reads-and-history.md.
//
//	deadroots -cluster dev/cluster.json -fill 3000000   creates that many roots, and revokes them
//	deadroots -cluster dev/cluster.json                 creates 20 live roots, and times the reads
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
)

const (
	workers = 512
	batch   = 100
	repeats = 5
)

func main() {
	file := flag.String("cluster", "cluster.json", "the cluster's file")
	dead := flag.Int("fill", 0, "how many dead roots to add")
	flag.Parse()
	ctx := context.Background()
	c := must(client.Open(ctx, *file))
	if *dead > 0 {
		fill(ctx, c, *dead)
	} else {
		measure(ctx, c)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func create(ctx context.Context, c *client.Client, name, team string) *apiv1.RootEpoch {
	request := &apiv1.CreateRootRequest{
		Root: name, Services: []string{"tickets"}, Labels: map[string]string{"team": team},
	}
	return &apiv1.RootEpoch{Root: name, Epoch: must(c.CreateRoot(ctx, request)).Epoch}
}

func fill(ctx context.Context, c *client.Client, dead int) {
	var running sync.WaitGroup
	for worker := range workers {
		running.Go(func() {
			for first := worker * batch; first < dead; first += workers * batch {
				revoke := &apiv1.RevokeRequest{Reason: "finished"}
				for i := first; i < min(first+batch, dead); i++ {
					revoke.Roots = append(revoke.Roots, create(ctx, c, fmt.Sprint("run-", i), "old"))
				}
				must(c.RevokeAndWait(ctx, revoke))
			}
		})
	}
	running.Wait()
}

func measure(ctx context.Context, c *client.Client) {
	began := time.Now()
	prefix := fmt.Sprint("live-", began.UnixMilli(), "-")
	for i := range 20 {
		create(ctx, c, fmt.Sprint(prefix, i), fmt.Sprint(prefix, i%repeats))
	}
	list := func(states ...string) func(int) int {
		return func(int) (found int) {
			for root, err := range c.Roots(ctx, &apiv1.ListRootsRequest{States: states}) {
				must(root, err)
				found++
			}
			return found
		}
	}
	report("list live", list("live"))
	report("list pending", list("cut", "fenced"))
	report("audit since", func(int) (found int) {
		request := &apiv1.ListAuditEventsRequest{SinceMs: began.UnixMilli()}
		for {
			page := must(c.Cluster(client.Options{}).ListAuditEvents(ctx, request))
			found += len(page.Events)
			if page.NextPageToken == "" {
				return found
			}
			request.PageToken = page.NextPageToken
		}
	})
	report("revoke by label", func(round int) int {
		team := fmt.Sprint(prefix, round)
		request := &apiv1.RevokeRequest{Labels: map[string]string{"team": team}, RequestId: team}
		return len(must(c.Revoke(ctx, request)).Revocations)
	})
}

func report(name string, read func(round int) (found int)) {
	var times []time.Duration
	found := 0
	for round := range repeats {
		began := time.Now()
		found = read(round)
		times = append(times, time.Since(began).Round(100*time.Microsecond))
	}
	fmt.Printf("%-16s %3d found, worst %v of %v\n", name, found, slices.Max(times), times)
}
