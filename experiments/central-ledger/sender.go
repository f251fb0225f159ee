package main

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/bench/rig"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/reason"
)

const (
	tick = 2 * time.Millisecond
	// The pause between attempts doubles as the drill's does, but a worker never gives up.
	firstPause, lastPause = 100 * time.Millisecond, 800 * time.Millisecond
	// frameEffects keeps a burst of retries within what a leader's queue takes.
	frameEffects = 2048
)

var errWrong = errors.New("wrong answer")

// sender is one service's workers, for one phase. Times count from the phase's start.
type sender struct {
	*experiment
	service int
	// firstKey keeps the keys apart from those of other services and phases.
	firstKey uint64
	start    time.Time
	rng      *rand.Rand

	mu      sync.Mutex
	effects []effect
	// resting has the effects that failed, and wait to be tried again.
	resting []uint32
	open    int
	waits   measure.Histogram
	// onTime counts those that were settled before the phase's load ended.
	accepted, onTime int64

	payload, op []byte
	source      rand.PCG
	filler      *rand.Rand
}

type effect struct {
	due, retryAt  time.Duration
	root, carrier int32
	failures      uint8
	flying        bool
	// late: its root's revoke was acknowledged before it was first sent.
	late bool
}

// run offers the load, and returns once every effect has its final answer.
func (s *sender) run(ctx context.Context, p phase) error {
	s.payload, s.filler = make([]byte, s.traffic.PayloadBytes.Low), rand.New(&s.source)
	fronts := s.fronts[s.service]
	for next := 0; ; next++ {
		conn, err := net.Dial("tcp", strings.TrimPrefix(fronts[next%len(fronts)], "http://"))
		if err == nil {
			err = s.stream(ctx, conn, p)
		}
		if err == nil || errors.Is(err, errWrong) {
			return err
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%d effects of service %d have no answer: %w", s.open, s.service, err)
		}
		for i := range s.effects {
			if s.effects[i].flying {
				s.fail(uint32(i), time.Since(s.start))
			}
		}
		time.Sleep(tick)
	}
}

func (s *sender) stream(ctx context.Context, conn net.Conn, p phase) (err error) {
	var readErr error
	broken := make(chan struct{})
	go func() {
		defer close(broken)
		readErr = s.receive(bufio.NewReaderSize(conn, 256<<10), p)
	}()
	defer func() {
		conn.Close()
		<-broken
		if errors.Is(readErr, errWrong) {
			err = readErr
		}
	}()
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	_, err = io.WriteString(conn, "GET /effects HTTP/1.1\r\nHost: front\r\n\r\n")
	for frame := []byte(nil); err == nil; {
		select {
		case <-ticker.C:
		case <-broken:
			return readErr
		case <-ctx.Done():
			return ctx.Err()
		}
		var finished bool
		frame, finished = s.gather(frame[:0], p)
		if finished {
			return nil
		}
		if len(frame) > 0 {
			_, err = (&net.Buffers{binary.AppendUvarint(nil, uint64(len(frame))), frame}).WriteTo(conn)
		}
	}
	return err
}

// gather encodes what is due. In an open loop a wait counts from the due time, however late the send.
func (s *sender) gather(frame []byte, p phase) (_ []byte, finished bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, room := time.Since(s.start), frameEffects
	for ; room > 0; room-- {
		due := now
		if !p.closedLoop {
			due = time.Duration(float64(len(s.effects)) * float64(s.traffic.Services) / s.rate * float64(time.Second))
		}
		finished = due >= p.length
		if finished || due > now || p.closedLoop && s.open >= s.inFlight/s.traffic.Services {
			break
		}
		root, carrier, _ := s.traffic.Draw(s.rng)
		s.effects = append(s.effects, effect{
			due: due, root: int32(root), carrier: int32(carrier), late: s.roots[root].acknowledged.Load(),
		})
		s.open++
		frame = s.encode(frame, uint32(len(s.effects)-1))
	}
	still := s.resting[:0]
	for _, number := range s.resting {
		if room > 0 && s.effects[number].retryAt <= now {
			frame, room = s.encode(frame, number), room-1
		} else {
			still = append(still, number)
		}
	}
	s.resting = still
	return frame, finished && s.open == 0
}

func (s *sender) payloadOf(number uint32) []byte {
	s.source.Seed(s.firstKey, uint64(number))
	rig.Fill(s.filler, s.payload)
	return s.payload
}

func (s *sender) encode(frame []byte, number uint32) []byte {
	e := &s.effects[number]
	e.flying = true
	root := s.roots[e.root].key
	op := sink.Op{
		Kind: sink.Commit, Carrier: ident.Carrier{Birth: root, Ordinal: uint32(e.carrier) + 1},
		Key:     []byte(record.Key(record.EffectID(s.firstKey + uint64(number)*uint64(s.traffic.Services)))),
		Payload: s.payloadOf(number),
	}
	s.op = op.Append(s.op[:0])
	return codec.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(frame, uint64(number)), uint64(root.Slot())),
		s.op)
}

func (s *sender) receive(answers *bufio.Reader, p phase) error {
	for {
		frame, err := readFrame(answers)
		if err == nil {
			err = s.take(frame, p)
		}
		if err != nil {
			return err
		}
	}
}

// take checks each answer of a frame.
func (s *sender) take(frame []byte, p phase) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, results := time.Since(s.start), codec.Reader{Rest: frame}
	numbers := codec.Reader{Rest: results.Bytes()}
	callFailed := len(results.Rest) == 0
	for result := new(sink.Result); len(numbers.Rest) > 0; {
		number := uint32(numbers.Uvarint())
		e := &s.effects[number]
		if !e.flying {
			return fmt.Errorf("%w: effect %d was answered twice", errWrong, number)
		}
		if callFailed {
			s.fail(number, now)
			continue
		}
		result.Decode(&results)
		root, refusal := &s.roots[e.root], result.Err()
		switch {
		case refusal == nil && !e.late && (result.Status == sink.Recorded || e.failures > 0) &&
			result.Root == root.key && result.Row.Outcome == ident.Committed &&
			result.Row.PayloadDigest == sha256.Sum256(s.payloadOf(number)):
			atomic.AddUint32(&root.confirmed[e.carrier], 1)
			s.waits.Add(now - e.due)
			s.accepted++
			if now <= p.length {
				s.onTime++
			}
		case errors.Is(refusal, reason.Revoked) && root.doomed.Load():
		case reason.Of(refusal).Temporary():
			s.fail(number, now)
			continue
		default:
			return fmt.Errorf("%w: %+v got %+v", errWrong, *e, *result)
		}
		e.flying = false
		s.open--
	}
	return nil
}

func (s *sender) fail(number uint32, now time.Duration) {
	e := &s.effects[number]
	e.flying, e.retryAt, e.failures = false, now+min(firstPause<<e.failures, lastPause), min(e.failures+1, 8)
	s.resting = append(s.resting, number)
}
