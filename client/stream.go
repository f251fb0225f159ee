package client

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// streamWait outlasts any stream, so that its caller decides when it ends.
const streamWait = 24 * time.Hour

// NewStream makes one attempt at a call that is answered with a stream.
func (u *unary) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, _ ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if description.ClientStreams {
		return nil, reason.Invalid.Errorf("the client batches calls by itself; use its methods")
	}
	once := *u
	once.options.Once, once.wait = true, streamWait
	s := &itemStream{call: once.newCall(ctx, method, nil)}
	s.changed.L = &s.mu
	s.call.items, s.call.awaited, s.call.done = s, true, s.end
	return s, nil
}

// itemStream holds a stream's items until its caller takes them. The server sends only so many ahead.
type itemStream struct {
	call *call

	mu      sync.Mutex
	changed sync.Cond
	link    *link
	id      uint32
	items   [][]byte
	ended   error
}

func (s *itemStream) SendMsg(request any) (err error) {
	if s.call.body, err = encode(request.(proto.Message), limits.Message); err != nil {
		return err
	}
	return s.call.unary.group.submit(s.call)
}

func (s *itemStream) push(from *link, id uint32, item []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.link, s.id, s.items = from, id, append(s.items, keep(item))
	s.changed.Signal()
}

func (s *itemStream) end(_ []byte, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended = cmp.Or(err, io.EOF)
	s.changed.Signal()
}

func (s *itemStream) RecvMsg(into any) error {
	s.mu.Lock()
	for len(s.items) == 0 && s.ended == nil {
		s.changed.Wait()
	}
	if len(s.items) == 0 {
		defer s.mu.Unlock()
		return s.ended
	}
	item, l, id := s.items[0], s.link, s.id
	s.items[0], s.items = nil, s.items[1:]
	s.mu.Unlock()
	l.mu.Lock()
	l.control = framing.Append(l.control, framing.Taken, id, nil)
	l.sendAndUnlock(withNextBatch)
	return decode(item, into.(proto.Message))
}

func (s *itemStream) Context() context.Context   { return s.call.ctx }
func (*itemStream) CloseSend() error             { return nil }
func (*itemStream) Header() (metadata.MD, error) { return metadata.MD{}, nil }
func (*itemStream) Trailer() metadata.MD         { return nil }

// keep returns a frame's body in memory that the next frame will not overwrite.
func keep(body []byte) []byte {
	if len(body) > readBuffer {
		return body
	}
	return bytes.Clone(body)
}
