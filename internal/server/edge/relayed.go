package edge

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/wire/rpc"
)

// relaying returns a service whose methods go to a node one call at a time, but for the batched streams and those
// named. It reads the schema, so a method that is added to the API needs no change here.
func (e *edge) relaying(service grpc.ServiceDesc, own ...string) *grpc.ServiceDesc {
	service.Methods, service.Streams = slices.Clone(service.Methods), slices.Clone(service.Streams)
	for i, method := range service.Methods {
		if r := e.relayed(service.ServiceName, method.MethodName); !slices.Contains(own, r.path) {
			service.Methods[i].Handler = r.serveUnary
		}
	}
	for i, stream := range service.Streams {
		if !stream.ClientStreams {
			service.Streams[i].Handler = e.relayed(service.ServiceName, stream.StreamName).serveStream
		}
	}
	return &service
}

// relayed is a method that a node serves.
type relayed struct {
	*edge
	path              string
	requests, replies protoreflect.MessageType
	ofSink            bool
}

func (e *edge) relayed(service, method string) *relayed {
	name := protoreflect.FullName(service + "." + method)
	schema := must(protoregistry.GlobalFiles.FindDescriptorByName(name)).(protoreflect.MethodDescriptor)
	return &relayed{
		edge: e, path: "/" + service + "/" + method, ofSink: service == apiv1.Sink_ServiceDesc.ServiceName,
		requests: must(protoregistry.GlobalTypes.FindMessageByName(schema.Input().FullName())),
		replies:  must(protoregistry.GlobalTypes.FindMessageByName(schema.Output().FullName())),
	}
}

// open reads a request, and returns the way to the nodes for its caller.
func (r *relayed) open(ctx context.Context, receive func(any) error) (proto.Message, grpc.ClientConnInterface, error) {
	request, service := r.requests.New().Interface(), ""
	err := receive(request)
	if err == nil && r.ofSink {
		list, _ := request.(*apiv1.ListPermitsRequest)
		service, err = r.serviceOf(cmp.Or(rpc.Header(ctx, rpc.ServiceHeader), list.GetService()), credentialOf(request))
	}
	return request, r.uplink.Relay(service, rpc.Key(ctx), ""), cmp.Or(err, r.checkGrant(request))
}

func credentialOf(request proto.Message) credential {
	if r, ok := request.(interface{ GetToken() string }); ok && r.GetToken() != "" {
		return credential{token: []byte(r.GetToken())}
	}
	if r, ok := request.(interface{ GetPermit() string }); ok {
		return credential{permit: []byte(r.GetPermit())}
	}
	return credential{}
}

//nolint:revive // grpc-go fixes the order
func (r *relayed) serveUnary(
	_ any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor,
) (any, error) {
	request, nodes, err := r.open(ctx, receive)
	if err != nil {
		return nil, err
	}
	ctx, cancel := r.untilStopped(ctx)
	defer cancel()
	reply := r.replies.New().Interface()
	err = nodes.Invoke(ctx, r.path, request, reply)
	if rpc.Key(ctx) != "" && credentialOf(request).token == nil {
		r.failures.note(connlimit.FromContext(ctx), err)
	}
	return reply, err
}

func (r *relayed) serveStream(_ any, out grpc.ServerStream) error {
	request, nodes, err := r.open(out.Context(), out.RecvMsg)
	if err != nil {
		return err
	}
	ctx, cancel := r.untilStopped(out.Context())
	defer cancel()
	in, err := nodes.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, r.path)
	if err == nil {
		// After io.EOF, the next receive says why.
		if err = cmp.Or(in.SendMsg(request), in.CloseSend()); errors.Is(err, io.EOF) {
			err = nil
		}
	}
	for err == nil {
		next := r.replies.New().Interface()
		if err = in.RecvMsg(next); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = out.SendMsg(next)
		}
	}
	return err
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
