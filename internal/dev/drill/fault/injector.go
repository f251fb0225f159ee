// Package fault carries out a workload's faults on a local cluster.
//
// It touches only the processes, the proxy and the files that the run created.
// Faults may overlap: a node is as well as the worst fault on it allows. What it
// records errs towards the product: a sink counts as cut off only after the cut
// is in place, and no longer once healing begins.
package fault

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
	"github.com/rootfence/rootfence/internal/dev/local"
)

// Config is what an Injector needs.
type Config struct {
	Workload *workload.Workload
	Record   *record.Record
	Client   *client.Client
	// Cluster may be nil if every fault's target is the workers. Proxy may be nil if none needs it.
	Cluster *local.Cluster
	Proxy   *Proxy
	// Processes are its nodes and edges.
	Processes []client.ClusterNode
	// Dir is where copies for rollbacks are kept.
	Dir string
	// CPU returns the processor time, in seconds, that a node has used in timed traffic.
	CPU func(node string) float64
	// Probe sends a new effect to one node.
	Probe func(node string, service int) (record.EffectID, bool)
	Log   *slog.Logger
}

// Injector carries out the faults of one run. Call Prepare, then Run.
type Injector struct {
	Config
	nodes []*node
	// ranked is closed once every node's load has been measured.
	ranked chan struct{}

	mu sync.Mutex
	// inForce has the faults that are wholly in place.
	inForce    []*incident
	isolations map[sinkOf]*record.Isolation
}

// incident is one fault, and the nodes that it hit.
type incident struct {
	workload.Fault
	victims []*node
}

// New returns an injector.
func New(config Config) *Injector {
	in := &Injector{Config: config, ranked: make(chan struct{}), isolations: map[sinkOf]*record.Isolation{}}
	if config.Cluster != nil {
		for _, n := range config.Processes {
			in.nodes = append(in.nodes, &node{
				ClusterNode: n, cluster: config.Cluster, backup: filepath.Join(config.Dir, n.Name),
			})
		}
		for _, n := range config.Client.Map().Nodes {
			if at := slices.IndexFunc(in.nodes, func(ours *node) bool { return ours.Name == n.Name }); at >= 0 {
				in.nodes[at].id = n.Id
			}
		}
	}
	return in
}

// Prepare copies the disk of every node that a rollback may hit.
func (in *Injector) Prepare(ctx context.Context) error {
	var chosen []*node
	for _, f := range in.Workload.ProcessFaults() {
		candidates := in.candidates(f)
		if hosts := len(in.hosts()); f.Target == workload.Host && f.Count > hosts {
			return fmt.Errorf("a host fault has a count of %d, and the cluster has only %d hosts; lower it",
				f.Count, hosts)
		}
		if f.Target != workload.Product && f.Target != workload.Machine && f.Count > len(candidates) {
			return fmt.Errorf("a %s fault has a count of %d, and the cluster has only %d such processes; lower it",
				f.Target, f.Count, len(candidates))
		}
		for _, n := range candidates {
			if f.Kind == workload.Rollback && !n.isEdge() && !slices.Contains(chosen, n) {
				chosen = append(chosen, n)
			}
		}
	}
	if len(chosen) == 0 {
		return nil
	}
	if err := os.MkdirAll(in.Dir, 0o700); err != nil {
		return err
	}
	if err := onEach(chosen, (*node).copyDisk); err != nil {
		return fmt.Errorf("copy the disks for a rollback: %w", err)
	}
	return in.Cluster.WaitReady(ctx)
}

func onEach(nodes []*node, act func(*node) error) error {
	var group errgroup.Group
	for _, n := range nodes {
		group.Go(func() error { return act(n) })
	}
	return group.Wait()
}

// lookAhead is how long before a fault its victims are chosen.
const lookAhead = 300 * time.Millisecond

// Run carries out every fault at its time, and returns when the last is undone.
func (in *Injector) Run(ctx context.Context) error {
	rec := in.Record
	probing, stopProbing := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer stopProbing()
	if len(in.Workload.ProcessFaults()) > 0 {
		background.Go(func() { in.probe(probing) })
	}
	background.Go(func() {
		defer close(in.ranked)
		rec.SleepUntil(probing, rec.Start+in.Workload.FirstEvent()-lookAhead)
		for _, n := range in.nodes {
			n.load = in.CPU(n.Name)
		}
	})
	done := make([]record.Fault, len(in.Workload.Faults))
	group, ctx := errgroup.WithContext(ctx)
	for i, f := range in.Workload.Faults {
		done[i] = record.Fault{Start: rec.Start + f.At.Duration(), End: rec.Start + (f.At + f.For).Duration()}
		if f.Target == workload.Workers {
			done[i].Description = fmt.Sprintf("%s %d%% of the workers", f.Kind, f.Count)
			continue
		}
		group.Go(func() error { return in.carryOut(ctx, f, &done[i]) })
	}
	err := group.Wait()
	rec.Faults = done
	return err
}

func (in *Injector) carryOut(ctx context.Context, f workload.Fault, done *record.Fault) error {
	rec := in.Record
	if !rec.SleepUntil(ctx, done.Start-lookAhead) {
		return context.Cause(ctx)
	}
	<-in.ranked
	leaders := in.leaders(ctx)
	hit := &incident{Fault: f, victims: in.choose(f, leaders)}
	done.Product, done.Sinks = len(hit.victims) == len(in.nodes), in.ledBy(hit.victims, leaders)
	done.Description = describe(hit, done.Product)
	if !rec.SleepUntil(ctx, done.Start) {
		return context.Cause(ctx)
	}

	in.Log.Info("fault begins", "fault", done.Description)
	done.Start = rec.Now()
	err := in.begin(hit)
	if err == nil && f.Kind == workload.Starve {
		err = in.starve(ctx, hit, done.End)
	}
	if err == nil && !rec.SleepUntil(ctx, done.End) {
		return context.Cause(ctx)
	}
	err = errors.Join(err, in.end(hit))
	done.End = rec.Now()
	in.Log.Info("fault ends", "fault", done.Description)
	if err != nil {
		return fmt.Errorf("the fault %q: %w", done.Description, err)
	}
	return nil
}

func describe(hit *incident, everyNode bool) string {
	names := []string{"every process"}
	if !everyNode {
		names = nil
		for _, n := range hit.victims {
			names = append(names, n.Name)
		}
	}
	if hit.Amount != 0 {
		return fmt.Sprintf("%s by %v: %s", hit.Kind, hit.Amount.Duration(), strings.Join(names, ", "))
	}
	return fmt.Sprintf("%s: %s", hit.Kind, strings.Join(names, ", "))
}

func (in *Injector) begin(hit *incident) error {
	err := onEach(hit.victims, func(n *node) error { return n.afflict(hit.Kind, hit.Amount.Duration()) })
	if err != nil {
		return err
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.inForce = append(in.inForce, hit)
	if hit.Kind.NeedsProxy() {
		in.Proxy.Route(in.network())
		in.Proxy.Delay(in.delays())
	}
	in.trackIsolations()
	return nil
}

func (in *Injector) end(hit *incident) error {
	in.mu.Lock()
	in.inForce = slices.DeleteFunc(in.inForce, func(other *incident) bool { return other == hit })
	in.trackIsolations()
	if hit.Kind.NeedsProxy() {
		in.Proxy.Route(in.network())
		in.Proxy.Delay(in.delays())
	}
	in.mu.Unlock()
	return onEach(hit.victims, func(n *node) error { return n.relieve(hit.Kind, hit.Amount.Duration()) })
}

// network returns which nodes reach each other now. The victims of a partition
// still reach one another, unless they are the whole product.
func (in *Injector) network() func(a, b string) bool {
	side := map[string]string{}
	for i, cut := range in.inForce {
		if cut.Kind != workload.Partition {
			continue
		}
		for _, n := range cut.victims {
			side[n.Name] += fmt.Sprint(i, " ")
			if len(cut.victims) == len(in.nodes) {
				side[n.Name] += n.Name
			}
		}
	}
	return func(a, b string) bool { return side[a] == side[b] }
}
