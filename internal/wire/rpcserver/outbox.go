package rpcserver

import (
	"sync"

	"github.com/rootfence/rootfence/internal/wire/framing"
)

// maxSend is the size at which answers are split into another message.
const maxSend = 1 << 20

// outbox is frames that are ready to be sent. It has memory only while it has frames, since most connections are
// idle at any moment. Its owner's lock guards it.
type outbox struct {
	frames *[]byte
	// open is the kind of the last frame if more answers may join it, and openAt is where that frame begins.
	open   framing.Kind
	openAt int
}

var spareFrames = sync.Pool{New: func() any { return new([]byte) }}

func (o *outbox) begin(kind framing.Kind, tag uint32) {
	if o.frames == nil {
		o.frames = spareFrames.Get().(*[]byte)
	}
	o.open, o.openAt = kind, len(*o.frames)
	*o.frames = framing.Begin(*o.frames, kind, tag)
}

func (o *outbox) add(kind framing.Kind, tag uint32, body []byte) {
	o.begin(kind, tag)
	*o.frames = framing.End(append(*o.frames, body...), o.openAt)
}

func (o *outbox) addAnswer(op framing.Op, id uint64, answer []byte) {
	if kind := op.Batch().Answers(); o.open != kind || len(*o.frames)-o.openAt >= maxSend {
		o.begin(kind, 0)
	}
	*o.frames = framing.End(framing.AppendAnswer(*o.frames, id, answer), o.openAt)
}

// addLeader drops the hint if its answer has been sent already.
func (o *outbox) addLeader(op framing.Op, group uint32, node uint64) {
	if o.open == op.Batch().Answers() {
		*o.frames = framing.End(framing.AppendLeader(*o.frames, group, node), o.openAt)
	}
}

func (o *outbox) bytes() []byte {
	if o.frames == nil {
		return nil
	}
	return *o.frames
}

// empty ends the life of the frames so far.
func (o *outbox) empty() {
	if o.frames != nil && cap(*o.frames) <= 2*maxSend {
		*o.frames = (*o.frames)[:0]
		spareFrames.Put(o.frames)
	}
	*o = outbox{}
}
