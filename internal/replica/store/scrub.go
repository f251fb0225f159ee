package store

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Scrubber reads the files of a volume's open stores through, so that decay is found while the other replicas are
// still sound. Once a store is marked, each of its reads fails, as if one had met the damage. It goes to the
// files themselves, since the block cache would hide damage, and would lose what the replicas need.
// The zero value is ready for Options.Scrubber, and it is safe for concurrent use.
type Scrubber struct {
	// Skips, if set, reports that Pass need not read the store of that name just now.
	Skips func(store string) bool

	mu     sync.Mutex
	stores map[*scrubbed]bool

	bytes, damaged atomic.Uint64
}

type scrubbed struct {
	files   vfs.FS
	dir     string
	options sstable.ReaderOptions
	health  *health

	mu sync.Mutex
	// db is nil once the store is closed.
	db *pebble.DB
}

// watch adds an open store, until unwatch is called. The scrubber may be nil.
func (s *Scrubber) watch(v *diskVolume, name string, db *pebble.DB, h *health) (unwatch func()) {
	if s == nil {
		return func() {}
	}
	options := tunedOptions(h)
	options.EnsureDefaults()
	store := &scrubbed{files: v.fs, dir: v.path(name), options: options.MakeReaderOptions(), health: h, db: db}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stores == nil {
		s.stores = map[*scrubbed]bool{}
	}
	s.stores[store] = true
	return func() {
		s.mu.Lock()
		delete(s.stores, store)
		s.mu.Unlock()
		store.mu.Lock()
		defer store.mu.Unlock()
		store.db = nil
	}
}

// Totals returns the bytes that have been read, and the stores that were found damaged.
func (s *Scrubber) Totals() (bytes, damaged uint64) { return s.bytes.Load(), s.damaged.Load() }

// Decay is a file that could not be read.
type Decay struct {
	// Store is the name of the file's store.
	Store string
	Err   error
	// Persists reads the file again. It reports false once the error has passed, or the store has no need of the file.
	Persists func() bool
	// Mark has each read of the store fail from then on.
	Mark func()
}

// Pass reads each file once, in random order, so that a node which often restarts favours none. It calls wait after
// each read. For a damaged file it calls found, which chooses the moment to mark its store.
func (s *Scrubber) Pass(ctx context.Context, wait func(bytes int), found func(Decay)) {
	type file struct {
		store *scrubbed
		name  string
	}
	var files []file
	for _, store := range s.openStores() {
		for _, name := range store.liveFiles() {
			files = append(files, file{store, name})
		}
	}
	afterRead := func(bytes int) error {
		s.bytes.Add(uint64(bytes))
		wait(bytes)
		return ctx.Err()
	}
	for _, i := range rand.Perm(len(files)) {
		store, name := files[i].store, files[i].name
		if s.Skips != nil && s.Skips(store.files.PathBase(store.dir)) {
			continue
		}
		isDamaged := func(err error) bool {
			// A compaction may have deleted the file meanwhile.
			return err != nil && ctx.Err() == nil && isDamage(err) && slices.Contains(store.liveFiles(), name)
		}
		// A replica that is rebuilt costs much, so one bad read is not enough.
		if ctx.Err() != nil || !isDamaged(store.read(name, afterRead)) {
			continue
		}
		if err := store.read(name, afterRead); isDamaged(err) {
			err = fmt.Errorf("%s: %w", store.files.PathJoin(store.dir, name), err)
			s.damaged.Add(1)
			found(Decay{
				Store:    store.files.PathBase(store.dir),
				Err:      err,
				Persists: func() bool { return isDamaged(store.read(name, afterRead)) },
				Mark:     func() { store.health.markCorrupt(err) },
			})
		}
	}
}

func (s *Scrubber) openStores() []*scrubbed {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.stores))
}

// IsSound reads one store through at full speed, as a snapshot would. It reports false unless the store is open.
func (s *Scrubber) IsSound(ctx context.Context, name string) bool {
	for _, store := range s.openStores() {
		if store.files.PathBase(store.dir) != name {
			continue
		}
		files := store.liveFiles()
		return store.health.stopped.Err() == nil && !slices.ContainsFunc(files, func(file string) bool {
			err := store.read(file, func(int) error { return ctx.Err() })
			return err != nil && slices.Contains(store.liveFiles(), file)
		})
	}
	return false
}

// liveFiles returns none for a store that is closed, or is known to be damaged.
func (s *scrubbed) liveFiles() (names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.db == nil || s.health.stopped.Err() != nil {
		return nil
	}
	// A store that cannot be read at all is found by its replica.
	_ = withLiveFiles(s.db, func(live []string) error {
		names = live
		return nil
	})
	return names
}

func (s *scrubbed) read(name string, afterRead func(bytes int) error) error {
	files, path := meteredFS{s.files, afterRead}, s.files.PathJoin(s.dir, name)
	if strings.HasSuffix(name, blobSuffix) {
		return pebbleFS{FS: files}.readBlob(path, readEveryBlock)
	}
	file, err := files.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	var table *sstable.Reader
	if err == nil {
		table, err = sstable.NewReader(context.Background(), readable, s.options)
	}
	if err != nil {
		_ = file.Close()
		return err
	}
	defer table.Close()
	return table.ValidateBlockChecksums()
}

// meteredFS calls afterRead for each read of its files, which fails with that one's error.
type meteredFS struct {
	vfs.FS
	afterRead func(bytes int) error
}

func (w meteredFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.FS.Open(path, options...)
	return meteredFile{file, w.afterRead}, err
}

type meteredFile struct {
	vfs.File
	afterRead func(bytes int) error
}

func (w meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := w.File.ReadAt(p, offset)
	if err == nil {
		err = w.afterRead(n)
	}
	return n, err
}
