package rpcserver

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// grpcCall is a call that came over gRPC. It is its handler's grpc.ServerStream.
type grpcCall struct {
	noHeaders
	server      *GRPCServer
	path        string
	request     *messages
	isDismissed bool

	ctx          context.Context
	stream       connect.ServerStream
	takesBatches bool
	// receiving is held while a message is awaited, which a stream of batches does on a goroutine of its own.
	receiving sync.Mutex
	hasEnded  bool
}

func (c *grpcCall) serve(m method) error {
	defer c.end()
	if c.takesBatches = m.takesBatches; c.isDismissed {
		_ = c.stream.SendHeaders() // The GOAWAY leaves with them. The handler notices a broken connection.
	}
	reply, err := m.serve(c)
	if err != nil || reply == nil {
		return err
	}
	return c.SendMsg(reply)
}

// end returns once nobody uses the request any more.
func (c *grpcCall) end() {
	c.request.Close()
	c.receiving.Lock()
	defer c.receiving.Unlock()
	c.hasEnded = true
}

func (c *grpcCall) Context() context.Context { return c.ctx }

// RecvMsg takes a message of the API, or an *encoded.
func (c *grpcCall) RecvMsg(into any) error {
	message, isEncoded := into.(*encoded)
	if !isEncoded {
		message = new(encoded)
		defer message.release()
	}
	err := c.receive(message)
	if !c.takesBatches {
		c.request.Close() // Whatever follows is dropped, so it needs no count.
		if errors.Is(err, io.EOF) {
			err = errCutShort
		}
	}
	if err != nil || isEncoded {
		return err
	}
	return c.server.callers.decode(c.ctx, *message.bytes, into.(proto.Message))
}

func (c *grpcCall) receive(into *encoded) error {
	c.receiving.Lock()
	defer c.receiving.Unlock()
	if c.hasEnded {
		return io.EOF
	}
	c.request.memory.Set(0)
	into.bytes = spareFrames.Get().(*[]byte)
	err := c.stream.Receive(into)
	if errors.Is(err, io.EOF) {
		err = io.EOF
	}
	return cmp.Or(c.request.finishMessage(), err)
}

func (c *grpcCall) SendMsg(message any) error {
	body, err := encodeReply(message)
	if err != nil {
		return err
	}
	// The library makes a copy, and both are kept until the caller has taken the reply.
	defer c.request.conn.HoldReply(2 * len(body)).Release()
	return c.stream.Send(&encoded{&body})
}

// messagePrefix is the flag and the length before each gRPC message.
const messagePrefix = 5

// messages is the body of a gRPC call. It counts each message as it arrives, and bounds the time that this takes.
// It refuses a bad message by its prefix, and with a reason. The library would read it all, and then give none.
type messages struct {
	io.ReadCloser
	conn    *connlimit.Conn
	memory  *connlimit.Hold
	timeout time.Duration

	// These are of the message that is being read.
	prefix  []byte
	missing int
	overdue *time.Timer
	refusal error
}

func newMessages(body io.ReadCloser, conn *connlimit.Conn, timeout time.Duration) *messages {
	return &messages{ReadCloser: body, conn: conn, memory: conn.Hold(0), timeout: timeout}
}

func (m *messages) Read(p []byte) (int, error) {
	isPrefix := len(m.prefix) < messagePrefix
	if isPrefix {
		p = p[:min(len(p), messagePrefix-len(m.prefix))]
	}
	n, err := m.ReadCloser.Read(p)
	if n > 0 && m.overdue == nil && m.conn != nil {
		m.overdue = time.AfterFunc(m.timeout, func() { m.conn.Close() })
	}
	if isPrefix {
		m.takePrefix(p[:n])
	} else {
		m.missing -= n
		m.memory.Add(n * bodyFactor)
	}
	isPartial := len(m.prefix) > 0 && (len(m.prefix) < messagePrefix || m.missing > 0)
	switch {
	case m.memory.Evicted():
		m.refusal = errEvicted
	case isPartial && errors.Is(err, io.EOF):
		m.refusal = cmp.Or(m.refusal, error(errCutShort))
	}
	if m.refusal != nil {
		return 0, m.refusal
	}
	return n, err
}

func (m *messages) takePrefix(part []byte) {
	if m.prefix = append(m.prefix, part...); len(m.prefix) < messagePrefix {
		return
	}
	switch size := binary.BigEndian.Uint32(m.prefix[1:]); {
	case m.prefix[0] != 0:
		m.refusal = errCompressed
	case size > limits.Message:
		m.refusal = errTooLarge
	default:
		m.missing = int(size)
	}
}

// finishMessage returns why the message was refused, if it was.
func (m *messages) finishMessage() error {
	if m.overdue != nil {
		m.overdue.Stop()
	}
	m.prefix, m.overdue = m.prefix[:0], nil
	return m.refusal
}
