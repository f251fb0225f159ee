package calls

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica/frames"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// What a reply holds. The numbers are on the wire.
const (
	replyRefused = iota
	replyMessage
	replyError
)

// dispatchCall takes the frames that may have come by a detour.
func (n *Router) dispatchCall(from way, kind frames.Kind, group topology.GroupID, body *codec.Reader) (ok bool) {
	switch kind {
	case frames.Request:
		n.receiveRequest(from, group, body)
	case frames.Reply:
		n.detours.heard(from)
		n.calls.receiveReply(from.node, group, body)
	case frames.Locate:
		if !body.Failed {
			n.host.Locate(group, func(l Location) {
				if !l.Serving && l.Term != 0 { // Only a replica has a term.
					n.seekers.add(group, from, n.host.Now())
				}
				n.tellLocation(from, group, l)
			})
		}
	case frames.Location:
		n.detours.heard(from)
		if l := readLocation(body); !body.Failed && n.peers.IsReplica(from.node, group) {
			n.calls.learn(group, from.node, l)
		}
	case frames.EchoRequest:
		n.sendBy(from, frames.LaneUrgent, frames.New(frames.Echo, 0, 0))
	case frames.Echo:
		n.watchlist.heard(from.node)
		n.detours.heard(from)
	default:
		return false
	}
	return !body.Failed
}

func (n *Router) tellLocation(to way, group topology.GroupID, l Location) {
	n.sendBy(
		to,
		frames.LaneUrgent,
		codec.AppendNumbers(frames.New(frames.Location, group, 0), l.Term, uint64(l.Leader), number(l.Serving)),
	)
}

func readLocation(r *codec.Reader) Location {
	return Location{r.Uvarint(), topology.NodeID(r.Uvarint()), readBool(r)}
}

func callLane(class Class) frames.Lane {
	if class == Urgent {
		return frames.LaneUrgent
	}
	return frames.LaneCalls
}

// messageFrame ends a frame with a message, which may be nil, under its registered name.
func messageFrame(kind frames.Kind, group topology.GroupID, message proto.Message, fields ...uint64) ([]byte, error) {
	name, size := proto.MessageName(message), proto.Size(message)
	if size > frames.MaxSize-frames.HeaderRoom-len(name) {
		return nil, reason.TooLarge.Errorf("a message of %d bytes is too large to pass between nodes; "+
			"ask for less at once", size)
	}
	frame := codec.AppendBytes(codec.AppendNumbers(frames.New(kind, group, len(name)+size), fields...), string(name))
	frame, err := proto.MarshalOptions{UseCachedSize: true, Deterministic: true}.MarshalAppend(frame, message)
	if err != nil {
		return nil, reason.Invalid.Errorf("a %s cannot pass between nodes: %v", name, err)
	}
	return frame, nil
}

func readNamedMessage(r *codec.Reader, decode func([]byte, proto.Message) error) (proto.Message, error) {
	name := protoreflect.FullName(r.Bytes())
	if name == "" {
		return nil, nil
	}
	kind, err := protoregistry.GlobalTypes.FindMessageByName(name)
	if err != nil {
		return nil, fmt.Errorf("the message %.100q: %w", name, err)
	}
	message := kind.New().Interface()
	return message, decode(r.Rest, message)
}

// transmit sends an attempt. One for this node passes the message itself.
func (c *calls) transmit(call *call, a attempt, term uint64, now instant) {
	group := call.group
	if a.to == c.router.self {
		c.router.host.Offer(group, &Request{
			Group: group, Message: call.request, Term: term, Class: call.class, Gathered: call.gathered,
			Arrived: now, Deadline: call.deadline,
			Reply: func(message proto.Message, err error) {
				c.router.host.Later(func() { c.answer(a, message, err) })
			},
			Refuse: func() { c.refused(a) },
		})
		return
	}
	frame, err := messageFrame(
		frames.Request,
		group,
		call.request,
		c.run,
		a.sequence,
		term,
		uint64(call.class),
		uint64(max(0, call.deadline-now)),
	)
	if err != nil {
		c.answer(a, nil, err)
		return
	}
	c.router.detours.ask(a.to, callLane(call.class), frame)
}

func (n *Router) receiveRequest(from way, group topology.GroupID, body *codec.Reader) {
	run, sequence := body.Uvarint(), body.Uvarint()
	q := &Request{Group: group, Term: body.Uvarint(), Arrived: n.host.Now()}
	q.Class = Class(min(max(body.Uvarint(), uint64(Urgent)), uint64(Background)))
	q.Deadline = q.Arrived + time.Duration(body.Uvarint())
	message, err := readNamedMessage(body, store.Decode)
	if body.Failed || !n.seen.first(from.node, run, sequence) {
		return
	}
	respond := func(holds uint64, message proto.Message) {
		frame, err := messageFrame(frames.Reply, group, message, run, sequence, holds)
		if err != nil {
			// The request was taken, so the error must not say that nothing changed.
			lost := reason.OutcomeUnknown.Errorf("the answer was lost: %v", err)
			frame, err = messageFrame(frames.Reply, group, reason.ToProto(lost), run, sequence, replyError)
			if err != nil {
				panic(err)
			}
		}
		n.sendBy(from, callLane(q.Class), frame)
	}
	q.Message = message
	q.Refuse = func() { respond(replyRefused, nil) }
	q.Reply = func(message proto.Message, err error) {
		if err != nil {
			respond(replyError, reason.ToProto(err))
		} else {
			respond(replyMessage, message)
		}
	}
	switch {
	case !n.host.WonSinceStart(group, q.Term):
		// An earlier process may have taken another copy, so this one can be neither taken nor refused.
		n.tellLocation(from, n.host.Map().LogOf(group), Location{})
		q.Reply(nil, reason.OutcomeUnknown.Errorf("the leader of group %d has restarted; try again with the same key",
			group))
	case err != nil || message == nil:
		q.Reply(nil, reason.Unavailable.Errorf("the leader of group %d cannot read the request (%v); upgrade its node",
			group, err))
	default:
		n.offerIfAllowed(from.node, group, q)
	}
}

func (n *Router) offerIfAllowed(from topology.NodeID, group topology.GroupID, q *Request) {
	if err := n.peers.CheckRequest(from, group, q.Message); err != nil {
		n.host.Warn("refused a request", "error", err)
		q.Reply(nil, err)
		return
	}
	n.host.Offer(group, q)
}

func (c *calls) receiveReply(from topology.NodeID, group topology.GroupID, body *codec.Reader) {
	run, a, holds := body.Uvarint(), attempt{from, group, body.Uvarint()}, body.Uvarint()
	message, err := readNamedMessage(body, proto.Unmarshal)
	failure, _ := message.(*apiv1.Error)
	switch {
	case body.Failed || run != c.run:
	case holds == replyRefused:
		c.refused(a)
	case holds == replyMessage && err == nil:
		if err := c.router.peers.CheckReply(group, message); err != nil {
			c.router.host.Warn("refused a reply", "from", from, "error", err)
			c.answer(a, nil, err)
		} else {
			c.answer(a, message, nil)
		}
	case holds == replyError && failure.GetReason() != "":
		c.answer(a, nil, reason.FromProto(failure))
	default:
		c.answer(a, nil, reason.OutcomeUnknown.Errorf("this node cannot read the leader's answer (%v); upgrade it",
			err))
	}
}

func number(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

func readBool(r *codec.Reader) bool { return r.Uvarint() != 0 }
