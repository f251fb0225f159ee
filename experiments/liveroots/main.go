// Command liveroots times revokes by label on a fresh cluster that it fills with live roots.
// See journal/live-roots-by-label.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/test/must"
)

const rootsPerUser = 4

func main() {
	file := flag.String("cluster", "cluster.json", "the cluster's file")
	idle := flag.Int("idle", 1_000_000, "roots without carriers")
	mass := flag.Int("mass", 36_000, "roots with carriers, which are revoked at once")
	carriers := flag.Int("carriers", 100, "carriers of each of those")
	flag.Parse()
	ctx := context.Background()
	c := must.Get(client.Open(ctx, *file))
	create(ctx, c, "idle", *idle, 0)
	create(ctx, c, "few", 10*rootsPerUser, *carriers)
	create(ctx, c, "mass", *mass, *carriers)
	for user := range 10 {
		revoke(ctx, c, "user", fmt.Sprint("few", user))
	}
	if *mass > 0 {
		revoke(ctx, c, "team", "mass")
	}
}

func create(ctx context.Context, c *client.Client, team string, roots, carriers int) {
	var services []string
	for _, service := range c.Map().Services {
		services = append(services, service.Name)
	}
	var children []*apiv1.CarrierSpec
	for i := range carriers {
		children = append(children, &apiv1.CarrierSpec{Name: fmt.Sprint("c", i), Kind: "task", Services: services})
	}
	var calls errgroup.Group
	calls.SetLimit(512)
	for i := range roots {
		calls.Go(func() error {
			labels := map[string]string{"team": team, "user": fmt.Sprint(team, i/rootsPerUser)}
			request := &apiv1.CreateRootRequest{Root: fmt.Sprint(team, i), Services: services, Labels: labels}
			grant, err := c.CreateRoot(ctx, request)
			if err == nil && carriers > 0 {
				_, err = c.Spawn(ctx, &apiv1.SpawnRequest{Token: grant.Token, Carriers: children})
			}
			return err
		})
	}
	must.Get(0, calls.Wait())
}

func revoke(ctx context.Context, c *client.Client, label, value string) {
	began, certificates := time.Now(), 0
	var acknowledged time.Duration
	request := &apiv1.RevokeRequest{Labels: map[string]string{label: value}, WaitMs: new(uint32(60_000))}
	must.Get(0, c.RevokeAndCertify(ctx, request, func(e *apiv1.RevokeEvent) error {
		if e.Certificate != nil {
			certificates++
		} else {
			acknowledged = time.Since(began)
		}
		return nil
	}))
	fmt.Printf("%d roots: acknowledged in %v, certified in %v\n", certificates, acknowledged, time.Since(began))
}
