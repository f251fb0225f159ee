package stockgrpc

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/rpc"
)

// DialAnyRelease is a client.Config's Dial that also reaches the nodes of releases before 0.6.0, which have no frames.
// It lets a test make those releases' data with today's client. It passes no TLS, and no call that is answered with
// a stream.
func DialAnyRelease(ctx context.Context, address string) (net.Conn, error) {
	probe, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer probe.Close()
	defer context.AfterFunc(ctx, func() { probe.Close() })()
	if _, err := framing.Upgrade(probe, address, ""); !errors.Is(err, framing.ErrNotServed) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	plain := grpc.WithTransportCredentials(insecure.NewCredentials())
	node, err := grpc.NewClient("passthrough:///"+address, append(DialOptions(), plain, grpc.WithNoProxy())...)
	if err != nil {
		return nil, err
	}
	near, far := net.Pipe()
	go (&bridge{caller: far, node: node}).run()
	return near, nil
}

// bridge turns one connection's frames into gRPC calls. It hangs up at the first failure that has no reason.
type bridge struct {
	caller  net.Conn
	node    *grpc.ClientConn
	writing sync.Mutex
}

func (b *bridge) run() {
	defer b.caller.Close()
	defer b.node.Close()
	from := bufio.NewReader(b.caller)
	upgrade, err := http.ReadRequest(from)
	if err != nil {
		return
	}
	key, frames := upgrade.Header.Get(rpc.KeyHeader), framing.NewReader(from, 1<<10, framing.MaxRequest)
	_, _ = io.WriteString(b.caller, framing.Accepted) // The reader notices a broken connection.
	for f, err := frames.Next(); err == nil; f, err = frames.Next() {
		f.Body = slices.Clone(f.Body)
		switch ctx := metadata.AppendToOutgoingContext(context.Background(), rpc.KeyHeader, key); f.Kind {
		case framing.Key:
			key = "Bearer " + string(f.Body)
		case framing.Ping:
			go b.send(framing.Pong, f.Tag, nil)
		case framing.Call:
			go b.call(ctx, f)
		case framing.SinkBatch:
			go b.batch(ctx, apiv1.Sink_Stream_FullMethodName, f)
		case framing.SpawnBatch:
			go b.batch(ctx, apiv1.Authority_SpawnStream_FullMethodName, f)
		default:
		}
	}
}

func (b *bridge) send(kind framing.Kind, tag uint32, body []byte) {
	b.writing.Lock()
	defer b.writing.Unlock()
	_, _ = b.caller.Write(framing.Append(nil, kind, tag, body))
}

func (b *bridge) call(ctx context.Context, f framing.Frame) {
	head, request, _ := framing.CutCall(f.Body) // The client wrote it.
	var reply emptypb.Empty
	ctx = metadata.AppendToOutgoingContext(ctx, rpc.ServiceHeader, head.Service)
	err := b.node.Invoke(ctx, head.Method, opaque(request), &reply)
	switch detail := detailOf(err); {
	case err == nil:
		b.send(framing.Reply, f.Tag, reply.ProtoReflect().GetUnknown())
	case detail != nil:
		encoded, _ := detail.MarshalVT() // It only writes to memory.
		b.send(framing.Failure, f.Tag, encoded)
	default:
		b.caller.Close()
	}
}

func (b *bridge) batch(ctx context.Context, method string, f framing.Frame) {
	stream, err := b.node.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err == nil {
		err = errors.Join(stream.SendMsg(opaque(f.Body)), stream.CloseSend())
	}
	for err == nil {
		var answers emptypb.Empty
		if err = stream.RecvMsg(&answers); err == nil {
			b.send(f.Kind.Answers(), 0, answers.ProtoReflect().GetUnknown())
		} else if errors.Is(err, io.EOF) {
			return
		}
	}
	b.caller.Close()
}

// opaque returns a message that is encoded as exactly these bytes.
func opaque(encoded []byte) *emptypb.Empty {
	m := new(emptypb.Empty)
	m.ProtoReflect().SetUnknown(encoded)
	return m
}
