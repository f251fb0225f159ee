package calls

import (
	"container/list"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica/frames"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	callTick       = 25 * time.Millisecond
	defaultTimeout = 5 * time.Second
	// tripsPerCall is the round trips of a call: to find the leader, to reach it, and for two of its commits.
	tripsPerCall = 4
	// maxCalls may be under way on a node, and as many again if they are urgent.
	maxCalls = 1 << 15
	// A leader that owes an answer and has been quiet for probeAfter is asked whether it
	// still leads. That tells a long poll from a dead node, which is given up after silenceLimit.
	probeAfter   = 100 * time.Millisecond
	silenceLimit = 400 * time.Millisecond
	// answerGrace is how long an answer may trail the news that its leader has gone.
	answerGrace = 100 * time.Millisecond
	// A leader that has owed an answer for forfeitAfter when it is replaced has not handed over, and gets no grace.
	forfeitAfter = 2 * probeAfter
	// routeLife is how long a node is still taken for the leader after its last message.
	routeLife = 2 * time.Second
)

// calls routes a node's requests to the leaders of groups.
//
// A request goes only to a node that is known to lead. While there is none it stays
// here, and the members are asked who leads, which is harmless to repeat. It is
// sent again only after a refusal. So a call that ends while it is here did
// nothing, and any other that gets no answer has an unknown outcome.
//
// A mutex guards it, not a mailbox, so that a call costs no extra wake-up.
type calls struct {
	router *Router
	// run keeps the answers to an earlier process from being taken for this one's.
	run uint64

	mu     sync.Mutex
	closed bool
	// pending holds each *call, oldest first.
	pending  list.List
	sent     map[attempt]*call
	sequence map[topology.NodeID]uint64
	routes   map[topology.GroupID]*route
	// after is what to do once the mutex is released.
	after []func()
}

// attempt is one sending of a call.
type attempt struct {
	to       topology.NodeID
	group    topology.GroupID
	sequence uint64
}

type call struct {
	group    topology.GroupID
	route    *route
	request  proto.Message
	class    Class
	gathered bool
	deadline instant
	done     Reply
	place    *list.Element

	// attempt is zero while the call waits here for a leader to be found.
	attempt attempt
	term    uint64
	// expected is the last time at which the call's leader was still the route's, or was finishing its requests.
	expected, sentAt instant
}

// route is what is known of a log's leader. The tenants of a shared log have one between them.
type route struct {
	group  topology.GroupID
	leader topology.NodeID
	term   uint64
	heard  instant
	// namedLeader is a leader that a member named. It may be one that the map no longer lists.
	namedLeader topology.NodeID
	asked       instant
	// owedSince is when the leader was first asked, if it has not answered since.
	owedSince instant
	parked    []*call
	// finishingTerm is a term whose leader said, at finishingAt, that it takes no more requests.
	finishingTerm uint64
	finishingAt   instant
}

func newCalls(n *Router, run uint64) *calls {
	return &calls{
		router: n, run: run, sent: map[attempt]*call{}, sequence: map[topology.NodeID]uint64{},
		routes: map[topology.GroupID]*route{},
	}
}

// unlock runs callbacks and sends outside the mutex, since either may come back here.
func (c *calls) unlock() {
	after := c.after
	c.after = nil
	c.mu.Unlock()
	for _, do := range after {
		do()
	}
}

func (c *calls) route(group topology.GroupID) *route {
	if group = c.router.host.Map().LogOf(group); c.routes[group] == nil {
		c.routes[group] = &route{group: group}
	}
	return c.routes[group]
}

func (c *calls) name(group topology.GroupID) string { return c.router.host.Map().Group(group).Name }

// leaderOf names no leader that has fallen silent for one of its own members, which would hear it at every tick.
func (c *calls) leaderOf(group topology.GroupID) topology.NodeID {
	c.mu.Lock()
	defer c.mu.Unlock()
	r, host := c.route(group), c.router.host
	if r.leader != c.router.self && host.Now()-r.heard > probeAfter+silenceLimit && !c.router.detours.reach(r.leader) {
		if g := host.Map().Group(group); g != nil && slices.Contains(g.Members, c.router.self) {
			return 0
		}
	}
	return r.leader
}

func (c *calls) start(group topology.GroupID, request proto.Message, options Options, done Reply) {
	if options.Timeout <= 0 {
		options.Timeout = defaultTimeout
	}
	options.Timeout += tripsPerCall * c.router.host.RoundTrip()
	now := c.router.host.Now()
	call := &call{
		request: request, class: options.class(), gathered: options.Gathered, deadline: now + options.Timeout,
		group: group, done: done,
	}
	c.mu.Lock()
	defer c.unlock()
	switch {
	case c.closed:
		c.complete(call, nil, reason.Unavailable.Errorf("this node is stopping; try another"))
	case c.router.host.Map().Group(group) == nil:
		c.complete(call, nil, reason.Unavailable.Errorf("this node's map has no group %d yet; try again", group))
	case c.pending.Len() >= maxCalls*int(1+number(options.Urgent)):
		c.complete(call, nil, reason.Overloaded.Errorf("this node has too many calls under way; try again later"))
	default:
		call.route, call.place = c.route(group), c.pending.PushBack(call)
		c.forward(call, now)
	}
}

func (c *calls) complete(call *call, message proto.Message, err error) {
	if call.place != nil {
		c.pending.Remove(call.place)
		delete(c.sent, call.attempt)
		call.place = nil
	}
	c.after = append(c.after, func() { call.done(message, err) })
}

// forward sends a call to its leader, or keeps it until one is known.
func (c *calls) forward(call *call, now instant) {
	r := call.route
	if r.leader == 0 || r.leader != c.router.self && now-r.heard > routeLife {
		r.parked = append(r.parked, call)
		if len(r.parked) == 1 {
			c.ask(r, now, true)
		}
		return
	}
	c.sequence[r.leader]++
	a, term := attempt{r.leader, call.group, c.sequence[r.leader]}, r.term
	call.attempt, call.term, call.sentAt, call.expected = a, term, now, now
	c.sent[a] = call
	c.after = append(c.after, func() { c.transmit(call, a, term, now) })
}

// answer ends an attempt with the leader's answer.
func (c *calls) answer(a attempt, message proto.Message, err error) {
	c.mu.Lock()
	defer c.unlock()
	if call := c.sent[a]; call != nil {
		if r := call.route; r.leader == a.to && reason.Of(err) != reason.Overloaded {
			r.heard, r.owedSince = max(r.heard, call.sentAt), 0
		}
		if IsPart(message) {
			c.after = append(c.after, func() { call.done(message, nil) })
		} else {
			c.complete(call, message, err)
		}
	}
}

// refused ends an attempt that was not taken, and looks for the leader again.
func (c *calls) refused(a attempt) {
	c.mu.Lock()
	defer c.unlock()
	call := c.sent[a]
	if call == nil {
		return
	}
	delete(c.sent, a)
	call.attempt = attempt{}
	if r := call.route; r.leader == a.to && r.term == call.term {
		r.leader, r.owedSince = 0, 0
	}
	c.forward(call, c.router.host.Now())
}

// learn updates the group's route from a node's answer to whether it leads.
func (c *calls) learn(group topology.GroupID, from topology.NodeID, l Location) {
	if c.router.host.Map().LogOf(group) != group {
		return // The sender's map lacks this tenant, which says nothing about its log.
	}
	now := c.router.host.Now()
	c.mu.Lock()
	defer c.unlock()
	r := c.route(group)
	// A group's term falls when its newest disks are put back after a rollback, so a term outranks no leader for long.
	outdated := r.leader != c.router.self && now-r.heard > routeLife
	switch {
	case l.Serving && (l.Term >= r.term || outdated):
		if r.owedSince != 0 && now-r.owedSince > forfeitAfter+c.router.host.RoundTrip() && l.Term != r.term {
			c.giveUpSent("before it was replaced", func(call *call) bool {
				return call.route == r && call.attempt.to != from
			})
		}
		r.leader, r.term, r.heard, r.owedSince = from, l.Term, now, 0
		parked := r.parked
		r.parked = nil
		for _, call := range parked {
			if call.place != nil {
				c.forward(call, now)
			}
		}
	case !l.Serving && from == r.leader:
		r.leader, r.owedSince = 0, 0
	}
	if !l.Serving && l.Leader == from {
		r.finishingTerm, r.finishingAt = l.Term, now
		if l.Term == r.term {
			r.owedSince = 0
		}
	}
	if l.Leader != 0 && l.Term >= r.term {
		r.namedLeader = l.Leader
	}
}

// ask asks the leader, or everyone who might be it, whether it leads.
func (c *calls) ask(r *route, now instant, everyone bool) {
	r.asked = now
	nodes := []topology.NodeID{r.leader}
	if everyone {
		nodes = append(append(nodes, r.namedLeader), c.router.host.Map().Group(r.group).Members...)
		slices.Sort(nodes)
		nodes = slices.Compact(nodes)
	}
	c.after = append(c.after, func() {
		for _, to := range nodes {
			if to != 0 {
				c.router.detours.ask(to, frames.LaneUrgent, frames.New(frames.Locate, r.group, 0))
			}
		}
	})
}

func (c *calls) step() instant {
	now := c.router.host.Now()
	c.router.detours.step(now)
	c.mu.Lock()
	defer c.unlock()
	var searching []*route
	for place := c.pending.Front(); place != nil; {
		call := place.Value.(*call)
		place = place.Next()
		if call.attempt == (attempt{}) && !slices.Contains(searching, call.route) {
			searching = append(searching, call.route)
		}
		if now >= call.deadline {
			c.giveUp(call, "in time")
		} else if call.attempt != (attempt{}) {
			c.watch(call, now)
		}
	}
	for _, r := range searching {
		r.parked = slices.DeleteFunc(r.parked, func(call *call) bool { return call.place == nil })
		// An election is over within a second. After that, the group is probably out of reach.
		if now-r.heard < time.Second || now-r.asked >= probeAfter {
			c.ask(r, now, true)
		}
	}
	return (now/callTick + 1) * callTick // The node's actors wake together, so that their frames share a write.
}

// watch gives up a call whose leader has been replaced, or has fallen silent.
func (c *calls) watch(call *call, now instant) {
	r := call.route
	if r.leader != call.attempt.to || r.term != call.term {
		if r.finishingTerm == call.term {
			call.expected = max(call.expected, r.finishingAt)
		}
		if now-call.expected > answerGrace+c.router.host.RoundTrip() {
			c.giveUp(call, "before it was replaced or fell silent")
		} else if r.leader == 0 && r.asked != now {
			c.ask(r, now, true)
		}
		return
	}
	call.expected = now
	switch {
	case now-max(r.heard, call.sentAt) < probeAfter:
	case r.owedSince == 0:
		r.owedSince = now
		c.ask(r, now, false)
	case now-r.owedSince > silenceLimit+c.router.host.RoundTrip():
		r.leader = 0
	case now-r.asked >= probeAfter:
		c.ask(r, now, true)
	}
}

func (c *calls) abandon(node topology.NodeID) {
	c.mu.Lock()
	defer c.unlock()
	for _, r := range c.routes {
		if r.leader == node {
			r.leader, r.heard = 0, c.router.host.Now() // An election has just begun, so the members are asked often.
		}
	}
	c.giveUpSent("before it stopped", func(call *call) bool { return call.attempt.to == node })
}

func (c *calls) giveUpSent(when string, chosen func(*call) bool) {
	for place := c.pending.Front(); place != nil; {
		call := place.Value.(*call)
		if place = place.Next(); call.attempt != (attempt{}) && chosen(call) {
			c.giveUp(call, when)
		}
	}
}

func (c *calls) giveUp(call *call, when string) {
	name := c.name(call.group)
	if call.attempt == (attempt{}) {
		c.complete(call, nil,
			reason.Unavailable.Errorf("no leader of %s was found %s; nothing was done, so try again", name, when))
	} else {
		c.complete(call, nil,
			reason.OutcomeUnknown.Errorf("the leader of %s did not answer %s; try again with the same key", name, when))
	}
}

func (c *calls) close() {
	c.mu.Lock()
	defer c.unlock()
	c.closed = true
	for c.pending.Len() > 0 {
		c.giveUp(c.pending.Front().Value.(*call), "before this node stopped")
	}
}
