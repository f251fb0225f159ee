package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// answerLimit is how long an attempt is waited for on a node that seems well.
// Nodes answer every call within their own timeouts, so this is the last resort.
const answerLimit = 30 * time.Second

var (
	errClosed = reason.Unavailable.Errorf("the client is closed; make a new one")
	errFull   = reason.Overloaded.Errorf(
		"the client already holds %d calls or %d MiB for this group; wait for answers and try again",
		maxCalls, maxBytes>>20)
)

// call is one request, through all its attempts.
type call struct {
	ctx     context.Context
	options Options
	// body is the encoded request. The caller's memory is not read once the call has begun.
	body []byte
	// field is the body's place in a streamed call. A call without one is unary.
	field protowire.Number
	unary *unary
	// method is the unary call's full name.
	method string
	// done gets a *SinkAnswer, a *SpawnAnswer, or a unary reply's bytes. It runs once, outside every lock.
	done func(answer any, err error)

	// awaited says that a goroutine is blocked on the call.
	awaited bool
	// next links the group's arrivals.
	next *call

	// The rest is guarded by the group's lock.
	began    instant
	pinned   *node
	failures int
	// uncertain is set once any attempt may have taken effect.
	uncertain bool
	last      error
	// rebound has the carriers that the failed attempts of a Rebind have rebound.
	rebound []string
	// retryAt is set between attempts, and heldAt while one waits for its node to read earlier calls.
	retryAt, heldAt instant
	attempt
}

// attempt is one try of a call, on one node.
type attempt struct {
	// id names it in the group and on the wire, so a late answer to an earlier one is dropped.
	id       uint64
	node     *node
	routedAt instant
	// sentAt is 0 as long as no byte of it can have left.
	sentAt instant
	stream *stream
	cancel context.CancelFunc
}

func encode(request proto.Message, limit int) ([]byte, error) {
	body, err := proto.Marshal(request)
	if err != nil {
		return nil, errNotText(err.Error())
	}
	return body, limits.Count("bytes of request", len(body), limit)
}

func errNotText(cause string) error {
	return reason.Invalid.Errorf("the request cannot be sent (%s); send plain text", cause)
}

// needsLeader reports that the call follows its group's leader, so its answer shows that the group is well.
func (c *call) needsLeader() bool {
	return c.pinned == nil && (c.unary == nil || !c.unary.anyNode)
}

func (c *call) ended(now instant) bool {
	return c.ctx.Err() != nil || c.options.Timeout > 0 && now-c.began >= c.options.Timeout
}

func (c *call) overdue(now instant) bool {
	limit := max(answerLimit, c.options.Timeout)
	if c.unary != nil {
		limit += c.unary.wait
	}
	return c.sentAt != 0 && now-c.sentAt > limit
}

// unanswered returns what may be concluded when the attempt is given up.
func (c *call) unanswered(why string) error {
	switch {
	case c.sentAt != 0 && reason.Of(c.last) == reason.Unavailable:
		return reason.OutcomeUnknown.Errorf(
			"%s before %s answered; try again with the same key (an earlier attempt: %s)",
			why, c.node.url, messageOf(c.last))
	case c.sentAt != 0:
		return reason.OutcomeUnknown.Errorf("%s before %s answered; try again with the same key", why, c.node.url)
	case c.last != nil:
		return c.last
	}
	return reason.Unavailable.Errorf("%s before the request was sent; try again", why)
}

// note remembers what a failed attempt has done, or may have.
func (c *call) note(err error) {
	c.uncertain = c.uncertain || reason.Of(err).Uncertain()
	if e, ok := errors.AsType[*reason.Error](err); ok {
		for _, carrier := range e.Rebound {
			if !slices.Contains(c.rebound, carrier) {
				c.rebound = append(c.rebound, carrier)
			}
		}
	}
}

// verdict returns the last attempt's error in a form that is true of every attempt.
func (c *call) verdict(err error) error {
	e, ok := errors.AsType[*reason.Error](err)
	if !ok {
		return reason.OutcomeUnknown.Errorf("%v", err)
	}
	if len(c.rebound) > 0 {
		partial := *e
		if partial.Rebound = c.rebound; e.Reason.Temporary() { // That would say that nothing happened.
			partial.Reason, partial.Message = reason.OutcomeUnknown, "only some carriers are rebound: "+e.Error()
		}
		e = &partial
	}
	if c.unary != nil && c.unary.reads {
		if e.Reason == reason.OutcomeUnknown {
			return reason.Unavailable.Errorf("%s", e.Message)
		}
		return e
	}
	switch e.Reason {
	case reason.Revoked, reason.Pending, reason.Forced, reason.Overruled, reason.OutcomeUnknown, reason.InProgress:
		return e
	case reason.KeyReused:
		// An earlier attempt at these two has stopped exact epochs if it could not check its request id.
		if c.method != apiv1.Authority_Revoke_FullMethodName && c.method != apiv1.Authority_Suspend_FullMethodName {
			return e
		}
	}
	if !c.uncertain {
		return e
	}
	unknown := *e
	unknown.Reason, unknown.Message = reason.OutcomeUnknown,
		"an earlier attempt may have taken effect, and the last one got "+e.Error()
	return &unknown
}

func messageOf(err error) string { return reason.ToProto(err).GetMessage() }

// ending is a finished call, whose callback is still to run.
type ending struct {
	call   *call
	answer any
	err    error
}

type endings []ending

// deliver makes room before the first callback, which may submit a call.
func (g *group) deliver(e endings) {
	bytes := 0
	for _, end := range e {
		bytes += len(end.call.body)
	}
	g.release(len(e), bytes)
	for _, end := range e {
		end.call.done(end.answer, end.err)
	}
}
