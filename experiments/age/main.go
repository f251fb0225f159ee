// Command age shows what a live root's history costs a node as it grows tenfold. For each load it starts a cluster
// whose archive takes history after seconds in place of an hour, and prints a line for each tenth of the run. After
// the first tenth and the last, it times the refill of an emptied node. It fails unless a sample of the work gets its
// first answers again, and each root's certificate verifies and counts every effect once. It needs Linux.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
)

const service = "s0"

var (
	program  = flag.String("program", "bin/rootfence", "the rootfence program")
	chosen   = flag.String("loads", "stamped,plain,stamped-jobs,plain-jobs", "the loads, which run side by side")
	after    = flag.Duration("after", time.Second, "how long history stays on the nodes")
	rate     = flag.Int("rate", 60_000, "effects a second, by carriers that never finish")
	jobRate  = flag.Int("job-rate", 12_000, "jobs a second. Each is spawned, makes one effect and finishes")
	tenth    = flag.Int("tenth", 18, "seconds in a tenth of the run")
	filters  = flag.Int64("ledger-mib", 0, "each ledger's memory, if not the default")
	profiles = flag.String("profiles", "", "a `directory` for a heap profile after each tenth")
)

var loads = map[string]load{
	"stamped": {}, "plain": {plain: true}, "stamped-jobs": {jobs: true}, "plain-jobs": {plain: true, jobs: true},
}

func main() {
	flag.Parse()
	names := strings.Split(*chosen, ",")
	for _, name := range names {
		if _, known := loads[name]; !known {
			log.Fatalf("there is no load %q; see -help", name)
		}
	}
	if min(*rate, *jobRate, *tenth) < 1 {
		log.Fatal("-rate, -job-rate and -tenth must be positive")
	}
	fmt.Printf("%-12s %9s %7s %7s %9s %9s %7s %11s %7s %10s\n", "load", "rows", "failed", "seconds",
		"ledger MB", "shard MB", "heap MB", "resident MB", "CPU µs", "archive MB")
	var all errgroup.Group
	for _, name := range names {
		all.Go(func() error {
			dir, err := os.MkdirTemp("", "age-")
			if err == nil {
				err = errors.Join(run(context.Background(), name, dir), os.RemoveAll(dir))
			}
			if err != nil {
				log.Printf("%s: %v", name, err)
			}
			return err
		})
	}
	if all.Wait() != nil {
		os.Exit(1)
	}
}

func run(ctx context.Context, name, dir string) (err error) {
	cluster, err := local.Start(ctx, local.Spec{
		Dir: dir + "/cluster", Binary: *program, Colocate: true, Shards: 1, Partitions: 1, LedgerMemory: *filters << 20,
		Services: []local.Service{{Name: service, Handler: "generic"}}, Archive: dir + "/archive", ArchiveAfter: *after,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Crashes(), cluster.Stop()) }()
	f := &fleet{load: loads[name], underWay: make(chan struct{}, 2000)}
	if f.Client, err = client.Open(ctx, cluster.Path); err != nil {
		return err
	}
	defer f.Close()
	if err := f.start(ctx); err != nil {
		return err
	}
	m := meter{name: name, cluster: cluster, groups: f.Map().Groups}
	var tenths [10]usage
	for i := range tenths {
		began, u := time.Now(), &tenths[i]
		send := func(second int) { f.send(ctx, began.Add(time.Duration(second)*time.Second)) }
		if *u, err = m.during(ctx, *tenth, send); err != nil {
			return err
		}
		f.drain()
		u.rows, u.cpuMicros = float64(f.sent), u.cpuMicros/float64(*tenth*f.perSecond())
		fmt.Printf("%-12s %9d %7d %7.0f %9.1f %9.1f %7.0f %11.0f %7.1f %10.0f\n", name, f.sent, f.failed.Load(),
			time.Since(began).Seconds(), u.ledgerMB, u.shardMB, u.heapMB, u.residentMB, u.cpuMicros,
			megabytes(dir+"/archive"))
		if err = m.saveProfile(ctx, i+1); err == nil && i%9 == 0 {
			u.refill, err = m.refill(ctx)
		}
		if err != nil {
			return err
		}
	}
	fmt.Printf("%s: %s\n", name, compare(tenths[0], tenths[9]))
	if err := f.deliverAgain(ctx); err != nil {
		return err
	}
	report, err := f.revokeAll(ctx, cluster.File.TrustFile)
	if err == nil {
		fmt.Printf("%s: every repeat got its first answer; %s\n", name, report)
	}
	return err
}
