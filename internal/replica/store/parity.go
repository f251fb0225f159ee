package store

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Each blob file has a parity file beside it, from which a read rebuilds a page that has decayed. A start needs all
// young rows, and a snapshot all rows, so one bad page on each member would otherwise stop a group.
// See journal/parity-beside-blob-files.md.
//
// Pebble still checks whatever is rebuilt. A parity file that is missing or damaged therefore only leaves a read
// to fail, and the blob file itself is never changed.
//
// A parity file has the blob file's size, and then a record for each stripe of its pages: each page's checksum, and
// the XOR of the pages in each lane. A short last page counts as filled up with zeros.
const (
	paritySuffix = ".parity"
	pageBytes    = 4 << 10
	stripePages  = 64
	// Neighbouring pages are in different lanes, so any damage of up to a page's length can be undone.
	lanes = 2

	parityHeaderBytes = 8
	checksumsBytes    = stripePages * crc32.Size
	stripeRecordBytes = checksumsBytes + lanes*pageBytes
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func parityPath(blobPath string) string {
	return strings.TrimSuffix(blobPath, blobSuffix) + paritySuffix
}

type stripeRecord []byte

func (r stripeRecord) checksum(page int64) []byte {
	return r[page%stripePages*crc32.Size:][:crc32.Size]
}

func (r stripeRecord) lane(page int64) []byte {
	return r[checksumsBytes+page%lanes*pageBytes:][:pageBytes]
}

func (r stripeRecord) matches(page int64, content []byte) bool {
	return binary.LittleEndian.Uint32(r.checksum(page)) == crc32.Checksum(content, castagnoli)
}

func stripeRecordAt(page int64) int64 { return parityHeaderBytes + page/stripePages*stripeRecordBytes }

// parityWriter is a blob file that is being written. Closing it writes its parity file.
type parityWriter struct {
	vfs.File
	files vfs.FS
	path  string
	pace  *pace
	// parity covers size bytes.
	parity []byte
	size   int64
}

func newParityWriter(blob vfs.File, files vfs.FS, path string, p *pace) *parityWriter {
	return &parityWriter{File: blob, files: files, path: path, pace: p, parity: make([]byte, parityHeaderBytes)}
}

func (w *parityWriter) Write(p []byte) (int, error) {
	w.cover(p)
	return w.File.Write(p)
}

func (w *parityWriter) cover(p []byte) {
	for len(p) > 0 {
		page, offset := w.size/pageBytes, w.size%pageBytes
		if stripeRecordAt(page) == int64(len(w.parity)) {
			w.parity = append(w.parity, make([]byte, stripeRecordBytes)...)
		}
		record := stripeRecord(w.parity[stripeRecordAt(page):])
		lane, sum := record.lane(page)[offset:], record.checksum(page)
		n := subtle.XORBytes(lane, lane, p)
		binary.LittleEndian.PutUint32(sum, crc32.Update(binary.LittleEndian.Uint32(sum), castagnoli, p[:n]))
		p, w.size = p[n:], w.size+int64(n)
	}
}

func (w *parityWriter) Close() error {
	if err := w.File.Close(); err != nil {
		return err
	}
	binary.LittleEndian.PutUint64(w.parity, uint64(w.size))
	w.cover(make([]byte, -w.size&(pageBytes-1)))
	file, err := w.files.Create(parityPath(w.path), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	paced := newPacedFile(file, w.pace)
	_, err = paced.Write(w.parity)
	return errors.Join(err, paced.SyncData(), paced.Close())
}

// parityFS opens blob files whose reads outlast decay. The scrubber goes without it, and so still finds the decay.
type parityFS struct {
	vfs.FS
	health *health
}

func (p parityFS) Unwrap() vfs.FS { return p.FS }

func (p parityFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := p.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, blobSuffix) {
		return file, err
	}
	return &parityReader{File: file, files: p, path: path}, nil
}

func (p parityFS) Remove(path string) error {
	if strings.HasSuffix(path, blobSuffix) {
		_ = p.FS.Remove(parityPath(path)) // The next start tries again.
	}
	return p.FS.Remove(path)
}

// parityReader opens the parity file only once a read has gone wrong.
type parityReader struct {
	vfs.File
	files  parityFS
	path   string
	warned sync.Once
}

func (r *parityReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.File.ReadAt(p, offset)
	if err == nil && isSound(p) {
		return n, nil
	}
	if rebuilt := r.rebuild(offset, len(p)); rebuilt != nil && isSound(rebuilt) {
		r.warned.Do(func() {
			r.files.health.log.Warn("a block cannot be read as it was written, and is rebuilt from its file's parity",
				"file", r.path, "offset", offset)
		})
		return copy(p, rebuilt), nil
	}
	return n, err
}

// isSound takes what Pebble 2.1 reads of a blob file at a time: a block, which ends with its checksum, or the footer,
// which begins with it.
func isSound(read []byte) bool {
	hasChecksum := func(content, stored []byte) bool {
		checksummer := block.Checksummer{Type: block.ChecksumTypeCRC32c}
		last := len(content) - 1
		return checksummer.Checksum(content[:last], content[last]) == binary.LittleEndian.Uint32(stored)
	}
	end := len(read) - crc32.Size
	return end > 0 && (hasChecksum(read[:end], read[end:]) || hasChecksum(read[crc32.Size:], read))
}

// rebuild returns a part of the file as it was written, or nil.
func (r *parityReader) rebuild(offset int64, length int) []byte {
	parity, err := r.files.FS.Open(parityPath(r.path))
	if err != nil {
		return nil
	}
	defer parity.Close()
	var header [parityHeaderBytes]byte
	_, err = parity.ReadAt(header[:], 0)
	info, statErr := r.Stat()
	if err != nil || statErr != nil || binary.LittleEndian.Uint64(header[:]) != uint64(info.Size()) {
		return nil
	}
	var pages []byte
	record := make(stripeRecord, stripeRecordBytes)
	for page := offset / pageBytes; page*pageBytes < offset+int64(length); page++ {
		if _, err := parity.ReadAt(record, stripeRecordAt(page)); err != nil {
			return nil
		}
		content := r.readPage(page)
		if !record.matches(page, content) {
			content = r.pageFromLane(page, record)
		}
		pages = append(pages, content...)
	}
	return pages[offset%pageBytes:][:length]
}

func (r *parityReader) pageFromLane(page int64, record stripeRecord) []byte {
	content, first := slices.Clone(record.lane(page)), page-page%stripePages
	for other := first + page%lanes; other < first+stripePages; other += lanes {
		if other != page {
			subtle.XORBytes(content, content, r.readPage(other))
		}
	}
	return content
}

// readPage gives zeros for what cannot be read, which the checksums then tell from the zeros beyond the file's end.
func (r *parityReader) readPage(page int64) []byte {
	content := make([]byte, pageBytes)
	if _, err := r.File.ReadAt(content, page*pageBytes); err != nil && !errors.Is(err, io.EOF) {
		clear(content)
	}
	return content
}

// removeStrayParity deletes the parity of blob files that are gone, as after a crash or a run of release 0.7.0.
// One that stays does no harm. The store is closed.
func removeStrayParity(files vfs.FS, dir string) {
	names, _ := files.List(dir)
	slices.Sort(names)
	for _, name := range names {
		if number, isParity := strings.CutSuffix(name, paritySuffix); isParity {
			if _, found := slices.BinarySearch(names, number+blobSuffix); !found {
				_ = files.Remove(files.PathJoin(dir, name))
			}
		}
	}
}
