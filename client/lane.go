package client

import (
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// lane is one group's share of a batcher.
type lane struct {
	batcher *batcher
	group   *group
	// number is its place in the batcher. On the wire, it stands above the bits of a call's id.
	number uint64
	// pending says that it or its group's arrivals may have calls.
	pending atomic.Bool
	// The group's lock guards these.
	queue  []queued
	taking bool
}

// queued is an attempt that waits to be sent. It has ended if its call has another id by now.
type queued struct {
	id   uint64
	call *call
}

func (g *group) laneTo(n *node) *lane {
	if g.lanes[n] == nil {
		g.lanes[n] = n.batcherFor(g).addLane(g)
	}
	return g.lanes[n]
}

func (l *lane) enqueue(c *call) {
	if l.queue = append(l.queue, queued{c.id, c}); !l.taking && (len(l.queue) == 1 || c.awaited) {
		l.signal(c.awaited)
	}
}

func (l *lane) signal(awaited bool) {
	// This comes first, since a lingering batcher takes the pending calls as soon as one is awaited.
	l.pending.Store(true)
	if awaited {
		signal(l.batcher.awaited)
	}
	signal(l.batcher.ready)
}

func (l *lane) dropEnded() {
	l.queue = slices.DeleteFunc(l.queue, func(q queued) bool { return q.call.id != q.id })
}

// take moves calls into the batch, as far as it has room, and marks them as sent.
func (l *lane) take(s *stream, to *batch, now instant) {
	g := l.group
	g.mu.Lock()
	defer g.mu.Unlock()
	// While it takes them, the calls need not signal for another batch.
	l.taking = true
	g.dispatchArrivals(now)
	l.taking = false
	taken, before := 0, to.calls
	for ; taken < len(l.queue) && !to.full() && !s.broken.Load(); taken++ {
		if q := l.queue[taken]; q.call.id == q.id {
			q.call.sentAt, q.call.stream = now, s
			to.add(l, q.call)
		}
	}
	s.unanswered.Add(int64(to.calls - before))
	if l.queue = slices.Delete(l.queue, 0, taken); len(l.queue) > 0 {
		l.signal(false)
	}
}

// batch is a message that is being put together from requests that their callers have encoded.
type batch struct {
	field   protowire.Number
	encoded []byte
	calls   int
	// service is that of every call, or empty. The node then finds each call's in its narrowed token, or its permit.
	service string
}

func (b *batch) full() bool { return b.calls >= batchCalls || len(b.encoded) >= batchBytes }

func (b *batch) add(from *lane, c *call) {
	if b.calls++; b.calls == 1 {
		b.service = from.group.service
	} else if b.service != from.group.service {
		b.service = ""
	}
	id := from.number<<idBits | c.id
	size := protowire.SizeTag(rpc.FieldID) + protowire.SizeVarint(id) + protowire.SizeTag(c.field) +
		protowire.SizeBytes(len(c.body))
	e := protowire.AppendVarint(protowire.AppendTag(b.encoded, b.field, protowire.BytesType), uint64(size))
	e = protowire.AppendVarint(protowire.AppendTag(e, rpc.FieldID, protowire.VarintType), id)
	b.encoded = protowire.AppendBytes(protowire.AppendTag(e, c.field, protowire.BytesType), c.body)
}

// addMarker adds a call with no field, whose id is therefore markerID.
func (b *batch) addMarker() {
	b.encoded = protowire.AppendBytes(protowire.AppendTag(b.encoded, b.field, protowire.BytesType), nil)
}

func (b *batch) message() []byte {
	if b.service == "" {
		return b.encoded
	}
	return protowire.AppendString(protowire.AppendTag(b.encoded, rpc.FieldSinkService, protowire.BytesType), b.service)
}

// match concludes the attempts that the answers name, and follows the node's hint.
func match[A streamedAnswer](l *lane, answers []A, leaders map[uint32]uint64, now instant, out *endings) {
	g, b := l.group, l.batcher
	g.mu.Lock()
	defer g.mu.Unlock()
	routed := false
	for i, a := range answers {
		if c := g.calls.find(a.GetId() % (1 << idBits)); c != nil && c.node == b.node {
			if i == 0 && (!g.external || c.field != rpc.FieldCommit) {
				b.noteAnswer(now - c.sentAt)
			}
			if c.stream != nil && i == len(answers)-1 {
				c.stream.read(c.sentAt)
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

// fail ends the attempts on a broken stream.
func (l *lane) fail(s *stream, err error) {
	l.group.concluding(func(now instant, out *endings) {
		for c := range l.group.calls.all() {
			if c.stream == s {
				l.group.conclude(c, nil, err, now, out)
			}
		}
	})
}

// refuse ends the attempts that wait for a stream.
func (l *lane) refuse(err error) {
	l.group.concluding(func(now instant, out *endings) {
		l.group.dispatchArrivals(now)
		l.dropEnded()
		for _, q := range l.queue {
			l.group.conclude(q.call, nil, err, now, out)
		}
		l.queue = nil
	})
}

// concluding runs do under the group's lock, and then the callbacks of the calls that it has ended.
func (g *group) concluding(do func(now instant, out *endings)) {
	var out endings
	g.mu.Lock()
	do(g.client.now(), &out)
	g.mu.Unlock()
	g.deliver(out)
}
