package rpcserver

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/internal/wire/rpc"
)

// shortestDismissed keeps a stream from ending often, since its caller cannot know what became of the unread calls.
const shortestDismissed = 5 * time.Second

// batchStream is a gRPC stream of either kind of batch. It is an intake.Caller.
type batchStream struct {
	grpc.ServerStream
	// unsent counts the answers that the writer has not taken.
	unsent *connlimit.Hold

	mu sync.Mutex
	// toRead wakes the reader, and toWrite the writer.
	toRead, toWrite sync.Cond
	out             outbox
	// calls counts those that are not answered, and weight is about theirs. A stream has no way
	// to hear of its credit, so it is not read while it is beyond that.
	calls, weight int
	// ended is why no more calls are taken.
	ended error
}

// serveBatches runs until the caller has no more calls or the server stops, and then until all are answered.
func (s *Server) serveBatches(kind framing.Kind, stream grpc.ServerStream) error {
	ctx := stream.Context()
	b := &batchStream{ServerStream: stream, unsent: connlimit.FromContext(ctx).HoldWork()}
	b.toRead.L, b.toWrite.L = &b.mu, &b.mu
	defer b.unsent.Release()
	defer b.end(io.EOF)
	defer context.AfterFunc(s.config.Life, func() { b.end(errStopping) })()
	// The reader ends with the stream, which is closed when this function returns.
	go func() {
		service := cmp.Or(rpc.Header(ctx, rpc.ServiceHeader), s.config.Service)
		batch := intake.Batch{Conn: connlimit.FromContext(ctx), Key: rpc.Key(ctx), InOrder: true}
		var err error
		for began := time.Now(); err == nil; {
			batch.Service = service
			err = b.read(kind, &batch, s.take)
			why := s.config.Callers.WhyEndStreams
			if why != nil && err == nil && time.Since(began) > shortestDismissed {
				err = why()
			}
		}
		b.end(err)
	}()
	for {
		if err := b.write(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (b *batchStream) read(kind framing.Kind, batch *intake.Batch, take func(*intake.Batch)) error {
	var message encoded
	defer message.release()
	if err := b.RecvMsg(&message); err != nil {
		return err
	}
	if err := batch.Split(kind, *message.bytes, b); err != nil {
		return err
	}
	if err := b.owe(batch.Calls); err != nil {
		return err
	}
	take(batch)
	return nil
}

// owe waits for room, and counts the calls unless the stream has ended.
func (b *batchStream) owe(calls []intake.Call) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isFull() {
		// Meanwhile the caller can fill the stream's window, which net/http keeps uncounted.
		ahead := connlimit.FromContext(b.Context()).HoldWork()
		defer ahead.Release()
		ahead.Set(streamWindow)
	}
	for b.isFull() {
		b.toRead.Wait()
	}
	for i := 0; i < len(calls) && b.ended == nil; i++ {
		b.calls, b.weight = b.calls+1, b.weight+framing.Weigh(len(calls[i].Request))
	}
	return b.ended
}

func (b *batchStream) isFull() bool {
	return b.ended == nil && (b.weight > framing.FirstCredit || len(b.out.bytes()) > maxUnsent)
}

// write sends the next answers. It fails once the stream has ended and every call is answered.
func (b *batchStream) write() error {
	b.mu.Lock()
	for b.out.frames == nil && (b.ended == nil || b.calls > 0) {
		b.toWrite.Wait()
	}
	ready, ended := b.out, b.ended
	b.out = outbox{}
	b.unsent.Set(0)
	b.mu.Unlock()
	b.toRead.Signal()
	if ready.frames == nil {
		return ended
	}
	defer ready.empty()
	for rest := ready.bytes(); len(rest) > 0; {
		frame, size, _ := framing.Cut(rest, len(rest))
		if err := b.SendMsg(&encoded{&frame.Body}); err != nil {
			return err
		}
		rest = rest[size:]
	}
	return nil
}

func (b *batchStream) end(why error) {
	b.mu.Lock()
	b.ended = cmp.Or(b.ended, why)
	b.mu.Unlock()
	b.toRead.Signal()
	b.toWrite.Signal()
}

func (b *batchStream) Answer(op framing.Op, id uint64, answer []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.out.addAnswer(op, id, answer)
	b.calls, b.weight = b.calls-1, b.weight-b.weight/b.calls
}

func (b *batchStream) Leader(op framing.Op, group uint32, node uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.out.addLeader(op, group, node)
}

func (b *batchStream) Flush() {
	b.mu.Lock()
	b.unsent.Set(len(b.out.bytes()))
	b.mu.Unlock()
	b.toWrite.Signal()
}

func (b *batchStream) Gone() bool { return b.Context().Err() != nil }
