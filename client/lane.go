package client

import (
	"context"
	"runtime"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	// A message costs as much as dozens of the calls in it. So while earlier calls are
	// unanswered, a batch follows the last by lingerPerCall for each call in that, up to maxLinger.
	// A blocked caller cannot fill the batch by sending more, so its call does not linger.
	lingerPerCall = 400 * time.Microsecond
	maxLinger     = 3 * time.Millisecond
	// A batch ends at batchCalls calls, or with the call that takes it past batchBytes.
	batchCalls = 1024
	batchBytes = 1 << 20
	// maxStreamed bounds one streamed request, so that a batch always fits in a message.
	maxStreamed = 4 << 20
)

// lane batches one group's calls to one node. Its state is guarded by the group's lock.
type lane struct {
	group *group
	node  *node
	queue []queued
	// awaited says that a caller is blocked on a call in the queue.
	awaited bool
	ready   chan struct{}
	stream  *stream
}

// queued is an attempt that waits to be sent. It has ended if its call has another id by now.
type queued struct {
	id   uint64
	call *call
}

type stream struct {
	grpc.ClientStream
	cancel     context.CancelFunc
	unanswered int
}

func (g *group) laneTo(n *node) *lane {
	l := g.lanes[n]
	if l == nil {
		l = &lane{group: g, node: n, ready: make(chan struct{}, 1)}
		g.lanes[n] = l
		g.client.start(l.run)
	}
	return l
}

func (l *lane) enqueue(c *call) {
	l.awaited = l.awaited || c.awaited
	if l.queue = append(l.queue, queued{c.id, c}); len(l.queue) == 1 {
		l.signal()
	}
}

func (l *lane) signal() {
	select {
	case l.ready <- struct{}{}:
	default:
	}
}

func (l *lane) dropEnded() {
	l.queue = slices.DeleteFunc(l.queue, func(q queued) bool { return q.call.id != q.id })
}

func (l *lane) run() {
	client := l.group.client
	var batch []byte
	for nextAt := instant(0); ; {
		select {
		case <-client.life.Done():
			return
		case <-l.ready:
		}
		s, queued, busy, awaited := l.peek()
		if !queued {
			continue
		}
		if s == nil {
			if s = l.open(); s == nil {
				continue
			}
		}
		if awaited {
			// Answers wake callers in bursts. Letting them run first saves most messages.
			runtime.Gosched()
		} else if busy {
			time.Sleep(nextAt - client.now())
		}
		now, calls := client.now(), 0
		if batch, calls = l.take(s, batch[:0], now); len(batch) > 0 {
			nextAt = now + min(time.Duration(calls)*lingerPerCall, maxLinger)
			_ = s.SendMsg(raw(batch)) // a failure ends the stream, and the receiver hears why
		}
	}
}

// peek reports whether calls wait, whether more would be worth waiting for, and whether a caller is blocked on one.
func (l *lane) peek() (s *stream, queued, busy, awaited bool) {
	l.group.mu.Lock()
	defer l.group.mu.Unlock()
	l.group.dispatchArrivals(l.group.client.now())
	s = l.stream
	full := len(l.queue) >= batchCalls || len(l.queue) > 0 && len(l.queue)*len(l.queue[0].call.body) >= batchBytes
	return s, len(l.queue) > 0, s != nil && s.unanswered > 0 && !full, l.awaited
}

// open returns a new stream, or fails the queued calls and returns nil.
func (l *lane) open() *stream {
	g := l.group
	ctx, cancel := context.WithCancel(g.client.life)
	s, err := &stream{cancel: cancel}, l.node.unusable
	if err == nil {
		method := apiv1.Sink_Stream_FullMethodName
		if g.service == "" {
			method = apiv1.Authority_SpawnStream_FullMethodName
		}
		s.ClientStream, err = l.node.conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	}
	var out endings
	defer func() { g.deliver(out) }()
	g.mu.Lock()
	defer g.mu.Unlock()
	if err == nil {
		l.stream = s
		g.client.start(func() { l.receive(s) })
		return s
	}
	cancel()
	l.node.suspect.Store(true)
	err = reason.Unavailable.Errorf("%s: %s", l.node.url, messageOf(rpc.FromGRPC(err)))
	l.dropEnded()
	for _, q := range l.queue {
		g.conclude(q.call, nil, err, g.client.now(), &out)
	}
	l.queue = nil
	return nil
}

// take puts the next batch together from requests that their callers have encoded, and marks its calls as sent. It returns nothing if there are none.
func (l *lane) take(s *stream, batch []byte, now instant) (encoded []byte, calls int) {
	g := l.group
	g.mu.Lock()
	defer g.mu.Unlock()
	g.dispatchArrivals(now)
	field, taken := rpc.FieldSinkCalls, 0
	if g.service == "" {
		field = rpc.FieldSpawnCalls
	}
	for ; l.stream == s && taken < min(len(l.queue), batchCalls) && len(batch) < batchBytes; taken++ {
		if q := l.queue[taken]; q.call.id == q.id {
			q.call.sentAt, q.call.stream = now, s
			s.unanswered++
			batch = appendCall(batch, field, q.call)
		}
	}
	if l.queue = slices.Delete(l.queue, 0, taken); len(l.queue) > 0 {
		l.signal()
	} else {
		l.awaited = false
	}
	if len(batch) == 0 || g.service == "" {
		return batch, taken
	}
	return protowire.AppendString(protowire.AppendTag(batch, rpc.FieldSinkService, protowire.BytesType), g.service), taken
}

func appendCall(b []byte, field protowire.Number, c *call) []byte {
	size := protowire.SizeTag(rpc.FieldID) + protowire.SizeVarint(c.id) + protowire.SizeTag(c.field) + protowire.SizeBytes(len(c.body))
	b = protowire.AppendVarint(protowire.AppendTag(b, field, protowire.BytesType), uint64(size))
	b = protowire.AppendVarint(protowire.AppendTag(b, rpc.FieldID, protowire.VarintType), c.id)
	return protowire.AppendBytes(protowire.AppendTag(b, c.field, protowire.BytesType), c.body)
}

// raw returns a message that is encoded as exactly these bytes.
func raw(encoded []byte) proto.Message {
	m := new(emptypb.Empty)
	m.ProtoReflect().SetUnknown(encoded)
	return m
}

func (l *lane) receive(s *stream) {
	defer s.cancel()
	var out endings
	for err := error(nil); err == nil; out = out[:0] {
		if l.group.service == "" {
			var m apiv1.SpawnAnswers
			if err = s.RecvMsg(&m); err == nil {
				match(l, m.Answers, m.Leaders, &out)
			}
		} else {
			var m apiv1.SinkAnswers
			if err = s.RecvMsg(&m); err == nil {
				match(l, m.Answers, m.Leaders, &out)
			}
		}
		if err != nil {
			l.fail(s, err, &out)
		}
		l.group.deliver(out)
		clear(out)
	}
}

type streamedAnswer interface {
	GetId() uint64
	GetError() *apiv1.Error
}

// match concludes the attempts that the answers name, and follows the node's hint.
func match[A streamedAnswer](l *lane, answers []A, leaders map[uint32]uint64, out *endings) {
	g := l.group
	now := g.client.now()
	l.node.hear(now)
	g.mu.Lock()
	defer g.mu.Unlock()
	routed := false
	for _, a := range answers {
		if c := g.calls.find(a.GetId()); c != nil && c.node == l.node {
			routed = routed || c.pinned == nil && c.sentAt > g.learntAt
			g.conclude(c, a, reason.FromProto(a.GetError()), now, out)
		}
	}
	// A node that the caller chose, or that was asked before the last change, may know less than the client.
	if id := leaders[uint32(g.id)]; id != 0 && routed {
		g.follow(g.client.routes.Load().byID[topology.NodeID(id)], now)
	}
}

// fail ends the attempts on a broken stream. Whatever its error says, the node may have taken them.
func (l *lane) fail(s *stream, cause error, out *endings) {
	g := l.group
	err := reason.OutcomeUnknown.Errorf("the stream to %s broke: %s", l.node.url, messageOf(rpc.FromGRPC(cause)))
	g.mu.Lock()
	defer g.mu.Unlock()
	l.stream = nil
	for c := range g.calls.all() {
		if c.stream == s {
			g.conclude(c, nil, err, g.client.now(), out)
		}
	}
}
