package store

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	tableSuffix   = ".sst"
	blobSuffix    = ".blob"
	markerPrefix  = "marker."
	optionsPrefix = "OPTIONS-"
)

// pebbleFS is the file system as Pebble 2.1 needs it to be.
type pebbleFS struct {
	vfs.FS
	health *health
	pace   *pace
}

func (p pebbleFS) Unwrap() vfs.FS { return p.FS }

func holdsData(path string) bool {
	return strings.HasSuffix(path, tableSuffix) || strings.HasSuffix(path, blobSuffix)
}

func (p pebbleFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble syncs the names of a manifest and of the marker that points to it
	// together, so a power loss could otherwise keep only the marker.
	if strings.HasPrefix(p.PathBase(path), markerPrefix) {
		if err := syncDir(p.FS, p.PathDir(path)); err != nil {
			return nil, err
		}
	}
	file, err := p.FS.Create(path, category)
	if err == nil && holdsData(path) {
		file = newPacedFile(file, p.pace)
	}
	return file, err
}

// Open tries a blob file first, because Pebble panics, on whichever goroutine it
// is, if one is missing or has a bad footer.
func (p pebbleFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(path, blobSuffix) {
		if err := p.tryBlob(path); err != nil && isDamage(err) {
			p.health.markCorrupt(fmt.Errorf("%s: %w", path, err))
			// Wrapping the cause would let Pebble recognize it.
			return nil, fmt.Errorf("%s is damaged: %s", path, err.Error())
		}
	}
	file, err := p.FS.Open(path, options...)
	if err == nil && strings.HasPrefix(p.PathBase(path), optionsPrefix) {
		file = unreadFile{file}
	}
	return file, err
}

// unreadFile hides the options of the last start. Pebble only compares them with settings
// that never change here, and they have no checksum, so damage would pass for a mismatch.
type unreadFile struct{ vfs.File }

func (unreadFile) Read([]byte) (int, error) { return 0, io.EOF }

func (p pebbleFS) tryBlob(path string) error {
	file, err := p.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return err
}

// checkBlobs finds a blob file that was missing from the start, for which Pebble
// would panic without asking the file system.
func checkBlobs(files vfs.FS, dir string, db *pebble.DB) error {
	live := db.Metrics().BlobFiles.LiveCount
	names, err := files.List(dir)
	var present uint64
	for _, name := range names {
		if strings.HasSuffix(name, blobSuffix) {
			present++
		}
	}
	// A compaction may have ended between the two counts.
	live = min(live, db.Metrics().BlobFiles.LiveCount)
	if err == nil && present < live {
		return fmt.Errorf("only %d of %d blob files are there: %w", present, live, fs.ErrNotExist)
	}
	return err
}
