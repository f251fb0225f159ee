package rpcserver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/test/stockgrpc"
)

func TestAHugeMessageIsRefusedWithItsReason(t *testing.T) {
	pool := connlimit.New(connlimit.Limits{Connections: 8, AnonymousBytes: 1 << 30})
	plain := grpc.WithTransportCredentials(insecure.NewCredentials())
	conn := must.Get(grpc.NewClient(serveSink(t, mirror{}, pool, time.Hour), plain))
	defer conn.Close()
	sink, huge := apiv1.NewSinkClient(conn), &apiv1.CommitRequest{Payload: make([]byte, 4*limits.Message)}
	check := func(what string, err error, trailer metadata.MD) {
		if reason.Of(stockgrpc.Error(err)) != reason.TooLarge || status.Code(err) != codes.InvalidArgument ||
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

// listening says when it is about to wait for its last message. It answers the earlier ones only once it has failed
// to get that, as a node with calls under way does.
type listening struct {
	apiv1.UnimplementedSinkServer
	earlier int
	waits   chan struct{}
}

func (l listening) Stream(s apiv1.Sink_StreamServer) error {
	for range l.earlier {
		if _, err := s.Recv(); err != nil {
			return err
		}
	}
	close(l.waits)
	_, err := s.Recv()
	for range l.earlier {
		err = cmp.Or(s.Send(&apiv1.SinkAnswers{}), err)
	}
	return err
}

func streamTo(t *testing.T, handler apiv1.SinkServer) apiv1.Sink_StreamClient {
	pool := connlimit.New(connlimit.Limits{Connections: 8, AnonymousBytes: 1 << 30})
	plain := grpc.WithTransportCredentials(insecure.NewCredentials())
	conn := must.Get(grpc.NewClient(serveSink(t, handler, pool, time.Hour), plain))
	t.Cleanup(func() { conn.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return must.Get(apiv1.NewSinkClient(conn).Stream(ctx))
}

func TestAHandlerThatWaitsAlreadyIsEndedWithTheReason(t *testing.T) {
	handler := listening{waits: make(chan struct{})}
	stream := streamTo(t, handler)
	<-handler.waits
	_ = stream.Send(&apiv1.SinkBatch{Service: strings.Repeat("s", 4*limits.Message)}) // Recv has the status.
	if _, err := stream.Recv(); reason.Of(stockgrpc.Error(err)) != reason.TooLarge {
		t.Errorf("it got %v", err)
	}
}

func TestEarlierCallsAreAnsweredBeforeAHugeMessageEndsTheirStream(t *testing.T) {
	handler := listening{earlier: 1, waits: make(chan struct{})}
	stream := streamTo(t, handler)
	must.Do(t, stream.Send(&apiv1.SinkBatch{}))
	<-handler.waits
	_ = stream.Send(&apiv1.SinkBatch{Service: strings.Repeat("s", 4*limits.Message)}) // Recv has the status.
	if _, err := stream.Recv(); err != nil {
		t.Fatalf("in place of the answer it got %v", err)
	}
	if _, err := stream.Recv(); reason.Of(stockgrpc.Error(err)) != reason.TooLarge {
		t.Errorf("it got %v", err)
	}
}

func TestOnlyAMessagesOwnLengthIsTakenForHuge(t *testing.T) {
	message := func(length uint32, content int) []byte {
		return append(binary.BigEndian.AppendUint32([]byte{0}, length), bytes.Repeat([]byte{0xff}, content)...)
	}
	wire := slices.Concat(message(9, 9), message(0, 0), message(3, 3), message(limits.Message+1, 7))
	for step := 1; step <= len(wire); step++ {
		var parts []io.Reader
		for part := range slices.Chunk(wire, step) {
			parts = append(parts, bytes.NewReader(part))
		}
		body := newMessages(io.NopCloser(io.MultiReader(parts...)), nil, time.Hour)
		for number, want := range []error{nil, nil, nil, errTooLarge} {
			prefix := make([]byte, messagePrefix)
			if _, err := io.ReadFull(body, prefix); err == nil {
				must.Get(io.CopyN(io.Discard, body, int64(binary.BigEndian.Uint32(prefix[1:]))))
			}
			if err := body.finishMessage(); !errors.Is(err, want) {
				t.Fatalf("in parts of %d bytes, message %d gets %v", step, number+1, err)
			}
		}
	}
}

func TestStreamsThatAreNotReadHoldUpNoOtherCallAndAreCounted(t *testing.T) {
	const streams = 8
	pool := connlimit.New(connlimit.Limits{Connections: 8, AnonymousBytes: 1 << 30})
	server := New(Config{Life: t.Context(), Door: intake.NewDoor(unanswering{}), Observe: func(string, error) {}})
	apiv1.RegisterSinkServer(server, mirror{})
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.GRPC.Serve(pool.Listener(listener)) }()
	defer server.GRPC.Close()
	conn := must.Get(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	sink, batch := apiv1.NewSinkClient(conn), &apiv1.SinkBatch{}
	for id := range uint64(limits.CallsPerBatch) {
		batch.Calls = append(batch.Calls, &apiv1.SinkCall{Id: id, Settle: &apiv1.SettleRequest{}})
	}
	for range streams {
		stream := must.Get(sink.Stream(t.Context()))
		go func() {
			for stream.Send(batch) == nil { //nolint:revive // It sends until the node stops reading.
			}
		}()
	}
	for deadline := time.Now().Add(time.Minute); pool.Usage().AnonymousBytes < streams*streamWindow; {
		if !pause.For(t.Context(), time.Millisecond) || time.Now().After(deadline) {
			t.Fatalf("the pool has only %+v", pool.Usage())
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must.Get(sink.Commit(ctx, &apiv1.CommitRequest{Payload: make([]byte, 1<<20)}))
}

type unanswering struct{}

func (unanswering) Take(*intake.Batch) {}
