// Command longroot runs millions of jobs under a few roots of a local cluster. Each job is spawned, acts once and
// finishes. It prints the nodes' memory as the roots age, and then times their revokes beside those of new roots.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
)

const service, workers, newRootJobs = "tickets", 512, 300

var (
	binary = flag.String("binary", "rootfence", "the rootfence `program`")
	dir    = flag.String("dir", "longroot-data", "a new `directory` for the cluster")
	roots  = flag.Int("roots", 1, "how many roots grow old")
	jobs   = flag.Int64("jobs", 10_000_000, "how many jobs each of them runs")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

type fleet struct {
	*client.Client
	trust *certificate.Trust
}

func run(ctx context.Context) (err error) {
	cluster, err := local.Start(ctx, local.Spec{
		Dir: filepath.Join(*dir, "cluster"), Binary: *binary, Services: []local.Service{local.StandIn(service)},
		Colocate: true, Shards: 1, Partitions: 1, Archive: filepath.Join(*dir, "archive"), ArchiveAfter: time.Second,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	var f fleet
	if f.trust, err = certificate.ReadTrust(cluster.File.TrustFile); err != nil {
		return err
	}
	if f.Client, err = cluster.File.Connect(ctx); err != nil {
		return err
	}
	defer f.Close()
	for tenth := range int64(10) {
		began := time.Now()
		for i := range *roots {
			if err := f.runJobs(ctx, fmt.Sprint("old-", i), *jobs*tenth/10, *jobs*(tenth+1)/10); err != nil {
				return err
			}
		}
		rate := float64(*jobs) / 10 * float64(*roots) / time.Since(began).Seconds()
		fmt.Printf("%d jobs, %.0f a second; anonymous kB:", *jobs*(tenth+1)/10, rate)
		for _, node := range f.Map().Nodes {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", cluster.PID(node.Name))) // Only Linux has it.
			if found := regexp.MustCompile(`RssAnon:\s*(\d+)`).FindSubmatch(status); found != nil {
				fmt.Printf(" %s", found[1])
			}
		}
		fmt.Println()
	}
	for i := 0; i < max(*roots, 5) && err == nil; i++ {
		young := fmt.Sprint("new-", i)
		if err = errors.Join(f.runJobs(ctx, young, 0, newRootJobs), f.revoke(ctx, young)); i >= 5-*roots && err == nil {
			old := fmt.Sprint("old-", i%*roots)
			// Its first jobs are delivered again, and must add no carrier and no effect.
			err = errors.Join(f.runJobs(ctx, old, 0, newRootJobs), f.revoke(ctx, old))
		}
	}
	return err
}

func (f fleet) runJobs(ctx context.Context, root string, from, to int64) error {
	grant, err := f.CreateRoot(ctx, &apiv1.CreateRootRequest{Root: root, Services: []string{service}})
	if err != nil {
		return err
	}
	var last atomic.Int64
	last.Store(from)
	group, ctx := errgroup.WithContext(ctx)
	for range workers {
		group.Go(func() (err error) {
			for job := last.Add(1); job <= to && err == nil; job = last.Add(1) {
				err = f.runJob(ctx, grant.Token, fmt.Sprint("job-", job))
			}
			return err
		})
	}
	return group.Wait()
}

func (f fleet) runJob(ctx context.Context, parent, name string) error {
	specs := []*apiv1.CarrierSpec{{Name: name, Kind: "job", Services: []string{service}}}
	spawned, err := f.Spawn(ctx, &apiv1.SpawnRequest{Token: parent, Carriers: specs})
	if err != nil {
		return err
	}
	token := spawned.Carriers[0].Token
	if _, err := f.Commit(ctx, service, &apiv1.CommitRequest{Token: token, Key: "pay"}); err != nil {
		return err
	}
	_, err = f.FinishCarrier(ctx, &apiv1.FinishCarrierRequest{Token: token})
	return err
}

func (f fleet) revoke(ctx context.Context, root string) error {
	epoch, began := &apiv1.RootEpoch{Root: root, Epoch: 1}, time.Now()
	if _, err := f.Revoke(ctx, &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{epoch}, Reason: "timed"}); err != nil {
		return err
	}
	acknowledged := time.Since(began)
	response, err := f.GetCertificate(ctx, epoch)
	if err != nil {
		return err
	}
	certified := time.Since(began)
	verified, err := certificate.Verify([]byte(response.Envelope), f.trust)
	if err == nil {
		fmt.Printf("%s: acknowledged in %v, certified in %v, %d bytes: %v\n",
			root, acknowledged, certified, len(response.Envelope), verified.Counts)
	}
	return err
}
