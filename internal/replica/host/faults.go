//go:build faults

package host

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/disk"
)

const faultsPoll = 50 * time.Millisecond

// faults is the content of faults.json in the data directory. No file means no faults.
//
// A loss of power needs no setting. In this build writes stay in the
// process until they are synced, so killing it drops them.
type faults struct {
	// SlowDiskMs is added to each sync of a file, be it the log's or a store's.
	SlowDiskMs int64 `json:"slow_disk_ms"`
	// ClockStepMs is added to the wall clock.
	ClockStepMs int64 `json:"clock_step_ms"`
	// DiskFull makes the disk report no free space.
	DiskFull bool `json:"disk_full"`
	// FailSyncs makes each sync of the log fail.
	FailSyncs bool `json:"fail_syncs"`
}

type injector struct{ atomic.Pointer[faults] }

// injectFaults wraps the stores' files, and returns what wraps the rest of the node.
func injectFaults(config *Config) func(*replica.Config) {
	in, path := &injector{}, filepath.Join(config.DataDir, "faults.json")
	in.Store(&faults{})
	config.Log.Warn("this build injects faults, and is only for drills", "file", path)
	config.Store.FS = faultyStoreFS{cmp.Or(config.Store.FS, vfs.Default), in}
	return func(node *replica.Config) {
		shell := node.Shell
		shell.Spawn("faults", func() replica.Instant {
			in.read(path)
			return shell.Now() + faultsPoll
		})
		node.Shell, node.Disk = faultyShell{shell, in}, faultyDisk{node.Disk, in}
	}
}

// read keeps the last faults if the file is only half written.
func (in *injector) read(path string) {
	var next faults
	if content, err := os.ReadFile(path); err != nil || json.Unmarshal(content, &next) == nil {
		in.Store(&next)
	}
}

// stall ends early when the fault is lifted.
func (in *injector) stall() {
	for start := time.Now(); ; {
		left := time.Duration(in.Load().SlowDiskMs)*time.Millisecond - time.Since(start)
		if left <= 0 {
			return
		}
		time.Sleep(min(left, faultsPoll))
	}
}

type faultyShell struct {
	replica.Shell
	in *injector
}

func (s faultyShell) WallTime() time.Time {
	return s.Shell.WallTime().Add(time.Duration(s.in.Load().ClockStepMs) * time.Millisecond)
}

type faultyDisk struct {
	disk.FS
	in *injector
}

func (d faultyDisk) Free() (int64, error) {
	if d.in.Load().DiskFull {
		return 0, nil
	}
	return d.FS.Free()
}

func (d faultyDisk) Open(name string) (disk.File, int64, error) {
	file, size, err := d.FS.Open(name)
	return &faultyFile{File: file, in: d.in}, size, err
}

type faultyFile struct {
	disk.File
	in       *injector
	unsynced []func() error
}

func (f *faultyFile) Write(data []byte, offset int64) error {
	data = slices.Clone(data)
	f.unsynced = append(f.unsynced, func() error { return f.File.Write(data, offset) })
	return nil
}

func (f *faultyFile) Sync() error {
	f.in.stall()
	if f.in.Load().FailSyncs {
		return disk.ErrSync
	}
	for _, write := range f.unsynced {
		if err := write(); err != nil {
			return err
		}
	}
	f.unsynced = nil
	return f.File.Sync()
}

type faultyStoreFS struct {
	vfs.FS
	in *injector
}

func (fs faultyStoreFS) Unwrap() vfs.FS { return fs.FS }

func (fs faultyStoreFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &faultyStoreFile{File: file, in: fs.in}, nil
}

type faultyStoreFile struct {
	vfs.File
	in       *injector
	unsynced bytes.Buffer
}

func (f *faultyStoreFile) Write(data []byte) (int, error) { return f.unsynced.Write(data) }

func (f *faultyStoreFile) Sync() error {
	f.in.stall()
	_, err := f.unsynced.WriteTo(f.File)
	return errors.Join(err, f.File.Sync())
}

func (f *faultyStoreFile) SyncData() error { return f.Sync() }

func (f *faultyStoreFile) Close() error {
	_, err := f.unsynced.WriteTo(f.File)
	return errors.Join(err, f.File.Close())
}
