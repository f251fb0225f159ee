package raw

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"

	"google.golang.org/grpc"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// answered takes the place of a call that has its answer.
const answered Call = math.MaxUint32

// stream is one gRPC stream. Its calls' ids count up from 1.
type stream struct {
	grpc.ClientStream
	lane   *Lane
	node   topology.NodeID
	cancel context.CancelFunc

	mu sync.Mutex
	// pending starts with the oldest unanswered call, whose id is first.
	pending []Call
	first   uint64
	ended   bool
}

// open returns a stream to the group's leader, or nil if there can be none just now.
func (l *Lane) open(nth int) *stream {
	p, node := l.pool, topology.NodeID(l.leader.Load())
	ctx, cancel := context.WithCancel(p.ctx)
	s := &stream{lane: l, node: node, cancel: cancel, first: 1}
	conn, err := p.connect(connection{node, nth % connectionsPerNode})
	if err == nil {
		s.ClientStream, err = conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true},
			l.protocol.Method())
	}
	if err != nil {
		cancel()
		p.note(&p.counts.Failed, err)
		l.leave(node)
		return nil
	}
	p.note(&p.counts.Opened, nil)
	p.running.Go(s.receive)
	return s
}

// send blocks for as long as the node does not read. It returns false if the calls need another stream.
func (s *stream) send(calls []Call) bool {
	if s == nil {
		return false
	}
	if uint64(s.node) != s.lane.leader.Load() {
		_ = s.CloseSend() // It never fails, and the answers still come.
		return false
	}
	s.mu.Lock()
	if s.ended {
		s.mu.Unlock()
		return false
	}
	// Encoding reads what the calls' ends write, so they must not end before it has.
	message, err := s.lane.protocol.Encode(calls, s.first+uint64(len(s.pending)))
	s.pending = append(s.pending, calls...)
	s.mu.Unlock()
	if err != nil {
		s.lane.pool.note(&s.lane.pool.counts.Broken, err)
		s.cancel()
		return true
	}
	_ = s.SendMsg(message) // A failure ends the stream, and receive hears why.
	return true
}

func (s *stream) receive() {
	defer s.cancel()
	l := s.lane
	var err error
	for err == nil {
		var message []byte
		if err = s.RecvMsg(&message); err == nil {
			err = s.take(message)
		}
	}
	if !errors.Is(err, io.EOF) {
		l.pool.note(&l.pool.counts.Broken, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended = true
	l.end(slices.DeleteFunc(s.pending, func(call Call) bool { return call == answered }), l.protocol.Lost)
}

func (s *stream) take(message []byte) error {
	l := s.lane
	s.mu.Lock()
	defer s.mu.Unlock()
	var claimed int64
	leaders, err := l.protocol.Decode(message, func(id uint64) (call Call, ok bool) {
		if at := id - s.first; at < uint64(len(s.pending)) && s.pending[at] != answered {
			call, s.pending[at], claimed = s.pending[at], answered, claimed+1
			return call, true
		}
		return 0, false
	})
	l.pool.taken.Add(-claimed)
	for len(s.pending) > 0 && s.pending[0] == answered {
		s.pending, s.first = s.pending[1:], s.first+1
	}
	if leader := leaders[uint32(l.group.ID)]; slices.Contains(l.group.Members, topology.NodeID(leader)) {
		l.leader.CompareAndSwap(uint64(s.node), leader)
	}
	return err
}
