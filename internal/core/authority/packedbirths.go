package authority

import (
	"fmt"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// birth enters children of one parent in a manifest.
type birth struct {
	root ident.Root
	// entries has the children as the manifest will store them.
	entries []byte
	// lastResort says that the roots that the parent was rebound to have been tried, and are cut.
	lastResort bool
	// newestHolder is the last of those roots, if a child is a step.
	newestHolder []byte
}

// A packed birth is its root, its entries, and one of these bytes. Its newest holder follows asLastResort.
const asFirstResort, asLastResort = 0, 1

// birthsCommand returns the births in the form that every replica of a shard at that version applies.
func birthsCommand(version topology.Version, births []waitingBirth) *pb.Births {
	command, size := &pb.Births{}, 0
	if version < topology.EighthVersion { // This serves running programs of version 7.
		for _, b := range births {
			command.Births = append(command.Births, &pb.Birth{
				Root: []byte(b.root), Entries: b.entries, LastResort: b.lastResort, NewestHolder: b.newestHolder,
			})
		}
		return command
	}
	for _, b := range births {
		size += len(b.root) + len(b.entries) + 4
	}
	packed := make([]byte, 0, size)
	for _, b := range births {
		packed = codec.AppendBytes(codec.AppendBytes(packed, b.root), b.entries)
		if b.lastResort {
			packed = codec.AppendBytes(append(packed, asLastResort), b.newestHolder)
		} else {
			packed = append(packed, asFirstResort)
		}
	}
	command.Packed, command.Count = packed, uint32(len(births))
	return command
}

// birthReader reads a command's births in order. They share its memory.
type birthReader struct {
	// messages serves stored data from before version 8.
	messages []*pb.Birth
	packed   codec.Reader
}

func readBirths(command *pb.Births) (r birthReader, count int) {
	return birthReader{command.Births, codec.Reader{Rest: command.Packed}}, len(command.Births) + int(command.Count)
}

func (r *birthReader) next() birth {
	if len(r.messages) > 0 {
		b := r.messages[0]
		r.messages = r.messages[1:]
		return birth{viewRoot(b.Root), b.Entries, b.LastResort, b.NewestHolder}
	}
	in := &r.packed
	b := birth{root: viewRoot(in.Bytes()), entries: in.Bytes()}
	resort := in.Byte()
	if resort == asLastResort {
		b.lastResort, b.newestHolder = true, in.Bytes()
	}
	if in.Failed || resort > asLastResort {
		panic(fmt.Sprintf("authority: a packed birth under the root %x is unreadable", string(b.root)))
	}
	return b
}
