package rpcserver

import (
	"context"
	"encoding/binary"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
)

// lengths follows one stream's messages, to refuse one of maxReceived bytes or more with a reason. grpc-go ends the
// call with none as soon as it reads such a length, so the refusal is made before it is given those bytes.
//
// If the stream has earlier messages, only the handler may end it, once it has answered them.
// So grpc-go is shown an empty message, after which the handler asks for no other.
type lengths struct {
	// These belong to the connection's reader. skip is the rest of a message, and seen counts the prefixes.
	prefix       [messagePrefix]byte
	filled, seen int
	skip         int64

	mu sync.Mutex
	// huge is the number of the first such message, from 1, and asked that of the last one that the handler asked for.
	huge, asked int
	call        context.Context
}

// read takes the stream's next bytes, and may change them.
func (l *lengths) read(p []byte) {
	for int64(len(p)) > l.skip {
		p, l.skip = p[l.skip:], 0
		l.prefix[l.filled] = p[0]
		// A length's first byte decides, since it may have to be passed on before the others have come.
		if l.filled > 0 && l.prefix[1] >= maxReceived>>24 {
			l.refuse(l.seen + 1)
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

// refuse notes a huge message. It ends the call only if that is the first message, and the handler waits for it.
func (l *lengths) refuse(number int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.huge != 0 {
		return
	}
	if l.huge = number; number > 1 || l.asked != number {
		return
	}
	// grpc-go has no documented way to end a call from outside its handler. Without this one, its own status goes out.
	if s, ok := grpc.ServerTransportStreamFromContext(l.call).(interface{ WriteStatus(*status.Status) error }); ok {
		_ = s.WriteStatus(status.Convert(announce(l.call, errTooLarge))) // It fails if the connection has gone.
	}
}

// receive is the handler's way to its next message.
func (l *lengths) receive(call context.Context, next func() error) error {
	l.mu.Lock()
	l.call, l.asked = call, l.asked+1
	l.mu.Unlock()
	if l.isAtHuge() {
		return errTooLarge
	}
	err := next()
	if l.isAtHuge() {
		return errTooLarge
	}
	return err
}

func (l *lengths) isAtHuge() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.huge == l.asked
}
