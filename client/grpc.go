package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"math"
	"net"
	"net/url"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// maxStreams bounds the streams of batches on one connection. An edge needs one for each of its callers' keys.
const maxStreams = 32

// grpcWire turns frames into gRPC and back, for a node of release 0.5.0 or a balancer that passes nothing else.
type grpcWire struct {
	life     context.Context
	conn     *grpc.ClientConn
	received chan framing.Frame
	// The writer owns key and streams.
	key     string
	streams map[streamUse]*batchStream
	// calls has a *grpcCall for the id of each open Call.
	calls sync.Map
}

type streamUse struct {
	kind framing.Kind
	key  string
}

type batchStream struct {
	grpc.ClientStream
	mu sync.Mutex
	// unanswered is nil once the stream has ended.
	unanswered map[uint64]bool
}

type grpcCall struct {
	cancel context.CancelFunc
	// untaken has an element for each Item that the caller has not taken.
	untaken chan struct{}
}

// openGRPC makes one connection and never another, so that frames are tried again after a node's upgrade.
func (c *Client) openGRPC(ctx, life context.Context, u *url.URL) (wire, error) {
	socket, err := c.dialSocket(ctx, u)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(life, func() { socket.Close() })
	unused, security := make(chan net.Conn, 1), insecure.NewCredentials()
	if unused <- socket; u.Scheme == "https" {
		security = credentials.NewTLS(cmp.Or(c.tls, &tls.Config{}))
	}
	dialOnce := func(context.Context, string) (net.Conn, error) {
		select {
		case socket := <-unused:
			return socket, nil
		default:
			return nil, net.ErrClosed
		}
	}
	conn, err := grpc.NewClient("passthrough:///"+addressOf(u),
		append(rpc.DialOptions(), grpc.WithTransportCredentials(security), grpc.WithContextDialer(dialOnce))...)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(life, func() { conn.Close() })
	w := &grpcWire{
		life: life, conn: conn, received: make(chan framing.Frame, 16), key: c.key,
		streams: map[streamUse]*batchStream{},
	}
	answer, err := w.ping(ctx)
	if err != nil {
		return nil, errors.New(messageOf(rpc.FromGRPC(err)))
	}
	if err := c.checkMoveID(answer); err != nil {
		return nil, err
	}
	go func() {
		conn.WaitForStateChange(life, connectivity.Ready)
		w.receive(framing.Frame{Kind: framing.GoingAway})
	}()
	return w, nil
}

func (w *grpcWire) ping(ctx context.Context) (*apiv1.GetMapResponse, error) {
	return apiv1.NewClusterClient(w.conn).GetMap(ctx, &apiv1.GetMapRequest{KnownVersion: math.MaxUint64})
}

func (w *grpcWire) Next() (framing.Frame, error) {
	select {
	case f := <-w.received:
		return f, nil
	case <-w.life.Done():
		return framing.Frame{}, net.ErrClosed
	}
}

func (w *grpcWire) receive(f framing.Frame) {
	select {
	case w.received <- f:
	case <-w.life.Done():
	}
}

func (w *grpcWire) Write(frames []byte) (int, error) {
	for rest := frames; len(rest) > 0; {
		f, size, err := framing.Cut(rest, framing.MaxRequest)
		if err != nil {
			return 0, err
		}
		rest = rest[size:]
		w.write(f)
	}
	return len(frames), nil
}

func (w *grpcWire) write(f framing.Frame) {
	switch f.Kind {
	case framing.Key:
		w.key = string(f.Body)
	case framing.SinkBatch, framing.SpawnBatch:
		w.writeBatch(f)
	case framing.Call:
		w.startCall(f)
	case framing.Ping:
		go func() {
			if _, err := w.ping(w.life); err == nil {
				w.receive(framing.Frame{Kind: framing.Pong})
			}
		}()
	default:
		if c, open := w.calls.Load(f.Tag); open && f.Kind == framing.Cancel {
			c.(*grpcCall).cancel()
		} else if open {
			<-c.(*grpcCall).untaken
		}
	}
}

func (w *grpcWire) context(service string) (context.Context, context.CancelFunc) {
	headers := metadata.MD{}
	if w.key != "" {
		headers.Set(rpc.KeyHeader, "Bearer "+w.key)
	}
	if service != "" {
		headers.Set(rpc.ServiceHeader, service)
	}
	return context.WithCancel(metadata.NewOutgoingContext(w.life, headers))
}

func (w *grpcWire) startCall(f framing.Frame) {
	const itemWindow = 16
	head, request, _ := framing.CutCall(f.Body) // The client wrote it.
	ctx, cancel := w.context(head.Service)
	c, message := &grpcCall{cancel, make(chan struct{}, itemWindow)}, raw(append([]byte(nil), request...))
	w.calls.Store(f.Tag, c)
	go func() {
		defer cancel()
		defer w.calls.Delete(f.Tag)
		var reply emptypb.Empty
		var err error
		if answersWithStream(head.Method) {
			err = w.stream(ctx, f.Tag, c, head.Method, message)
		} else {
			err = w.conn.Invoke(ctx, head.Method, message, &reply)
		}
		if err == nil {
			w.receive(framing.Frame{Kind: framing.Reply, Tag: f.Tag, Body: reply.ProtoReflect().GetUnknown()})
		} else if ctx.Err() == nil {
			// Nobody waits for a canceled call, and the link takes any frame for a sign of life.
			w.receive(framing.Frame{Kind: framing.Failure, Tag: f.Tag, Body: encodeError(rpc.FromGRPC(err))})
		}
	}()
}

func answersWithStream(method string) bool {
	for _, s := range apiv1.Authority_ServiceDesc.Streams {
		if method == "/"+apiv1.Authority_ServiceDesc.ServiceName+"/"+s.StreamName {
			return true
		}
	}
	return false
}

func (w *grpcWire) stream(ctx context.Context, id uint32, c *grpcCall, method string, request proto.Message) error {
	s, err := w.conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method)
	if err != nil {
		return err
	}
	_ = s.SendMsg(request) // Receiving says why it failed.
	for {
		item, err := receiveRaw(s)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case c.untaken <- struct{}{}:
			w.receive(framing.Frame{Kind: framing.Item, Tag: id, Body: item})
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (w *grpcWire) writeBatch(f framing.Frame) {
	body, ids := w.sift(f)
	if len(ids) == 0 {
		return
	}
	use := streamUse{f.Kind, w.key}
	s := w.streams[use]
	if s == nil || !s.expect(ids) {
		if s = w.openStream(use, ids); s == nil {
			return
		}
	}
	_ = s.SendMsg(raw(body)) // A failure ends the stream, and its receiver hears why.
}

// sift refuses the calls that cannot be decoded, and returns a batch of the others. An edge passes requests on
// unread, and for one such request a node of release 0.5.0 would end the stream, with every caller's open calls.
func (w *grpcWire) sift(batch framing.Frame) (body []byte, ids map[uint64]bool) {
	calls := rpc.FieldSinkCalls
	if batch.Kind == framing.SpawnBatch {
		calls = rpc.FieldSpawnCalls
	}
	body, ids = make([]byte, 0, len(batch.Body)), map[uint64]bool{}
	for rest := batch.Body; len(rest) > 0; {
		f, after, _ := framing.CutField(rest) // The client wrote it.
		whole := rest[:len(rest)-len(after)]
		if rest = after; f.Number == calls {
			id := framing.Peek(f.Bytes, rpc.FieldID).Value
			if err := checkCall(batch.Kind, f.Bytes); err != nil {
				w.failAll(batch.Kind, map[uint64]bool{id: true}, err)
				continue
			}
			ids[id] = true
		}
		body = append(body, whole...)
	}
	return body, ids
}

func checkCall(batch framing.Kind, call []byte) error {
	unmarshal := new(apiv1.SinkCall).UnmarshalVTUnsafe
	if batch == framing.SpawnBatch {
		carriers := 0
		for rest := framing.Peek(call, rpc.FieldSpawn).Bytes; len(rest) > 0; {
			var f framing.Field
			if f, rest, _ = framing.CutField(rest); f.Number == rpc.FieldCarriers {
				carriers++
			}
		}
		// They are counted first, since two bytes of each can become a hundred in memory.
		if err := limits.Count("carriers", carriers, limits.CarriersPerSpawn); err != nil {
			return err
		}
		unmarshal = new(apiv1.SpawnCall).UnmarshalVTUnsafe
	}
	if unmarshal(call) != nil {
		return framing.ErrMalformed
	}
	return nil
}

// expect reports whether the stream is still open.
func (s *batchStream) expect(ids map[uint64]bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unanswered != nil {
		maps.Copy(s.unanswered, ids)
	}
	return s.unanswered != nil
}

// openStream returns a stream that expects these calls, or fails them and returns nil.
func (w *grpcWire) openStream(use streamUse, ids map[uint64]bool) *batchStream {
	for other, s := range w.streams {
		if len(w.streams) >= maxStreams {
			_ = s.CloseSend() // The node answers its open calls first.
			delete(w.streams, other)
		}
	}
	method := apiv1.Sink_Stream_FullMethodName
	if use.kind == framing.SpawnBatch {
		method = apiv1.Authority_SpawnStream_FullMethodName
	}
	ctx, cancel := w.context("")
	opened, err := w.conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		cancel()
		w.failAll(use.kind, ids, reason.Unavailable.Errorf("%s", messageOf(rpc.FromGRPC(err))))
		return nil
	}
	s := &batchStream{ClientStream: opened, unanswered: ids}
	w.streams[use] = s
	go func() {
		defer cancel()
		w.readAnswers(use.kind, s)
	}()
	return s
}

func (w *grpcWire) readAnswers(kind framing.Kind, s *batchStream) {
	body, err := receiveRaw(s)
	for ; err == nil; body, err = receiveRaw(s) {
		s.mu.Lock()
		_ = framing.EachAnswer(body, func(id uint64, _ []byte) { delete(s.unanswered, id) }, nil) // The link checks it.
		s.mu.Unlock()
		w.receive(framing.Frame{Kind: kind.Answers(), Body: body})
	}
	s.mu.Lock()
	lost := s.unanswered
	s.unanswered = nil
	s.mu.Unlock()
	// Whatever the error says, the node may have taken the calls.
	w.failAll(kind, lost, reason.OutcomeUnknown.Errorf("the stream broke: %s", messageOf(rpc.FromGRPC(err))))
}

func (w *grpcWire) failAll(kind framing.Kind, ids map[uint64]bool, err error) {
	var body []byte
	answer := failedAnswer(kind, err)
	for id := range ids {
		body = framing.AppendAnswer(body, id, answer)
	}
	w.receive(framing.Frame{Kind: kind.Answers(), Body: body})
}

// raw returns a message that is encoded as exactly these bytes.
func raw(encoded []byte) proto.Message {
	m := new(emptypb.Empty)
	m.ProtoReflect().SetUnknown(encoded)
	return m
}

func receiveRaw(s grpc.ClientStream) ([]byte, error) {
	var m emptypb.Empty
	err := s.RecvMsg(&m)
	return m.ProtoReflect().GetUnknown(), err
}
