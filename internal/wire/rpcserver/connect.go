package rpcserver

import (
	"bytes"
	"context"
	"io"
	"mime"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/base/timing"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// compressFrom is the smallest reply worth compressing for a caller that accepts it.
const compressFrom = 256 << 10

// ConnectServer serves the unary calls of gRPC services over Connect, as JSON
// or as binary protobuf. Every failure carries its reason.
type ConnectServer struct {
	// routes has a nil handler for a stream.
	routes  map[string]http.Handler
	errors  *connecthttp.ErrorWriter
	observe Observer
	callers Callers
}

// NewConnectServer returns a server with no services.
func NewConnectServer(observe Observer, callers Callers) *ConnectServer {
	return &ConnectServer{
		routes: map[string]http.Handler{}, errors: connecthttp.NewErrorWriter(), observe: observe, callers: callers,
	}
}

// RegisterService implements grpc.ServiceRegistrar, so one implementation serves both protocols.
func (s *ConnectServer) RegisterService(service *grpc.ServiceDesc, implementation any) {
	server, mux := connect.NewServer(), http.NewServeMux()
	for _, method := range service.Methods {
		path := "/" + service.ServiceName + "/" + method.MethodName
		server.Register(connect.Method{
			Spec:    connect.Spec{StreamType: connect.StreamTypeUnary, Procedure: path},
			Handler: s.unary(method.Handler, implementation),
		})
		s.routes[path] = mux
	}
	for _, stream := range service.Streams {
		s.routes["/"+service.ServiceName+"/"+stream.StreamName] = nil
	}
	text := &connectproto.JSONCodec{MarshalOptions: protojson.MarshalOptions{EmitDefaultValues: true}}
	connecthttp.Mount(mux, server,
		connecthttp.WithCodecs(binaryCodec{connectproto.NewBinaryCodec(), s.callers}, jsonCodec{text, s.callers}),
		connecthttp.WithReadMaxBytes(limits.Message),
		connecthttp.WithCompressMinBytes(compressFrom))
}

func (s *ConnectServer) unary(handle grpc.MethodHandler, implementation any) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		receive := func(message any) error {
			if err := stream.Receive(message); err != nil {
				return explain(err)
			}
			s.callers.identifyByToken(ctx, message)
			return nil
		}
		began := timing.Now()
		reply, err := handle(implementation, ctx, receive, nil)
		s.observe(spec.Procedure, err)
		call, ok := connect.CallInfoForServerContext(ctx)
		if err == nil {
			if ok {
				call.ResponseHeader().Set(timing.Header, string(timing.AppendEntry(nil, "total", timing.Now()-began)))
			}
			return stream.Send(reply)
		}
		if ok {
			call.ResponseHeader().Set(reason.Header, string(reason.Of(err)))
		}
		return toConnect(err)
	}
}

// explain gives a reason to a failure to read the request.
func explain(err error) error {
	if connect.CodeOf(err) == connect.CodeResourceExhausted {
		return errTooLarge
	}
	return unreadable(err)
}

// ServeHTTP serves POST /rootfence.v1.SERVICE/METHOD.
func (s *ConnectServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	handler, err := s.route(r)
	memory := connlimit.FromContext(r.Context()).Hold(0)
	defer memory.Release()
	// The copy gets another body. The server must keep its own, to know whether that was read.
	call := r.WithContext(withHeaders(r))
	if err == nil {
		err = countBody(call, memory)
	}
	if err == nil {
		handler.ServeHTTP(w, call)
		drain(r)
		return
	}
	s.observe(unknownMethod, err)
	w.Header().Set(reason.Header, string(reason.Of(err)))
	refusal := &wholeReply{ResponseWriter: w}
	_ = s.errors.Write(refusal, r, toConnect(err)) // it only writes to memory
	refusal.sendAndDrain(r)
}

// withHeaders returns the request's context, with the headers that rpc.Header gives to handlers.
func withHeaders(r *http.Request) context.Context {
	return metadata.NewIncomingContext(r.Context(), metadata.Pairs(
		rpc.KeyHeader, r.Header.Get(rpc.KeyHeader), rpc.ServiceHeader, r.Header.Get(rpc.ServiceHeader)))
}

// route refuses what the Connect library would refuse without a reason.
func (s *ConnectServer) route(r *http.Request) (http.Handler, error) {
	handler, known := s.routes[r.URL.Path]
	contentType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	switch compression := r.Header.Get("Content-Encoding"); {
	case !known:
		return nil, errNoSuchCall(r.URL.Path)
	case handler == nil:
		return nil, reason.Invalid.Errorf("%s is a stream, which only gRPC serves; use the unary calls", r.URL.Path)
	case r.Method != http.MethodPost:
		return nil, reason.Invalid.Errorf("the method %.20q is not served; use POST", r.Method)
	case !isOneOf(contentType, "application/json", "application/proto"):
		return nil, reason.Invalid.Errorf(
			"the Content-Type %.60q is not served; send \"Content-Type: application/json\"",
			r.Header.Get("Content-Type"))
	case !isOneOf(compression, "", "identity", "gzip"):
		return nil, reason.Invalid.Errorf("the Content-Encoding %.60q is not served; use gzip or none", compression)
	case !isOneOf(r.Header.Get("Connect-Protocol-Version"), "", "1") || !isTimeout(r.Header.Get("Connect-Timeout-Ms")):
		return nil, reason.Invalid.Errorf(
			"Connect-Protocol-Version is not 1, or Connect-Timeout-Ms is not a number of up to 10 digits; " +
				"leave them out")
	case r.ContentLength > limits.Message:
		return nil, errTooLarge
	}
	// Parameters such as a charset would only make the library refuse it.
	r.Header.Set("Content-Type", contentType)
	return handler, s.callers.allow(r.URL.Path)
}

func isOneOf(value string, allowed ...string) bool { return slices.Contains(allowed, value) }

func isTimeout(text string) bool { return len(text) <= 10 && strings.Trim(text, "0123456789") == "" }

type binaryCodec struct {
	*connectproto.BinaryCodec
	callers Callers
}

func (c binaryCodec) UnmarshalRead(ctx context.Context, from io.Reader, into any) error {
	encoded, err := io.ReadAll(from)
	if err != nil {
		return err
	}
	return c.callers.queueFor(ctx).unmarshalBinary(encoded, into.(proto.Message))
}

// jsonCodec refuses unknown fields, because a misspelt one could widen a revoke.
type jsonCodec struct {
	*connectproto.JSONCodec
	callers Callers
}

func (c jsonCodec) UnmarshalRead(ctx context.Context, from io.Reader, into any) error {
	text, err := io.ReadAll(from)
	if err != nil {
		return err
	}
	if !bytes.HasPrefix(text, []byte("{")) {
		// A body may be a file as an editor saved it.
		if text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text); err != nil {
			return err
		}
	}
	if len(bytes.TrimSpace(text)) == 0 {
		return nil
	}
	return c.callers.queueFor(ctx).unmarshalJSON(text, into.(proto.Message))
}
