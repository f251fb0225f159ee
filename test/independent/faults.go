package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
)

const faultsCount = "faults"

// blow is one fault in one tier. It returns once it is undone. A tier gets its next
// only when all its nodes are ready, so one member always keeps all that was committed.
type blow struct {
	*site
	ctx    context.Context
	random *dice
	tier   *tier
	victim *node
	others []*node
}

type faultKind struct {
	name   string
	weight int
	strike func(*blow) error
}

const everyNodeLosesPower = "every node loses power"

// nodeFaults strike every cluster.
var nodeFaults = []faultKind{
	{"kill", 4, func(b *blow) error { return b.down(b.moment(), b.victim) }},
	{"kill a majority", 1, func(b *blow) error {
		return b.down(b.moment()/2, append([]*node{b.victim}, b.others[:(len(b.others)+1)/2]...)...)
	}},
	{"a tier is down for over a lease", 1, (*blow).tierDown},
	{everyNodeLosesPower, 1, func(b *blow) error { return b.down(0, b.allNodes()...) }},
	{"clean restart", 1, (*blow).restart},
	reboot,
	{"a clean stop and a rollback with a member down", 1, (*blow).rebootOnOldDisk},
	{"pause", 4, func(b *blow) error { return b.pause(b.moment()) }},
	{"pause for over a lease", 1, func(b *blow) error { return b.pause(overLease) }},
	{"cut off", 3, func(b *blow) error { return b.partition(b.allNodes(), b.allNodes()) }},
	{"cut off from its peers only", 1, func(b *blow) error { return b.partition(b.others, b.others) }},
	{"cut off from one peer", 1, func(b *blow) error { return b.partition(b.others[:1], b.others[:1]) }},
	{"deaf", 1, func(b *blow) error { return b.partition(b.allNodes(), nil) }},
	{"mute", 1, func(b *blow) error { return b.partition(nil, b.allNodes()) }},
	{"a tier is cut off for over a lease", 1, (*blow).severTier},
	{"slow disk", 2, func(b *blow) error {
		return b.hook(fmt.Sprintf(`{"slow_disk_ms": %d}`, 20+b.random.below(1500)))
	}},
	{"full disk", 1, func(b *blow) error { return b.hook(`{"disk_full": true}`) }},
	{"clock step", 1, (*blow).stepClock},
	{"failed sync", 1, (*blow).failSync},
	{"wipe", 2, (*blow).wipe},
	{"rollback", 3, (*blow).rollBack},
	{"corrupt files", 3, (*blow).corrupt},
}

// sinkFaults strike only the clusters whose clients call the sinks themselves.
var sinkFaults = []faultKind{
	{"replace a node", 1, (*blow).replace},
	growth,
	{"pause the upstream", 1, (*blow).pauseUpstream},
}

const overLease = time.Duration(lease) + time.Second

// deck deals every kind of fault before it repeats the pack.
type deck struct {
	kinds []faultKind
	// early has each tier's faults after its first, so that a short run has them too.
	early []faultKind
	mu    sync.Mutex
	cards []faultKind
}

func (d *deck) deal(random *dice) faultKind {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.cards) == 0 {
		for _, kind := range d.kinds {
			d.cards = append(d.cards, slices.Repeat([]faultKind{kind}, kind.weight)...)
		}
	}
	at := random.below(len(d.cards))
	card := d.cards[at]
	d.cards = slices.Delete(d.cards, at, at+1)
	return card
}

// injectFaults strikes all tiers at once, until the site is closing. It logs each fault.
func (s *site) injectFaults(ctx context.Context, cards *deck, log func(string, ...any)) error {
	var tiers sync.WaitGroup
	// everywhere is held for writing by the one fault that reaches other tiers' processes.
	var everywhere sync.RWMutex
	errs := make([]error, len(s.tiers))
	for i, t := range s.tiers {
		random := newDice(s.seed, 1<<32+uint64(i))
		limit := 1500 * time.Millisecond
		if s.rotation != nil {
			limit /= 2
		} else if slices.Contains(t.roles, authority) {
			limit *= 2
		}
		tiers.Go(func() {
			var kind faultKind
			for keys, struck := int32(0), 0; errs[i] == nil && s.rest(limit, random); struck++ {
				turn := everywhere.RLocker()
				// Another fault comes between two steps of a rotation.
				if steps := s.rotation.stepsTaken(); steps > keys && kind.name != newKeys.name {
					kind, keys = newKeys, steps
				} else if struck >= 1 && struck <= len(cards.early) {
					kind = cards.early[struck-1]
				} else {
					kind = cards.deal(random)
				}
				if kind.name == everyNodeLosesPower {
					turn = &everywhere
				}
				turn.Lock()
				errs[i] = s.inject(ctx, t, kind, random, log)
				turn.Unlock()
			}
		})
	}
	tiers.Wait()
	return errors.Join(errs...)
}

// rest waits between faults, and reports whether there is time for another.
func (s *site) rest(limit time.Duration, random *dice) bool {
	select {
	case <-s.closing:
		return false
	case <-time.After(random.upTo(limit) + limit/10):
		return true
	}
}

func (s *site) inject(ctx context.Context, t *tier, kind faultKind, random *dice, log func(string, ...any)) error {
	b := &blow{site: s, ctx: ctx, random: random, tier: t, victim: pick(random, t.members())}
	if leader := b.findLeader(); leader != nil && !random.oneIn(4) {
		b.victim = leader
		s.count("faults aimed at a leader", 1)
	}
	b.others = slices.DeleteFunc(slices.Clone(t.members()), func(n *node) bool { return n == b.victim })
	if random.oneIn(2) {
		slices.Reverse(b.others)
	}
	began := now()
	log("%s  %s: %s", clock(began), b.victim.name, kind.name)
	if err := kind.strike(b); err != nil {
		return fmt.Errorf("%s on %s: %w", kind.name, b.victim.name, err)
	}
	undone, struck := now(), []*tier{t}
	if kind.name == everyNodeLosesPower {
		struck = s.tiers
	}
	if err := s.awaitTiers(ctx, struck); err != nil {
		return err
	}
	log("%s  %s: %s was undone at %s, and its tier is ready %.1f s later",
		clock(now()), b.victim.name, kind.name, clock(undone), float64(now()-undone)/1e9)
	s.noteAbsences(struck, began)
	s.count(faultsCount, 1)
	s.count("faults: "+kind.name, 1)
	return nil
}

func (s *site) noteAbsences(struck []*tier, since instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range struck {
		for _, role := range t.roles {
			s.absences = append(s.absences, outage{role, since, now()})
		}
	}
}

// findLeader returns the leader of one of the tier's groups, if a member knows of any.
func (b *blow) findLeader() *node {
	asked := client.Options{Once: true, Timeout: time.Second, Node: b.victim.name}
	known, err := b.clients[0].Cluster(asked).GetMap(b.ctx, &apiv1.GetMapRequest{})
	if err != nil {
		return nil
	}
	var leaders []*node
	for _, group := range known.Map.Groups {
		for _, n := range b.tier.members() {
			if slices.ContainsFunc(known.Map.Nodes,
				func(m *apiv1.Node) bool { return m.Id == known.Leaders[group.Id] && m.Name == n.name }) {
				leaders = append(leaders, n)
			}
		}
	}
	if len(leaders) == 0 {
		return nil
	}
	return pick(b.random, leaders)
}

// aimAt makes the node the victim, if it is one of the others.
func (b *blow) aimAt(n *node) {
	if at := slices.Index(b.others, n); at >= 0 {
		b.victim, b.others[at] = b.others[at], b.victim
	}
}

// moment is sometimes shorter than an election, and sometimes longer.
func (b *blow) moment() time.Duration {
	return 100*time.Millisecond + b.random.upTo(1600*time.Millisecond)
}

func (b *blow) down(d time.Duration, nodes ...*node) error {
	b.kill(nodes...)
	sleep(b.ctx, d)
	return b.run(nodes...)
}

func (b *blow) restart() error {
	b.signal(syscall.SIGTERM, b.victim)
	b.awaitExit()
	return b.run(b.victim)
}

func (b *blow) awaitExit() {
	b.persist(b.ctx, b.victim.name+" stopping", func() (bool, error) { return !b.victim.running(), nil })
}

func (b *blow) pause(d time.Duration) error {
	b.signal(syscall.SIGSTOP, b.victim)
	sleep(b.ctx, d)
	b.signal(syscall.SIGCONT, b.victim)
	return nil
}

func (b *blow) pauseUpstream() error {
	if err := b.cluster.Pause(mail + "-upstream"); err != nil {
		return err
	}
	sleep(b.ctx, b.moment())
	return b.cluster.Resume(mail + "-upstream")
}

// partition keeps the victim from hearing some nodes, and from being heard by some.
func (b *blow) partition(unheard, unreached []*node) error {
	defer b.network.cut(unheard, []*node{b.victim})()
	defer b.network.cut([]*node{b.victim}, unreached)()
	sleep(b.ctx, 3*b.moment()/2)
	return nil
}

func (b *blow) tierDown() error {
	b.kill(b.tier.members()...)
	b.sitOutOutage()
	return b.run(b.tier.members()...)
}

// severTier leaves the tier's nodes in touch with each other and with clients. With no other tier, it parts them all.
func (b *blow) severTier() error {
	// A node that joined meanwhile would not be cut off.
	b.replacing.Lock()
	defer b.replacing.Unlock()
	inside := b.tier.members()
	outside := slices.DeleteFunc(b.allNodes(), func(n *node) bool {
		return len(b.tiers) > 1 && slices.Contains(inside, n)
	})
	defer b.network.cut(inside, outside)()
	defer b.network.cut(outside, inside)()
	b.sitOutOutage()
	return nil
}

// sitOutOutage waits for longer than a lease, and records which services could not reach the authority.
func (b *blow) sitOutOutage() {
	from := now()
	sleep(b.ctx, overLease)
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, service := range b.services {
		if slices.Contains(b.tier.roles, service) || slices.Contains(b.tier.roles, authority) {
			b.outages = append(b.outages, outage{service, from, now()})
		}
	}
}
