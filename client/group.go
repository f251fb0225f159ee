package client

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	// maxCalls and maxBytes bound what one group holds: queued, sent and waiting for a retry.
	maxCalls = 1 << 16
	maxBytes = 64 << 20
	// stallAfter is how long a group may answer nothing before its members are asked who leads.
	stallAfter = 100 * time.Millisecond
	// handoverGrace is how long the calls that a former leader had may still be answered.
	handoverGrace = 100 * time.Millisecond
)

// group holds every open call to one shard or partition, and who is believed to lead it.
type group struct {
	client *Client
	id     topology.GroupID
	// service is empty for the authority.
	service string
	// external says that a Commit waits for an upstream.
	external bool
	// restUntil belongs to the watcher.
	restUntil instant

	// lastUsed is the lane that got the last call. A new call wakes its batcher to dispatch the arrivals.
	// If it is stuck, the next sweep dispatches them.
	lastUsed atomic.Pointer[lane]

	// Every sender writes to these three, and so they have a cache line of their own.
	_                    cpu.CacheLinePad
	arrivals             arrivals
	heldCalls, heldBytes atomic.Int64
	_                    cpu.CacheLinePad

	mu      sync.Mutex
	members []*node
	leader  *node
	// learntAt is when the leader was last set, and replacedAt when it last took another's place.
	learntAt, replacedAt instant
	answeredAt           instant
	// used and troubled say what has happened since the last sweep. used may be read without the lock.
	used     atomic.Bool
	troubled bool

	retries budget
	lanes   map[*node]*lane
	calls   table
}

func newGroup(c *Client, g *topology.Group) *group {
	return &group{client: c, id: g.ID, service: g.Service, external: g.External, lanes: map[*node]*lane{}}
}

func (g *group) setMembers(members []*node) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.members = members
	if !slices.Contains(members, g.leader) {
		g.leader = nil
	}
}

func (g *group) follow(leader *node, now instant) {
	if leader == nil || leader == g.leader {
		return
	}
	if g.leader != nil {
		g.replacedAt = now
	}
	g.leader, g.learntAt = leader, now
	g.lastUsed.Store(nil)
}

// followMajority follows the leader that most members name. One node's word is
// not enough: a leader that is cut off from its peers still names itself.
func (g *group) followMajority(r *routes, now instant) {
	g.mu.Lock()
	defer g.mu.Unlock()
	votes := map[uint64]int{}
	for _, n := range g.members {
		o := n.lastOpinion()
		if o.askedAt <= g.learntAt || now-o.askedAt > time.Second {
			continue
		}
		named := o.leaders[uint32(g.id)]
		votes[named]++
		if 2*votes[named] > len(g.members) || g.leader == nil {
			g.follow(r.byID[topology.NodeID(named)], now)
		}
	}
}

// choose returns the node for a call's next attempt. Any member passes a call on to the leader.
func (g *group) choose(c *call) *node {
	if c.pinned != nil {
		return c.pinned
	}
	if g.leader != nil && !g.leader.suspect.Load() {
		return g.leader
	}
	n := firstResponsive(g.members)
	if n == nil && c.unary != nil {
		n = firstResponsive(c.unary.spares)
	}
	return cmp.Or(n, g.members[c.failures%len(g.members)])
}

func firstResponsive(nodes []*node) *node {
	for _, n := range nodes {
		if !n.suspect.Load() {
			return n
		}
	}
	return nil
}

// submit takes a call, and runs its callback exactly once unless it returns an error.
func (g *group) submit(c *call) error {
	if name := c.options.Node; name != "" {
		if r := g.client.routes.Load(); c.unary != nil && c.unary.anyPort {
			c.pinned = r.named(name)
		} else {
			c.pinned = r.byName[name]
		}
		if c.pinned == nil {
			return reason.Invalid.Errorf("this cluster has no node %.60q; use a name from its map", name)
		}
	}
	if c.ctx.Err() != nil {
		return c.unanswered("the call's context ended")
	}
	if g.client.life.Err() != nil {
		return errClosed
	}
	c.began = g.client.now()
	calls, bytes := g.heldCalls.Add(1), g.heldBytes.Add(int64(len(c.body)))
	if calls > maxCalls || bytes > maxBytes {
		g.release(1, len(c.body))
		return errFull
	}
	usual := c.unary == nil && c.pinned == nil
	awaited, first := c.awaited, g.arrivals.push(c)
	if last := g.lastUsed.Load(); last == nil || !usual {
		g.mu.Lock()
		g.dispatchArrivals(g.client.now())
		g.mu.Unlock()
	} else if first || awaited {
		last.signal(awaited)
	}
	g.client.wakeWatcher()
	if g.client.life.Err() != nil {
		// Close may have swept the group before the call arrived.
		g.sweep()
	}
	return nil
}

func (g *group) release(calls, bytes int) {
	g.heldCalls.Add(int64(-calls))
	g.heldBytes.Add(int64(-bytes))
}

func (g *group) dispatchArrivals(now instant) {
	g.arrivals.drain(func(c *call) {
		if !g.used.Load() {
			g.used.Store(true)
		}
		g.dispatch(c, now)
	})
}

// await submits a call and waits for it. Unlike a callback's, its caller waits for room.
func (g *group) await(c *call) (any, error) {
	var result struct {
		sync.WaitGroup
		answer any
		err    error
	}
	result.Add(1)
	c.awaited = true
	c.done = func(answer any, err error) {
		result.answer, result.err = answer, err
		result.Done()
	}
	for failures := 1; ; failures++ {
		err := g.submit(c)
		if err == nil {
			result.Wait()
			return result.answer, result.err
		}
		if reason.Of(err) != reason.Overloaded || c.options != (Options{}) || !backoff.Wait(c.ctx, failures) {
			return nil, err
		}
	}
}

// dispatch begins an attempt.
func (g *group) dispatch(c *call, now instant) {
	g.register(c, g.choose(c))
	c.retryAt, c.routedAt = 0, now
	if c.unary != nil {
		g.invoke(c, now)
		return
	}
	l := g.lastUsed.Load()
	if l == nil || l.batcher.node != c.node {
		l = g.laneTo(c.node)
		if c.pinned == nil {
			g.lastUsed.Store(l)
		}
	}
	if l.batcher.holdsBack(c, now) {
		g.register(c, nil)
		c.retryAt, c.heldAt = now, cmp.Or(c.heldAt, now)
		return
	}
	c.heldAt = 0
	l.enqueue(c)
}

// register keeps the call under a new id, which ends its last attempt.
func (g *group) register(c *call, to *node) {
	g.detach(c)
	c.id, c.node = g.calls.add(c), to
}

func (g *group) detach(c *call) {
	if c.id == 0 {
		return
	}
	g.calls.remove(c.id)
	if c.stream != nil {
		c.stream.unanswered.Add(-1)
	}
	if c.cancel != nil {
		c.cancel()
	}
	c.attempt = attempt{}
}

// conclude ends an attempt, and with it the call unless a retry may help.
func (g *group) conclude(c *call, answer any, err error, now instant, out *endings) {
	r := reason.Of(err)
	if r == reason.Unavailable || r == reason.StaleView || r == reason.OutcomeUnknown {
		g.troubled = true
	} else if r != reason.Overloaded && c.needsLeader() {
		g.answeredAt = now
		g.retries.earn(retryPace, 1)
	}
	c.note(err)
	passes := r.Temporary() && r != reason.Suspended || r.Uncertain()
	if passes && !c.options.Once && !c.ended(now) && g.client.life.Err() == nil {
		g.register(c, nil)
		c.failures++
		delay := backoff.Delay
		if r == reason.Overloaded {
			delay = backoff.DelayAfterOverload
		}
		c.last, c.retryAt = err, now+delay(c.failures)
		return
	}
	g.detach(c)
	if err != nil {
		answer, err = nil, c.verdict(err)
	}
	*out = append(*out, ending{c, answer, err})
}

// swept is what a sweep of a group has found.
type swept struct {
	// late says that a call has waited for a tick, and troubled that one has failed.
	late, troubled bool
	// doubted has the nodes that should be asked whether they are alive, and who leads.
	doubted []*node
	// held is how long it held the lock.
	held time.Duration
}

// sweep ends, moves and retries the calls that are due for it.
func (g *group) sweep() swept {
	var doubted []*node
	late := false
	var out endings
	g.mu.Lock()
	now := g.client.now()
	g.dispatchArrivals(now)
	stalled := g.troubled
	for c := range g.calls.all() {
		late = late || now-c.began > tick || c.retryAt != 0
		if now-c.began > stallAfter {
			stalled = true
			if c.node != nil && c.node != c.pinned && now-instant(c.node.heard.Load()) > stallAfter &&
				!slices.Contains(doubted, c.node) {
				doubted = append(doubted, c.node)
			}
		}
		g.sweepCall(c, now, &out)
	}
	for _, l := range g.lanes {
		l.dropEnded()
	}
	inUse := g.used.Swap(false) || g.calls.len() > 0
	if stalled && (g.answeredAt == 0 || now-g.answeredAt > stallAfter) {
		doubted = append(doubted, g.members...)
	} else if inUse && g.leader != nil && g.leader.suspect.Load() {
		doubted = append(doubted, g.leader)
	}
	found := swept{late, g.troubled, doubted, g.client.now() - now}
	g.troubled = false
	g.mu.Unlock()
	g.deliver(out)
	return found
}

// sweepCall may register the call again. If the sweep then meets it again, it finds nothing to do.
func (g *group) sweepCall(c *call, now instant, out *endings) {
	var why string
	switch {
	case g.client.life.Err() != nil:
		why = "the client was closed"
	case c.ended(now):
		why = "the call timed out or was canceled"
	case c.heldAt != 0:
		// A node that has only stalled will serve it, so it waits.
		g.dispatch(c, now)
		if c.heldAt != 0 && c.isHeldTooLong(now) && g.laneTo(g.choose(c)).batcher.crowding(now) > 0 {
			c.heldAt = 0
			g.conclude(c, nil, errBehind, now, out)
		}
		return
	case c.retryAt != 0:
		if now >= c.retryAt && (reason.Of(c.last) != reason.Overloaded || g.retries.take(retryPace, now)) {
			g.dispatch(c, now)
		}
		return
	case c.overdue(now):
		why = "the attempt timed out"
	default:
		why = g.whyReroute(c, now)
		if why == "" {
			return
		}
		if c.sentAt == 0 {
			g.dispatch(c, now)
			return
		}
	}
	g.conclude(c, nil, c.unanswered(why), now, out)
}

// whyReroute says why another node would serve the attempt better, or returns "".
func (g *group) whyReroute(c *call, now instant) string {
	switch {
	case c.pinned != nil:
	case c.node.suspect.Load() && !g.choose(c).suspect.Load():
		return "the node fell silent"
	case !c.needsLeader() || now-max(c.routedAt, g.learntAt) <= handoverGrace:
	case c.routedAt < g.replacedAt:
		// That may be so at a follower too, which passed the call on to the former leader.
		return "another node took the lead"
	case c.node != g.choose(c):
		if o := c.node.lastOpinion(); o.askedAt > c.routedAt && o.leaders[uint32(g.id)] == 0 {
			return "the node lost touch with its group"
		}
	}
	return ""
}
