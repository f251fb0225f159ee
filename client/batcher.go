package client

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

const (
	// A message costs as much as a hundred of the calls in it. So while earlier calls are unanswered,
	// a batch follows the last by lingerPerCall for each call in that, up to the client's longest linger.
	// A blocked caller cannot fill the batch by sending more, so its call does not linger.
	lingerPerCall = 400 * time.Microsecond
	// That is lingerPerNode for each node that it sends effects to, within these bounds.
	// So a busy client begins about as many rounds in either layout.
	lingerPerNode, minLongest, maxLinger = time.Millisecond, 2 * time.Millisecond, 5 * time.Millisecond
	// A fleet's many thin streams send a message for nearly every call, which can take more cores than there are.
	// So a batch of under thinCalls also lingers for as long as its node is late by more than calmDelay,
	// up to crowdedLinger. The fleet then gets slower, and does not fail.
	thinCalls                = 32
	calmDelay, crowdedLinger = 10 * time.Millisecond, 100 * time.Millisecond
	// A batch ends at batchCalls calls, or with the call that takes it past batchBytes.
	batchCalls = 1024
	batchBytes = 1 << 20
	// maxStreamed bounds one streamed request, so that a batch always fits in a message.
	maxStreamed = 4 << 20
)

// batcher sends one node the effects of all its groups on one stream, so that they share its rounds.
// Spawns have a batcher of their own.
type batcher struct {
	client *Client
	node   *node
	spawns bool
	// ready says that calls wait, and awaited that a caller is blocked on one.
	ready, awaited chan struct{}
	// delay is a moving average of how much longer than at best the node takes to answer, and best is that time.
	delay, best atomic.Int64
	stream      atomic.Pointer[stream]

	// lanes only grows, by a copy that is made under adding.
	lanes  atomic.Pointer[[]*lane]
	adding sync.Mutex
}

type stream struct {
	grpc.ClientStream
	backlog
	cancel     context.CancelFunc
	unanswered atomic.Int64
	broken     atomic.Bool
}

func newBatcher(c *Client, n *node, spawns bool) *batcher {
	b := &batcher{client: c, node: n, spawns: spawns, ready: make(chan struct{}, 1), awaited: make(chan struct{}, 1)}
	b.lanes.Store(new([]*lane))
	return b
}

func (n *node) batcherFor(g *group) *batcher {
	n.mu.Lock()
	defer n.mu.Unlock()
	spawns := g.service == ""
	if n.batchers[spawns] == nil {
		b := newBatcher(g.client, n, spawns)
		n.batchers[spawns] = b
		if g.client.start(b.run); !spawns {
			g.client.sinkNodes.Add(1)
		}
	}
	return n.batchers[spawns]
}

func (b *batcher) addLane(g *group) *lane {
	b.adding.Lock()
	defer b.adding.Unlock()
	lanes := *b.lanes.Load()
	l := &lane{batcher: b, group: g, number: uint64(len(lanes))}
	b.lanes.Store(new(append(slices.Clip(lanes), l)))
	return l
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (b *batcher) run() {
	var s *stream
	next := batch{field: rpc.FieldSinkCalls}
	if b.spawns {
		next.field = rpc.FieldSpawnCalls
	}
	for nextAt, first := instant(0), 0; ; first++ {
		select {
		case <-b.client.life.Done():
			return
		case <-b.ready:
		}
		if !slices.ContainsFunc(*b.lanes.Load(), func(l *lane) bool { return l.pending.Load() }) {
			continue
		}
		if s == nil || s.broken.Load() {
			if s = b.open(); s == nil {
				continue
			}
			b.stream.Store(s)
		}
		select {
		case <-b.awaited:
			// Answers wake callers in bursts. Letting them run first saves most messages.
			runtime.Gosched()
		default:
			if s.unanswered.Load() > 0 && !next.full() {
				b.linger(nextAt - b.client.now())
			}
		}
		now, lanes := b.client.now(), *b.lanes.Load()
		next.encoded, next.calls = next.encoded[:0], 0
		for i := range lanes {
			// The lanes take turns at going first, since the last may find the batch full.
			if l := lanes[(first+i)%len(lanes)]; l.pending.Swap(false) {
				l.take(s, &next, now)
			}
		}
		if next.calls > 0 {
			nextAt = b.nextBatch(now, next.calls)
			if s.send(now, next.calls, b.fastest()) {
				next.addMarker()
			}
			_ = s.SendMsg(raw(next.message())) // a failure ends the stream, and the receiver hears why
		}
	}
}

// linger lets a blocked caller end a long wait. A revoke may be waiting for its settlement.
func (b *batcher) linger(wait time.Duration) {
	if wait <= 2*maxLinger {
		time.Sleep(wait)
		return
	}
	select {
	case <-time.After(wait):
	case <-b.awaited:
	}
}

// nextBatch lets busy batchers send at the same moments. The nodes' rounds then coincide, and share their syncs.
func (b *batcher) nextBatch(now instant, calls int) instant {
	longest := min(max(time.Duration(b.client.sinkNodes.Load())*lingerPerNode, minLongest), maxLinger)
	linger, crowded := time.Duration(calls)*lingerPerCall, time.Duration(b.delay.Load())-calmDelay
	switch {
	case calls < thinCalls && crowded > min(linger, longest):
		return now + min(crowded, crowdedLinger)
	case linger < longest:
		return now + linger
	}
	return (now + longest).Round(longest)
}

// noteAnswer takes the time of a call that has waited for nothing but the cluster.
func (b *batcher) noteAnswer(took time.Duration) {
	best := min(int64(took), cmp.Or(b.best.Load(), int64(took)))
	b.best.Store(best)
	b.noteDelay(took - time.Duration(best))
}

// noteDelay counts a stall for no more than it takes to reach crowdedLinger.
func (b *batcher) noteDelay(delay time.Duration) {
	const weight = 4
	average := b.delay.Load()
	b.delay.Store(average + (int64(min(delay, 2*crowdedLinger))-average)/weight)
}

// open returns a new stream, or fails the queued calls and returns nil.
func (b *batcher) open() *stream {
	ctx, cancel := context.WithCancel(b.client.life)
	s, err := &stream{cancel: cancel}, b.node.unusable
	if err == nil {
		method := apiv1.Sink_Stream_FullMethodName
		if b.spawns {
			method = apiv1.Authority_SpawnStream_FullMethodName
		}
		s.ClientStream, err = b.node.conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true},
			method)
	}
	if err == nil {
		b.client.start(func() { b.receive(s) })
		return s
	}
	cancel()
	b.node.suspect.Store(true)
	err = reason.Unavailable.Errorf("%s: %s", b.node.url, messageOf(rpc.FromGRPC(err)))
	for _, l := range *b.lanes.Load() {
		if l.pending.Swap(false) {
			l.refuse(err)
		}
	}
	return nil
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
	var err error
	for err == nil {
		if b.spawns {
			var m apiv1.SpawnAnswers
			if err = s.RecvMsg(&m); err == nil {
				distribute(b, s, m.Answers, m.Leaders, &out)
			}
		} else {
			var m apiv1.SinkAnswers
			if err = s.RecvMsg(&m); err == nil {
				distribute(b, s, m.Answers, m.Leaders, &out)
			}
		}
	}
	// Whatever the error says, the node may have taken the calls.
	s.broken.Store(true)
	err = reason.OutcomeUnknown.Errorf("the stream to %s broke: %s", b.node.url, messageOf(rpc.FromGRPC(err)))
	for _, l := range *b.lanes.Load() {
		l.fail(s, err)
	}
}

type streamedAnswer interface {
	GetId() uint64
	GetError() *apiv1.Error
}

// distribute gives each lane its answers, which mostly stand together.
func distribute[A streamedAnswer](b *batcher, s *stream, answers []A, leaders map[uint32]uint64, out *endings) {
	now, lanes := b.client.now(), *b.lanes.Load()
	b.node.hear(now)
	b.node.answers.Add(int64(len(answers)))
	for len(answers) > 0 {
		if answers[0].GetId() == markerID {
			crowded := answers[0].GetError().GetReason() == string(reason.Overloaded)
			if took := s.answerMarker(now, b.fastest(), crowded); took > 0 {
				b.noteAnswer(took)
			}
			answers = answers[1:]
			continue
		}
		number, n := answers[0].GetId()>>idBits, 1
		for n < len(answers) && answers[n].GetId()>>idBits == number && answers[n].GetId() != markerID {
			n++
		}
		if number < uint64(len(lanes)) {
			match(lanes[number], answers[:n], leaders, now, out)
			lanes[number].group.deliver(*out)
			clear(*out)
			*out = (*out)[:0]
		}
		answers = answers[n:]
	}
}
