package rpcserver

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rootfence/rootfence/reason"
)

// Two bytes of a request can become a hundred in memory, before its token or key has been
// looked at. So a large request's fields and list items are counted before it is decoded.
const (
	maxItems = 1 << 21
	// itemsPerObject is what a nested message counts as.
	itemsPerObject = 8
	// maxUncounted is the largest request that cannot have too many.
	maxUncounted = 2 * maxItems / itemsPerObject
	// maxDecoding is how many of the costliest requests are decoded at once.
	maxDecoding         = 8
	maxOperatorDecoding = 2
	// maxUnqueued is the largest request that does not wait its turn, so that a revoke of a few roots never does.
	maxUnqueued = 4 << 10
	// maxBacklog bounds the bytes of the other requests, while they wait and while they are decoded.
	maxBacklog = 256 << 20
	// maxOrdinary covers a client's batch. Larger requests get half the backlog, so a flood of them ends no stream.
	maxOrdinary = 2 << 20
)

// decodeQueue is the requests that wait to be decoded. backlog is in bytes.
type decodeQueue struct {
	decoders *semaphore.Weighted
	backlog  atomic.Int64
}

// Every server shares these, as it does the memory that they protect.
var (
	ordinaryQueue = &decodeQueue{decoders: semaphore.NewWeighted(maxDecoding * maxUncounted)}
	operatorQueue = &decodeQueue{decoders: semaphore.NewWeighted(maxOperatorDecoding * maxUncounted)}
)

var errBacklog = reason.Overloaded.Errorf("this node has too many bytes of requests waiting to be decoded; " +
	"slow down, and try again or send smaller requests")

var errTooManyItems = reason.TooLarge.Errorf("the request has more than %d fields and list items, "+
	"with a nested object counted as %d; split it", maxItems, itemsPerObject)

func (q *decodeQueue) unmarshalBinary(encoded []byte, into proto.Message) error {
	count := func() int { return binaryItems(encoded, into.ProtoReflect().Descriptor()) }
	return q.bounded(len(encoded), count, func() error { return unmarshalKnown(encoded, into) })
}

var errUnknownField = reason.Invalid.Errorf("nothing was changed, since the request has a field " +
	"that this node does not know; upgrade every node and edge first")

// unmarshalKnown refuses an unknown field at any depth. Requests travel inside the messages and entries of groups,
// whose members refuse such a field, or stop at it.
func unmarshalKnown(encoded []byte, into proto.Message) error {
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, into); err != nil {
		return err
	}
	known := proto.Size(into)
	if known == len(encoded) {
		return nil
	}
	// The caller's encoder may only have been wasteful, as by writing a field that is zero.
	if err := proto.Unmarshal(encoded, into); err != nil || proto.Size(into) == known {
		return err
	}
	return errUnknownField
}

func (q *decodeQueue) unmarshalJSON(text []byte, into proto.Message) error {
	count := func() int { return jsonItems(text) }
	return q.bounded(len(text), count, func() error { return protojson.Unmarshal(text, into) })
}

// bounded decodes a request of that size in its turn, unless too much waits already or it has too many items.
func (q *decodeQueue) bounded(size int, count func() int, decode func() error) error {
	if size <= maxUnqueued {
		return decode()
	}
	if !q.joinBacklog(int64(size)) {
		return errBacklog
	}
	defer q.backlog.Add(-int64(size))
	if size > maxUncounted && count() > maxItems {
		return errTooManyItems
	}
	weight := int64(min(size, maxUncounted))
	// Those ahead only compute, so the wait ends without a deadline.
	if err := q.decoders.Acquire(context.Background(), weight); err != nil {
		return err
	}
	defer q.decoders.Release(weight)
	return decode()
}

func (q *decodeQueue) joinBacklog(size int64) bool {
	limit := int64(maxBacklog)
	if size > maxOrdinary {
		limit /= 2
	}
	for held := q.backlog.Load(); held+size <= limit; held = q.backlog.Load() {
		if q.backlog.CompareAndSwap(held, held+size) {
			return true
		}
	}
	return false
}

// binaryItems stops where the decoder will: at the first malformed field. No request's type contains itself.
func binaryItems(encoded []byte, of protoreflect.MessageDescriptor) (items int) {
	for len(encoded) > 0 && items <= maxItems {
		number, kind, tagSize := protowire.ConsumeTag(encoded)
		if tagSize < 0 {
			break
		}
		size := protowire.ConsumeFieldValue(number, kind, encoded[tagSize:])
		if size < 0 {
			break
		}
		field := of.Fields().ByNumber(number)
		if field != nil && field.Message() != nil && kind == protowire.BytesType {
			nested, _ := protowire.ConsumeBytes(encoded[tagSize:])
			items += itemsPerObject + binaryItems(nested, field.Message())
		} else {
			items++
		}
		encoded = encoded[tagSize+size:]
	}
	return items
}

func jsonItems(text []byte) (items int) {
	inString := false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			inString = !inString
		case inString && c == '\\':
			i++
		case !inString && c == '{':
			items += itemsPerObject
		case !inString && c == ',':
			items++
		}
	}
	return items
}
