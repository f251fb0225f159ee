package certificate

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"

	"github.com/klauspost/compress/zip"
	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/textfile"
)

// lineEndings is the room for white space that an editor leaves around a certificate.
const lineEndings = 16

// Bundle is a verified evidence bundle.
type Bundle struct {
	Index Index `json:"index"`
	// Completeness is the index's. A valid bundle need not be whole.
	Completeness Completeness `json:"completeness"`
	// Summaries is in the index's order.
	Summaries []Summary `json:"summaries"`

	files map[string]*zip.File
	trust *Trust
}

// Summary is what one certificate of a bundle says, and how its ledger rows held.
type Summary struct {
	Root    string       `json:"root"`
	Epoch   uint32       `json:"epoch"`
	Stop    *Stop        `json:"stop,omitzero"`
	Verdict Verdict      `json:"verdict"`
	Forced  bool         `json:"forced"`
	Counts  Counts       `json:"counts"`
	Ledger  LedgerReport `json:"ledger"`
	// These count the outcomes that the certificate's grounds and amendments list.
	OnPersonsWord  uint64 `json:"onPersonsWord,omitzero"`
	OnDeclarations uint64 `json:"onDeclarations,omitzero"`

	stopped *stoppedCarriers
}

// Summary returns the certificate's, with no ledger report.
func (c *Certificate) Summary() Summary {
	return Summary{
		Root: c.Root, Epoch: c.Epoch, Verdict: c.Verdict, Forced: c.Forced, Counts: c.Counts, Stop: c.Stop,
		OnPersonsWord: c.onPersonsWord(), OnDeclarations: c.onDeclarations(), stopped: c.stoppedCarriers(),
	}
}

func (c *Certificate) onPersonsWord() uint64 {
	n := uint64(len(c.Amendments))
	for _, g := range c.Grounds {
		if g.SettledBy != "" {
			n += g.Count
		}
	}
	return n
}

func (c *Certificate) onDeclarations() (n uint64) {
	for _, g := range c.Grounds {
		if g.Declaration != "" {
			n += g.Count
		}
	}
	return n
}

// IsQuiescent reports that one of the bundle's certificates is quiescent, or is a part of a stop that is.
func (b *Bundle) IsQuiescent(s Summary) bool {
	if s.Verdict != VerdictPart {
		return s.Verdict == VerdictQuiescent
	}
	_, isWhole := slices.BinarySearch(b.Index.WholeStops, s.Stop.Carrier)
	return isWhole
}

// IsBundle reports whether a file that starts with these bytes is meant as a bundle. It needs two.
func IsBundle(start []byte) bool { return bytes.HasPrefix(start, []byte("PK")) }

// VerifyBundle checks the index, that the bundle holds exactly the certificates that it lists,
// each of those, and each one's ledger rows. It uses every core, and holds one certificate
// for each in memory. If several are invalid, the error is about the first.
func VerifyBundle(file io.ReaderAt, size int64, trust *Trust) (*Bundle, error) {
	b := &Bundle{trust: trust}
	err := b.open(file, size)
	if err == nil {
		err = b.verifyAll()
	}
	if err != nil {
		return nil, fmt.Errorf("invalid bundle: %w", err)
	}
	return b, nil
}

func (b *Bundle) open(file io.ReaderAt, size int64) error {
	archive, err := zip.NewReader(file, size)
	if err != nil {
		return fmt.Errorf("it is no complete zip file (%w); copy or export it again", err)
	}
	b.files = make(map[string]*zip.File, len(archive.File))
	for _, f := range archive.File {
		if b.files[f.Name] != nil {
			return fmt.Errorf("it holds two files named %.240q", f.Name)
		}
		// Zip tools add entries for directories, which hold nothing.
		if !strings.HasSuffix(f.Name, "/") || f.UncompressedSize64 > 0 {
			b.files[f.Name] = f
		}
	}
	envelope, err := b.read(indexPath, maxIndexSize)
	if err != nil {
		return err
	}
	index, err := VerifyIndex(envelope, b.trust)
	if err != nil {
		return err
	}
	b.Index, b.Completeness = *index, index.Completeness()
	return b.checkContents()
}

func (b *Bundle) checkContents() error {
	unlisted := maps.Clone(b.files)
	delete(unlisted, indexPath)
	for i := range b.Index.Certificates {
		root := b.Index.Certificates[i].root()
		for _, path := range []string{certificatePath(root), ledgerPath(root)} {
			if unlisted[path] == nil {
				return fmt.Errorf("the index lists %q, but %s is missing", root, path)
			}
			delete(unlisted, path)
		}
	}
	if len(unlisted) > 0 {
		return fmt.Errorf("it holds %.240q, which the index does not list",
			slices.Min(slices.Collect(maps.Keys(unlisted))))
	}
	return nil
}

func (b *Bundle) verifyAll() error {
	b.Summaries = make([]Summary, len(b.Index.Certificates))
	failures := make([]error, len(b.Summaries))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range b.Summaries {
		workers.Go(func() error {
			b.Summaries[i], failures[i] = b.summarize(i)
			return failures[i]
		})
	}
	if workers.Wait() == nil {
		return nil
	}
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	return fmt.Errorf("%d of %d certificates failed, first %w", len(failures), len(b.Summaries), failures[0])
}

func (b *Bundle) summarize(i int) (Summary, error) {
	c, err := b.Certificate(i)
	if err != nil {
		return Summary{}, err
	}
	report, err := b.checkRows(c)
	if err != nil {
		return Summary{}, fmt.Errorf("%q: %w", c.evidence.root, err)
	}
	summary := c.Summary()
	summary.Ledger = report
	return summary, nil
}

// Certificate reads and verifies the i-th certificate of the index. The bundle's file must still be open.
func (b *Bundle) Certificate(i int) (*Certificate, error) {
	entry := &b.Index.Certificates[i]
	root := entry.root()
	c, err := b.certificate(root, entry)
	if err != nil {
		return nil, fmt.Errorf("%q: %w", root, err)
	}
	return c, nil
}

func (b *Bundle) certificate(root ident.Root, entry *IndexEntry) (*Certificate, error) {
	// The signed size bounds what is unpacked, whatever the zip file claims.
	envelope, err := b.read(certificatePath(root), int64(entry.Size)+lineEndings)
	if err != nil {
		return nil, err
	}
	if NewIndexEntry(root, envelope) != *entry {
		return nil, errors.New("its certificate is not the one that the index lists; it was changed or swapped")
	}
	c, err := Verify(envelope, b.trust)
	if err == nil && c.evidence.root != root {
		return nil, fmt.Errorf("the index gives it the certificate of %q", c.evidence.root)
	}
	return c, err
}

func (b *Bundle) checkRows(c *Certificate) (LedgerReport, error) {
	rows, err := b.files[ledgerPath(c.evidence.root)].Open()
	if err != nil {
		return LedgerReport{}, err
	}
	defer rows.Close()
	report, err := CheckLedger(textfile.NewReader(rows), c)
	if err == nil && report.OtherRoots > 0 {
		err = fmt.Errorf("its ledger file holds %d rows of other roots", report.OtherRoots)
	}
	return report, err
}

func (b *Bundle) read(path string, limit int64) ([]byte, error) {
	f := b.files[path]
	if f == nil {
		return nil, fmt.Errorf("%s is missing", path)
	}
	content, err := f.Open()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	defer content.Close()
	return textfile.ReadAll(content, path, limit)
}
