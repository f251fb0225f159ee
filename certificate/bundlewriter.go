package certificate

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zip"

	"github.com/rootfence/rootfence/ident"
)

const indexPath = "index.dsse.json"

// FileName returns a name, ending in .dsse.json, for an epoch's certificate. Whatever
// the root's id holds, the name is safe in any directory and shell, and is no other epoch's.
func FileName(root ident.Root) string { return fileStem(root) + ".dsse.json" }

func certificatePath(root ident.Root) string { return "certificates/" + FileName(root) }
func ledgerPath(root ident.Root) string      { return "ledger/" + fileStem(root) + ".jsonl" }

func fileStem(root ident.Root) string {
	name := strings.Map(func(r rune) rune {
		if 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || r == '-' {
			return r
		}
		return '_'
	}, root.Name())
	if strings.HasPrefix(name, "-") {
		name = "_" + name[1:]
	}
	// The hash keeps apart ids that differ only in replaced characters, or in case.
	sum := sha256.Sum256([]byte(root.Name()))
	return fmt.Sprintf("%s-%x.%d", name, sum[:8], root.Epoch())
}

// Packed is a piece of a bundle, compressed. Compressing is most of the work of writing
// a bundle, so it is apart from the writer, and any number of goroutines may do it at once.
type Packed struct{ plain, deflated []byte }

var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.DefaultCompression) // It fails only for an unknown level.
	return w
}}

// Pack compresses content, which must not change afterwards.
func Pack(content []byte) Packed {
	w := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	var deflated bytes.Buffer
	w.Reset(&deflated)
	// A flush ends on a whole byte and leaves the stream open, so pieces can be joined. A buffer cannot fail.
	_, _ = w.Write(content)
	_ = w.Flush()
	return Packed{content, deflated.Bytes()}
}

// splicer stands in for the zip file's compressor. The zip writer sums the plain bytes, and it writes
// their packed form.
type splicer struct {
	out  io.Writer
	next []byte
}

func (s *splicer) Write(plain []byte) (int, error) {
	_, err := s.out.Write(s.next)
	s.next = nil
	return len(plain), err
}

// Close ends the deflate stream with an empty final block.
func (s *splicer) Close() error {
	_, err := s.out.Write([]byte{0x03, 0x00})
	return err
}

// BundleWriter streams an evidence bundle, which is a zip file. It is not safe for concurrent use.
type BundleWriter struct {
	archive *zip.Writer
	added   map[ident.Root]bool
	// file is the open entry of the archive, and splicer its compressor.
	file    io.Writer
	splicer *splicer
}

// NewBundleWriter starts a bundle. It is incomplete, and does not verify, until Close succeeds.
func NewBundleWriter(w io.Writer) *BundleWriter {
	b := &BundleWriter{archive: zip.NewWriter(w), added: map[ident.Root]bool{}}
	b.archive.RegisterCompressor(zip.Deflate, func(out io.Writer) (io.WriteCloser, error) {
		b.splicer = &splicer{out: out}
		return b.splicer, nil
	})
	return b
}

// Add writes an epoch's certificate. Its ledger rows follow, with AddRows.
func (b *BundleWriter) Add(root ident.Root, envelope Packed) error {
	if b.added[root] {
		return fmt.Errorf("%q is in the bundle already", root)
	}
	b.added[root] = true
	if err := b.start(certificatePath(root), envelope); err != nil {
		return err
	}
	return b.start(ledgerPath(root), Packed{})
}

// AddRows adds JSON Lines to the ledger of the epoch that was added last.
func (b *BundleWriter) AddRows(rows Packed) error {
	if b.file == nil {
		return errors.New("ledger rows need a certificate before them")
	}
	return b.write(rows)
}

// Close writes the envelope that IssueIndex returned, and ends the bundle. It leaves the underlying writer open.
func (b *BundleWriter) Close(index []byte) error {
	if err := b.start(indexPath, Pack(index)); err != nil {
		return err
	}
	return b.archive.Close()
}

func (b *BundleWriter) start(path string, content Packed) (err error) {
	// The earliest time that zip can spell: a real one would make equal evidence give different files.
	modified := time.Date(1980, 1, 1, 0, 0, 0, 0, time.UTC)
	b.file, err = b.archive.CreateHeader(&zip.FileHeader{Name: path, Method: zip.Deflate, Modified: modified})
	if err == nil {
		err = b.write(content)
	}
	if err != nil {
		return fmt.Errorf("writing %s to the bundle: %w", path, err)
	}
	return nil
}

func (b *BundleWriter) write(content Packed) error {
	b.splicer.next = content.deflated
	_, err := b.file.Write(content.plain)
	return err
}
