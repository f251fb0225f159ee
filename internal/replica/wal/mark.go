package wal

import (
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"
	"syscall"

	"github.com/rootfence/rootfence/internal/replica/disk"
	"github.com/rootfence/rootfence/internal/wire/codec"
)

// A log cannot tell that it has lost its last batches, so a file outside it names the last one before anybody is
// answered. It does so in one of two ways, which model/twin.pml checks.
//
// A *mark* is the batch's number and the caller's summary. It is written only once the batch is durable. Otherwise a
// loss of power could leave it ahead of every member's log, and stop a group that has lost nothing.
//
// A *twin* also has the batch itself, and its place. It is written at the same time as the batch, because a start that
// finds it ahead can put the batch where it belongs. Twins use two slots in turn, so that a torn one leaves the last.
//
// The file has three slots of one size:
//
//	0        number 8 | its complement 8 | length 4 | checksum 4 | summary
//	1 and 2  length 4 | checksum 4 | number, segment, salt, offset | summary | batch
const (
	// MarkFile is in another directory than the segments.
	MarkFile = "last-batch"

	numberSize = 16
	sealSize   = 8
	slots      = 3
)

// Marker keeps a log's MarkFile. It is not safe for concurrent use. After an error it must only be closed.
type Marker struct {
	file           disk.File
	size, slotSize int64
	block          int
	buffer         []byte

	// last and newestTwin are what OpenMarker found.
	last       mark
	known      bool
	newestTwin twin
}

type mark struct {
	number  uint64
	summary []byte
}

type twin struct {
	mark
	segment segmentFile
	offset  int64
	batch   []byte
}

// CreateMarker marks a log that has just been created, in a directory that has no MarkFile.
func CreateMarker(dir disk.FS) error {
	m, err := OpenMarker(dir, 0)
	if err != nil {
		return err
	}
	return errors.Join(m.mark(mark{}), m.Close())
}

// OpenMarker reads the MarkFile. A twin takes at most slotSize, which is a number of whole blocks and must never change
// for one directory. A file that is missing, as in release 0.4.0, or whose number is damaged, begins afresh.
func OpenMarker(dir disk.FS, slotSize int64) (*Marker, error) {
	content, err := dir.ReadFile(MarkFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	m := &Marker{slotSize: slotSize, block: dir.BlockSize()}
	m.known = err == nil && len(content) >= numberSize && order.Uint64(content) == ^order.Uint64(content[8:])
	if m.known {
		m.read(content)
	} else if err := dir.Remove(MarkFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if m.file, m.size, err = dir.Open(MarkFile); err != nil {
		return nil, err
	}
	m.size += (int64(m.block) - m.size%int64(m.block)) % int64(m.block) // Earlier releases wrote parts of a block.
	// A killed process may not have synced what this one has just read.
	if err := m.file.Sync(); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

func (m *Marker) read(content []byte) {
	m.last = mark{order.Uint64(content), unseal(content[numberSize:])}
	for slot := int64(1); slot < slots; slot++ {
		r := codec.Reader{Rest: unseal(content[min(slot*m.slotSize, int64(len(content))):])}
		var t twin
		t.number, t.segment, t.offset = r.Uvarint(), segmentFile{Segment(r.Uvarint()), r.Uvarint()}, int64(r.Uvarint())
		if t.summary, t.batch = r.Bytes(), r.Bytes(); !r.Failed && t.number > m.newestTwin.number {
			m.newestTwin = t
		}
	}
	if m.newestTwin.number > m.last.number {
		m.last = m.newestTwin.mark
	}
}

// seal fills in the length and the checksum that b begins with.
func seal(b []byte) {
	order.PutUint32(b, uint32(len(b)-sealSize))
	order.PutUint32(b[4:], crc32.ChecksumIEEE(b[sealSize:]))
}

// unseal returns nil for what is torn or damaged.
func unseal(b []byte) []byte {
	if len(b) < sealSize {
		return nil
	}
	size, checksum, rest := order.Uint32(b), order.Uint32(b[4:]), b[sealSize:]
	if int64(size) > int64(len(rest)) || crc32.ChecksumIEEE(rest[:size]) != checksum {
		return nil
	}
	return rest[:size]
}

// Last returns the last batch that was named before this start, or an earlier one. It is false if none was kept,
// and the summary is empty if that was not. A sound log reaches that batch once OpenLog has opened it.
func (m *Marker) Last() (batch uint64, summary []byte, known bool) {
	return m.last.number, m.last.summary, m.known
}

// OpenLog is Open. It also writes the newest twin's batch into the log, if that has the one before and lacks this.
func (m *Marker) OpenLog(fs disk.FS, segmentSize int64, random func() uint64, visit func(Batch) error) (*Log, error) {
	return openWith(fs, segmentSize, random, m.newestTwin, visit)
}

// Append is the log's Append, and returns once the file names the batch too. It waits for the disk twice in a row,
// unless twins are allowed and the batch is small. Release 0.7.0 refuses a log for which twins have been allowed.
func (m *Marker) Append(l *Log, payload, summary []byte, allowTwins bool) error {
	// A run's first batch gets a mark. That replaces a final summary, and a program that sees no twins then finds
	// either a batch in a format that it refuses, or that the log has lost its end.
	follows := l.format == twinFormat
	if l.format = plainFormat; allowTwins {
		l.format = twinFormat
	}
	batch, err := l.encode(payload)
	if err != nil {
		return err
	}
	next := twin{mark{l.sequence, summary}, l.current(), l.offset, batch}
	if allowTwins && follows && m.encodeTwin(next) {
		slot := int64(1 + l.sequence%2)
		return disk.WriteBoth(disk.Write{File: m.file, Data: m.buffer, Offset: slot * m.slotSize}, l.place())
	}
	if err := l.write(); err != nil {
		return err
	}
	// The slots get their blocks now, so that no twin's sync has to write the file system's metadata.
	if missing := slots*m.slotSize - m.size; allowTwins && missing > 0 {
		if err := m.file.Write(make([]byte, missing), m.size); err != nil {
			return err
		}
		m.size += missing
	}
	return m.mark(next.mark)
}

// encodeTwin reports whether the twin fits its slot.
func (m *Marker) encodeTwin(t twin) bool {
	if int64(len(t.batch)) > m.slotSize {
		return false
	}
	b := append(m.buffer[:0], make([]byte, sealSize)...)
	b = codec.AppendNumbers(b, t.number, uint64(t.segment.number), t.segment.salt, uint64(t.offset))
	m.buffer = codec.AppendBytes(codec.AppendBytes(b, t.summary), t.batch)
	seal(m.buffer)
	m.buffer = pad(m.buffer, m.block)
	return int64(len(m.buffer)) <= m.slotSize
}

// Summarize replaces the summary of the log's last batch.
func (m *Marker) Summarize(l *Log, summary []byte) error { return m.mark(mark{l.sequence, summary}) }

func (m *Marker) mark(next mark) error {
	b := order.AppendUint64(order.AppendUint64(m.buffer[:0], next.number), ^next.number)
	m.buffer = append(append(b, make([]byte, sealSize)...), next.summary...)
	seal(m.buffer[numberSize:])
	m.buffer = pad(m.buffer, m.block)
	if err := m.file.Write(m.buffer, 0); err != nil {
		return err
	}
	m.size = max(m.size, int64(len(m.buffer)))
	return m.file.Sync()
}

// Close closes the file.
func (m *Marker) Close() error { return m.file.Close() }

// restore writes a twin's batch over the torn or damaged one, and visits it.
func (l *Log) restore(t twin, visit func(Batch) error) error {
	file, _, err := l.fs.Open(t.segment.name())
	if err != nil {
		return err
	}
	// Open syncs only the last segment that has a batch, which may be a later one.
	if err = file.Write(pad(slices.Clone(t.batch), l.fs.BlockSize()), t.offset); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return l.visitAll(t.segment, t.batch, visit)
}
