package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	framing "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rootfence/rootfence/internal/wire/codec"
)

// This file serves stored data. Up to release 0.7.0, Pebble went on after a failed sync of a store's manifest, although
// the edit that had failed was in the file. It did the same work again, so the manifest has that work twice:
//
//   - After a flush, two tables have the same keys. Reads can then be wrong, and the next compaction panics.
//   - After a compaction, two edits replace the same tables. The store does not open.
//
// No data is missing in either case. See journal/bugs/replication/failed-manifest-sync-spoils-store.md.

const (
	// mendedSuffix marks a whole copy, which is about to take the place of its store.
	mendedSuffix = "-mended"
	// copyBytes is the size of each commit of a copy.
	copyBytes = 16 << 20
)

// mend brings a spoiled store back, and changes no other. The store is closed.
func (v *diskVolume) mend(name string) error {
	if err := v.dropFailedEdits(name); err != nil {
		return err
	}
	db, _, err := openFiles(v, name, toInspect, newPace())
	if err != nil {
		return err
	}
	repeats, err := repeatsKeys(db)
	if repeats {
		v.log.Warn("a failed sync has left the store with some keys twice; copying it", "store", name)
		err = v.copyStore(db, name+mendedSuffix)
	}
	if err = errors.Join(err, db.Close()); err != nil || !repeats {
		return err
	}
	return v.takeMended(name)
}

// repeatsKeys reports that two tables begin with the same write, which only a repeated flush or compaction causes.
func repeatsKeys(db *pebble.DB) (bool, error) {
	type write struct {
		key     string
		trailer pebble.InternalKeyTrailer
	}
	levels, err := db.SSTables()
	seen := map[write]bool{}
	for _, table := range slices.Concat(levels...) {
		first := write{string(table.Smallest.UserKey), table.Smallest.Trailer}
		if seen[first] {
			return true, nil
		}
		seen[first] = true
	}
	return false, err
}

// copyStore gives the copy its name only once it is whole.
func (v *diskVolume) copyStore(source *pebble.DB, name string) error {
	scratch := scratchPrefix + name
	if err := v.fs.RemoveAll(v.path(scratch)); err != nil {
		return err
	}
	target, err := openPebble(v, scratch, toCreate)
	if err != nil {
		return err
	}
	if err := errors.Join(copyKeys(source, target), target.Close()); err != nil {
		return errors.Join(err, v.fs.RemoveAll(v.path(scratch)))
	}
	return v.move(scratch, name)
}

// copyKeys cannot use an iterator. That takes a repeated write for the next key, and so returns keys twice, with
// values that have since been replaced or deleted. The internal scan gives each key once, with its last write.
func copyKeys(source *pebble.DB, target DB) (err error) {
	full := errors.New("the commit is full")
	for from := []byte{0}; from != nil && err == nil; {
		var readErr error
		err = target.Commit(func(w Writer) {
			start, size := from, 0
			from = nil
			visit := func(key *pebble.InternalKey, lazy pebble.LazyValue, _ pebble.IteratorLevel) error {
				if size >= copyBytes {
					from = bytes.Clone(key.UserKey)
					return full
				}
				if key.Kind() != pebble.InternalKeyKindSet && key.Kind() != pebble.InternalKeyKindSetWithDelete {
					return nil
				}
				value, _, err := lazy.Value(nil)
				w.Set(key.UserKey, value)
				size += changeBytes(key.UserKey, value)
				return err
			}
			readErr = source.ScanInternal(context.Background(), block.CategoryUnknown, start, nil,
				visit, nil, nil, nil, nil)
		})
		if readErr != nil && !errors.Is(readErr, full) {
			if isDamage(readErr) {
				return &ReadError{readErr}
			}
			return readErr
		}
	}
	return err
}

// takeMended puts a whole copy in the place of its store. After a crash, the next start calls it again.
func (v *diskVolume) takeMended(name string) error {
	if err := v.Remove(name); err != nil {
		return err
	}
	return v.move(name+mendedSuffix, name)
}

// dropFailedEdits takes out of a manifest each edit that removes a table which a later edit removes again. Pebble had
// not taken the first, and so has kept its input. A manifest that cannot be read is left for Pebble to report.
func (v *diskVolume) dropFailedEdits(name string) error {
	found, err := pebble.Peek(v.path(name), v.fs)
	if err != nil || !found.Exists {
		return nil //nolint:nilerr // Opening the store says why.
	}
	edits, whole := readEdits(v.fs, found.ManifestFilename)
	removedLater, dropped := map[leveledTable]bool{}, false
	for i, edit := range slices.Backward(slices.Clone(edits)) {
		removed := removedTables(edit)
		if slices.ContainsFunc(removed, func(t leveledTable) bool { return removedLater[t] }) {
			edits, dropped = slices.Delete(edits, i, i+1), true
			continue
		}
		for _, table := range removed {
			removedLater[table] = true
		}
	}
	if !dropped || !whole {
		return nil
	}
	v.log.Warn("a failed sync has left a compaction twice in the store's manifest; taking one out", "store", name)
	if err := v.replaceManifest(found.ManifestFilename, edits); err != nil {
		return fmt.Errorf("store: mend %s: %w", found.ManifestFilename, err)
	}
	return nil
}

// readEdits stops at a torn end, as Pebble does.
func readEdits(files vfs.FS, path string) (edits [][]byte, whole bool) {
	file, err := files.Open(path)
	if err != nil {
		return nil, false
	}
	defer file.Close()
	for records := framing.NewReader(file, 0); ; {
		var edit []byte
		next, err := records.Next()
		if err == nil {
			edit, err = io.ReadAll(next)
		}
		if err != nil {
			return edits, errors.Is(err, io.EOF) || framing.IsInvalidRecord(err)
		}
		edits = append(edits, edit)
	}
}

type leveledTable struct{ level, number uint64 }

// removedTables reads the start of an edit, where Pebble 2.1 lists those after a few counters.
func removedTables(edit []byte) (removed []leveledTable) {
	const logNumber, nextFileNumber, lastSequence, deletedFile, createdBacking, removedBacking = 2, 3, 4, 6, 105, 106
	for in := (codec.Reader{Rest: edit}); ; {
		switch in.Uvarint() {
		case logNumber, nextFileNumber, lastSequence, removedBacking:
			in.Uvarint()
		case createdBacking:
			_, _ = in.Uvarint(), in.Uvarint()
		case deletedFile:
			removed = append(removed, leveledTable{in.Uvarint(), in.Uvarint()})
		default:
			return removed
		}
	}
}

func (v *diskVolume) replaceManifest(path string, edits [][]byte) error {
	scratch := v.path(scratchPrefix + "manifest-of-" + v.fs.PathBase(v.fs.PathDir(path)))
	file, err := v.fs.Create(scratch, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	records := framing.NewWriter(file)
	for _, edit := range edits {
		_, _ = records.WriteRecord(edit) // The writer keeps its first error for Close.
	}
	if err := errors.Join(records.Close(), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := v.fs.Rename(scratch, path); err != nil {
		return err
	}
	return syncDir(v.fs, v.fs.PathDir(path))
}
