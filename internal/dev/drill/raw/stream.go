package raw

import (
	"context"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// answered takes the place of a call that has its answer.
const answered Call = math.MaxUint32

// stream is one connection. Its calls' ids count up from 1.
type stream struct {
	to     io.Writer
	from   *framing.Reader
	lane   *Lane
	node   topology.NodeID
	cancel context.CancelFunc

	mu sync.Mutex
	// pending starts with the oldest unanswered call, whose id is first.
	pending []Call
	first   uint64
	// ended takes no more calls. The connection is closed once the pending ones are answered.
	ended bool
}

// open returns a stream to the group's leader, or nil if there can be none just now.
func (l *Lane) open() *stream {
	p, node := l.pool, topology.NodeID(l.leader.Load())
	ctx, cancel := context.WithCancel(p.ctx)
	s := &stream{lane: l, node: node, cancel: cancel, first: 1}
	var err error
	if s.to, s.from, err = p.connect(ctx, node); err != nil {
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
		s.retire()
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
	// A failure ends the stream, and receive hears why.
	_, _ = s.to.Write(framing.Append(nil, s.lane.protocol.Kind(), 0, message))
	return true
}

func (s *stream) retire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended = true
	s.closeIfDone()
}

// closeIfDone needs the lock.
func (s *stream) closeIfDone() {
	if s.ended && len(s.pending) == 0 {
		s.cancel()
	}
}

func (s *stream) receive() {
	defer s.cancel()
	l := s.lane
	var err error
	for err == nil {
		var frame framing.Frame
		switch frame, err = s.from.Next(); {
		case err != nil:
		case frame.Kind == framing.GoingAway:
			s.retire()
		case frame.Kind == l.protocol.Kind().Answers():
			err = s.take(slices.Clone(frame.Body))
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.ended || len(s.pending) > 0 {
		l.pool.note(&l.pool.counts.Broken, err)
	}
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
	s.closeIfDone()
	if leader := leaders[uint32(l.group.ID)]; slices.Contains(l.group.Members, topology.NodeID(leader)) {
		l.leader.CompareAndSwap(uint64(s.node), leader)
	}
	return err
}
