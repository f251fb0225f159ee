package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	tableSuffix    = ".sst"
	blobSuffix     = ".blob"
	manifestPrefix = "MANIFEST-"
	markerPrefix   = "marker."
	optionsPrefix  = "OPTIONS-"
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
	if category == rewriteCategory {
		if err := p.checkRewrite(p.PathDir(path)); err != nil {
			return nil, err
		}
	}
	file, err := p.FS.Create(path, category)
	switch {
	case err != nil:
	case strings.HasSuffix(path, tableSuffix):
		file = dataFile{newPacedFile(file, p.pace), p.health, false}
	case strings.HasSuffix(path, blobSuffix):
		file = dataFile{newParityWriter(newPacedFile(file, p.pace), p.FS, path, p.pace), p.health, true}
	case strings.HasPrefix(p.PathBase(path), manifestPrefix):
		file = manifestFile{file, p.health}
	}
	return file, err
}

// dataFile is a table or a blob file that is being written.
type dataFile struct {
	vfs.File
	health *health
	blob   bool
}

// check reports a failure. For a blob file it then never returns, because Pebble would panic on its own goroutine.
func (f dataFile) check(err error) error {
	if err == nil {
		return nil
	}
	if f.blob {
		f.health.abandon(err)
	}
	f.health.failWrite(err)
	return err
}

func (f dataFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	return n, f.check(err)
}

func (f dataFile) Sync() error     { return f.check(f.File.Sync()) }
func (f dataFile) SyncData() error { return f.check(f.File.SyncData()) }
func (f dataFile) Close() error    { return f.check(f.File.Close()) }

// manifestFile never returns from a failure. Pebble would call Fatalf with its mutex held, which readers need too.
type manifestFile struct {
	vfs.File
	health *health
}

func (f manifestFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	if err != nil {
		f.health.abandon(err)
	}
	return n, nil
}

func (f manifestFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		f.health.abandon(err)
	}
	return nil
}

// Open tries a blob file first, because Pebble panics, on whichever goroutine it
// is, if one is missing or has a bad footer.
func (p pebbleFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(path, blobSuffix) {
		if err := p.readBlob(path, func(*blob.FileReader) error { return nil }); err != nil && isDamage(err) {
			return nil, p.damaged(path, err)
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

// checkBlobs finds a blob file that was missing from the start, for which Pebble
// would panic without asking the file system.
func checkBlobs(files vfs.FS, dir string, db *pebble.DB) error {
	return withLiveFiles(db, func(live []string) error {
		names, err := files.List(dir)
		slices.Sort(names)
		for _, name := range live {
			_, found := slices.BinarySearch(names, name)
			if !found && err == nil && strings.HasSuffix(name, blobSuffix) {
				err = fmt.Errorf("%s: %w", name, fs.ErrNotExist)
			}
		}
		return err
	})
}

// withLiveFiles calls use with the names of the store's tables and blob files, and keeps those files meanwhile.
func withLiveFiles(db *pebble.DB, use func(names []string) error) error {
	for {
		// Pebble takes a version apart once it is replaced, unless an iterator began while it was current.
		version := db.DebugCurrentVersion()
		pin, err := db.NewIter(nil)
		if err != nil {
			return err
		}
		pinned := version == db.DebugCurrentVersion()
		if pinned {
			var names []string
			for _, level := range version.Levels {
				for table := range level.All() {
					names = append(names, table.TableBacking.DiskFileNum.String()+tableSuffix)
				}
			}
			for live := range version.BlobFiles.All() {
				names = append(names, live.Physical.FileNum.String()+blobSuffix)
			}
			err = use(names)
		}
		if err = errors.Join(err, pin.Close()); pinned || err != nil {
			return err
		}
	}
}
