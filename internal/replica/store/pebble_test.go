package store_test

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/test/must"
)

// version is a content that takes several files: its keys lie before, among and after the permanent ones.
func version(n int) map[string]string {
	value := strings.Repeat(fmt.Sprint(n), 3000)
	return map[string]string{"A": value, string(store.Permanent): value, "z": value}
}

func TestPowerLossAtEveryWriteLeavesAWholeCommit(t *testing.T) {
	type image struct {
		fs      *vfs.MemFS
		durable int
	}
	var (
		mu      sync.Mutex
		images  []image
		durable atomic.Int64
	)
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	v := onDisk(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			n := int(durable.Load())
			images = append(
				images,
				image{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}), n},
			)
		}
		return nil
	})), "/data/stores")
	db := opened(t, v, "s")
	const commits = 3
	for n := 1; n <= commits; n++ {
		must.Do(t, put(db, version(n)))
		durable.Store(int64(n))
	}
	must.Do(t, db.Close())
	durable.Store(commits + 1)
	must.Do(t, v.Remove("s"))

	if len(images) < 10*commits {
		t.Fatalf("only %d writes were seen", len(images))
	}
	states := []map[string]string{nil, version(1), version(2), version(3), version(3), nil}
	for i, crash := range images {
		got, err := read(onDisk(t, crash.fs, "/data/stores"), "s")
		if err != nil || !maps.Equal(got, states[crash.durable]) && !maps.Equal(got, states[crash.durable+1]) {
			t.Fatalf("a crash at write %d, after step %d, left %.1q (%v)", i, crash.durable, got, err)
		}
	}
}

func TestFailedWriteFailsTheCommit(t *testing.T) {
	for _, file := range []string{".sst", ".blob", "MANIFEST"} {
		t.Run(file, func(t *testing.T) {
			var broken atomic.Bool
			disk := vfs.NewCrashableMem()
			db := opened(t, onDisk(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if broken.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(op.Path, file) {
					return syscall.ENOSPC
				}
				return nil
			})), "/stores"), "s")
			must.Do(t, put(db, version(1)))
			broken.Store(true)
			for n := 2; n <= 3; n++ {
				if err := put(db, version(n)); err == nil || isReadError(err) {
					t.Fatalf("commit %d gave %v, want an error that is no ReadError", n, err)
				}
			}
			_ = db.Close()
			if file == "MANIFEST" {
				// Only the end of the process frees this store's lock. It keeps all that was written.
				disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			}
			expect(t, onDisk(t, disk, "/stores"), "s", version(1))
		})
	}
}

// Pebble keeps a batch of this size waiting for its flush, which fails again and again.
func TestAFailedWriteFailsALargeCommitAndIsReported(t *testing.T) {
	var broken atomic.Bool
	t.Cleanup(func() { broken.Store(false) })
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if broken.Load() && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	}))
	reported, returned := make(chan error, 1), make(chan error, 1)
	db := opened(t, must.Get(store.OpenVolume("/stores", store.Options{
		FS: disk, Log: slog.New(slog.DiscardHandler), Failed: func(err error) { reported <- err },
	})), "s")
	broken.Store(true)
	go func() {
		err := put(db, map[string]string{"a": strings.Repeat("x", 2<<20)})
		_ = db.Close()
		returned <- err
	}()
	for _, outcome := range []chan error{returned, reported} {
		select {
		case err := <-outcome:
			if !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("the failure is %v", err)
			}
		case <-time.After(time.Minute):
			t.Fatal("the commit hangs, or its failure is not reported")
		}
	}
}

func TestOpenReturnsOnADiskThatFillsAtAnyWrite(t *testing.T) {
	for allowed := int64(0); ; allowed++ {
		var writes atomic.Int64
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite) && writes.Add(1) > allowed {
				return syscall.ENOSPC
			}
			return nil
		}))
		v, err := store.OpenVolume("/stores", store.Options{FS: disk, Log: slog.New(slog.DiscardHandler)})
		if err == nil {
			var db store.DB
			if db, err = v.Open("s"); err == nil {
				err = db.Close()
			}
		}
		if writes.Load() <= allowed {
			must.Do(t, err)
			return
		}
		if writes.Store(math.MinInt64); isReadError(err) {
			t.Fatalf("a disk that was full after %d writes was taken for a damaged one: %v", allowed, err)
		}
	}
}

func TestDamageIsAReadError(t *testing.T) {
	flip := func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		data[10] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
	damages := map[string]func(string) error{
		"flipped": flip, "removed": os.Remove, "emptied": func(path string) error { return os.Truncate(path, 0) },
	}
	for name, damage := range damages {
		patterns := []string{"*.sst", "*.blob", "MANIFEST-*"}
		if name == "removed" {
			patterns = append(patterns, "marker.manifest.*", "*")
		}
		for _, pattern := range patterns {
			t.Run(name+" "+pattern, func(t *testing.T) {
				dir := t.TempDir()
				create(t, onDisk(t, nil, dir), "s", version(1))
				paths, err := filepath.Glob(filepath.Join(dir, "s", pattern))
				for _, path := range paths {
					err = errors.Join(err, damage(path))
				}
				for _, parity := range must.Get(filepath.Glob(filepath.Join(dir, "s", "*.parity"))) {
					err = errors.Join(err, os.Remove(parity))
				}
				must.Do(t, err)
				v := onDisk(t, nil, dir)
				if got, err := read(v, "s"); !isReadError(err) {
					t.Fatalf("read %.1q with the error %v, want a ReadError", got, err)
				}
				must.Do(t, v.Remove("s"))
				expect(t, v, "s", nil)
			})
		}
	}
}

func TestStoreInUseIsNotCalledCorrupt(t *testing.T) {
	v := onDisk(t, nil, t.TempDir())
	db := opened(t, v, "s")
	if _, err := v.Open("s"); err == nil || isReadError(err) {
		t.Errorf("a second Open gave %v, want an error that is no ReadError", err)
	}
	must.Do(t, db.Close())
}

func TestChangesToOneKeyKeepTheirOrderAmongOtherPrefixes(t *testing.T) {
	db := must.Get(must.Get(store.OpenVolume(t.TempDir(), store.Options{})).Open("s"))
	defer db.Close()
	large := make([]byte, 100<<10)
	must.Do(t, db.Commit(func(w store.Writer) {
		for _, key := range []string{"z1", "b1", "b2", "a1", "c1"} {
			w.Set([]byte(key), large)
		}
		w.DeleteRange([]byte("a2"), []byte("c"))
		w.Set([]byte("b2"), nil)
		w.Set([]byte("a3"), nil)
		w.DeleteRange([]byte("z"), []byte("z2"))
		w.Set([]byte("z0"), nil)
		w.Delete([]byte("c1"))
	}))
	var keys []string
	db.Scan(nil, nil, func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	if want := []string{"a1", "a3", "b2", "z0"}; !slices.Equal(keys, want) {
		t.Errorf("the store has %q, want %q", keys, want)
	}
}

// A blob file's small content is written and synced as Pebble finishes it.
func TestAFailureAtTheEndOfADataFileIsReported(t *testing.T) {
	for _, suffix := range []string{".blob", ".parity", ".sst"} {
		for _, kind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSyncData} {
			var broken atomic.Bool
			disk, reported := vfs.NewCrashableMem(), make(chan error, 1)
			failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if broken.Load() && op.Kind == kind && strings.HasSuffix(op.Path, suffix) {
					return syscall.EIO
				}
				return nil
			}))
			db := opened(t, must.Get(store.OpenVolume("/stores", store.Options{
				FS: failing, Log: slog.New(slog.DiscardHandler), Failed: func(err error) { reported <- err },
			})), "s")
			must.Do(t, put(db, version(1)))
			broken.Store(true)
			if err := put(db, version(2)); !errors.Is(err, syscall.EIO) || isReadError(err) {
				t.Fatalf("with %s files failing, the commit gave %v", suffix, err)
			}
			select {
			case err := <-reported:
				if !errors.Is(err, syscall.EIO) {
					t.Errorf("the failure is %v", err)
				}
			case <-time.After(time.Minute):
				t.Fatalf("the failure of a %s file was not reported", suffix)
			}
			_ = db.Close()
			expect(t, onDisk(t, disk.CrashClone(vfs.CrashCloneCfg{}), "/stores"), "s", version(1))
		}
	}
}

func TestALostBlobBesideASpareOneIsAReadError(t *testing.T) {
	dir := t.TempDir()
	create(t, onDisk(t, nil, dir), "s", version(1))
	blob := must.Get(filepath.Glob(filepath.Join(dir, "s", "*.blob")))[0]
	must.Do(t, os.Rename(blob, filepath.Join(dir, "s", "000999.blob")))
	// Pebble deletes a spare file in the background, so a slow disk still has it.
	kept := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, ".blob") {
			return syscall.EBUSY
		}
		return nil
	}))
	if got, err := read(onDisk(t, kept, dir), "s"); !isReadError(err) {
		t.Fatalf("read %.1q with the error %v, want a ReadError", got, err)
	}
}
