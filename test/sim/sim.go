// Package sim runs a whole cluster on one thread, with a simulated clock, network
// and disk, and has package history judge what its clients saw.
//
// Invariants:
//   - Replication, the log and the state machines are the production code.
//   - A run depends on its seed alone, so a failure replays exactly.
//   - Faults stay within what the promises assume: nodes do not lie, clocks run at
//     nearly the right rate, and each entry keeps a good copy.
package sim

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/service"
	"github.com/rootfence/rootfence/test/sim/history"
)

const (
	// timeout is the simulated time that each step of recovery may take once faults have ended.
	timeout = 40 * time.Second
	// maxEvents is many times what a run needs, so that only a busy loop reaches it.
	maxEvents = 5_000_000
)

// Report is the result of a run.
type Report struct {
	// Failure is nil if every promise held.
	Failure error
	// Trace is a hash of all that was sent and answered.
	Trace uint64
	// Counts says how often each kind of fault and answer occurred.
	Counts    map[string]int
	Simulated time.Duration
}

// Run runs one seed. It writes what happens to log, unless that is nil.
func Run(seed uint64, log io.Writer) Report {
	random := rand.New(rand.NewPCG(seed, 0))
	p := drawPlan(random)
	switch {
	case seed >= FirstBulkSeed:
		drawBulk(&p, random)
	case seed >= FirstSharingSeed:
		drawSharing(&p, random)
	case seed >= FirstLeavingSeed:
		drawLeaving(&p, random)
	case seed >= FirstRepairingSeed:
		drawRepair(&p, random)
	case seed >= FirstMovingSeed:
		drawMoves(&p, random)
	case seed >= FirstSteppingSeed:
		drawSteps(&p, random)
		p.stops = seed >= FirstStoppingSeed
		if p.seals = seed >= FirstSealingSeed; p.seals {
			p.manifestLimit = oneOf[uint32](random, 6, 12, 24)
		}
	case seed >= FirstArchivingSeed:
		p.archive, p.grows = drawArchivePlan(random), seed%4 == 0
		if seed >= FirstChangingSeed {
			drawChanges(&p, random)
		}
	default:
		p.grows = seed >= FirstGrowingSeed
	}
	report := play(p, random, log, (*world).storm)
	if report.Failure != nil {
		report.Failure = fmt.Errorf("seed %d: %w\nreplay it with: make sim SEED=%d", seed, report.Failure, seed)
	}
	return report
}

// world is one run.
type world struct {
	// applying is the replica that is in Apply, or nil. Drafts has the service's runs outside of that.
	applying *spy
	drafts   []payment

	scheduler
	plan    plan
	initial *pb.ControlState
	layout  *topology.Map
	nodes   []*node
	network *network
	groups  map[topology.GroupID]*groupFacts

	trust   *certificate.Trust
	signers map[string]certificate.Signer
	history *history.History
	clients
	archiving

	stormy     bool
	faults     mix
	victim     *node
	nextAmbush time.Duration
	// unreplaced is a node that is gone for good, until every other knows that.
	unreplaced  *node
	changingMap bool
	// aroundAmendment lets a script set the scene for each of the audit's amendments.
	aroundAmendment func(root *history.Root, amend func())

	trace  trace
	counts map[string]int
	log    io.Writer
}

// play starts a cluster, runs a story on it, heals it and audits the result.
func play(p plan, random *rand.Rand, log io.Writer, story func(*world)) (report Report) {
	w := &world{scheduler: scheduler{random: random}, plan: p, counts: map[string]int{}, log: log}
	defer w.stopTasks()
	defer func() {
		report = Report{Trace: uint64(w.trace), Counts: w.counts, Simulated: w.now}
		if cause := recover(); cause != nil {
			violation, _ := cause.(*history.Violation)
			violation = cmp.Or(violation, &history.Violation{
				Promise: history.NoPanic, Detail: fmt.Sprintf("%v\n%s", cause, debug.Stack()),
			})
			report.Failure = fmt.Errorf("at %.6f s: %w", w.now.Seconds(), violation)
		}
	}()
	w.build()
	w.spawn(w.finishMoves)
	over := false
	w.spawn(func() {
		w.awaitReplicas()
		story(w)
		w.heal()
		w.audit()
		over = true
	})
	for !over {
		w.runNext()
		if w.events > maxEvents {
			history.Violate(history.Progress, "the cluster is in a busy loop")
		}
	}
	return report
}

func (w *world) build() {
	w.initial = control.InitialState(w.plan.clusterMap(), operatorKey)
	w.layout, w.network = mapOf(w.initial), newNetwork(w)
	w.note("plan", w.plan, w.layout.Proto.Groups)
	trust := &certificate.Trust{Version: certificate.TrustVersion, Cluster: clusterID}
	w.signers = map[string]certificate.Signer{}
	for _, owner := range append([]string{certificate.Authority}, w.plan.allServices()...) {
		seed := sha256.Sum256([]byte(owner))
		w.signers[owner] = certificate.Signer{KeyID: owner, Key: ed25519.NewKeyFromSeed(seed[:])}
		trust.Keys = append(trust.Keys, w.signers[owner].Trusted(owner))
	}
	w.history = history.New(trust, w.longestLease(), func() time.Duration { return w.now })
	w.trust, w.history.AnswersExpire = trust, w.archives()
	w.objects = &objects{w: w, data: map[string][]byte{}}
	w.garbled, w.refusals = map[string]bool{}, map[topology.NodeID]bool{}
	for i := range w.plan.nodes {
		w.nodes = append(w.nodes, &node{w: w, id: topology.NodeID(i + 1), media: w.blankMedia()})
	}
	w.gathering, w.layouts = map[topology.GroupID]*batch{}, map[string]ident.Layouts{}
	w.groups = map[topology.GroupID]*groupFacts{}
	for _, g := range w.layout.Groups {
		w.groups[g.ID] = &groupFacts{renewedAt: map[topology.GroupID]time.Duration{}}
		for _, id := range g.Members {
			if g.Log() == g.ID {
				must(replica.Bootstrap(w.node(id).volume, g))
			}
		}
	}
	for _, n := range w.nodes {
		n.backups = []media{n.clone()}
		n.start()
	}
}

func (w *world) machinesWith(archived *archive.Config) map[string]replica.Open {
	return map[string]replica.Open{
		topology.KindControl: archive.WithPoints(control.Open(w.initial), w.atAuthority(archived)),
		topology.KindAuthority: authority.Open(authority.Config{
			SigningKeyID: certificate.Authority, Archive: w.atAuthority(archived), Pacing: w.plan.pacing,
		}),
		topology.KindSink: sink.Open(sink.Config{
			Cluster: clusterID, Signers: w.signers, Atomic: map[string]service.Atomic{payments: paymentService{w}},
			LedgerMemory: w.plan.ledgerMemory, Archive: archived,
		}),
	}
}

// longestLease is the lease, as the slowest clock counts it.
func (w *world) longestLease() time.Duration { return w.plan.lease*1000/(1000-maxDrift) + 1 }

// storm is the story of a seed: random traffic under random faults.
func (w *world) storm() {
	w.every(500*time.Millisecond, w.gossip)
	w.every(100*time.Millisecond, w.noteRepairs)
	w.every(time.Second, w.freeControl)
	w.every(400*time.Millisecond, func() {
		if w.stormy {
			w.takeBackup()
		}
	})
	w.startResolvers()
	w.populate()
	w.stormy = true
	if w.plan.interruptsMoves {
		w.spawn(w.interruptMoves)
	} else {
		w.spawn(w.injectFaults)
	}
	w.spawn(w.sendTraffic)
	w.startArchive()
	if w.plan.addsBeside {
		w.spawn(w.addServiceDuringStorm)
	}
	if w.plan.grows {
		w.spawn(w.growServices)
	}
	if w.plan.repairAfter != 0 {
		w.repairWhile(func() bool { return w.stormy })
		w.spawn(w.causeLongOutages)
	}
	w.sleep(w.plan.storm)
}

func (w *world) node(id topology.NodeID) *node { return w.nodes[id-1] }

// jitter is the time that a thread takes to be scheduled.
func (w *world) jitter() time.Duration {
	return time.Duration(5+w.random.IntN(100)) * time.Microsecond
}

// must is for errors that no fault explains.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
