package rpcserver

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

const (
	// A message of maxReceived bytes or more is refused by its length, unread. It is a multiple of 16 MiB.
	maxReceived = 4 * limits.Message
	// maxStreams bounds the calls that one connection has open.
	maxStreams     = 4096
	maxHeaderBytes = 16 << 10
	// writeBuffer is kept for as long as a write is blocked.
	writeBuffer = 32 << 10
	// greetingTimeout is how long a caller may take to send HTTP/2's preface.
	greetingTimeout = 10 * time.Second
	// IdleTimeout is how long a connection with no call is kept. One with calls is pinged after that much silence.
	IdleTimeout = 2 * time.Minute
)

// GRPCServer is a gRPC server on which every failure carries its reason.
type GRPCServer struct {
	*grpc.Server
	observe Observer
	callers Callers
}

// NewGRPCServer returns a server with no services and no credentials. It counts memory for connections from Meter.
func NewGRPCServer(observe Observer, callers Callers) *GRPCServer {
	s := &GRPCServer{observe: observe, callers: callers}
	s.Server = grpc.NewServer(
		grpc.ForceServerCodecV2(grpcCodec{encoding.GetCodecV2(protocodec.Name)}),
		grpc.RPCDecompressor(refusedGzip{}), //nolint:staticcheck // Its replacement is global.
		grpc.MaxRecvMsgSize(maxReceived),
		grpc.MaxConcurrentStreams(maxStreams),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.StaticStreamWindowSize(rpc.StreamWindow),
		grpc.StaticConnWindowSize(rpc.ConnectionWindow),
		grpc.ReadBufferSize(0), // the meter reads ahead
		grpc.WriteBufferSize(writeBuffer),
		grpc.ConnectionTimeout(greetingTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: IdleTimeout, Time: IdleTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.InTapHandle(s.openStream),
		grpc.StreamInterceptor(s.serveStream),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			method, _ := grpc.MethodFromServerStream(stream)
			return errNoSuchCall(method)
		}),
	)
	return s
}

type streamKey struct{}

// openStream runs on the connection's reader, as soon as a call's headers have arrived.
func (s *GRPCServer) openStream(ctx context.Context, info *tap.Info) (context.Context, error) {
	from, _ := peer.FromContext(ctx)
	address, metered := from.LocalAddr.(meterAddress)
	if !metered {
		return ctx, nil
	}
	conn := address.meter.limited
	if conn.Anonymous() && s.callers.ByKey != nil {
		if values := info.Header.Get(rpc.KeyHeader); len(values) > 0 {
			conn.Identify(s.callers.ByKey(rpc.BearerKey(values[0])))
		}
	}
	ctx = context.WithValue(connlimit.NewContext(ctx, conn), streamKey{}, address.meter.newest)
	if s.callers.whyDismiss(ctx) != nil {
		sayGoAway(ctx)
	}
	return ctx, nil
}

// RegisterService implements grpc.ServiceRegistrar. It wraps the unary handlers
// itself, because an interceptor runs only after a request has been decoded.
func (s *GRPCServer) RegisterService(service *grpc.ServiceDesc, implementation any) {
	wrapped := *service
	wrapped.Methods = nil
	for _, method := range service.Methods {
		method.Handler = s.unary("/"+service.ServiceName+"/"+method.MethodName, method.Handler)
		wrapped.Methods = append(wrapped.Methods, method)
	}
	s.Server.RegisterService(&wrapped, implementation)
}

func (s *GRPCServer) unary(method string, handle grpc.MethodHandler) grpc.MethodHandler {
	//nolint:revive // grpc-go fixes the order
	return func(server any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		if err := s.callers.allow(method); err != nil {
			return nil, s.finish(ctx, method, err)
		}
		c := s.newCall(ctx)
		defer c.memory.Release()
		reply, err := handle(server, ctx, func(message any) error { return c.decode(receive, message) }, nil)
		return &sending{reply, c.stream}, s.finish(ctx, method, err)
	}
}

func (s *GRPCServer) serveStream(
	server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler,
) error {
	ctx, method := stream.Context(), info.FullMethod
	if server == nil {
		method = unknownMethod
	}
	if err := s.callers.allow(method); err != nil {
		return s.finish(ctx, method, err)
	}
	c := s.newCall(ctx)
	defer c.memory.Release()
	return s.finish(ctx, method, handle(server, callStream{stream, c, receiverOf(stream, info)}))
}

func (s *GRPCServer) finish(ctx context.Context, method string, err error) error {
	s.observe(method, err)
	if err == nil {
		return nil
	}
	return announce(ctx, err)
}

// announce puts the error's reason into the call's headers, and returns its status.
func announce(ctx context.Context, err error) error {
	// These fail only once the headers or the whole call have gone. The details hold the reason too.
	header := metadata.Pairs(reason.Header, string(reason.Of(err)))
	_ = grpc.SetHeader(ctx, header)
	_ = grpc.SetTrailer(ctx, header)
	return toGRPC(err)
}

// call is a running handler. memory counts it, and the last message that it was given.
type call struct {
	ctx     context.Context
	callers *Callers
	conn    *connlimit.Conn
	stream  *meteredStream
	memory  *connlimit.Hold
}

func (s *GRPCServer) newCall(ctx context.Context) *call {
	stream, _ := ctx.Value(streamKey{}).(*meteredStream)
	conn := connlimit.FromContext(ctx)
	return &call{ctx: ctx, callers: &s.callers, conn: conn, stream: stream, memory: conn.Hold(callCost)}
}

func (c *call) decode(receive func(any) error, message any) error {
	c.memory.Set(callCost)
	d := decoding{message: message, call: c}
	if err := c.receive(func() error { return receive(&d) }); err != nil {
		return err
	}
	if d.err == nil {
		c.callers.identifyByToken(c.ctx, message)
	}
	return d.err
}

func (c *call) receive(next func() error) error {
	if c.stream == nil {
		return next()
	}
	return c.stream.lengths.receive(c.ctx, next)
}

type callStream struct {
	grpc.ServerStream
	call    *call
	receive func(any) error
}

func (s callStream) RecvMsg(message any) error { return s.call.decode(s.receive, message) }

func (s callStream) SendMsg(message any) error {
	return s.ServerStream.SendMsg(&sending{message, s.call.stream})
}

// decoding carries a decoder's error past grpc-go, which would answer it at once, without a reason.
type decoding struct {
	message any
	call    *call
	err     error
}

// sending is a reply, with the stream that it counts against.
type sending struct {
	message any
	stream  *meteredStream
}

type grpcCodec struct{ encoding.CodecV2 }

func (c grpcCodec) Marshal(from any) (mem.BufferSlice, error) {
	reply := from.(*sending)
	data, err := c.marshalReply(reply.message)
	if err == nil {
		reply.stream.queue(data.Len())
	}
	return data, err
}

func (c grpcCodec) marshalReply(reply any) (mem.BufferSlice, error) {
	if message, ok := reply.(*encoded); ok {
		return mem.BufferSlice{mem.SliceBuffer(slices.Clone(*message.bytes))}, nil
	}
	if message, ok := reply.(protoreflect.ProtoMessage); ok && isCertificate(reply) {
		return marshalAround(message.ProtoReflect(), "envelope")
	}
	return c.CodecV2.Marshal(reply)
}

func isCertificate(reply any) bool {
	switch reply.(type) {
	case *apiv1.GetCertificateResponse, *apiv1.StreamedCertificate:
		return true
	}
	return false
}

// marshalAround does not copy one large field of text or bytes. For anything above
// 32 KiB, gRPC's own codec would clear a whole MiB of its pool, and then copy into that.
func marshalAround(m protoreflect.Message, name protoreflect.Name) (mem.BufferSlice, error) {
	large, rest := m.Descriptor().Fields().ByName(name), m.New()
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field != large {
			rest.Set(field, value)
		}
		return true
	})
	head, err := proto.Marshal(rest.Interface())
	var content []byte
	if large.Kind() == protoreflect.StringKind {
		content = codec.BytesOf(m.Get(large).String())
	} else {
		content = m.Get(large).Bytes()
	}
	head = protowire.AppendVarint(protowire.AppendTag(head, large.Number(), protowire.BytesType), uint64(len(content)))
	return mem.BufferSlice{mem.SliceBuffer(head), mem.SliceBuffer(content)}, err
}

func (grpcCodec) Unmarshal(data mem.BufferSlice, into any) error {
	d := into.(*decoding)
	d.call.stream.take(data.Len())
	d.call.memory.Add(data.Len())
	d.call.conn.AwaitTurn()
	if d.call.memory.Evicted() {
		d.err = errEvicted
	} else if data.Len() > limits.Message {
		d.err = errTooLarge
	} else if err := d.call.callers.queueFor(d.call.ctx).unmarshalRequest(data, d.message); err != nil {
		d.err = unreadable(err)
	}
	return nil
}

func (q *decodeQueue) unmarshalRequest(data mem.BufferSlice, into any) error {
	if message, ok := into.(*encoded); ok {
		message.bytes = spareFrames.Get().(*[]byte)
		*message.bytes = slices.Grow(*message.bytes, data.Len())[:data.Len()]
		data.CopyTo(*message.bytes)
		return nil
	}
	return q.unmarshalBinary(data.Materialize(), into.(proto.Message))
}
