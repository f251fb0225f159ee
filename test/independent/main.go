// Command independent checks the manual's promises from outside, on real processes under load and faults.
//
// It shares no logic with the drill, the simulator or the verifier. It judges only from what its
// clients sent and got back, the upstreams' own records, certificates and the exported ledger.
// It runs one fresh cluster after another: first those whose agents use the proxy, the MCP gateway and River,
// and then those whose clients call the sinks, until it has its faults and effects, or a violation.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/internal/dev/local"
)

// patience is how long a cluster gets to heal and finish its work, and again for its audit.
const patience = 3 * time.Minute

// rotationTime is for the seven rolling restarts of a rotation, with a fault between each two.
const rotationTime = 2 * time.Minute

const clustersCount = "clusters"

// The program runs itself in these roles, as processes that faults can strike.
const (
	stdioRole  = "stdio-server"
	workerRole = "river-worker"
)

type settings struct {
	duration                                  time.Duration
	rate, faults, effects, clusters, adapters int
	seed                                      uint64
	binary                                    string
}

func main() {
	var s settings
	flag.DurationVar(&s.duration, "duration", 50*time.Second, "how long each cluster is under load and faults")
	flag.IntVar(&s.rate, "rate", 600_000, "the most calls to send to the sinks in a second")
	flag.IntVar(&s.faults, "faults", 200, "go on until this many faults have struck clusters without adapters")
	flag.IntVar(&s.effects, "effects", 100_000_000, "go on until this many effects have been committed and checked")
	flag.IntVar(&s.clusters, "clusters", 2, "run at least this many clusters without adapters")
	flag.IntVar(&s.adapters, "adapters", 2, "run this many clusters with adapters, which need PostgreSQL")
	flag.Uint64Var(&s.seed, "seed", 1, "the seed of the first cluster of each kind. It rises by one for each, "+
		"a cluster with an even seed is colocated, and one whose seed is a multiple of 3 has no archive")
	flag.StringVar(&s.binary, "binary", "", "the program to check, built with the tag faults (default: build it)")
	flag.Parse()
	var err error
	switch args := flag.Args(); {
	case len(args) == 2 && args[0] == stdioRole:
		relayStdio(args[1], os.Stdin, os.Stdout)
	case len(args) == 4 && args[0] == workerRole:
		err = runWorker(args[1], args[2], args[3])
	case len(args) > 0:
		err = fmt.Errorf("it takes only flags, and got %q; see -help", args)
	default:
		// The records hold no pointers, so a larger heap saves collections at little cost.
		debug.SetGCPercent(300)
		err = s.run()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "FAILED:", err)
		os.Exit(1)
	}
}

func (s *settings) run() error {
	if s.duration <= 0 || s.rate < 1000 {
		return errors.New("there is nothing to check; give a positive -duration, and a -rate of at least 1000")
	}
	dir, err := os.MkdirTemp("", "independent-")
	if err != nil {
		return err
	}
	if s.binary == "" {
		s.binary = filepath.Join(dir, "rootfence")
		const program = "github.com/rootfence/rootfence/cmd/rootfence"
		output, err := exec.Command("go", "build", "-tags", "faults", "-o", s.binary, program).CombinedOutput()
		if err != nil {
			return errors.Join(fmt.Errorf("building: %w: %s", err, output), os.RemoveAll(dir))
		}
	}
	r, began := &run{settings: s, dir: dir, found: &findings{live: os.Stdout}}, time.Now()
	err = r.checkAll()
	r.found.write(os.Stdout)
	fmt.Printf("%d violations over %d faults and %d effects, on %d clusters, in %.0f s\n", r.found.violations(),
		r.found.counted(faultsCount), r.found.counted(effectsCount), r.found.counted(clustersCount),
		time.Since(began).Seconds())
	if err != nil {
		return err
	}
	return os.RemoveAll(dir)
}

// run is the clusters of one run.
type run struct {
	*settings
	dir   string
	found *findings
}

func (r *run) checkAll() error {
	if err := r.onCluster("size", r.seed, (*site).checkSize); err != nil {
		return err
	}
	// These mostly wait, for slow upstreams and for rolling restarts, so two run at once.
	var pair errgroup.Group
	pair.SetLimit(2)
	for seed := r.seed; seed < r.seed+uint64(r.adapters); seed++ {
		pair.Go(func() error {
			return r.onCluster("adapters", seed, func(at *site, ctx context.Context) error {
				return at.checkAdapters(ctx, r.duration, &deck{kinds: nodeFaults})
			})
		})
	}
	if err := pair.Wait(); err != nil {
		return err
	}
	if r.adapters > 0 {
		r.found.requireTraffic()
	}
	// Each layout has its own deck, so that it meets every kind of fault.
	all := slices.Concat(nodeFaults, sinkFaults)
	decks := [2]deck{{kinds: all, second: &growth}, {kinds: all, second: &growth}}
	faults := r.found.counted(faultsCount) + r.faults
	for i := 0; i < r.clusters || r.found.counted(faultsCount) < faults ||
		r.found.counted(effectsCount) < r.effects; i++ {
		seed := r.seed + uint64(i)
		err := r.onCluster("sinks", seed, func(at *site, ctx context.Context) error {
			return at.checkSinks(ctx, r.settings, &decks[seed%2])
		})
		if err != nil {
			return err
		}
	}
	if r.clusters >= 2 {
		r.found.requireSinkTraffic()
	}
	if r.found.broken[enoughTraffic] > 0 {
		return errors.New("the run was too thin; give a longer -duration")
	}
	return nil
}

// onCluster runs a check on a fresh cluster, whose directory it keeps after a failure.
func (r *run) onCluster(kind string, seed uint64, check func(*site, context.Context) error) error {
	limit := r.duration + patience
	if kind == "adapters" {
		limit += rotationTime
	}
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	at := &site{findings: &findings{whole: r.found}, binary: r.binary, seed: seed, closing: make(chan struct{})}
	at.dir = filepath.Join(r.dir, fmt.Sprint(kind, "-", seed))
	began := time.Now()
	var err error
	if kind != "size" && seed%3 != 0 {
		if at.archive, err = newArchive(at.dir + "-archive"); err != nil {
			return err
		}
	}
	err = errors.Join(check(at, ctx), at.stop())
	at.count(clustersCount, 1)
	fmt.Printf("%s, seed %d, %d nodes: %d faults and %d effects in %.0f s\n", kind, seed, len(at.allNodes()),
		at.counted(faultsCount), at.counted(effectsCount), time.Since(began).Seconds())
	if err != nil || at.violations() > 0 {
		kept := fmt.Errorf("the cluster, its logs and faults.log are kept in %s; repeat it with -seed %d", at.dir, seed)
		return errors.Join(err, kept)
	}
	return errors.Join(os.RemoveAll(at.dir), os.RemoveAll(at.dir+"-archive"))
}

func (s *site) openFaultLog() (printf func(string, ...any), err error) {
	file, err := os.Create(filepath.Join(s.dir, "faults.log"))
	if err != nil {
		return nil, err
	}
	s.held = append(s.held, file)
	return log.New(file, "", 0).Printf, nil
}

func (s *site) checkSinks(ctx context.Context, given *settings, cards *deck) error {
	spec := local.Spec{Shards: 3, Partitions: firstPartitions, Colocate: s.seed%2 == 0, Isolate: s.seed%4 == 1}
	for _, name := range services {
		spec.Services = append(spec.Services, local.StandIn(name))
	}
	if err := s.start(ctx, spec); err != nil {
		return err
	}
	log, err := s.openFaultLog()
	if err := errors.Join(err, s.slowUpstream(ctx)); err != nil {
		return err
	}
	time.AfterFunc(given.duration, func() { close(s.closing) })
	injected := make(chan error)
	go func() { injected <- s.injectFaults(ctx, cards, log) }()
	go func() { injected <- s.injectStoreFaults(ctx, log) }()
	atOnce := min(max(given.rate/2500, 24), 160)
	stories := playUntilClosing(s, atOnce, s.newStory, func(st *story, handOver func()) {
		if st.random.oneIn(5) {
			st.playLifecycle(ctx, given.rate/atOnce, handOver)
		} else {
			st.play(ctx, given.rate/atOnce, handOver)
		}
		st.revisit(ctx)
	})
	if err := errors.Join(<-injected, <-injected, ctx.Err()); err != nil {
		return err
	}
	auditing, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if err := s.audit(auditing, stories); err != nil {
		return err
	}
	if s.counted(effectsCount) == 0 {
		s.flag(progressAfterHealing, "the cluster committed nothing")
	}
	return nil
}

// playUntilClosing starts a story whenever another hands over. It returns when all have ended.
func playUntilClosing[T any](s *site, atOnce int, create func(int) T, play func(st T, handOver func())) (stories []T) {
	places := make(chan struct{}, atOnce)
	var playing sync.WaitGroup
	defer playing.Wait()
	for {
		select {
		case <-s.closing:
			return stories
		case places <- struct{}{}:
		}
		st := create(len(stories))
		stories = append(stories, st)
		playing.Go(func() { play(st, func() { <-places }) })
	}
}
