package rpcserver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestAHugeMessageIsRefusedWithItsReason(t *testing.T) {
	pool := connlimit.New(connlimit.Limits{Connections: 8, AnonymousBytes: 1 << 30})
	plain := grpc.WithTransportCredentials(insecure.NewCredentials())
	conn := must.Get(grpc.NewClient(serveMirror(t, pool, time.Hour), plain))
	defer conn.Close()
	sink, huge := apiv1.NewSinkClient(conn), &apiv1.CommitRequest{Payload: make([]byte, maxReceived)}
	check := func(what string, err error, trailer metadata.MD) {
		if reason.Of(rpc.FromGRPC(err)) != reason.TooLarge || status.Code(err) != codes.InvalidArgument ||
			!slices.Equal(trailer.Get(reason.Header), []string{string(reason.TooLarge)}) {
			t.Errorf("%s got %v, with the trailer %v", what, err, trailer)
		}
	}
	var trailer metadata.MD
	_, err := sink.Commit(t.Context(), huge, grpc.Trailer(&trailer))
	check("a call", err, trailer)

	stream := must.Get(sink.Stream(t.Context()))
	const earlier = 100
	for range earlier {
		must.Do(t, stream.Send(&apiv1.SinkBatch{Calls: []*apiv1.SinkCall{{Commit: &apiv1.CommitRequest{}}}}))
	}
	_ = stream.Send(&apiv1.SinkBatch{Calls: []*apiv1.SinkCall{{Commit: huge}}}) // Recv has the status.
	for range earlier {
		must.Get(stream.Recv())
	}
	_, err = stream.Recv()
	check("a stream", err, stream.Trailer())
	must.Get(sink.Commit(t.Context(), &apiv1.CommitRequest{}))
}

// listening says when it is about to wait for a message.
type listening struct {
	apiv1.UnimplementedSinkServer
	waits chan struct{}
}

func (l listening) Stream(s apiv1.Sink_StreamServer) error {
	c := s.Context().Value(streamKey{}).(*meteredStream)
	return c.lengths.receive(s.Context(), func() error {
		close(l.waits)
		<-s.Context().Done()
		return s.Context().Err()
	})
}

func streamTo(t *testing.T, handler apiv1.SinkServer) apiv1.Sink_StreamClient {
	pool := connlimit.New(connlimit.Limits{Connections: 8, AnonymousBytes: 1 << 30})
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	server := NewGRPCServer(func(string, error) {}, Callers{})
	apiv1.RegisterSinkServer(server, handler)
	go func() { _ = server.Serve(meteredListener{pool.Listener(listener), time.Hour}) }()
	t.Cleanup(server.Stop)
	conn := must.Get(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	t.Cleanup(func() { conn.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return must.Get(apiv1.NewSinkClient(conn).Stream(ctx))
}

func TestAHandlerThatWaitsAlreadyIsEndedWithTheReason(t *testing.T) {
	handler := listening{waits: make(chan struct{})}
	stream := streamTo(t, handler)
	<-handler.waits
	_ = stream.Send(&apiv1.SinkBatch{Service: strings.Repeat("s", maxReceived)}) // Recv has the status.
	if _, err := stream.Recv(); reason.Of(rpc.FromGRPC(err)) != reason.TooLarge {
		t.Errorf("it got %v", err)
	}
}

// late answers its first message only once it has failed to get a second, as a node with a call under way does.
type late struct{ listening }

func (l late) Stream(s apiv1.Sink_StreamServer) error {
	if _, err := s.Recv(); err != nil {
		return err
	}
	c := s.Context().Value(streamKey{}).(*meteredStream)
	err := c.lengths.receive(s.Context(), func() error {
		close(l.waits)
		raw := s.(*grpc.GenericServerStream[apiv1.SinkBatch, apiv1.SinkAnswers]).ServerStream.(callStream)
		return raw.ServerStream.RecvMsg(&decoding{message: &apiv1.SinkBatch{}, call: raw.call})
	})
	return cmp.Or(s.Send(&apiv1.SinkAnswers{}), err)
}

func TestEarlierCallsAreAnsweredBeforeAHugeMessageEndsTheirStream(t *testing.T) {
	handler := late{listening{waits: make(chan struct{})}}
	stream := streamTo(t, handler)
	must.Do(t, stream.Send(&apiv1.SinkBatch{}))
	<-handler.waits
	_ = stream.Send(&apiv1.SinkBatch{Service: strings.Repeat("s", maxReceived)}) // Recv has the status.
	if _, err := stream.Recv(); err != nil {
		t.Fatalf("in place of the answer it got %v", err)
	}
	if _, err := stream.Recv(); reason.Of(rpc.FromGRPC(err)) != reason.TooLarge {
		t.Errorf("it got %v", err)
	}
}

func TestGRPCSeesNoLaterHugeLengthHoweverItIsSplit(t *testing.T) {
	for step := 1; step <= 2*messagePrefix; step++ {
		var l lengths
		wire := []byte{0, 0, 0, 0, 1, 9, 0, 2, 1, 2, 3, 9}
		for part := range slices.Chunk(wire, step) {
			l.read(part)
		}
		if want := []byte{0, 0, 0, 0, 1, 9, 0, 0, 0, 0, 0, 9}; !bytes.Equal(wire, want) {
			t.Errorf("in parts of %d bytes, it sees %v", step, wire)
		}
	}
}

func TestOnlyAMessagesOwnLengthIsTakenForHuge(t *testing.T) {
	message := func(length uint32, content int) []byte {
		return append(binary.BigEndian.AppendUint32([]byte{0}, length), bytes.Repeat([]byte{0xff}, content)...)
	}
	messages := slices.Concat(message(9, 9), message(0, 0), message(3, 3), message(maxReceived+1, 7))
	var wire bytes.Buffer
	frames := http2.NewFramer(&wire, nil)
	for part := range slices.Chunk(messages, 4) {
		must.Do(t, errors.Join(frames.WriteDataPadded(1, false, part, make([]byte, 3)), frames.WriteWindowUpdate(1, 9)))
	}
	for step := 1; step <= wire.Len(); step++ {
		var l lengths
		scanner := frameScanner{data: l.read}
		for part := range slices.Chunk(slices.Clone(wire.Bytes()), step) {
			scanner.scan(part, func(http2.FrameHeader, int) {})
		}
		for number, want := range []error{nil, nil, nil, errTooLarge} {
			if err := l.receive(t.Context(), func() error { return nil }); !errors.Is(err, want) {
				t.Fatalf("in parts of %d bytes, message %d gets %v", step, number+1, err)
			}
		}
	}
}
