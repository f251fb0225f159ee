package sink

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// permitOrder has the open permits, oldest first. So a search for old ones ends
// early, and a checkpoint freezes them all with one copy that visits none.
type permitOrder struct {
	// slots has a zero value where a permit has closed.
	slots []permitSlot
	open  int
}

type permitSlot struct {
	permit *permit
	stored storedPermit
}

// storedPermit is the part of a permit that never changes: its attempt, time, root and admission.
type storedPermit string

func storePermit(attempt uint64, timeMs int64, root ident.Root, admit []byte) storedPermit {
	b := make([]byte, 0, 2*binary.MaxVarintLen64+len(root)+len(admit))
	b = codec.AppendBytes(codec.AppendNumbers(b, attempt, uint64(timeMs)), root)
	return storedPermit(codec.View(append(append(b, admit[0]&^freshKey), admit[1:]...)))
}

func (s storedPermit) read() (attempt uint64, timeMs int64, root ident.Root, admit []byte) {
	in := codec.Reader{Rest: codec.BytesOf(string(s))}
	attempt, timeMs, root = in.Uvarint(), int64(in.Uvarint()), viewRoot(in.Bytes())
	return attempt, timeMs, root, in.Rest
}

func (o *permitOrder) add(p *permit, stored storedPermit) {
	if len(o.slots) == cap(o.slots) && 2*o.open < len(o.slots) {
		o.slots = slices.DeleteFunc(o.slots, func(s permitSlot) bool { return s.permit == nil })
		for i, s := range o.slots {
			s.permit.slot = i
		}
	}
	p.slot, o.slots, o.open = len(o.slots), append(o.slots, permitSlot{p, stored}), o.open+1
}

func (o *permitOrder) remove(p *permit) {
	o.slots[p.slot] = permitSlot{}
	if o.open--; o.open == 0 {
		o.slots = o.slots[:0]
	}
}

func (o *permitOrder) all() iter.Seq[*permit] {
	return func(yield func(*permit) bool) {
		for _, s := range o.slots {
			if s.permit != nil && !yield(s.permit) {
				return
			}
		}
	}
}

// recordCheckpoint writes the partition's record, with the open permits in it.
type recordCheckpoint struct {
	// record is encoded, and lacks them.
	record  []byte
	permits []storedPermit
	// stops has, by attempt, the reports of the holders that have stopped.
	stops map[uint64]string
}

func (ps *permits) checkpoint(record *pb.PartitionRecord) store.Checkpoint {
	c := &recordCheckpoint{
		record: store.Encode(record), permits: make([]storedPermit, 0, ps.order.open),
		stops: make(map[uint64]string, len(ps.stopped)),
	}
	for _, s := range ps.order.slots {
		if s.permit != nil {
			c.permits = append(c.permits, s.stored)
		}
	}
	for attempt, p := range ps.stopped {
		c.stops[attempt] = codec.View(p.encodedStop)
	}
	return c
}

func (c *recordCheckpoint) Write(w store.Writer) {
	var open pb.PartitionRecord
	for _, stored := range c.permits {
		attempt, timeMs, root, admit := stored.read()
		open.Permits = append(open.Permits, &pb.PermitRecord{
			Attempt: attempt, Root: codec.BytesOf(string(root)), TimeMs: timeMs, Admit: admit,
			Stop: codec.BytesOf(c.stops[attempt]),
		})
	}
	// Two encoded messages, one after the other, read as one.
	w.Set([]byte(string(recordPrefix)+recordKey), store.AppendEncoded(c.record, &open))
}

func (*recordCheckpoint) Done() {}
