package rpcserver

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/test/must"
)

// mirror answers with as many bytes as it was sent.
type mirror struct{ apiv1.UnimplementedSinkServer }

func (mirror) Commit(_ context.Context, r *apiv1.CommitRequest) (*apiv1.CommitResponse, error) {
	return &apiv1.CommitResponse{Receipt: &apiv1.Receipt{Result: r.Payload}}, nil
}

func (mirror) Stream(s apiv1.Sink_StreamServer) error {
	for {
		var batch apiv1.SinkBatch
		if err := s.RecvMsg(&batch); err != nil {
			return err
		}
		answer := &apiv1.SinkAnswer{Receipt: &apiv1.Receipt{Result: batch.Calls[0].Commit.Payload}}
		if err := s.Send(&apiv1.SinkAnswers{Answers: []*apiv1.SinkAnswer{answer}}); err != nil {
			return err
		}
	}
}

func smallPool() *connlimit.Pool {
	return connlimit.New(connlimit.Limits{Connections: 8, AnonymousBytes: 1 << 20})
}

func serveSink(t *testing.T, sink apiv1.SinkServer, pool *connlimit.Pool, timeout time.Duration) (address string) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	server := NewGRPCServer(func(string, error) {}, Callers{})
	server.messageTimeout = timeout
	apiv1.RegisterSinkServer(server, sink)
	go func() { _ = server.Serve(pool.Listener(listener)) }()
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

func TestFinishedCallsLeaveNothingCounted(t *testing.T) {
	pool := smallPool()
	plain := grpc.WithTransportCredentials(insecure.NewCredentials())
	conn := must.Get(grpc.NewClient(serveSink(t, mirror{}, pool, time.Hour), plain))
	defer conn.Close()
	sink := apiv1.NewSinkClient(conn)
	stream := must.Get(sink.Stream(t.Context()))
	// This is many times the pool's limit, in frames of every size.
	for size := 0; size < 40_000; size += 37 {
		commit := &apiv1.CommitRequest{Payload: make([]byte, size)}
		must.Get(sink.Commit(t.Context(), commit))
		must.Get(0, stream.Send(&apiv1.SinkBatch{Calls: []*apiv1.SinkCall{{Commit: commit}}}))
		must.Get(stream.Recv())
	}
	if usage := pool.Usage(); usage.ClosedForBytes > 0 || usage.AnonymousBytes > 400<<10 {
		t.Errorf("with one idle stream, the pool has %+v", usage)
	}
}

func TestAnUnfinishedMessageIsNotKept(t *testing.T) {
	conn := must.Get(net.Dial("tcp", serveSink(t, mirror{}, smallPool(), 50*time.Millisecond)))
	defer conn.Close()
	var block bytes.Buffer
	headers := hpack.NewEncoder(&block)
	pseudo := map[string]string{":method": "POST", ":scheme": "http", ":path": apiv1.Sink_Commit_FullMethodName}
	for name, value := range pseudo {
		must.Get(0, headers.WriteField(hpack.HeaderField{Name: name, Value: value}))
	}
	must.Get(0, headers.WriteField(hpack.HeaderField{Name: ":authority", Value: "node"}))
	must.Get(0, headers.WriteField(hpack.HeaderField{Name: "content-type", Value: "application/grpc"}))
	must.Get(io.WriteString(conn, http2.ClientPreface))
	frames := http2.NewFramer(conn, nil)
	must.Get(0, errors.Join(
		frames.WriteSettings(),
		frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true}),
		frames.WriteData(1, false, []byte{0, 0, 0, 0, 9, 'h', 'a', 'l', 'f'}),
		conn.SetDeadline(time.Now().Add(time.Minute)),
	))
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection was kept")
	}
}

func TestACompressedBodyCountsAtItsFullSize(t *testing.T) {
	pool, api := smallPool(), NewConnectServer(func(string, error) {}, Callers{})
	apiv1.RegisterSinkServer(api, mirror{})
	server := httptest.NewUnstartedServer(api)
	server.Listener = pool.Listener(server.Listener)
	connlimit.Watch(server.Config, nil)
	server.Start()
	defer server.Close()
	post := func(spaces int) error {
		var body bytes.Buffer
		zipped := gzip.NewWriter(&body)
		must.Get(zipped.Write(append([]byte("{}"), bytes.Repeat([]byte(" "), spaces)...)))
		must.Get(0, zipped.Close())
		request := must.Get(http.NewRequest(http.MethodPost, server.URL+apiv1.Sink_Commit_FullMethodName, &body))
		request.Header = http.Header{"Content-Type": {"application/json"}, "Content-Encoding": {"gzip"}}
		reply, err := server.Client().Do(request)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if reply.StatusCode != http.StatusOK {
			return errors.New(reply.Status)
		}
		return nil
	}
	if err := post(1000); err != nil {
		t.Errorf("a small body: %v", err)
	}
	if err := post(4 << 20); err == nil || pool.Usage().ClosedForBytes != 1 {
		t.Errorf("a body of four times the limit got %v, and the pool has %+v", err, pool.Usage())
	}
}
