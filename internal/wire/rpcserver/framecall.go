package rpcserver

import (
	"bytes"
	"cmp"
	"context"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

var errTooManyCalls = reason.Overloaded.Errorf(
	"this connection has %d calls open; wait for one to end, and try again", maxStreams)

// frameCall is a call that came in a Call frame. It has a goroutine, and is its handler's grpc.ServerStream.
type frameCall struct {
	noHeaders
	conn    *frameConn
	id      uint32
	ctx     context.Context
	cancel  context.CancelFunc
	request []byte

	// untaken has the sizes of the items that the caller has not taken, and untakenBytes their sum.
	// The connection's lock guards both.
	untaken      []int
	untakenBytes int
	taken        chan struct{}
}

func (c *frameConn) startCall(id uint32, body []byte) error {
	head, request, err := framing.CutCall(body)
	if err != nil {
		return err
	}
	c.limited.AwaitTurn()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.calls[id] != nil {
		return reason.Invalid.Errorf("two open calls have the id %d; give each its own", id)
	}
	config, method := &c.server.config, c.server.GRPC.methods[head.Method]
	switch err = cmp.Or(c.leaving, config.Callers.allow(head.Method)); {
	case method.serve == nil:
		err, head.Method = errNoSuchCall(head.Method), unknownMethod
	case method.takesBatches:
		err = reason.Invalid.Errorf("%s takes batches; send those in frames of their own", head.Method)
	case len(request) > limits.Message:
		err = errTooLarge
	case len(c.calls) >= maxStreams && !config.Callers.knowsKey(c.key):
		err = errTooManyCalls
	}
	if err != nil {
		config.Observe(head.Method, err)
		c.out.add(framing.Failure, id, encodeError(err))
		c.flush()
		return nil
	}
	call := &frameCall{conn: c, id: id, request: bytes.Clone(request), taken: make(chan struct{}, 1)}
	ctx := metadata.NewIncomingContext(c.life,
		metadata.Pairs(rpc.KeyHeader, "Bearer "+c.key, rpc.ServiceHeader, head.Service))
	if head.Timeout > 0 {
		call.ctx, call.cancel = context.WithTimeout(ctx, head.Timeout)
	} else {
		call.ctx, call.cancel = context.WithCancel(ctx)
	}
	if c.calls == nil {
		c.calls = map[uint32]*frameCall{}
	}
	c.calls[id], c.open = call, c.open+1
	// An edge's connection has the waiting calls of many callers, so their number must not slow it.
	memory := c.limited.Hold(len(body) + len(c.key))
	c.limited.AddWork(callCost)
	go func() {
		defer memory.Release()
		defer c.limited.AddWork(-callCost)
		response, err := method.serve(call)
		config.Observe(head.Method, err)
		if why := config.Callers.whyDismiss(ctx); why != nil {
			c.goAway(why)
		}
		call.finish(response, err)
	}()
	return nil
}

// tellCall takes a Cancel or a Taken, which may have crossed the call's end.
func (c *frameConn) tellCall(kind framing.Kind, id uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch call := c.calls[id]; {
	case call == nil:
	case kind == framing.Cancel:
		call.cancel()
	case len(call.untaken) > 0:
		call.untakenBytes, call.untaken = call.untakenBytes-call.untaken[0], call.untaken[1:]
		select {
		case call.taken <- struct{}{}:
		default:
		}
	}
}

func (f *frameCall) finish(response any, err error) {
	f.cancel()
	kind, body := framing.Reply, []byte(nil)
	if err == nil && response != nil {
		body, err = encodeReply(response)
	}
	if err != nil {
		kind, body = framing.Failure, encodeError(err)
	}
	c := f.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.calls, f.id)
	c.open--
	c.out.add(kind, f.id, body)
	c.flush()
}

func encodeReply(message any) ([]byte, error) {
	if ready, ok := message.(*encoded); ok {
		return *ready.bytes, nil
	}
	body, err := proto.Marshal(message.(proto.Message))
	if len(body) > framing.MaxReply {
		return nil, reason.OutcomeUnknown.Errorf("the reply has more than %d bytes; ask for less", framing.MaxReply)
	}
	return body, err
}

func (f *frameCall) RecvMsg(into any) error {
	return f.conn.server.config.Callers.decode(f.ctx, f.request, into.(proto.Message))
}

func (f *frameCall) SendMsg(item any) error {
	body, err := encodeReply(item)
	if err != nil {
		return err
	}
	defer f.conn.limited.HoldReply(len(body)).Release()
	for f.conn.limited.AwaitSent(maxUnsent / 2); f.ctx.Err() == nil; {
		if f.sendInWindow(body) {
			return nil
		}
		select {
		case <-f.taken:
		case <-f.ctx.Done():
		}
	}
	return f.ctx.Err()
}

func (f *frameCall) sendInWindow(item []byte) bool {
	f.conn.mu.Lock()
	defer f.conn.mu.Unlock()
	if f.untakenBytes >= framing.ItemWindow {
		return false
	}
	size := framing.HeaderSize + len(item)
	f.untaken, f.untakenBytes = append(f.untaken, size), f.untakenBytes+size
	f.conn.out.add(framing.Item, f.id, item)
	f.conn.flush()
	return true
}

func (f *frameCall) Context() context.Context { return f.ctx }
