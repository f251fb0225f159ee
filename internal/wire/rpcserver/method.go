package rpcserver

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

// method is a method of the API, as frames and gRPC call it.
type method struct {
	// serve returns the response, or nil after a stream.
	serve func(grpc.ServerStream) (any, error)
	// takesBatches says that the caller sends many messages.
	takesBatches bool
}

func unaryMethod(handle grpc.MethodHandler, implementation any) method {
	return method{serve: func(call grpc.ServerStream) (any, error) {
		return handle(implementation, call.Context(), call.RecvMsg, nil)
	}}
}

func streamMethod(stream grpc.StreamDesc, implementation any) method {
	return method{
		serve:        func(call grpc.ServerStream) (any, error) { return nil, stream.Handler(implementation, call) },
		takesBatches: stream.ClientStreams,
	}
}

// decode reads a binary request, and learns from its token whose the connection is.
func (c Callers) decode(ctx context.Context, request []byte, into proto.Message) error {
	if err := c.queueFor(ctx).unmarshalBinary(request, into); err != nil {
		return unreadable(err)
	}
	c.identifyByToken(ctx, into)
	return nil
}

// noHeaders completes a grpc.ServerStream. No handler sets a header of its reply.
type noHeaders struct{}

func (noHeaders) SetHeader(metadata.MD) error  { return nil }
func (noHeaders) SendHeader(metadata.MD) error { return nil }
func (noHeaders) SetTrailer(metadata.MD)       {}
