package rpcserver_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/rpcserver"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/stockgrpc"
)

// echo fails with the reason that a Commit's key names, and otherwise returns the caller's headers.
type echo struct{ apiv1.UnimplementedSinkServer }

func (echo) Commit(ctx context.Context, r *apiv1.CommitRequest) (*apiv1.CommitResponse, error) {
	switch r.Key {
	case "":
		return &apiv1.CommitResponse{
			Receipt: &apiv1.Receipt{Key: rpc.Key(ctx), Service: rpc.Header(ctx, rpc.ServiceHeader)},
		}, nil
	case "plain":
		return nil, errors.New("not UTF-8: \xff")
	}
	failure := reason.Reason(r.Key).Errorf("cause; next step")
	failure.Rebound = []string{"a/1/1"}
	return nil, failure
}

func (echo) Stream(s apiv1.Sink_StreamServer) error {
	return rpcserver.ReceiveBatch(s)
}

func dial(t *testing.T, address string, options ...grpc.DialOption) *grpc.ClientConn {
	t.Helper()
	conn, err := grpc.NewClient(address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func serveGRPC(t *testing.T, sink apiv1.SinkServer) (server *rpcserver.GRPCServer, address string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server = rpcserver.NewGRPCServer(func(string, error) {}, rpcserver.Callers{})
	apiv1.RegisterSinkServer(server, sink)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return server, listener.Addr().String()
}

func TestGRPCFailuresCarryTheirReason(t *testing.T) {
	_, address := serveGRPC(t, echo{})
	conn := dial(t, address)
	for name, c := range map[string]struct {
		method  string
		request any
		want    reason.Reason
	}{
		"a refusal":     {apiv1.Sink_Commit_FullMethodName, &apiv1.CommitRequest{Key: "REVOKED"}, reason.Revoked},
		"a plain error": {apiv1.Sink_Commit_FullMethodName, &apiv1.CommitRequest{Key: "plain"}, reason.OutcomeUnknown},
		"too large": {
			apiv1.Sink_Commit_FullMethodName, &apiv1.CommitRequest{Payload: make([]byte, limits.Message)},
			reason.TooLarge,
		},
		"malformed": {apiv1.Sink_Commit_FullMethodName, wrapperspb.Bytes([]byte{0xff}), reason.Invalid},
		"too many items": {
			apiv1.Sink_Stream_FullMethodName, &apiv1.SinkBatch{Calls: make([]*apiv1.SinkCall, 1<<19)}, reason.TooLarge,
		},
		"in a stream":    {apiv1.Sink_Stream_FullMethodName, wrapperspb.Bytes([]byte{0xff}), reason.Invalid},
		"no such method": {"/rootfence.v1.Sink/Comit", &apiv1.CommitRequest{}, reason.NotFound},
	} {
		var header, trailer metadata.MD
		err := stockgrpc.Error(conn.Invoke(t.Context(), c.method, c.request, &apiv1.CommitResponse{},
			grpc.Header(&header), grpc.Trailer(&trailer)))
		for where, got := range map[string]string{
			"details": string(reason.Of(err)), "header": strings.Join(header.Get(reason.Header), ","),
			"trailer": strings.Join(trailer.Get(reason.Header), ","),
		} {
			if got != string(c.want) {
				t.Errorf("%s: the %s says %q, want %s (%v)", name, where, got, c.want, err)
			}
		}
	}
}

func TestGRPCHeadersAndDetails(t *testing.T) {
	_, address := serveGRPC(t, echo{})
	sink := apiv1.NewSinkClient(dial(t, address))
	ctx := metadata.AppendToOutgoingContext(t.Context(), rpc.KeyHeader, "bearer  secret", rpc.ServiceHeader, "mail")
	if reply, err := sink.Commit(ctx, &apiv1.CommitRequest{}); reply.GetReceipt().GetKey() != "secret" ||
		reply.Receipt.Service != "mail" {
		t.Errorf("the server saw %v (%v)", reply, err)
	}
	_, err := sink.Commit(ctx, &apiv1.CommitRequest{Key: "IN_PROGRESS"})
	e, ok := errors.AsType[*reason.Error](stockgrpc.Error(err))
	if !ok || e.Message != "cause; next step" || len(e.Rebound) != 1 {
		t.Errorf("the details were lost: %#v", e)
	}
}

// hanging reports that it has a call, and never answers.
type hanging struct {
	apiv1.UnimplementedSinkServer
	called chan struct{}
}

func (h hanging) Commit(ctx context.Context, _ *apiv1.CommitRequest) (*apiv1.CommitResponse, error) {
	close(h.called)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestOnlyACallThatWasNeverSentDidNothing(t *testing.T) {
	h := hanging{called: make(chan struct{})}
	server, address := serveGRPC(t, h)
	commit := func(r *apiv1.CommitRequest, options ...grpc.DialOption) error {
		conn := dial(t, address, append(stockgrpc.DialOptions(), options...)...)
		_, err := apiv1.NewSinkClient(conn).Commit(t.Context(), r)
		return stockgrpc.Error(err)
	}
	refuse := grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
		return nil, errors.New("refused")
	})
	if err := commit(&apiv1.CommitRequest{}, refuse); reason.Of(err) != reason.Unavailable {
		t.Errorf("with no connection: %v", err)
	}
	if err := commit(&apiv1.CommitRequest{Payload: make([]byte, limits.Message)}); reason.Of(err) != reason.TooLarge {
		t.Errorf("too large to send: %v", err)
	}
	if err := commit(&apiv1.CommitRequest{Key: "\xff"}); reason.Of(err) != reason.Invalid {
		t.Errorf("not UTF-8: %v", err)
	}
	go func() {
		<-h.called
		server.Close()
	}()
	if err := commit(&apiv1.CommitRequest{}); reason.Of(err) != reason.OutcomeUnknown {
		t.Errorf("when the server dies with the call: %v", err)
	}
}

func serveConnect(r *http.Request, headers ...string) *httptest.ResponseRecorder {
	server := rpcserver.NewConnectServer(func(string, error) {}, rpcserver.Callers{})
	apiv1.RegisterSinkServer(server, echo{})
	r.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	w := httptest.NewRecorder()
	server.ServeHTTP(w, r)
	return w
}

func post(path, body string) *http.Request {
	return httptest.NewRequest(http.MethodPost, path, strings.NewReader(body))
}

func TestAFullBacklogRefusesOnlyWhatWouldWait(t *testing.T) {
	_, address := serveGRPC(t, echo{})
	sink := apiv1.NewSinkClient(dial(t, address))
	rpcserver.FillBacklog(t)
	small, large := &apiv1.CommitRequest{}, &apiv1.CommitRequest{Payload: make([]byte, 64<<10)}
	unary := func(request *apiv1.CommitRequest) reason.Reason {
		_, err := sink.Commit(t.Context(), request)
		return reason.Of(stockgrpc.Error(err))
	}
	overConnect := func(contentType string, marshal func(
		proto.Message,
	) ([]byte, error), request *apiv1.CommitRequest) reason.Reason {
		body, err := marshal(request)
		if err != nil {
			t.Fatal(err)
		}
		return reason.Reason(
			serveConnect(post(apiv1.Sink_Commit_FullMethodName, string(body)), "Content-Type",
				contentType).Header().Get(reason.Header))
	}
	streamed := func(calls ...*apiv1.SinkCall) reason.Reason {
		stream, err := sink.Stream(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if err := stream.Send(&apiv1.SinkBatch{Service: "mail", Calls: calls}); err != nil {
			t.Fatal(err)
		}
		if _, err = stream.Recv(); errors.Is(err, io.EOF) {
			return ""
		}
		return reason.Of(stockgrpc.Error(err))
	}
	for name, c := range map[string]struct{ got, want reason.Reason }{
		"large, over gRPC":       {unary(large), reason.Overloaded},
		"small, over gRPC":       {unary(small), ""},
		"large, as JSON":         {overConnect("application/json", protojson.Marshal, large), reason.Overloaded},
		"small, as JSON":         {overConnect("application/json", protojson.Marshal, small), ""},
		"large, binary":          {overConnect("application/proto", proto.Marshal, large), reason.Overloaded},
		"a batch of commits":     {streamed(&apiv1.SinkCall{Id: 1, Commit: large}), ""},
		"a batch of settlements": {streamed(&apiv1.SinkCall{Settle: &apiv1.SettleRequest{Result: large.Payload}}), ""},
		"a batch of too many":    {streamed(make([]*apiv1.SinkCall, 2*limits.CallsPerBatch)...), reason.TooLarge},
	} {
		if c.got != c.want {
			t.Errorf("%s: got %q, want %q", name, c.got, c.want)
		}
	}
}

func TestConnectFailuresCarryTheirReason(t *testing.T) {
	const commit = apiv1.Sink_Commit_FullMethodName
	huge := `{"key":"` + strings.Repeat("k", limits.Message) + `"}`
	chunked := post(commit, huge)
	chunked.ContentLength = -1
	for name, c := range map[string]struct {
		got    *httptest.ResponseRecorder
		want   reason.Reason
		status int
	}{
		"a refusal":         {serveConnect(post(commit, `{"key":"REVOKED"}`)), reason.Revoked, 403},
		"a retryable one":   {serveConnect(post(commit, `{"key":"STALE_VIEW"}`)), reason.StaleView, 503},
		"a plain error":     {serveConnect(post(commit, `{"key":"plain"}`)), reason.OutcomeUnknown, 504},
		"malformed":         {serveConnect(post(commit, `{"key":`)), reason.Invalid, 400},
		"not UTF-8":         {serveConnect(post(commit, "{\"key\":\"\xff\"}")), reason.Invalid, 400},
		"a misspelt field":  {serveConnect(post(commit, `{"kye":"a"}`)), reason.Invalid, 400},
		"a repeated field":  {serveConnect(post(commit, `{"key":"a","key":"b"}`)), reason.Invalid, 400},
		"deep nesting":      {serveConnect(post(commit, strings.Repeat("[", 1<<20))), reason.Invalid, 400},
		"too large":         {serveConnect(post(commit, huge)), reason.TooLarge, 400},
		"too large, unsaid": {serveConnect(chunked), reason.TooLarge, 400},
		"too many items":    {serveConnect(post(commit, "["+strings.Repeat("{},", 1<<19))), reason.TooLarge, 400},
		"binary, malformed": {
			serveConnect(post(commit, "\xff"), "Content-Type", "application/proto"), reason.Invalid, 400,
		},
		"a form": {
			serveConnect(post(commit, `{}`), "Content-Type", "application/x-www-form-urlencoded"), reason.Invalid, 400,
		},
		"brotli":            {serveConnect(post(commit, `{}`), "Content-Encoding", "br"), reason.Invalid, 400},
		"broken gzip":       {serveConnect(post(commit, `{}`), "Content-Encoding", "gzip"), reason.Invalid, 400},
		"a bad timeout":     {serveConnect(post(commit, `{}`), "Connect-Timeout-Ms", "soon"), reason.Invalid, 400},
		"a future protocol": {serveConnect(post(commit, `{}`), "Connect-Protocol-Version", "2"), reason.Invalid, 400},
		"GET":               {serveConnect(httptest.NewRequest(http.MethodGet, commit, nil)), reason.Invalid, 400},
		"a stream":          {serveConnect(post(apiv1.Sink_Stream_FullMethodName, `{}`)), reason.Invalid, 400},
		"no such method":    {serveConnect(post("/rootfence.v1.Sink/Comit", `{}`)), reason.NotFound, 404},
	} {
		var body struct {
			Details []struct{ Debug struct{ Reason string } }
		}
		err := json.Unmarshal(c.got.Body.Bytes(), &body)
		if header := c.got.Header().Get(reason.Header); header != string(c.want) || c.got.Code != c.status ||
			err != nil || len(body.Details) != 1 || body.Details[0].Debug.Reason != header {
			t.Errorf("%s: status %d, header %q, body %.300s; want %d and %s",
				name, c.got.Code, header, c.got.Body, c.status, c.want)
		}
	}
}

func TestConnectReadsJSONAsPeopleSendIt(t *testing.T) {
	for _, body := range []string{"{}", "", "\uFEFF{\r\n}\r\n", "\xff\xfe{\x00}\x00"} {
		got := serveConnect(post(apiv1.Sink_Commit_FullMethodName, body),
			"Content-Type",
			"application/json; charset=UTF-8", rpc.KeyHeader, "Bearer secret", rpc.ServiceHeader, "mail")
		var reply struct {
			Receipt  struct{ Key, Service string }
			Replayed *bool
		}
		err := json.Unmarshal(got.Body.Bytes(), &reply)
		if err != nil || reply.Receipt.Key != "secret" || reply.Receipt.Service != "mail" || reply.Replayed == nil {
			t.Errorf("%q: got %s (%v), want the headers echoed and \"replayed\": false", body, got.Body, err)
		}
	}
}
