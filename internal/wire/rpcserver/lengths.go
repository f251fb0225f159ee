package rpcserver

import (
	"cmp"
	"context"
	"encoding/binary"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
)

// lengths follows one stream's messages, to refuse with a reason one that is compressed, or has maxReceived bytes or
// more. grpc-go ends the call with none as soon as it reads that, so the refusal is made before it is given the bytes.
//
// If the stream has earlier messages, only the handler may end it, once it has answered them.
// So grpc-go is shown an empty message, after which the handler asks for no other.
type lengths struct {
	// These belong to the connection's reader. skip is the rest of a message, and seen counts the prefixes.
	prefix       [messagePrefix]byte
	filled, seen int
	skip         int64

	mu sync.Mutex
	// bad is the number of the first such message, from 1, and asked that of the last one that the handler asked for.
	bad, asked int
	refusal    error
	call       context.Context
}

// read takes the stream's next bytes, and may change them.
func (l *lengths) read(p []byte) {
	for int64(len(p)) > l.skip {
		p, l.skip = p[l.skip:], 0
		l.prefix[l.filled] = p[0]
		if err := checkPrefix(l.prefix[:l.filled+1]); err != nil {
			l.refuse(l.seen+1, err)
			if l.seen > 0 {
				p[0] = 0
			}
		}
		if l.filled, p = l.filled+1, p[1:]; l.filled == messagePrefix {
			l.skip, l.filled, l.seen = int64(binary.BigEndian.Uint32(l.prefix[1:])), 0, l.seen+1
		}
	}
	l.skip -= int64(len(p))
}

// checkPrefix takes a message's prefix, or its start.
// A length's first byte decides, since it may have to be passed on before the others have come.
func checkPrefix(prefix []byte) error {
	switch {
	case prefix[0] != 0:
		return errCompressed
	case len(prefix) > 1 && prefix[1] >= maxReceived>>24:
		return errTooLarge
	}
	return nil
}

// refuse notes a bad message. It ends the call only if that is the first message, and the handler waits for it.
func (l *lengths) refuse(number int, refusal error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bad != 0 {
		return
	}
	if l.bad, l.refusal = number, refusal; number > 1 || l.asked != number {
		return
	}
	// grpc-go has no documented way to end a call from outside its handler. Without this one, its own status goes out.
	if s, ok := grpc.ServerTransportStreamFromContext(l.call).(interface{ WriteStatus(*status.Status) error }); ok {
		_ = s.WriteStatus(status.Convert(announce(l.call, refusal))) // It fails if the connection has gone.
	}
}

// receive is the handler's way to its next message.
func (l *lengths) receive(call context.Context, next func() error) error {
	l.mu.Lock()
	l.call, l.asked = call, l.asked+1
	l.mu.Unlock()
	if err := l.refused(); err != nil {
		return err
	}
	err := next()
	return cmp.Or(l.refused(), err)
}

// refused returns the refusal of the message that the handler has asked for, or nil.
func (l *lengths) refused() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bad != l.asked {
		return nil
	}
	return l.refusal
}
