package front

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// maxOwed bounds what one stream has under way: its calls, and a KiB of
	// request counts as one more. Past it the stream is not read, which slows the sender.
	maxOwed = 1 << 16
	// maxSend is the size at which answers are split into another message.
	maxSend = 1 << 20
)

func weigh(calls, bytes int) int { return calls + bytes>>10 }

// parcel is some of a stream's calls, with all that is needed to answer them.
type parcel[Answer any] struct {
	weight int
	// via is the group that was asked, or 0.
	via topology.GroupID
	// burst, if set, has the other effects whose answers are about to be posted.
	burst *muster
	// unpack appends the answers. It runs on the stream's writer, and not on a group's goroutine.
	unpack func(answers []Answer) []Answer
}

// outbox joins a stream's reader, the groups that answer, and its one writer.
type outbox[Answer any] struct {
	mu sync.Mutex
	// toRead wakes the reader, and toWrite the writer.
	toRead, toWrite sync.Cond
	ready           []parcel[Answer]
	// owed is the weight of the calls that were taken and are not yet answered.
	owed int
	// ended is why no more calls are taken.
	ended error
}

// owe must precede the post of the same weight.
func (o *outbox[Answer]) owe(weight int) {
	o.mu.Lock()
	o.owed += weight
	o.mu.Unlock()
}

// post never blocks.
func (o *outbox[Answer]) post(p parcel[Answer]) {
	o.mu.Lock()
	o.ready = append(o.ready, p)
	o.mu.Unlock()
	o.toWrite.Signal()
}

// give posts answers that needed no group.
func (o *outbox[Answer]) give(answers []Answer) {
	if len(answers) > 0 {
		o.owe(len(answers))
		o.post(parcel[Answer]{weight: len(answers), unpack: func(all []Answer) []Answer { return append(all, answers...) }})
	}
}

func (o *outbox[Answer]) end(why error) {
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
func (o *outbox[Answer]) admit(take func()) bool {
	o.mu.Lock()
	for o.owed > maxOwed && o.ended == nil {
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
	ended := o.ended != nil
	o.mu.Unlock()
	if ended {
		o.toWrite.Signal()
	}
	return true
}

// collect takes back the parcels that were sent, and waits for more. It returns
// an error once the stream has ended and every call is answered.
func (o *outbox[Answer]) collect(sent []parcel[Answer]) ([]parcel[Answer], error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, p := range sent {
		o.owed -= p.weight
	}
	clear(sent)
	o.toRead.Signal()
	for len(o.ready) == 0 {
		if o.ended != nil && o.owed == 0 {
			return nil, o.ended
		}
		o.toWrite.Wait()
	}
	if burst := o.ready[0].burst; burst != nil {
		// A woken writer runs before the rest of the burst, and would send a message for each.
		o.mu.Unlock()
		burst.wait()
		o.mu.Lock()
	}
	ready := o.ready
	o.ready = sent[:0]
	return ready, nil
}

// stream is a batched stream of either kind.
type stream[Batch, Answer any] struct {
	receive func() (Batch, error)
	calls   func(Batch) int
	// take starts the calls of a batch, and sees that each gets one answer.
	take func(Batch, *outbox[Answer])
	// size need only be close.
	size func(Answer) int
	send func(answers []Answer, leaders map[uint32]uint64) error
}

// serve runs until the caller has no more calls or the node stops, and then until those under way are answered.
func (s stream[Batch, Answer]) serve(f *Front) error {
	out := &outbox[Answer]{}
	out.toRead.L, out.toWrite.L = &out.mu, &out.mu
	defer out.end(io.EOF)
	defer context.AfterFunc(f.life, func() { out.end(errStopping) })()
	// The reader ends with the stream, which gRPC closes when serve returns.
	go s.read(out)
	var parcels []parcel[Answer]
	var answers []Answer
	for {
		var err error
		if parcels, err = out.collect(parcels); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var leaders map[uint32]uint64
		for _, p := range parcels {
			if answers = p.unpack(answers); p.via != 0 {
				f.noteLeader(&leaders, p.via)
			}
		}
		if err := s.write(answers, leaders); err != nil {
			return err
		}
		clear(answers)
		answers = answers[:0]
	}
}

func (s stream[Batch, Answer]) read(out *outbox[Answer]) {
	for {
		batch, err := s.receive()
		if err == nil {
			// Refusing each call would let a small message demand a huge reply.
			err = limits.Count("calls in one batch", s.calls(batch), limits.CallsPerBatch)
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

func (s stream[Batch, Answer]) write(answers []Answer, leaders map[uint32]uint64) error {
	for len(answers) > 0 {
		n := 0
		for size := 0; n < len(answers) && size < maxSend; n++ {
			size += s.size(answers[n])
		}
		if err := s.send(answers[:n], leaders); err != nil {
			return err
		}
		answers = answers[n:]
	}
	return nil
}
