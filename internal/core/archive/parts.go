package archive

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/rootfence/rootfence/internal/replica/store"
)

// A batch grows to megabytes. To allocate or copy that much at once would keep a group from its work for
// milliseconds, so its notes and rows lie in pieces, which only other goroutines join.

// Each piece is twice as large as the last, within these bounds, unless one record needs more.
const minPiece, maxPiece = 256, 32 << 10

// pieces is bytes that only grow. A copy of it stays as it was, and may be read on another goroutine.
type pieces struct {
	full [][]byte
	last []byte
	// inFull counts the bytes of full.
	inFull int
}

func (p *pieces) size() int { return p.inFull + len(p.last) }

// makeRoom lets that many bytes be appended to last without a copy.
func (p *pieces) makeRoom(bytes int) {
	if cap(p.last)-len(p.last) >= bytes {
		return
	}
	if len(p.last) > 0 {
		p.full, p.inFull = append(p.full, p.last), p.size()
	}
	p.last = make([]byte, 0, max(min(2*cap(p.last), maxPiece), minPiece, bytes))
}

func (p *pieces) all() [][]byte { return append(slices.Clip(p.full), p.last) }

func (p *pieces) digest() []byte {
	hash := sha256.New()
	for _, piece := range p.all() {
		hash.Write(piece)
	}
	return hash.Sum(nil)
}

// content is a batch's notes and rows.
type content struct{ notes, rows pieces }

// after returns the content as it is in a batch's object.
func (c *content) after(header []byte) []byte {
	return bytes.Join(slices.Concat([][]byte{header}, c.notes.all(), c.rows.all()), nil)
}

func storedPartKey(part byte, number uint64) []byte {
	return append([]byte{streamPrefix}, partKey(part, number)...)
}

// storedContent is empty for a batch that no checkpoint has written.
func storedContent(state store.Reader, number uint64) (c content) {
	notes, _ := state.Get(storedPartKey(notesPart, number))
	rows, _ := state.Get(storedPartKey(rowsPart, number))
	c.notes.last, c.rows.last = slices.Clip(notes), slices.Clip(rows)
	return c
}

// contentCheckpoint writes the batches from first on. The last of them is open.
type contentCheckpoint struct {
	stream  *Stream
	first   uint64
	batches []content
}

// Write implements store.Checkpoint.
func (c *contentCheckpoint) Write(w store.Writer) {
	for i, batch := range c.batches {
		w.Set(storedPartKey(notesPart, c.first+uint64(i)), bytes.Join(batch.notes.all(), nil))
		w.Set(storedPartKey(rowsPart, c.first+uint64(i)), bytes.Join(batch.rows.all(), nil))
	}
}

// Done implements store.Checkpoint.
func (c *contentCheckpoint) Done() { c.stream.forgetBefore(c.first + uint64(len(c.batches)) - 1) }

// firstUnsaved returns the number of the oldest batch that is in memory.
func (s *Stream) firstUnsaved() uint64 { return s.Open() - uint64(len(s.unsaved)) }

// forgetBefore takes from memory the sealed batches before that one, which are in the store or the archive.
func (s *Stream) forgetBefore(number uint64) {
	if first := s.firstUnsaved(); number > first {
		s.unsaved = slices.Delete(s.unsaved, 0, int(min(number, s.Open())-first))
	}
}

// contentOf takes a batch that is sealed and not yet shipped.
func (s *Stream) contentOf(number uint64) content {
	if first := s.firstUnsaved(); number >= first {
		return s.unsaved[number-first]
	}
	return storedContent(s.stored, number)
}
