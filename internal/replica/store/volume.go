package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Options configures a volume on disk. The zero value is right for a node.
type Options struct {
	// FS defaults to the operating system's.
	FS vfs.FS
	// CacheBytes sizes the one block cache that all the stores share.
	CacheBytes int64
	// SpareBytes bounds the buffers that are kept between commits.
	SpareBytes int
	// Failed, if set, is told of a write that has failed for good, also if no Commit is there to return the error.
	Failed func(error)
	// OpenTables bounds the files that all the stores keep open for reading. It defaults to 1,000.
	OpenTables int
	// Scrubber, if set, is told of each store that is opened.
	Scrubber *Scrubber
	// Log defaults to slog's default logger.
	Log *slog.Logger
}

// The defaults of Options.CacheBytes and Options.SpareBytes.
const (
	DefaultCacheBytes = 64 << 20
	DefaultSpareBytes = 96 << 20
)

const (
	defaultOpenTables = 1000
	fileCacheShards   = 4
	// scratchPrefix marks a directory that is being created or removed, and so is no store.
	scratchPrefix = "."
)

// diskVolume keeps one Pebble database in a directory for each name.
type diskVolume struct {
	dir      string
	fs       vfs.FS
	cache    *pebble.Cache
	files    *pebble.FileCache
	log      *slog.Logger
	buffers  batchBuffers
	failed   func(error)
	scrubber *Scrubber
}

// OpenVolume opens the stores under dir, and creates dir if it is missing. The
// volume holds no files of its own, so only its stores need closing.
func OpenVolume(dir string, options Options) (Volume, error) {
	v := &diskVolume{dir: dir, fs: cmp.Or(options.FS, vfs.Default), log: cmp.Or(options.Log, slog.Default())}
	v.buffers.limit, v.failed = cmp.Or(options.SpareBytes, DefaultSpareBytes), options.Failed
	v.scrubber = options.Scrubber
	if err := v.prepare(); err != nil {
		return nil, fmt.Errorf("store: open %s: %w", dir, err)
	}
	v.cache = pebble.NewCache(cmp.Or(options.CacheBytes, DefaultCacheBytes))
	runtime.AddCleanup(v, (*pebble.Cache).Unref, v.cache)
	v.files = pebble.NewFileCache(fileCacheShards, cmp.Or(options.OpenTables, defaultOpenTables))
	runtime.AddCleanup(v, (*pebble.FileCache).Unref, v.files)
	return v, nil
}

// prepare makes the directory, and deals with what a crash left half made, half removed or half replaced.
func (v *diskVolume) prepare() error {
	if err := v.makeDir(v.dir); err != nil {
		return err
	}
	names, err := v.fs.List(v.dir)
	for _, name := range names {
		if strings.HasPrefix(name, scratchPrefix) {
			err = errors.Join(err, v.fs.RemoveAll(v.path(name)))
		}
	}
	for _, name := range names {
		spoiled, isCopy := strings.CutSuffix(name, mendedSuffix)
		if isCopy && checkNames(spoiled) == nil && err == nil {
			err = v.takeMended(spoiled)
		}
	}
	return err
}

// makeDir creates dir and its missing parents, durably.
func (v *diskVolume) makeDir(dir string) error {
	if found, err := v.exists(dir); found || err != nil {
		return err
	}
	parent := v.fs.PathDir(dir)
	if err := v.makeDir(parent); err != nil {
		return err
	}
	if err := v.fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(v.fs, parent)
}

func (v *diskVolume) Open(name string) (DB, error) {
	if err := checkNames(name); err != nil {
		return nil, err
	}
	if err := v.createIfMissing(name); err != nil {
		return nil, fmt.Errorf("store: create %s: %w", v.path(name), err)
	}
	if err := v.mend(name); err != nil {
		return nil, err
	}
	removeStrayParity(v.fs, v.path(name))
	return openPebble(v, name, toUse)
}

// createIfMissing gives a store its name only once it is whole. So a named
// directory that holds no database has been damaged, and is never taken for new.
func (v *diskVolume) createIfMissing(name string) error {
	if found, err := v.exists(v.path(name)); found || err != nil {
		return err
	}
	scratch := scratchPrefix + name
	if err := v.fs.RemoveAll(v.path(scratch)); err != nil {
		return err
	}
	db, err := openPebble(v, scratch, toCreate)
	if err != nil {
		return err
	}
	if err := db.Close(); err != nil {
		return err
	}
	return v.move(scratch, name)
}

func (v *diskVolume) Remove(name string) error {
	if err := checkNames(name); err != nil {
		return err
	}
	if found, err := v.exists(v.path(name)); !found {
		return err
	}
	scratch := scratchPrefix + name
	if err := v.fs.RemoveAll(v.path(scratch)); err != nil {
		return err
	}
	if err := v.move(name, scratch); err != nil {
		return err
	}
	return v.fs.RemoveAll(v.path(scratch))
}

func (v *diskVolume) Rename(from, to string) error {
	if err := checkNames(from, to); err != nil {
		return err
	}
	taken, err := v.exists(v.path(to))
	if err != nil {
		return err
	}
	if taken {
		return fmt.Errorf("store: cannot rename %q to %q, which exists", from, to)
	}
	return v.move(from, to)
}

func (v *diskVolume) List() ([]string, error) {
	names, err := v.fs.List(v.dir)
	names = slices.DeleteFunc(names, func(name string) bool { return checkNames(name) != nil })
	slices.Sort(names)
	return names, err
}

func (v *diskVolume) path(name string) string { return v.fs.PathJoin(v.dir, name) }

func (v *diskVolume) exists(path string) (bool, error) {
	_, err := v.fs.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (v *diskVolume) move(from, to string) error {
	if err := v.fs.Rename(v.path(from), v.path(to)); err != nil {
		return err
	}
	return syncDir(v.fs, v.dir)
}

func syncDir(files vfs.FS, path string) error {
	dir, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func checkNames(names ...string) error {
	for _, name := range names {
		if name == "" || strings.HasPrefix(name, scratchPrefix) || strings.ContainsAny(name, "/\\\x00") {
			return fmt.Errorf("store: %q cannot name a store; use a file name that does not start with a dot", name)
		}
	}
	return nil
}
