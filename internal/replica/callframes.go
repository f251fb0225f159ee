package replica

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/rootfence/rootfence/api/apiv1"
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

// location is a node's answer to the question of who leads a group.
type location struct {
	term   uint64
	leader topology.NodeID
	// serving reports that the node itself leads, and takes requests.
	serving bool
}

// dispatchCall takes the frames that may have come by a detour.
func (n *Node) dispatchCall(from way, kind frameKind, group topology.GroupID, body *codec.Reader) (ok bool) {
	switch kind {
	case frameRequest:
		n.receiveRequest(from, group, body)
	case frameReply:
		n.detours.heard(from)
		n.calls.receiveReply(from.node, group, body)
	case frameLocate:
		n.deliver(group, body, func(r *replica) { n.tellLocation(from, group, r.location()) }, func() {
			n.tellLocation(from, group, location{})
		})
	case frameLocation:
		n.detours.heard(from)
		if l := readLocation(body); !body.Failed && n.config.Peers.IsReplica(from.node, group) {
			n.calls.learn(group, from.node, l)
		}
	case frameEchoRequest:
		n.sendBy(from, LaneUrgent, newFrame(frameEcho, 0, 0))
	case frameEcho:
		n.detours.heard(from)
	default:
		return false
	}
	return !body.Failed
}

func (n *Node) tellLocation(to way, group topology.GroupID, l location) {
	n.sendBy(
		to,
		LaneUrgent,
		codec.AppendNumbers(newFrame(frameLocation, group, 0), l.term, uint64(l.leader), number(l.serving)),
	)
}

func readLocation(r *codec.Reader) location {
	return location{r.Uvarint(), topology.NodeID(r.Uvarint()), readBool(r)}
}

func callLane(priority Priority) Lane {
	if priority == Urgent {
		return LaneUrgent
	}
	return LaneCalls
}

// messageFrame ends a frame with a message, which may be nil, under its registered name.
func messageFrame(kind frameKind, group topology.GroupID, message proto.Message, fields ...uint64) ([]byte, error) {
	name, size := proto.MessageName(message), proto.Size(message)
	if size > MaxFrame-headerRoom-len(name) {
		return nil, reason.TooLarge.Errorf("a message of %d bytes is too large to pass between nodes; "+
			"ask for less at once", size)
	}
	frame := codec.AppendBytes(codec.AppendNumbers(newFrame(kind, group, len(name)+size), fields...), string(name))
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
func (c *calls) transmit(call *call, a attempt, term uint64, now Instant) {
	group := call.route.group
	if a.to == c.node.self {
		c.node.offer(group, &request{
			message: call.request, term: term, priority: call.priority, gathered: call.gathered,
			arrived: now, deadline: call.deadline,
			reply: func(message proto.Message, err error) {
				c.node.shell.Later(func() { c.answer(a, message, err) })
			},
			refuse: func() { c.refused(a) },
		})
		return
	}
	frame, err := messageFrame(
		frameRequest,
		group,
		call.request,
		c.run,
		a.sequence,
		term,
		uint64(call.priority),
		uint64(max(0, call.deadline-now)),
	)
	if err != nil {
		c.answer(a, nil, err)
		return
	}
	c.node.detours.ask(a.to, callLane(call.priority), frame)
}

// offer hands a request to the group's replica, if this process won the term that the caller names.
func (n *Node) offer(group topology.GroupID, q *request) {
	priority := q.priority
	if q.gathered {
		priority = Gathered
	}
	if r := n.replica(group); !r.post(priority, func() { r.onRequest(q) }) {
		q.reply(nil, reason.Overloaded.Errorf("the leader of group %d has too many requests waiting; try again later",
			group))
	}
}

func (n *Node) receiveRequest(from way, group topology.GroupID, body *codec.Reader) {
	run, sequence := body.Uvarint(), body.Uvarint()
	q := &request{term: body.Uvarint(), arrived: n.shell.Now()}
	q.priority = Priority(min(max(body.Uvarint(), uint64(Urgent)), uint64(Background)))
	q.deadline = q.arrived + time.Duration(body.Uvarint())
	message, err := readNamedMessage(body, store.Decode)
	if body.Failed || !n.seen.first(from.node, run, sequence) {
		return
	}
	respond := func(holds uint64, message proto.Message) {
		frame, err := messageFrame(frameReply, group, message, run, sequence, holds)
		if err != nil {
			// The request was taken, so the error must not say that nothing changed.
			lost := reason.OutcomeUnknown.Errorf("the answer was lost: %v", err)
			frame, err = messageFrame(frameReply, group, reason.ToProto(lost), run, sequence, replyError)
			must(err)
		}
		n.sendBy(from, callLane(q.priority), frame)
	}
	q.message = message
	q.refuse = func() { respond(replyRefused, nil) }
	q.reply = func(message proto.Message, err error) {
		if err != nil {
			respond(replyError, reason.ToProto(err))
		} else {
			respond(replyMessage, message)
		}
	}
	switch {
	case !n.wonSinceStart(group, q.term):
		// An earlier process may have taken another copy, so this one can be neither taken nor refused.
		n.tellLocation(from, group, location{})
		q.reply(nil, reason.OutcomeUnknown.Errorf("the leader of group %d has restarted; try again with the same key",
			group))
	case err != nil || message == nil:
		q.reply(nil, reason.Unavailable.Errorf("the leader of group %d cannot read the request (%v); upgrade its node",
			group, err))
	default:
		n.offerIfAllowed(from.node, group, q)
	}
}

func (n *Node) offerIfAllowed(from topology.NodeID, group topology.GroupID, q *request) {
	if err := n.config.Peers.CheckRequest(from, group, q.message); err != nil {
		n.warnRarely("refused a request", "error", err)
		q.reply(nil, err)
		return
	}
	n.offer(group, q)
}

// wonSinceStart reports that a term which this node won is this process's.
func (n *Node) wonSinceStart(group topology.GroupID, term uint64) bool {
	r := n.replica(group)
	return r != nil && r.firstWon.Load() != 0 && term >= r.firstWon.Load()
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
		if err := c.node.config.Peers.CheckReply(group, message); err != nil {
			c.node.warnRarely("refused a reply", "from", from, "error", err)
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

const (
	// seenWindow is how far a request may be overtaken by later ones from the same node.
	seenWindow = 1 << 15
	// seenRuns is how many runs of each node are remembered.
	seenRuns = 16
)

// seenRequests drops the copies that the network makes of a request. Otherwise one
// copy could be refused, and the caller be told that nothing happened, while another was taken.
type seenRequests struct {
	mu      sync.Mutex
	senders map[topology.NodeID][]*window
}

type window struct {
	run, newest uint64
	bits        [seenWindow / 64]uint64
}

// callers returns the nodes that have sent a request, in order.
func (s *seenRequests) callers() []topology.NodeID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.senders))
}

func (s *seenRequests) first(from topology.NodeID, run, sequence uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	windows := s.senders[from]
	at := slices.IndexFunc(windows, func(w *window) bool { return w.run == run })
	if at >= 0 {
		return windows[at].mark(sequence)
	}
	if s.senders == nil {
		s.senders = map[topology.NodeID][]*window{}
	}
	s.senders[from] = append([]*window{{run: run}}, windows[:min(len(windows), seenRuns-1)]...)
	return s.senders[from][0].mark(sequence)
}

func (w *window) mark(sequence uint64) (first bool) {
	if sequence > w.newest {
		for i := range min(sequence-w.newest, seenWindow) {
			word, bit := w.place(sequence - i)
			*word &^= bit
		}
		w.newest = sequence
	}
	word, bit := w.place(sequence)
	if w.newest-sequence >= seenWindow || *word&bit != 0 {
		return false
	}
	*word |= bit
	return true
}

func (w *window) place(sequence uint64) (word *uint64, bit uint64) {
	return &w.bits[sequence%seenWindow/64], 1 << (sequence % 64)
}
