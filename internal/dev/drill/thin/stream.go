package thin

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

const (
	streamID = 1
	// These are HTTP/2's defaults.
	firstWindow, largestFrame = 65535, 16384
	// ownWindow is what the peer may send unasked. It is topped up when half is used.
	ownWindow = 1 << 30
	// prefixBytes come before each gRPC message: a flag for compression, and the length.
	prefixBytes = 5
)

// stream is one gRPC stream on a connection of its own. grpc-go would take three goroutines for it,
// and wake two of them for each call.
type stream struct {
	*link
	protocol Protocol
	// in and out are two framers, since the caller's goroutine reads while senders write.
	in, out *http2.Framer
	frames  bytes.Buffer
	message []byte
	// The peer's windows: what may still be sent.
	connectionWindow, streamWindow atomic.Int64
	initialWindow                  int64

	received []byte
	used     uint32
}

func newStream(l *link, protocol Protocol) *stream {
	s := &stream{link: l, protocol: protocol, in: http2.NewFramer(io.Discard, l.reader), initialWindow: firstWindow}
	s.out = http2.NewFramer(&s.frames, nil)
	s.in.SetReuseFrames()
	s.connectionWindow.Store(firstWindow)
	s.streamWindow.Store(firstWindow)
	return s
}

// control sends frames that belong to no call.
func (s *stream) control(write func() error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.frames.Reset()
	if err := write(); err != nil {
		return err
	}
	_, err := s.conn.Write(s.frames.Bytes())
	return err
}

// greet opens the stream, and waits for a ping's answer, which comes after the peer's settings and windows.
func (s *stream) greet() error {
	method := apiv1.Sink_Stream_FullMethodName
	if s.protocol == SpawnStream {
		method = apiv1.Authority_SpawnStream_FullMethodName
	}
	var block bytes.Buffer
	headers := hpack.NewEncoder(&block)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", s.backend.address.Scheme}, {":path", method},
		{":authority", s.backend.address.Host}, {"content-type", "application/grpc"}, {"te", "trailers"},
	} {
		_ = headers.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}) // A buffer takes everything.
	}
	err := s.control(func() error {
		s.frames.WriteString(http2.ClientPreface)
		return errors.Join(
			s.out.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: ownWindow}),
			s.out.WriteWindowUpdate(0, ownWindow),
			s.out.WriteHeaders(http2.HeadersFrameParam{
				StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true,
			}),
			s.out.WritePing(false, [8]byte{}))
	})
	for err == nil {
		var frame http2.Frame
		if frame, err = s.in.ReadFrame(); err != nil {
			break
		}
		if ping, ok := frame.(*http2.PingFrame); ok && ping.IsAck() {
			return nil
		}
		err = s.take(frame)
	}
	return err
}

var errNoWindow = errors.New("the peer has stopped reading")

func (s *stream) encode(to []byte, id uint64, call *Call) (_ []byte, err error) {
	s.message = append(s.message[:0], make([]byte, prefixBytes)...)
	if call.Spawn != nil {
		batch := &apiv1.SpawnBatch{Calls: []*apiv1.SpawnCall{{Id: id, Request: call.Spawn}}}
		s.message, err = proto.MarshalOptions{}.MarshalAppend(s.message, batch)
	} else {
		batch := apiv1.SinkBatch{Service: call.Service, Calls: []*apiv1.SinkCall{{Id: id, Commit: call.Commit}}}
		size := batch.SizeVT()
		s.message = slices.Grow(s.message, size)[:prefixBytes+size]
		_, err = batch.MarshalToSizedBufferVT(s.message[prefixBytes:])
	}
	if err != nil {
		return to, err
	}
	binary.BigEndian.PutUint32(s.message[1:], uint32(len(s.message)-prefixBytes))
	if size := int64(len(s.message)); s.connectionWindow.Add(-size) < 0 || s.streamWindow.Add(-size) < 0 {
		return to, errNoWindow
	}
	s.frames.Reset()
	for part := range slices.Chunk(s.message, largestFrame) {
		if err := s.out.WriteData(streamID, false, part); err != nil {
			return to, err
		}
	}
	return append(to, s.frames.Bytes()...), nil
}

func (s *stream) receive() error {
	for {
		frame, err := s.in.ReadFrame()
		if err == nil {
			err = s.take(frame)
		}
		if err != nil {
			return err
		}
	}
}

var errStreamEnded = errors.New("the peer ended the stream")

func (s *stream) take(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.DataFrame:
		return s.takeData(f)
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			s.connectionWindow.Add(int64(f.Increment))
		} else {
			s.streamWindow.Add(int64(f.Increment))
		}
	case *http2.SettingsFrame:
		if f.IsAck() {
			return nil
		}
		if size, set := f.Value(http2.SettingInitialWindowSize); set {
			s.streamWindow.Add(int64(size) - s.initialWindow)
			s.initialWindow = int64(size)
		}
		return s.control(s.out.WriteSettingsAck)
	case *http2.PingFrame:
		if !f.IsAck() {
			return s.control(func() error { return s.out.WritePing(true, f.Data) })
		}
	case *http2.HeadersFrame:
		if f.StreamEnded() {
			return errStreamEnded
		}
	case *http2.RSTStreamFrame:
		return fmt.Errorf("%w: %v", errStreamEnded, f.ErrCode)
	}
	// After a GOAWAY the peer still answers the calls that it has taken, and then ends the stream.
	return nil
}

func (s *stream) takeData(f *http2.DataFrame) error {
	s.received = append(s.received, f.Data()...)
	rest := s.received
	for len(rest) >= prefixBytes {
		end := prefixBytes + int(binary.BigEndian.Uint32(rest[1:]))
		if len(rest) < end {
			break
		}
		if err := s.deliver(rest[prefixBytes:end]); err != nil {
			return err
		}
		rest = rest[end:]
	}
	s.received = append(s.received[:0], rest...)
	if s.used += f.Length; s.used < ownWindow/2 {
		return nil
	}
	used := s.used
	s.used = 0
	return s.control(func() error {
		return errors.Join(s.out.WriteWindowUpdate(0, used), s.out.WriteWindowUpdate(streamID, used))
	})
}

func (s *stream) deliver(message []byte) error {
	answer := func(id uint64, a Answer, refusal *apiv1.Error) {
		if call := s.claim(id); call != nil {
			call.Done(a, reason.FromProto(refusal))
		}
	}
	if s.protocol == SpawnStream {
		var batch apiv1.SpawnAnswers
		if err := proto.Unmarshal(message, &batch); err != nil {
			return err
		}
		for _, a := range batch.Answers {
			answer(a.Id, Answer{Carriers: a.Carriers}, a.Error)
		}
		return nil
	}
	var batch apiv1.SinkAnswers
	if err := batch.UnmarshalVTUnsafe(bytes.Clone(message)); err != nil {
		return err
	}
	for _, a := range batch.Answers {
		answer(a.Id, Answer{Receipt: a.Receipt}, a.Error)
	}
	return nil
}
