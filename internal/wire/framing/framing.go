// Package framing is the codec of frames, the protocol in which the Go client and the edges call a node or an edge.
// docs/development/frames.md specifies it.
//
// Everything but Upgrade and Reader works on byte slices, and allocates only to grow the slice that it appends to.
package framing

import (
	"encoding/binary"

	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// Kind says what a frame's tag and body mean.
type Kind uint8

// A caller sends these.
const (
	// SinkBatch and SpawnBatch have the message of that name.
	SinkBatch  Kind = 1
	SpawnBatch Kind = 2
	// Key has the API key for the frames that follow, or nothing for no key.
	Key Kind = 3
	// Call starts any other method. Its tag is the call's id. See AppendCall.
	Call Kind = 4
	// Cancel ends the call with that id early. The call still gets its Reply or Failure.
	Cancel Kind = 5
	// Taken says that the caller has taken one more Item of the call with that id. See ItemWindow.
	Taken Kind = 6
	// Ping asks for a Pong with the same tag.
	Ping Kind = 7
)

// A server sends these.
const (
	// SinkAnswers and SpawnAnswers have the message of that name.
	SinkAnswers  Kind = 65
	SpawnAnswers Kind = 66
	// Item is one message of a call that answers with a stream.
	Item Kind = 67
	// Reply ends a call with its response, or with nothing after a stream's items.
	Reply Kind = 68
	// Failure ends a call with an apiv1.Error.
	Failure Kind = 69
	// Credit has as its tag the weight of batched calls that the connection may have unanswered. See Weigh.
	Credit Kind = 70
	// Pong says that the server has read every frame before the Ping with that tag.
	Pong Kind = 71
	// GoingAway has an apiv1.Error that says why new calls must go elsewhere. Answers may still follow.
	GoingAway Kind = 72
)

// Sizes and bounds.
const (
	// HeaderSize is that of a frame's length, kind and tag.
	HeaderSize = 9
	// MaxRequest and MaxReply bound the body of a frame from a caller, and from a server.
	MaxRequest = limits.Message + 1<<10
	MaxReply   = 256 << 20
	// FirstCredit is the credit of a gRPC stream, which no Credit frame can reach.
	FirstCredit = 1 << 16
	// ItemWindow is how many bytes of a call's items may be untaken before the server waits.
	ItemWindow = 4 << 20
)

// Weigh returns the credit that a batched call takes until it is answered, given the size of its encoded request.
func Weigh(requestBytes int) int { return 1 + requestBytes>>10 }

// Frame is one frame. Body points into the bytes from which it was cut.
type Frame struct {
	Kind Kind
	Tag  uint32
	Body []byte
}

// Append appends a whole frame.
func Append(to []byte, kind Kind, tag uint32, body []byte) []byte {
	return End(append(Begin(to, kind, tag), body...), len(to))
}

// Begin appends a header. Append the body, and then call End.
func Begin(to []byte, kind Kind, tag uint32) []byte {
	return binary.BigEndian.AppendUint32(append(to, 0, 0, 0, 0, byte(kind)), tag)
}

// End makes the frame that begins at that offset reach to the end. It may be called again after more is appended.
func End(frames []byte, begin int) []byte {
	binary.BigEndian.PutUint32(frames[begin:], uint32(len(frames)-begin-HeaderSize))
	return frames
}

// Cut returns the first frame and its size, header included. If the frame is not whole yet, the size is 0.
// It fails as soon as the header shows a body of more than maxBody bytes.
func Cut(data []byte, maxBody int) (frame Frame, size int, err error) {
	if size, err = sizeOf(data, maxBody); err != nil || len(data) < size {
		return Frame{}, 0, err
	}
	kind, tag := KindAndTag(data)
	return Frame{kind, tag, data[HeaderSize:size:size]}, size, nil
}

// KindAndTag reads those from a whole header.
func KindAndTag(header []byte) (Kind, uint32) {
	return Kind(header[4]), binary.BigEndian.Uint32(header[5:])
}

// BodySize reads that from a whole header, and fails if it is more than maxBody.
func BodySize(header []byte, maxBody int) (int, error) {
	size, err := sizeOf(header, maxBody)
	return size - HeaderSize, err
}

// sizeOf returns how many bytes the first frame is known to need.
func sizeOf(data []byte, maxBody int) (int, error) {
	if len(data) < HeaderSize {
		return HeaderSize, nil
	}
	length := binary.BigEndian.Uint32(data)
	if int64(length) > int64(maxBody) {
		return 0, reason.TooLarge.Errorf("a frame has %d bytes, and the limit is %d; split it", length, maxBody)
	}
	return HeaderSize + int(length), nil
}
