package framing

import (
	"encoding/binary"
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rootfence/rootfence/reason"
)

// ErrMalformed is for a body that is not what its frame's kind calls for.
var ErrMalformed = reason.Invalid.Errorf("a message cannot be read; check its syntax, and its fields' types")

// CallHead is what comes before the request in a Call frame.
type CallHead struct {
	// Method is a full name, such as "/rootfence.v1.Authority/Revoke".
	Method string
	// Service stands for the Rootfence-Service header.
	Service string
	// Timeout is rounded up to milliseconds. Zero is none.
	Timeout time.Duration
}

// AppendCall appends a whole Call frame.
func AppendCall(to []byte, id uint32, head CallHead, request []byte) []byte {
	timeout := min(max(head.Timeout, 0), math.MaxUint32*time.Millisecond) + time.Millisecond - 1
	frames := binary.BigEndian.AppendUint32(Begin(to, Call, id), uint32(timeout.Milliseconds()))
	frames = protowire.AppendString(protowire.AppendString(frames, head.Method), head.Service)
	return End(append(frames, request...), len(to))
}

// CutCall reads the body of a Call frame.
func CutCall(body []byte) (head CallHead, request []byte, err error) {
	const timeoutSize = 4
	if len(body) < timeoutSize {
		return CallHead{}, nil, ErrMalformed
	}
	head.Timeout, request = time.Duration(binary.BigEndian.Uint32(body))*time.Millisecond, body[timeoutSize:]
	for _, text := range []*string{&head.Method, &head.Service} {
		var size int
		if *text, size = protowire.ConsumeString(request); size < 0 {
			return CallHead{}, nil, ErrMalformed
		}
		request = request[size:]
	}
	return head, request, nil
}
