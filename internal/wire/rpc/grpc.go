package rpc

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

const (
	// maxReceived is the largest message that is read so that it can be refused
	// with a reason. Past it, grpc-go ends the call by itself, unread.
	maxReceived = 4 * limits.Message
	// maxStreams bounds the calls that one connection has open.
	maxStreams = 4096
)

// GRPCServer is a gRPC server on which every failure carries its reason.
type GRPCServer struct {
	*grpc.Server
	observe Observer
}

// Observer is told of every call that ends, with its full method name and its error.
type Observer func(method string, err error)

// NewGRPCServer returns a server with no services and no credentials.
func NewGRPCServer(observe Observer) *GRPCServer {
	s := &GRPCServer{observe: observe}
	s.Server = grpc.NewServer(
		grpc.ForceServerCodecV2(grpcCodec{encoding.GetCodecV2(protocodec.Name)}),
		grpc.MaxRecvMsgSize(maxReceived),
		grpc.MaxConcurrentStreams(maxStreams),
		grpc.StaticStreamWindowSize(streamWindow),
		grpc.StaticConnWindowSize(connectionWindow),
		grpc.ReadBufferSize(bufferSize),
		grpc.WriteBufferSize(bufferSize),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.StreamInterceptor(s.serveStream),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			method, _ := grpc.MethodFromServerStream(stream)
			return errNoSuchCall(method)
		}),
	)
	return s
}

// RegisterService implements grpc.ServiceRegistrar. It wraps the unary handlers
// itself, because an interceptor runs only after a request has been decoded.
func (s *GRPCServer) RegisterService(service *grpc.ServiceDesc, implementation any) {
	wrapped := *service
	wrapped.Methods = nil
	for _, method := range service.Methods {
		name, handle := "/"+service.ServiceName+"/"+method.MethodName, method.Handler
		method.Handler = func(server any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (any, error) { //nolint:revive // grpc-go fixes the order
			reply, err := handle(server, ctx, func(message any) error { return decode(receive, message) }, nil)
			return reply, s.finish(ctx, name, err)
		}
		wrapped.Methods = append(wrapped.Methods, method)
	}
	s.Server.RegisterService(&wrapped, implementation)
}

func (s *GRPCServer) serveStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	method := info.FullMethod
	if server == nil {
		method = unknownMethod
	}
	return s.finish(stream.Context(), method, handle(server, decodingStream{stream}))
}

func (s *GRPCServer) finish(ctx context.Context, method string, err error) error {
	s.observe(method, err)
	if err == nil {
		return nil
	}
	// These fail only once the headers or the whole call have gone. The details hold the reason too.
	header := metadata.Pairs(reason.Header, string(reason.Of(err)))
	_ = grpc.SetHeader(ctx, header)
	_ = grpc.SetTrailer(ctx, header)
	return toGRPC(err)
}

type decodingStream struct{ grpc.ServerStream }

func (s decodingStream) RecvMsg(message any) error { return decode(s.ServerStream.RecvMsg, message) }

// decoding carries a decoder's error past grpc-go, which would answer it at once, without a reason.
type decoding struct {
	message any
	err     error
}

func decode(receive func(any) error, message any) error {
	d := decoding{message: message}
	if err := receive(&d); err != nil {
		return err
	}
	return d.err
}

type grpcCodec struct{ encoding.CodecV2 }

func (c grpcCodec) Unmarshal(data mem.BufferSlice, into any) error {
	d, ok := into.(*decoding)
	if !ok {
		return c.CodecV2.Unmarshal(data, into)
	}
	if data.Len() > limits.Message {
		d.err = errTooLarge
	} else if err := unmarshalRequest(data, d.message); err != nil {
		d.err = unreadable(err)
	}
	return nil
}

func unmarshalRequest(data mem.BufferSlice, into any) error {
	encoded := data.Materialize()
	if batch, ok := into.(*apiv1.SinkBatch); ok && decodeCommits(encoded, batch) {
		return nil
	}
	return unmarshalBinary(encoded, into.(proto.Message))
}

// unknownMethod is what an Observer hears for a call that does not exist, whose name the caller chose.
const unknownMethod = "unknown"

var errTooLarge = reason.TooLarge.Errorf("the request has more than %d bytes; split it", limits.Message)

// unreadable gives a reason to a decoder's error.
func unreadable(cause error) error {
	if refusal, ok := errors.AsType[*reason.Error](cause); ok {
		return refusal
	}
	return reason.Invalid.Errorf("the request cannot be read (%.300s); check its syntax, and its fields' names and types", cause.Error())
}

func errNoSuchCall(path string) error {
	return reason.NotFound.Errorf("there is no call %.100q; use /rootfence.v1.SERVICE/METHOD, such as /rootfence.v1.Sink/Commit", path)
}
