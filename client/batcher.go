package client

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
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
	// Each message makes a log entry, which costs as much as a hundred of the calls in it. So while earlier calls are
	// unanswered, a batch follows the last by lingerPerCall for each call in that, up to maxLinger.
	// A blocked caller cannot fill the batch by sending more, so its call does not linger.
	lingerPerCall = 400 * time.Microsecond
	maxLinger     = 5 * time.Millisecond
	// A batch also lingers for this part of the time that answers take. A fleet's many thin streams
	// would otherwise send a message for nearly every call, and the more so the busier the network is.
	lingerParts = 4
	// A batch ends at batchCalls calls, or with the call that takes it past batchBytes.
	batchCalls = 1024
	batchBytes = 1 << 20
	// maxStreamed bounds one streamed request, so that a batch always fits in a message.
	maxStreamed = 4 << 20
)

// batcher batches one group's calls to one node. Its state is guarded by the group's lock.
type batcher struct {
	group *group
	node  *node
	queue []queued
	// awaited says that a caller is blocked on a call in the queue.
	awaited bool
	ready   chan struct{}
	stream  *stream
	// answerTime is a moving average of how long calls wait for their answers. It needs no lock.
	answerTime atomic.Int64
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

func (g *group) batcherFor(n *node) *batcher {
	b := g.batchers[n]
	if b == nil {
		b = &batcher{group: g, node: n, ready: make(chan struct{}, 1)}
		g.batchers[n] = b
		g.client.start(b.run)
	}
	return b
}

func (b *batcher) enqueue(c *call) {
	b.awaited = b.awaited || c.awaited
	b.queue = append(b.queue, queued{c.id, c})
	if len(b.queue) == 1 {
		b.signal()
	}
}

func (b *batcher) signal() {
	select {
	case b.ready <- struct{}{}:
	default:
	}
}

func (b *batcher) dropEnded() {
	b.queue = slices.DeleteFunc(b.queue, func(q queued) bool { return q.call.id != q.id })
}

func (b *batcher) run() {
	client := b.group.client
	var batch []byte
	for nextAt := instant(0); ; {
		select {
		case <-client.life.Done():
			return
		case <-b.ready:
		}
		s, queued, busy, awaited := b.peek()
		if !queued {
			continue
		}
		if s == nil {
			s = b.open()
			if s == nil {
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
		batch, calls = b.take(s, batch[:0], now)
		if len(batch) > 0 {
			nextAt = now + lingerAfter(calls, time.Duration(b.answerTime.Load()))
			_ = s.SendMsg(raw(batch)) // a failure ends the stream, and the receiver hears why
		}
	}
}

// lingerAfter returns how long the batch after one of that many calls waits for more.
func lingerAfter(calls int, answerTime time.Duration) time.Duration {
	return min(max(time.Duration(calls)*lingerPerCall, answerTime/lingerParts), maxLinger)
}

// noteAnswer takes the time of one call. A stall counts for no more than it takes to reach maxLinger.
func (b *batcher) noteAnswer(took time.Duration) {
	const weight = 8
	average := b.answerTime.Load()
	b.answerTime.Store(average + (int64(min(took, lingerParts*maxLinger))-average)/weight)
}

// peek reports whether calls wait, whether more would be worth waiting for, and whether a caller is blocked on one.
func (b *batcher) peek() (s *stream, queued, busy, awaited bool) {
	b.group.mu.Lock()
	defer b.group.mu.Unlock()
	b.group.dispatchArrivals(b.group.client.now())
	s = b.stream
	full := len(b.queue) >= batchCalls || len(b.queue) > 0 && len(b.queue)*len(b.queue[0].call.body) >= batchBytes
	return s, len(b.queue) > 0, s != nil && s.unanswered > 0 && !full, b.awaited
}

// open returns a new stream, or fails the queued calls and returns nil.
func (b *batcher) open() *stream {
	g := b.group
	ctx, cancel := context.WithCancel(g.client.life)
	s, err := &stream{cancel: cancel}, b.node.unusable
	if err == nil {
		method := apiv1.Sink_Stream_FullMethodName
		if g.service == "" {
			method = apiv1.Authority_SpawnStream_FullMethodName
		}
		s.ClientStream, err = b.node.conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true},
			method)
	}
	var out endings
	defer func() { g.deliver(out) }()
	g.mu.Lock()
	defer g.mu.Unlock()
	if err == nil {
		b.stream = s
		g.client.start(func() { b.receive(s) })
		return s
	}
	cancel()
	b.node.suspect.Store(true)
	err = reason.Unavailable.Errorf("%s: %s", b.node.url, messageOf(rpc.FromGRPC(err)))
	b.dropEnded()
	for _, q := range b.queue {
		g.conclude(q.call, nil, err, g.client.now(), &out)
	}
	b.queue = nil
	return nil
}

// take puts the next batch together from requests that their callers have encoded, and marks its calls as sent.
// It returns nothing if there are none.
func (b *batcher) take(s *stream, batch []byte, now instant) (encoded []byte, calls int) {
	g := b.group
	g.mu.Lock()
	defer g.mu.Unlock()
	g.dispatchArrivals(now)
	field, taken := rpc.FieldSinkCalls, 0
	if g.service == "" {
		field = rpc.FieldSpawnCalls
	}
	for ; b.stream == s && taken < min(len(b.queue), batchCalls) && len(batch) < batchBytes; taken++ {
		if q := b.queue[taken]; q.call.id == q.id {
			q.call.sentAt, q.call.stream = now, s
			s.unanswered++
			batch = appendCall(batch, field, q.call)
		}
	}
	b.queue = slices.Delete(b.queue, 0, taken)
	if len(b.queue) > 0 {
		b.signal()
	} else {
		b.awaited = false
	}
	if len(batch) == 0 || g.service == "" {
		return batch, taken
	}
	return protowire.AppendString(protowire.AppendTag(batch, rpc.FieldSinkService, protowire.BytesType),
		g.service), taken
}

func appendCall(b []byte, field protowire.Number, c *call) []byte {
	size := protowire.SizeTag(rpc.FieldID) + protowire.SizeVarint(c.id) + protowire.SizeTag(c.field) +
		protowire.SizeBytes(len(c.body))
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

func (b *batcher) receive(s *stream) {
	defer s.cancel()
	var out endings
	for err := error(nil); err == nil; out = out[:0] {
		if b.group.service == "" {
			var m apiv1.SpawnAnswers
			if err = s.RecvMsg(&m); err == nil {
				match(b, m.Answers, m.Leaders, &out)
			}
		} else {
			var m apiv1.SinkAnswers
			if err = s.RecvMsg(&m); err == nil {
				match(b, m.Answers, m.Leaders, &out)
			}
		}
		if err != nil {
			b.fail(s, err, &out)
		}
		b.group.deliver(out)
		clear(out)
	}
}

type streamedAnswer interface {
	GetId() uint64
	GetError() *apiv1.Error
}

// match concludes the attempts that the answers name, and follows the node's hint.
func match[A streamedAnswer](b *batcher, answers []A, leaders map[uint32]uint64, out *endings) {
	g := b.group
	now := g.client.now()
	b.node.hear(now)
	g.mu.Lock()
	defer g.mu.Unlock()
	routed := false
	for i, a := range answers {
		if c := g.calls.find(a.GetId()); c != nil && c.node == b.node {
			if i == 0 {
				b.noteAnswer(now - c.sentAt)
			}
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
func (b *batcher) fail(s *stream, cause error, out *endings) {
	g := b.group
	err := reason.OutcomeUnknown.Errorf("the stream to %s broke: %s", b.node.url, messageOf(rpc.FromGRPC(cause)))
	g.mu.Lock()
	defer g.mu.Unlock()
	b.stream = nil
	for c := range g.calls.all() {
		if c.stream == s {
			g.conclude(c, nil, err, g.client.now(), out)
		}
	}
}
