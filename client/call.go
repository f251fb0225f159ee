package client

import (
	"context"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/reason"
)

// handoverGrace is how long the calls that a former leader had may still be answered.
const handoverGrace = 75 * time.Millisecond

// answerLimit is how long an attempt is waited for on a node that seems well.
// Nodes answer every call within their own timeouts, so this is the last resort.
const answerLimit = 30 * time.Second

var errClosed = reason.Unavailable.Errorf("the client is closed; make a new one")

// call is one request, through all its attempts. It has one owner at a time: a link, the client's retries,
// or the goroutine that has taken it from either.
type call struct {
	ctx     context.Context
	options Options
	group   *group
	// body is the encoded request. The caller's memory is not read once the call has begun.
	body []byte
	// key is the API key that it is made with, which is the client's own unless the call is relayed.
	key     string
	relayed bool
	// A batched call has an op. Any other has unary and its method's full name, and items if a stream answers it.
	op     framing.Op
	unary  *unary
	method string
	items  *itemStream
	// done runs once, outside every lock. The encoded answer is valid until it returns.
	done func(answer []byte, err error)
	// A forwarded call has a ticket in place of done.
	ticket intake.Ticket
	// newWork is set for a forwarded call that a backlog may refuse.
	newWork bool
	// named is the service that its frame must name, if its token could mean another.
	named string
	// awaited says that a goroutine is blocked on the call.
	awaited bool
	began   instant
	// pinned is the node that the caller chose, or nil.
	pinned *node

	// Only the owner uses the rest.
	failures int
	// uncertain is set once any attempt may have taken effect.
	uncertain bool
	last      error
	// rebound has the carriers that the failed attempts of a Rebind have rebound.
	rebound []string
	retryAt instant
	// ticketAnswers is set by a link that has read the answer, and will flush it with the others of its frame.
	ticketAnswers *intake.Answers
	attempt
}

// attempt is one try of a call, at one port.
type attempt struct {
	port     *port
	routedAt instant
	// sentAt is 0 as long as no byte of it can have left.
	sentAt instant
	// offset is where it ends among the bytes that its link has written.
	offset int
}

func (c *call) kind() framing.Kind {
	if c.unary != nil {
		return framing.Call
	}
	return c.op.Batch()
}

// weight returns the credit that the call takes.
func (c *call) weight() int {
	if c.unary != nil || c.op == framing.Settle {
		return 0
	}
	return framing.Weigh(len(c.body))
}

// needsLeader reports that the call follows its group's leader, so its answer shows that the group is well.
func (c *call) needsLeader() bool {
	return c.pinned == nil && (c.unary == nil || !c.unary.anyNode)
}

func (c *call) ended(now instant) bool {
	return c.ctx.Err() != nil || c.options.Timeout > 0 && now-c.began >= c.options.Timeout ||
		c.group.client.life.Err() != nil
}

// submit takes a call, and runs its callback exactly once unless it returns an error.
func (g *group) submit(c *call) error {
	if c.ctx.Err() != nil {
		return c.unanswered("the call's context ended")
	}
	if name := c.options.Node; name != "" {
		if g.client.edge.Load() != nil {
			return reason.Invalid.Errorf("node %.60q cannot be chosen through an edge; connect to the nodes", name)
		}
		if r := g.client.routes.Load(); c.unary != nil && c.unary.anyPort {
			c.pinned = r.named(name)
		} else {
			c.pinned = r.byName[name]
		}
		if c.pinned == nil {
			return reason.Invalid.Errorf("this cluster has no node %.60q; use a name from its map", name)
		}
	}
	if g.client.life.Err() != nil {
		return errClosed
	}
	if err := g.hold(c); err != nil {
		return err
	}
	if !c.relayed {
		c.key = g.client.currentKey()
	}
	c.group, c.began = g, g.client.now()
	c.dispatchAt(c.began)
	return nil
}

// await submits a call and waits for its answer. Unlike a callback's, its caller waits for room.
func (g *group) await(c *call) ([]byte, error) {
	var result struct {
		sync.WaitGroup
		answer []byte
		err    error
	}
	result.Add(1)
	c.awaited = true
	c.done = func(answer []byte, err error) {
		result.answer, result.err = keep(answer), err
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

// dispatch begins an attempt, and gives the call away.
func (c *call) dispatch() { c.dispatchAt(c.group.client.now()) }

func (c *call) dispatchAt(now instant) {
	for {
		c.attempt = attempt{port: c.group.choose(c), routedAt: now}
		l := c.port.connect()
		if l == nil {
			c.finish(nil, c.unanswered("the client was closed"))
		}
		if l == nil || l.add(c) {
			return
		}
	}
}

// conclude ends an attempt, and with it the call unless a retry may help.
func (c *call) conclude(answer []byte, err error) {
	if err == nil && c.unary == nil {
		err = errorIn(c.kind(), answer)
	}
	g, r := c.group, reason.Of(err)
	now := g.client.now()
	switch r {
	case reason.Overloaded:
	case reason.Unavailable, reason.StaleView, reason.OutcomeUnknown:
		if c.pinned == nil {
			g.doubt()
			g.doubtEdge(c, now)
		}
	default:
		if c.needsLeader() {
			g.answeredAt.Store(int64(now))
		}
		if g.client.answers.Add(1); c.needsBudget() {
			// A retry that is served costs nothing, so the calls that wait follow quickly once there is room.
			g.client.answers.Add(int64(retryPace.answers))
		}
	}
	if err != nil {
		c.note(err)
		c.last, c.attempt = err, attempt{}
		passes := r.Temporary() && r != reason.Suspended || r.Uncertain()
		if passes && !c.options.Once && !c.ended(now) && g.client.retryLater(c, now) {
			return
		}
	}
	c.finish(answer, err)
}

func (c *call) finish(answer []byte, err error) {
	c.group.release(c)
	c.tell(answer, err)
}

// tell gives the caller the call's end.
func (c *call) tell(answer []byte, err error) {
	switch {
	case c.done == nil:
		c.answerTicket(answer, err)
	case err != nil:
		c.done(nil, c.verdict(err))
	default:
		c.done(answer, nil)
	}
}

// hasBetterPort reports that the attempt's port has failed, and another has not.
func (c *call) hasBetterPort() bool {
	if !c.port.failed.Load() {
		return false
	}
	other := c.group.choose(c)
	return other != c.port && !other.failed.Load()
}

// isLastAttempt reports that leaving the attempt would end the call with an unknown outcome.
func (c *call) isLastAttempt() bool { return c.options.Once && c.sentAt != 0 }

// isPastHandover reports that the node was asked when even a former leader should have heard of its successor.
func (o *opinion) isPastHandover(known *lead) bool { return o.askedAt > known.replacedAt+handoverGrace }

// whyLeave says why the attempt should be waited for no longer, or returns "".
func (c *call) whyLeave(now instant, silent bool) string {
	limit := max(answerLimit, c.options.Timeout)
	if c.unary != nil {
		limit += c.unary.wait
	}
	switch known, at := c.group.lead.Load(), c.port.node; {
	case c.ended(now):
		return "the call timed out or was canceled"
	case c.sentAt != 0 && now-c.sentAt > limit:
		return "the attempt timed out"
	case c.pinned != nil && c.sentAt != 0:
	case (silent || c.sentAt == 0) && c.hasBetterPort(): // A server that is stopping still answers what it has.
		return "the node fell silent"
	case !c.needsLeader() || c.group.client.edge.Load() != nil:
	case !silent && now-max(c.routedAt, known.learntAt) <= handoverGrace:
	case c.routedAt < known.replacedAt && !silent && c.isLastAttempt():
		// A node passes a call on to the new leader by itself, unless it has not heard of that one.
		o := at.opinion.Load()
		if named := o.leaders[uint32(c.group.id)]; o.isPastHandover(known) &&
			(named == 0 || named == at.id.Load() && at != known.leader) {
			return "the node lost touch with its group"
		}
	case c.routedAt < known.replacedAt:
		// That may be so at a follower too, which passed the call on to the former leader.
		return "another node took the lead"
	case at != known.leader:
		o := at.opinion.Load()
		if o.askedAt > c.routedAt && o.leaders[uint32(c.group.id)] == 0 && c.group.choose(c).node != at {
			return "the node lost touch with its group"
		}
	}
	return ""
}
