package authority

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/blocks"
	"github.com/rootfence/rootfence/internal/core/shardarchive"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

const (
	// callTimeout bounds what a paused leader of another group costs one attempt.
	callTimeout = 400 * time.Millisecond
	retryDelay  = 25 * time.Millisecond
)

// timeoutFor gives a call about many items longer. A busy group that is given up on only gets the same work again.
func timeoutFor(items int) time.Duration { return callTimeout + time.Duration(items)*time.Millisecond }

// leadership is what all the jobs of a shard's leader share.
type leadership struct {
	*machine
	*batcher
	leader    replica.Leader
	timers    timers
	questions perShard[[]stateQuestion]
	archivist *shardarchive.Archivist
	// plannedKeys is room for a plan whose keys nobody reads.
	plannedKeys [1][]byte
	clock       shardClock
}

// role is a shard's leader. It passes each request to the job that it belongs to.
type role struct {
	*leadership
	admitter   *admitter
	spawner    spawner
	rebinder   *rebinder
	revoker    *revoker
	releaser   releaser
	reporter   reporter
	links      *links
	notary     *notary
	amendables *amendables
	announcer  *announcer
	expirer    *expirer
}

func (m *machine) Lead(leader replica.Leader) replica.Role {
	m.version = leader.Version()
	l := &leadership{machine: m, leader: leader}
	r := &role{
		leadership: l, spawner: spawner{l}, notary: &notary{leadership: l},
		admitter: &admitter{
			leadership: l, lowUntil: map[uint32]replica.Instant{}, servingUntil: map[uint32]replica.Instant{},
		},
		links: &links{leadership: l, byPartition: map[uint32]*link{}},
	}
	l.clock = shardClock{leader: leader, zero: leader.Now() - time.Duration(m.loggedClockMs())*time.Millisecond}
	r.expirer = &expirer{leadership: l}
	r.rebinder = &rebinder{leadership: l, links: r.links}
	r.revoker = &revoker{
		leadership: l, links: r.links, ended: r.watchFinal,
		revokes: map[ident.Root]*revoke{}, waiters: map[ident.Root][]*waiter{},
	}
	r.releaser, r.reporter = releaser{l, r.revoker.revokes}, reporter{r.revoker}
	r.amendables = &amendables{reporter: r.reporter}
	r.links.revoker, r.links.rebinder = r.revoker, r.rebinder
	l.batcher = newBatcher(leader, func(root ident.Root) { r.revoker.begin(root, false) })
	l.archivist = m.mover.Lead(m.config.Archive, m.group, leader, archivingLeader{r})
	r.revoker.resume()
	r.announcer = &announcer{reporter: r.reporter}
	r.announcer.keepTicking()
	l.after(0, func() { l.loadLiveRoots("") })
	return r
}

func (r *role) watchFinal(root ident.Root) {
	r.notary.watch(root)
	r.amendables.watch(root)
}

func (r *role) Request(request proto.Message, reply replica.Reply) {
	if !r.owns(request) {
		reply(nil, reason.Invalid.Errorf(
			"shard %s does not own a root in this %T; check that all nodes share one map", r.group.Name, request))
		return
	}
	if err := r.archivist.Suspicion(); err != nil && !servedWhileSuspect(request) {
		reply(nil, err)
		return
	} else if err != nil {
		reply = withoutFinalRefusals(reply, err)
	}
	if _, renewsView := request.(*pb.Renew); renewsView && r.keysAreInDoubt() {
		reply(nil, errKeysInDoubt)
		return
	}
	if !r.archivist.RecallFor(request, func() { r.serve(request, reply) }) {
		r.serve(request, reply)
	}
}

func (r *role) serve(request proto.Message, reply replica.Reply) {
	switch request := request.(type) {
	case *pb.Authorize:
		r.admitter.takeAuthorize(request, replica.AnswerTo(request, reply))
	case *pb.Spawns:
		r.spawner.takeSpawns(request, replica.AnswerTo(request, reply))
	case *pb.Enroll:
		r.spawner.takeEnroll(request, replica.AnswerTo(request, reply))
	case *pb.Rebinds:
		r.rebinder.takeRebinds(request, replica.AnswerTo(request, reply))
	case *pb.Adopts:
		r.rebinder.takeAdopts(request, replica.AnswerTo(request, reply))
	case *pb.Releases:
		r.releaser.takeReleases(request, replica.AnswerTo(request, reply))
	case *pb.CheckRoots:
		r.reporter.checkRoots(request, replica.AnswerTo(request, reply))
	case *pb.Cut:
		r.reporter.cutAndReport(request, replica.AnswerTo(request, reply))
	case *pb.RenewRoot:
		r.expirer.takeRenewal(request, replica.AnswerTo(request, reply))
	case *pb.Finish:
		r.reporter.finishAndReport(request, replica.AnswerTo(request, reply))
	case *pb.SetBlock:
		r.takeSetBlock(request, replica.AnswerTo(request, reply))
	case *pb.BlockRecord:
		r.takeBlockCopy(request, replica.AnswerTo(request, reply))
	case *pb.Suspend:
		r.takeSuspend(request, replica.AnswerTo(request, reply))
	case *pb.Resume:
		r.takeResume(request, replica.AnswerTo(request, reply))
	case *pb.Renew:
		r.admitter.renew(request, replica.AnswerTo(request, reply))
	case *pb.Delivered:
		r.revoker.gather(request.Leaves)
		reply(&pb.Empty{}, nil)
	case *pb.StoreRevisions:
		r.notary.takeRevisions(request, replica.AnswerTo(request, reply))
	case *pb.ListUnsigned:
		r.notary.listUnsigned(request, replica.AnswerTo(request, reply))
	case *pb.ListAmendable:
		r.amendables.list(replica.AnswerTo(request, reply))
	case *pb.SignalDone:
		r.takeSignalDone(request, replica.AnswerTo(request, reply))
	case *pb.ClaimSignal:
		r.takeClaimSignal(request, replica.AnswerTo(request, reply))
	case *pb.FixSignal:
		r.takeFixSignal(request, replica.AnswerTo(request, reply))
	case *pb.RecordEvent:
		r.takeReport(request, replica.AnswerTo(request, reply))
	case *pb.MarkObserved:
		r.takeMarkObserved(request, replica.AnswerTo(request, reply))
	case *pb.Subscribe:
		r.announcer.takeSubscribe(request, replica.AnswerTo(request, reply))
	case *pb.ReadEvents:
		r.announcer.readEvents(request, replica.AnswerTo(request, reply))
	case *pb.EventsSent:
		r.announcer.takeSent(request, replica.AnswerTo(request, reply))
	case *pb.GetGauges:
		reply(r.archivist.Measure(r.outbox.Measure(r.reporter.gauges())), nil)
	case *pb.GetPosition:
		r.archivist.Position(replica.AnswerTo(request, reply))
	case *pb.Pin:
		r.takePin(request, replica.AnswerTo(request, reply))
	case *pb.AwaitFinal:
		r.reporter.awaitFinal(request, replica.AnswerTo(request, reply))
	case *pb.Inspect:
		r.reporter.readAndInspect(request, replica.AnswerTo(request, reply))
	default:
		r.leader.Read(func() { r.reporter.read(request, reply) })
	}
}

// owns checks the keys in a request that changes state, since a malformed one
// in the log would stop every replica.
func (r *role) owns(request proto.Message) bool {
	root := func(key []byte) bool {
		return len(key) > 0 && ident.RootLen(key) == len(key) && r.group.Owns(viewRoot(key).Slot())
	}
	carrier := func(key []byte) bool { return len(key) > 4 && root(key[:len(key)-4]) }
	switch request := request.(type) {
	case *pb.Authorize:
		return len(request.Root) <= ident.MaxRootName && r.group.Owns(ident.SlotOf(request.Root))
	case *pb.Spawns:
		return all(request.Spawns, func(s *pb.Spawn) bool { return carrier(s.Parent) && len(s.Children) > 0 })
	case *pb.Enroll:
		return root(request.Root)
	case *pb.Rebinds:
		return all(request.Rebinds, func(b *pb.Rebind) bool {
			return all(b.Carriers, carrier) && len(b.To) > 0 && ident.RootLen(b.To) == len(b.To)
		})
	case *pb.Adopts:
		return all(request.Adopts, func(a *pb.Adopt) bool { return root(a.Root) })
	case *pb.Releases:
		return all(request.Releases, func(r *pb.RootRelease) bool { return carrier(r.GetRelease().GetCarrier()) })
	case *pb.GetEnded:
		return all(request.Carriers, carrier)
	case *pb.AwaitFinal:
		return len(request.Roots) > 0 && all(request.Roots, root)
	case *pb.ListShared:
		return all(request.Roots, root)
	case *pb.CheckRoots:
		return all(request.Roots, root)
	case *pb.Cut:
		return all(request.Roots, root)
	case *pb.Finish:
		return root(request.Root)
	case *pb.Suspend:
		return all(request.Roots, root)
	case *pb.Resume:
		return all(request.Roots, root) && len(request.Numbers) == len(request.Roots)
	case *pb.SetBlock:
		return len(request.Block.GetLabels()) > 0 && r.group.Owns(blocks.Slot(request.Block.Labels))
	case *pb.BlockRecord:
		return len(request.Labels) > 0
	}
	return true
}

func all[T any](items []T, ok func(T) bool) bool {
	for _, item := range items {
		if !ok(item) {
			return false
		}
	}
	return true
}

func (r *role) Step() replica.Instant {
	r.trim()
	now := r.leader.Now()
	r.clock.runUnless(r.leader.Suspect() || r.keysAreInDoubt())
	r.timers.fire(now)
	wake := min(r.archivist.Step(now), r.expirer.step(now))
	// On old disks, manifests may be short, and a new item could take the place of a lost one in a partition's feed.
	// So it acknowledges and delivers nothing. Its roots cannot act meanwhile, since it renews no view.
	if r.leader.Suspect() {
		return min(wake, r.scheduler.Step(now), r.timers.next())
	}
	wake = min(wake, r.revoker.step(now))
	r.sendQuestions()
	wake = min(wake, r.rebinder.step(now))
	return min(wake, r.links.step(now), r.scheduler.Step(now), r.timers.next())
}

// decide keeps a request that changes nothing out of the log. Plan returns its result, and whether it
// would change state. If so, write proposes it. If not, done gets the result once the leadership is
// confirmed, since a newer leader could know otherwise.
func decide[T any](r *leadership, plan func() (result T, writes bool), done func(T), write func()) {
	planNow := func() (T, bool) {
		r.manifestLimit = int(r.leader.Map().Proto.ManifestLimit)
		return plan()
	}
	if _, writes := planNow(); writes {
		write()
		return
	}
	r.leader.Read(func() {
		if result, writes := planNow(); writes {
			write()
		} else {
			done(result)
		}
	})
}

// takePin stores the pin if it has roots, and otherwise only reads.
func (r *role) takePin(p *pb.Pin, reply replica.Answer[*pb.Pin]) {
	done := func(res result) { reply(res.pin, res.refusal) }
	if len(p.Roots) == 0 {
		r.leader.Read(func() { done(r.pin(p)) })
		return
	}
	r.submitNow(&pb.ShardEntry{Command: &pb.ShardEntry_Pin{Pin: p}}, len(p.Roots)/16, done)
}

func (r *leadership) after(delay time.Duration, run func()) *timer {
	return r.timers.add(r.leader.Now()+delay, run)
}
