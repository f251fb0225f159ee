// Command central-ledger compares sink-side fencing with its rival, in which
// every acceptance goes into the root's authority shard (shard.go).
//
// Both run as the same processes, with the product's replication, TLS, fsync and
// ledger, under the same thin front end and load. Every answer is checked, and a
// run with a wrong one prints no figures. journal/central-ledger.md has the results.
//
//	go run ./experiments/central-ledger -design sink
//	go run ./experiments/central-ledger -design central
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/bench/rig"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

type options struct {
	design           design
	workload, phases string
	shards, inFlight int
	rate             float64
	duration         time.Duration
}

type report struct {
	Design   design    `json:"design"`
	Shards   int       `json:"shards"`
	Rate     float64   `json:"offered_per_second"`
	InFlight int       `json:"in_flight"`
	Phases   []*result `json:"phases"`
}

// experiment is a running cluster, and all that its clients have been told.
type experiment struct {
	options
	traffic *rig.Traffic
	cluster *local.Cluster
	// whole has every group that was planned, and groups those that the design runs.
	whole, groups *topology.Map
	services      []string
	// fronts has the URLs of each service's nodes, the first choice first.
	fronts [][]string

	roots    []root
	victims  []*root
	accepted int64
	nextKey  uint64
	senders  int
}

func main() {
	if len(os.Args) == 4 && os.Args[2] == "--config" {
		if err := runNode(os.Args[1], os.Args[3]); err != nil {
			slog.Error("the node has stopped", "error", err)
			os.Exit(1)
		}
		return
	}
	var o options
	flag.StringVar((*string)(&o.design), "design", "", "sink or central")
	flag.StringVar(&o.workload, "workload", "workloads/throughput.json", "the drill's workload whose traffic is sent")
	flag.StringVar(&o.phases, "phases", strings.Join(phaseNames(), ","), "the phases to run")
	flag.IntVar(&o.shards, "shards", 12, "authority shards, each on three processes of its own")
	flag.Float64Var(&o.rate, "rate", 150_000, "effects a second, in every phase but \"most\"")
	flag.IntVar(&o.inFlight, "in-flight", 18_000, "effects in flight, in the phase \"most\"")
	flag.DurationVar(&o.duration, "duration", 10*time.Second, "length of a phase that kills no node")
	flag.Parse()
	rig.Main(func(ctx context.Context) (any, error) { return run(ctx, o) })
}

func phaseNames() (names []string) {
	for _, p := range phases {
		names = append(names, p.name)
	}
	return names
}

func (o *options) plan() ([]phase, error) {
	if o.design != sinkSide && o.design != central || o.shards < 1 || o.rate <= 0 || o.inFlight < 64 ||
		o.duration <= 0 {
		return nil, errors.New(
			"give -design sink or central, at least 64 -in-flight, and positive -shards, -rate and -duration")
	}
	// Connections and views come up in the warm-up, which is checked but not reported.
	plan := []phase{{name: "warm-up", length: 2 * time.Second}}
	for name := range strings.SplitSeq(o.phases, ",") {
		at := slices.Index(phaseNames(), name)
		if at < 0 {
			return nil, fmt.Errorf("there is no phase %q; choose from %v", name, phaseNames())
		}
		p := phases[at]
		if p.length == 0 {
			p.length = o.duration
		}
		plan = append(plan, p)
	}
	return plan, nil
}

func run(ctx context.Context, o options) (_ *report, err error) {
	plan, err := o.plan()
	if err != nil {
		return nil, err
	}
	x := &experiment{options: o}
	if x.traffic, err = rig.ReadTraffic(o.workload); err != nil {
		return nil, err
	}
	if x.traffic.ServiceSkew != 0 {
		return nil, errors.New("every service gets the same load here; choose a workload without service_skew")
	}
	x.makeRoots()
	dir, err := os.MkdirTemp("", "rootfence-central-ledger-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if x.cluster, err = local.Start(ctx, x.describe(dir)); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, x.cluster.Stop()) }()
	if err := x.readMap(dir); err != nil {
		return nil, err
	}
	r := &report{Design: o.design, Shards: o.shards, Rate: o.rate, InFlight: o.inFlight}
	for _, p := range plan {
		slog.Info("starting", "phase", p.name)
		result, err := x.runPhase(ctx, p)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", p.name, err)
		}
		r.Phases = append(r.Phases, result)
	}
	r.Phases = r.Phases[1:]
	return r, nil
}

// makeRoots spares the busiest roots from revokes: a revoked root goes on sending, and the load must stay live.
func (x *experiment) makeRoots() {
	x.roots = make([]root, x.traffic.Roots)
	for rank := range x.roots {
		x.roots[rank].key, x.roots[rank].confirmed = ident.NewRoot(fmt.Sprint("root-", rank), 1), make([]uint32,
			x.traffic.CarriersPerRoot)
	}
	for _, rank := range x.traffic.Random(0).Perm(len(x.roots)) {
		if rank >= len(x.roots)/100 {
			x.victims = append(x.victims, &x.roots[rank])
		}
	}
}

// describe gives every group processes of its own, so that a kill hits exactly one, and every process the same cores.
func (x *experiment) describe(dir string) local.Spec {
	spec := local.Spec{
		Dir: dir, Shards: x.shards, AuthorityNodes: x.shards * config.Replicas, Isolate: true,
		Env: []string{designVariable + "=" + string(x.design), "GOMAXPROCS=4"},
	}
	for i := range x.traffic.Services {
		x.services = append(x.services, fmt.Sprint("service", i))
		spec.Services = append(spec.Services, local.Service{Name: x.services[i]})
	}
	return spec
}

func (x *experiment) readMap(dir string) error {
	plan, err := config.ReadPlan(dir)
	if err != nil {
		return err
	}
	if x.whole, err = topology.New(plan.Map); err != nil {
		return err
	}
	x.fronts = make([][]string, len(x.services))
	for i, name := range x.services {
		for _, id := range x.whole.Partitions(name)[0].Members {
			x.fronts[i] = append(x.fronts[i], x.whole.Node(id).Url)
		}
	}
	x.groups, err = x.design.trim(plan.Map)
	return err
}
