package relay

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	// maxOwed bounds what one stream has under way: its calls, and a KiB of
	// request counts as one more. Past it the stream is not read, which slows the sender.
	maxOwed = 1 << 16
	// maxSend is the size at which answers are split into another message.
	maxSend = 1 << 20
)

// Weigh returns how much of a stream's bound some calls take.
func Weigh(calls, bytes int) int { return calls + bytes>>10 }

// Part is some of a stream's calls, with all that is needed to answer them.
type Part[Answer any] struct {
	Weight int
	// Apart says that they were given to OweApart.
	Apart bool
	// Via is the group that was asked, or 0.
	Via topology.GroupID
	// Unpack appends the answers. It runs on the stream's writer, and not on a group's goroutine.
	Unpack func(answers []Answer) []Answer
}

// Outbox joins a stream's reader, the groups that answer, and its one writer.
type Outbox[Answer any] struct {
	mu sync.Mutex
	// toRead wakes the reader, and toWrite the writer.
	toRead, toWrite sync.Cond
	ready           []Part[Answer]
	// owed is the weight of the calls that were taken and are not yet answered.
	owed int
	// apart is the part of owed that another bound covers.
	apart int
	// ended is why no more calls are taken.
	ended error
	// memory counts what is owed against the stream's connection.
	memory *connlimit.Hold
}

func newOutbox[Answer any](memory *connlimit.Hold) *Outbox[Answer] {
	out := &Outbox[Answer]{memory: memory}
	out.toRead.L, out.toWrite.L = &out.mu, &out.mu
	return out
}

// Gather lets start begin some calls, and then passes their answers to take as they come, until all are answered.
func Gather[Answer any](start func(*Outbox[Answer]), take func([]Answer)) {
	out := newOutbox[Answer](nil)
	out.ended = io.EOF
	start(out)
	for parts, err := out.collect(nil); err == nil; parts, err = out.collect(parts) {
		var answers []Answer
		for _, p := range parts {
			answers = p.Unpack(answers)
		}
		if len(answers) > 0 {
			take(answers)
		}
	}
}

// Owe counts calls as under way. It must come before the Post that answers them, with the same weight.
func (o *Outbox[Answer]) Owe(weight int) {
	o.mu.Lock()
	o.owed += weight
	o.mu.Unlock()
}

// OweApart is Owe for calls that have a bound of their own. Until they are answered they
// do not keep the stream from being read, so a slow upstream holds up no other service.
func (o *Outbox[Answer]) OweApart(weight int) {
	o.mu.Lock()
	o.owed, o.apart = o.owed+weight, o.apart+weight
	o.mu.Unlock()
}

// Post queues answers for the stream's writer. It never blocks.
func (o *Outbox[Answer]) Post(p Part[Answer]) {
	o.mu.Lock()
	if o.ready = append(o.ready, p); p.Apart {
		o.apart -= p.Weight
	}
	o.mu.Unlock()
	o.toWrite.Signal()
}

// Give posts answers that needed no group.
func (o *Outbox[Answer]) Give(answers []Answer) {
	if len(answers) > 0 {
		o.Owe(len(answers))
		o.Post(Part[Answer]{
			Weight: len(answers), Unpack: func(all []Answer) []Answer { return append(all, answers...) },
		})
	}
}

func (o *Outbox[Answer]) end(why error) {
	o.mu.Lock()
	if o.ended == nil {
		o.ended = why
	}
	o.mu.Unlock()
	o.toRead.Signal()
	o.toWrite.Signal()
}

// admit waits for room, and then runs take unless the stream has ended. The
// writer cannot finish meanwhile, so a call that is taken is also answered.
func (o *Outbox[Answer]) admit(take func()) bool {
	o.mu.Lock()
	for o.owed-o.apart > maxOwed && o.ended == nil {
		o.toRead.Wait()
	}
	if o.ended != nil {
		o.mu.Unlock()
		return false
	}
	o.owed++
	o.mu.Unlock()
	take()
	o.mu.Lock()
	o.owed--
	o.memory.Set(o.owed << 10)
	ended := o.ended != nil
	o.mu.Unlock()
	if ended {
		o.toWrite.Signal()
	}
	return true
}

// collect takes back the parts that were sent, and waits for more. It returns
// an error once the stream has ended and every call is answered.
func (o *Outbox[Answer]) collect(sent []Part[Answer]) ([]Part[Answer], error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, p := range sent {
		o.owed -= p.Weight
	}
	o.memory.Set(o.owed << 10)
	clear(sent)
	o.toRead.Signal()
	for len(o.ready) == 0 {
		if o.ended != nil && o.owed == 0 {
			return nil, o.ended
		}
		o.toWrite.Wait()
	}
	ready := o.ready
	o.ready = sent[:0]
	return ready, nil
}

// Stream is a batched stream of either kind.
type Stream[Batch, Answer any] struct {
	// Conn is the connection that the stream is on, or nil.
	Conn    *connlimit.Conn
	Receive func() (Batch, error)
	Calls   func(Batch) int
	// Take starts the calls of a batch, and sees that each gets one answer.
	Take func(Batch, *Outbox[Answer])
	// CutMarker takes a marker off the end of a batch, and reports whether it had one. Marker makes its answer.
	CutMarker func(Batch) bool
	Marker    func(arrived time.Time) Answer
	// Size need only be close.
	Size func(Answer) int
	Send func(answers []Answer, leaders map[uint32]uint64) error
	// Sent, if set, hears that all the answers that were unpacked have been sent.
	Sent func()
}

// Serve runs until the caller has no more calls or life ends, and then until those under way are answered.
func (s Stream[Batch, Answer]) Serve(life context.Context, caller replica.Caller, self topology.NodeID) error {
	out := newOutbox[Answer](s.Conn.HoldWork())
	defer out.memory.Release()
	defer out.end(io.EOF)
	defer context.AfterFunc(life, func() { out.end(errStopping) })()
	// The reader ends with the stream, which gRPC closes when serve returns.
	go s.read(out)
	var parts []Part[Answer]
	var answers []Answer
	for {
		var err error
		if parts, err = out.collect(parts); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var leaders map[uint32]uint64
		for _, p := range parts {
			answers = p.Unpack(answers)
			if p.Via != 0 {
				noteLeader(caller, self, &leaders, p.Via)
			}
		}
		if err := s.write(answers, leaders); err != nil {
			return err
		}
		if clear(answers); s.Sent != nil {
			s.Sent()
		}
		answers = answers[:0]
	}
}

func (s Stream[Batch, Answer]) read(out *Outbox[Answer]) {
	for {
		batch, err := s.Receive()
		if err == nil {
			// Refusing each call would let a small message demand a huge reply.
			err = limits.Count("calls in one batch", s.Calls(batch), limits.CallsPerBatch)
		}
		if err != nil {
			out.end(err)
			return
		}
		if !out.admit(func() { s.take(batch, out) }) {
			return
		}
	}
}

func (s Stream[Batch, Answer]) take(batch Batch, out *Outbox[Answer]) {
	if s.CutMarker == nil || !s.CutMarker(batch) {
		s.Take(batch, out)
		return
	}
	arrived := time.Now()
	s.Take(batch, out)
	out.Give([]Answer{s.Marker(arrived)})
}

type streamedCall interface {
	proto.Message
	GetId() uint64
}

// CutMarker is for Stream.CutMarker. A marker is a last call with no field set.
func CutMarker[C streamedCall](calls *[]C) bool {
	last := len(*calls) - 1
	if last < 0 || (*calls)[last].GetId() != 0 || proto.Size((*calls)[last]) > 0 {
		return false
	}
	*calls = (*calls)[:last]
	return true
}

func (s Stream[Batch, Answer]) write(answers []Answer, leaders map[uint32]uint64) error {
	for len(answers) > 0 {
		n := 0
		for size := 0; n < len(answers) && size < maxSend; n++ {
			size += s.Size(answers[n])
		}
		if err := s.Send(answers[:n], leaders); err != nil {
			return err
		}
		answers = answers[n:]
	}
	return nil
}

var errStopping = reason.Unavailable.Errorf("this node is stopping; try another node")

// noteLeader records a group's leader if it is another node, so that the caller can go there directly.
func noteLeader(caller replica.Caller, self topology.NodeID, leaders *map[uint32]uint64, group topology.GroupID) {
	leader := caller.LeaderOf(group)
	if leader == 0 || leader == self {
		return
	}
	if *leaders == nil {
		*leaders = map[uint32]uint64{}
	}
	(*leaders)[uint32(group)] = uint64(leader)
}
