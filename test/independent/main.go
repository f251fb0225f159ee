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

// withProxies is a kind of cluster like those with adapters. It rotates no keys, and its edges serve as proxies too.
const withProxies = "proxies"

// These kinds of cluster are like those whose clients call the sinks, with more to go wrong.
const (
	// withEdges has half of its calls go through edges, and roots whose old rows move to the archive.
	withEdges = "edges"
	// withRepair has a spare node in each tier, to which it moves the replicas of a silent one.
	withRepair = "repair"
)

type settings struct {
	edges, proxies, repairs                   int
	stories, massRoots                        int
	duration                                  time.Duration
	rate, faults, effects, clusters, adapters int
	seed                                      uint64
	binary, earlier                           string
	race, scenes                              bool
}

func main() {
	var s settings
	flag.DurationVar(&s.duration, "duration", 50*time.Second, "how long each cluster is under load and faults")
	flag.IntVar(&s.rate, "rate", 600_000, "the most calls to send to the sinks in a second")
	flag.IntVar(&s.stories, "stories", 160, "the most stories of roots to play at once; lower it for slow nodes")
	flag.IntVar(&s.massRoots, "mass", 0, "where clients call the sinks, also make revokes of this many roots each")
	flag.IntVar(&s.faults, "faults", 200, "go on until this many faults have struck clusters without adapters")
	flag.IntVar(&s.effects, "effects", 100_000_000, "go on until this many effects have been committed and checked")
	flag.IntVar(&s.clusters, "clusters", len(layouts), "run at least this many clusters without adapters")
	flag.IntVar(&s.adapters, "adapters", len(layouts), "run this many clusters with adapters, which need PostgreSQL")
	flag.IntVar(&s.edges, "edges", len(layouts), "run this many clusters with edges, and with rows that move")
	flag.IntVar(&s.proxies, "proxies", 1, "run this many clusters with adapters and edges, which need PostgreSQL")
	flag.IntVar(&s.repairs, "repairs", len(layouts), "run this many clusters that repair themselves. "+
		"Those with an odd seed have five replicas")
	flag.Uint64Var(&s.seed, "seed", 1, "the seed of the first cluster of each kind. It rises by one for each. "+
		"Seeds 1, 2 and 3 give the shared, the isolated and the colocated layout, and so on in turn. "+
		"A multiple of 4 has no archive")
	flag.BoolVar(&s.race, "race", false, "build the program with the race detector")
	flag.BoolVar(&s.scenes, "scenes", true, "also check a certificate's size, and a rollback of every disk")
	flag.StringVar(&s.binary, "binary", "", "the program to check, built with the tag faults (default: build it)")
	flag.StringVar(&s.earlier, "from", "", "an earlier release, built with the tag faults, which the clusters "+
		"that -clusters counts begin with")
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
	if s.duration <= 0 || s.rate < 1000 || s.stories < 2 {
		return errors.New("there is nothing to check; give a positive -duration, and at least -rate 1000 -stories 2")
	}
	if s.edges < 0 || s.proxies < 0 || s.repairs < 0 {
		return errors.New("-edges, -proxies and -repairs count clusters, and must not be negative")
	}
	dir, err := os.MkdirTemp("", "independent-")
	if err != nil {
		return err
	}
	if s.binary == "" {
		s.binary = filepath.Join(dir, "rootfence")
		if err := s.build(); err != nil {
			return errors.Join(err, os.RemoveAll(dir))
		}
	}
	// Each process that finds a race, be it a node or a command, writes a file of its own.
	if err := os.Setenv("GORACE", "atexit_sleep_ms=0 log_path="+filepath.Join(dir, raceReports)); err != nil {
		return err
	}
	r, began := &run{settings: s, dir: dir, found: &findings{live: os.Stdout}}, time.Now()
	err = errors.Join(r.checkAll(), r.found.readRaces(dir))
	r.found.write(os.Stdout)
	fmt.Printf("%d violations over %d faults and %d effects, on %d clusters, in %.0f s\n", r.found.violations(),
		r.found.counted(faultsCount), r.found.counted(effectsCount), r.found.counted(clustersCount),
		time.Since(began).Seconds())
	if err == nil && r.found.violations() > 0 {
		err = fmt.Errorf("the race detector's reports are kept in %s", dir)
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(dir)
}

func (s *settings) build() error {
	output, err := exec.Command("go", "build", "-tags", "faults", fmt.Sprint("-race=", s.race), "-o", s.binary,
		"github.com/rootfence/rootfence/cmd/rootfence").CombinedOutput()
	if err != nil {
		return fmt.Errorf("building: %w: %s", err, output)
	}
	return nil
}

// layouts are the ways to put groups into processes. The second is the product's default.
var layouts = []string{colocated, "shared", isolated}

const colocated, isolated = "colocated", "isolated"

func (s *site) layout() string { return layouts[s.seed%uint64(len(layouts))] }

// spec describes a cluster in the site's layout.
func (s *site) spec(partitions int, standIns ...string) local.Spec {
	spec := local.Spec{
		Shards: 3, Partitions: partitions, Colocate: s.layout() == colocated, Isolate: s.layout() == isolated,
	}
	if s.hasEdges() {
		spec.Edges, spec.TLS = edgesOfACluster, true
	}
	for _, name := range standIns {
		spec.Services = append(spec.Services, standIn(name))
	}
	return spec
}

// run is the clusters of one run.
type run struct {
	*settings
	dir   string
	found *findings
}

func (r *run) checkAll() error {
	// These mostly wait, for slow upstreams and for restarts, so two run at once, beside the scenes.
	var scenes, pair errgroup.Group
	pair.SetLimit(2)
	if r.scenes {
		scenes.Go(func() error {
			return errors.Join(
				r.onCluster("size", r.seed, (*site).checkSize), r.onCluster("rollback", r.seed, (*site).checkRollback))
		})
	}
	for seed := r.seed; seed < r.seed+uint64(r.adapters); seed++ {
		pair.Go(func() error {
			return r.onCluster("adapters", seed, func(at *site, ctx context.Context) error {
				return at.checkAdapters(ctx, r.settings, &deck{kinds: nodeFaults})
			})
		})
	}
	if err := errors.Join(pair.Wait(), scenes.Wait()); err != nil {
		return err
	}
	if r.adapters > 0 {
		r.found.requireTraffic()
	}
	// Each layout has its own deck, so that it meets every kind of fault.
	all := slices.Concat(nodeFaults, sinkFaults)
	decks := map[string]*deck{}
	for _, layout := range layouts {
		decks[layout] = &deck{kinds: all, early: []faultKind{growth, reboot}}
		if r.earlier != "" {
			decks[layout].early = []faultKind{upgrade, growth, reboot}
		}
	}
	faults := r.found.counted(faultsCount) + r.faults
	for i := 0; i < r.clusters || r.found.counted(faultsCount) < faults ||
		r.found.counted(effectsCount) < r.effects; i++ {
		seed := r.seed + uint64(i)
		err := r.onCluster("sinks", seed, func(at *site, ctx context.Context) error {
			return at.checkSinks(ctx, r.settings, decks[at.layout()])
		})
		if err != nil {
			return err
		}
	}
	if r.clusters >= 2 {
		r.found.requireSinkTraffic()
	}
	if err := r.checkKind(withEdges, r.edges, &deck{kinds: all}, edgeCallsCount, edgeFramesCount); err != nil {
		return err
	}
	if err := r.checkKind(withProxies, r.proxies, &deck{kinds: nodeFaults}, edgeProxiedCount); err != nil {
		return err
	}
	// At least one of two clusters has an archive.
	if r.edges >= 2 {
		r.found.requireOnce(movedCount)
	}
	repairs := &deck{kinds: append(slices.Clone(nodeFaults), silence), early: []faultKind{silence}}
	if err := r.checkKind(withRepair, r.repairs, repairs, repairsCount); err != nil {
		return err
	}
	if r.found.broken[enoughTraffic] > 0 {
		return errors.New("the run was too thin; give a longer -duration")
	}
	return nil
}

// checkKind runs some clusters of one kind, which together must have exercised what that kind is for.
func (r *run) checkKind(kind string, clusters int, cards *deck, exercised ...string) error {
	check := (*site).checkSinks
	if kind == withProxies {
		check = (*site).checkAdapters
	}
	for i := range uint64(clusters) {
		err := r.onCluster(kind, r.seed+i, func(at *site, ctx context.Context) error {
			return check(at, ctx, r.settings, cards)
		})
		if err != nil {
			return err
		}
	}
	if clusters > 0 {
		for _, what := range exercised {
			r.found.requireOnce(what)
		}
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
	found := &findings{whole: r.found}
	at := &site{findings: found, binary: r.binary, seed: seed, kind: kind, closing: make(chan struct{})}
	if kind == "sinks" {
		at.earlier = r.earlier
	}
	at.dir = filepath.Join(r.dir, fmt.Sprint(kind, "-", seed))
	began := time.Now()
	var err error
	if kind == "rollback" || kind != "size" && seed%4 != 0 {
		if at.archive, err = newArchive(at.dir + "-archive"); err != nil {
			return err
		}
	}
	err = errors.Join(check(at, ctx), at.stop(), at.readLogs())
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
	spec := s.spec(firstPartitions, services...)
	spec.ManifestLimit = roomForCarriers
	if s.kind == withRepair {
		spec.Zones, spec.Replicas = true, s.replicas()
		spec.AuthorityNodes, spec.SinksPerService = spec.Replicas+1, spec.Replicas+1
	}
	if err := s.start(ctx, spec); err != nil {
		return err
	}
	if s.kind == withRepair {
		s.hastenRepair(ctx)
	}
	log, err := s.openFaultLog()
	if err := errors.Join(err, s.slowUpstream(ctx)); err != nil {
		return err
	}
	s.securityKey = s.createKey(ctx, "security", "revoker:operator")
	time.AfterFunc(given.duration, func() { close(s.closing) })
	s.receiver.refuseAll(given.duration/2, given.duration+backlogAfterFaults)
	injected := make(chan error)
	go func() { injected <- s.injectFaults(ctx, cards, log) }()
	go func() { injected <- s.injectStoreFaults(ctx, log) }()
	go func() { injected <- s.injectEdgeFaults(ctx, log) }()
	atOnce := min(max(given.rate/2500, 24), given.stories)
	var beside sync.WaitGroup
	var sealing, moving, masses []*story
	beside.Go(func() { sealing = s.playInTurn(ctx, 1<<21, given.rate/atOnce, (*story).playSeals) })
	if s.kind == withEdges && s.archive != nil {
		beside.Go(func() { moving = s.playInTurn(ctx, 1<<22, given.rate/atOnce, (*story).playMovedRows) })
	}
	if given.massRoots > 0 {
		play := func(st *story, ctx context.Context, rate int, handOver func()) {
			st.playMass(ctx, given.massRoots, rate, handOver)
		}
		beside.Go(func() { masses = s.playInTurn(ctx, 1<<23, given.rate/4, play) })
	}
	stories := playUntilClosing(s, atOnce, s.newStory, func(st *story, handOver func()) {
		switch {
		case st.random.oneIn(5):
			st.playLifecycle(ctx, given.rate/atOnce, handOver)
		case st.random.oneIn(4) && s.earlier == "": // A stop that begins before version 8 promises less.
			st.playStops(ctx, given.rate/atOnce, handOver)
		default:
			st.play(ctx, given.rate/atOnce, handOver)
		}
		st.revisit(ctx)
	})
	beside.Wait()
	if s.earlier != "" {
		s.count(fmt.Sprint("upgraded clusters whose load ended at version ", s.clients[0].Map().ClusterVersion), 1)
	}
	stories = slices.Concat(stories, sealing, moving, masses)
	if err := errors.Join(<-injected, <-injected, <-injected, ctx.Err()); err != nil {
		return err
	}
	auditing, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	kept, err := s.audit(auditing, stories)
	if err != nil {
		return err
	}
	if s.counted(effectsCount) == 0 {
		s.flag(progressAfterHealing, "the cluster committed nothing")
	}
	if s.archive == nil || s.violations() > 0 {
		return nil
	}
	restoring, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return s.checkRestore(restoring, kept, min(given.rate, mostCallsAtALoss))
}

// playInTurn plays stories of one kind, one after another. It numbers them from first.
func (s *site) playInTurn(ctx context.Context, first, rate int,
	play func(*story, context.Context, int, func())) []*story {
	create := func(number int) *story { return s.newStory(first + number) }
	return playUntilClosing(s, 1, create, func(st *story, handOver func()) {
		play(st, ctx, rate, handOver)
		st.revisit(ctx)
	})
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
