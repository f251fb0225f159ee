package forwarder

import (
	"slices"

	"github.com/rootfence/rootfence/internal/base/timing"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
)

const (
	// A link writes at once when a batch has batchCalls or batchBytes, or before it would have over maxBatches.
	batchCalls, batchBytes, maxBatches = 1024, 1 << 20, 16
	// keptBatch is the most memory that is kept for a next batch.
	keptBatch = 256 << 10
)

// batches is the part of a link that has the calls which are not yet written.
type batches struct {
	unwritten []batch
	gathering timing.Gathering
	// key is the API key that the node was last told.
	key    string
	writes uint64
}

// batch is a frame that is being filled. It has no service if each call's token or permit implies one.
type batch struct {
	key, service string
	kind         framing.Kind
	calls        int
	frame        []byte
}

func (k *link) add(s slot, key, service string, request []byte) {
	into := k.batchFor(key, service, s.Op.Batch())
	k.gathering.Join(k.loop.Now())
	into.frame = framing.AppendBatched(into.frame, s.Op, k.occupy(s), request)
	if into.calls++; into.calls == batchCalls || len(into.frame) >= batchBytes {
		k.send()
	} else if !k.isFilling {
		k.beginFilling()
	}
}

func (k *link) batchFor(key, service string, kind framing.Kind) *batch {
	for i := range k.unwritten {
		if b := &k.unwritten[i]; b.kind == kind && b.key == key && b.service == service {
			return b
		}
	}
	if len(k.unwritten) == maxBatches {
		k.send()
	}
	k.unwritten = slices.Grow(k.unwritten, 1)[:len(k.unwritten)+1]
	b := &k.unwritten[len(k.unwritten)-1]
	*b = batch{key: key, service: service, kind: kind, frame: framing.Begin(b.frame[:0], kind, 0)}
	return b
}

func (k *link) send() {
	if len(k.unwritten) == 0 {
		return
	}
	for i := range k.unwritten {
		b := &k.unwritten[i]
		if b.key != k.key {
			k.key = b.key
			k.write(framing.Append(nil, framing.Key, 0, codec.BytesOf(b.key)))
		}
		if b.service != "" {
			b.frame = framing.AppendService(b.frame, b.service)
		}
		if k.write(framing.End(b.frame, 0)); cap(b.frame) > keptBatch {
			b.frame = nil
		}
	}
	k.unwritten, k.writes = k.unwritten[:0], k.writes+1
	k.gathering.Leave(&timing.Batch)
	k.wire.Send()
}

// write only gathers bytes in the wire. The reader hears of a broken connection.
func (k *link) write(frames []byte) { _, _ = k.conn.Write(frames) }

// divertUnwritten gives the general path the calls of which no byte has left.
func (k *link) divertUnwritten() {
	var split intake.Batch
	for _, b := range k.unwritten {
		if err := split.Split(b.kind, b.frame[framing.HeaderSize:], nil); err != nil {
			panic("forwarder: a link's own batch cannot be read: " + err.Error())
		}
		for _, call := range split.Calls {
			if s, ok := k.vacate(call.ID); ok {
				call.Ticket = s.Ticket
				k.forwardGenerally(s.route.Service(), b.key, &call)
			}
		}
	}
	k.unwritten, k.gathering = k.unwritten[:0], timing.Gathering{}
}
