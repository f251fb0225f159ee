package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rootfence/rootfence/test/must"
)

// history is a series of commits that overwrite and delete, and the content that they should leave.
type history struct {
	// permanent is the size of the values that go to blob files, if there are any.
	permanent int
	commits   int
	content   map[string]string
}

func (h *history) next(w Writer) {
	h.commits++
	set := func(key, value string) {
		w.Set([]byte(key), []byte(value))
		h.content[key] = value
	}
	set("a", fmt.Sprint(h.commits))
	set(fmt.Sprint("k", h.commits), "kept")
	set(fmt.Sprint("m", h.commits), "soon deleted")
	set(fmt.Sprint("z", h.commits), "soon deleted by its range")
	if h.permanent > 0 {
		set(fmt.Sprint(string(Permanent), h.commits), strings.Repeat("p", h.permanent))
	}
	w.DeleteRange([]byte("d"), []byte("e"))
	maps.DeleteFunc(h.content, func(key, _ string) bool { return key[0] == 'd' })
	for i := range 5 {
		set(fmt.Sprint("d", h.commits+i), "in a range that has just been deleted")
	}
	single, ranged := fmt.Sprint("m", h.commits-1), fmt.Sprint("z", h.commits-1)
	w.Delete([]byte(single))
	w.DeleteRange([]byte(ranged), []byte(ranged+"\x00"))
	delete(h.content, single)
	delete(h.content, ranged)
}

func (h *history) check(t *testing.T, db Reader) {
	t.Helper()
	got := map[string]string{}
	db.Scan(nil, nil, func(key, value []byte) bool {
		if _, twice := got[string(key)]; twice {
			t.Errorf("a scan gives %q twice", key)
		}
		got[string(key)] = string(value)
		return true
	})
	if !maps.Equal(got, h.content) {
		t.Fatalf("after %d commits the store has %.12q, want %.12q", h.commits, got, h.content)
	}
}

// goOn opens the store, and uses it through a compaction of all its tables.
func (h history) goOn(t *testing.T, files vfs.FS) {
	t.Helper()
	h.content = maps.Clone(h.content)
	db := must.Get(quietVolume(files, nil).Open("s"))
	h.check(t, db)
	must.Do(t, db.Commit(h.next))
	must.Do(t, db.(*pebbleDB).db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	h.check(t, db)
	must.Do(t, db.Close())
}

func quietVolume(files vfs.FS, failed func(error)) Volume {
	return must.Get(OpenVolume("/stores", Options{FS: files, Log: slog.New(slog.DiscardHandler), Failed: failed}))
}

// failingSyncs fails as many syncs of a manifest as left says. What was written stays, as it does in the kernel.
func failingSyncs(files vfs.FS, left *atomic.Int64) vfs.FS {
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, manifestPrefix) && left.Add(-1) >= 0 {
			return syscall.EIO
		}
		return nil
	}))
}

func afterAKill(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

func TestAFailedSyncOfTheManifestIsReportedAndNotTriedAgain(t *testing.T) {
	var failures atomic.Int64
	disk, reported := vfs.NewCrashableMem(), make(chan error, 1)
	db := must.Get(quietVolume(failingSyncs(disk, &failures), func(err error) { reported <- err }).Open("s"))
	h := history{content: map[string]string{}}
	must.Do(t, db.Commit(h.next))
	failures.Store(1)
	if err := db.Commit(h.next); !errors.Is(err, syscall.EIO) {
		t.Errorf("the commit gave %v", err)
	}
	_ = db.Close() // It waits for a flush that is under way, unless that was left behind.
	if syncs := 1 - failures.Load(); syncs != 1 {
		t.Fatalf("the manifest was synced %d times", syncs)
	}
	if err := <-reported; !errors.Is(err, syscall.EIO) {
		t.Errorf("the failure is %v", err)
	}
	h.goOn(t, afterAKill(disk))
}

func TestFatalfIsReportedAndNeverReturns(t *testing.T) {
	h, reported, returned := newHealth(slog.New(slog.DiscardHandler)), make(chan error), make(chan struct{})
	h.report = func(err error) { reported <- err }
	go func() {
		h.Fatalf("no %s", "marker")
		close(returned)
	}()
	select {
	case err := <-reported:
		if err.Error() != "no marker" || h.writeError() == nil {
			t.Errorf("%v was reported, and a commit would give %v", err, h.writeError())
		}
	case <-returned:
		t.Fatal("it returned")
	}
	select {
	case <-returned:
		t.Error("it returned")
	case <-time.After(50 * time.Millisecond):
	}
}

// returningLogger is that of release 0.7.0.
type returningLogger struct{}

func (returningLogger) Infof(string, ...any)  {}
func (returningLogger) Errorf(string, ...any) {}
func (returningLogger) Fatalf(string, ...any) {}

type plainWriter struct{ *pebble.Batch }

func (w plainWriter) Set(key, value []byte)       { _ = w.Batch.Set(key, value, nil) }
func (w plainWriter) Delete(key []byte)           { _ = w.Batch.Delete(key, nil) }
func (w plainWriter) DeleteRange(from, to []byte) { _ = w.Batch.DeleteRange(from, to, nil) }

// spoil leaves a store as release 0.7.0 did when some syncs failed, in a flush or in a compaction.
func spoil(t *testing.T, h *history, inCompaction bool, syncs int64) *vfs.MemFS {
	var failures atomic.Int64
	disk, options := vfs.NewCrashableMem(), tunedOptions(newHealth(nil))
	quietVolume(disk, nil)
	options.FS, options.Logger = failingSyncs(disk, &failures), returningLogger{}
	db := must.Get(pebble.Open("/stores/s", options))
	commit := func() {
		batch := db.NewBatch()
		h.next(plainWriter{batch})
		must.Do(t, errors.Join(batch.Commit(pebble.NoSync), db.Flush()))
	}
	for range 3 {
		commit()
	}
	if failures.Store(syncs); inCompaction {
		for range syncs + 1 {
			_ = db.Compact(t.Context(), []byte{0}, []byte{0xff}, false)
		}
	} else {
		commit()
		commit() // A node that started again went on until its next compaction.
	}
	return afterAKill(disk)
}

func eachSpoiledStore(t *testing.T, test func(*testing.T, history, *vfs.MemFS)) {
	for _, inCompaction := range []bool{false, true} {
		for _, permanent := range []int{0, 3000} {
			for syncs := range int64(3) {
				name := fmt.Sprintf("compaction=%t,permanent=%d,failed=%d", inCompaction, permanent, syncs)
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					h := history{permanent: permanent, content: map[string]string{}}
					disk := spoil(t, &h, inCompaction, syncs)
					test(t, h, disk)
				})
			}
		}
	}
}

func TestAStoreThatAnEarlierReleaseSpoiledComesBackWhole(t *testing.T) {
	eachSpoiledStore(t, func(t *testing.T, h history, disk *vfs.MemFS) { h.goOn(t, disk) })
}

func TestPowerLossAtEveryWriteOfAMendingLosesNothing(t *testing.T) {
	eachSpoiledStore(t, func(t *testing.T, h history, disk *vfs.MemFS) {
		var mu sync.Mutex
		var images []*vfs.MemFS
		random := rand.New(rand.NewPCG(1, 1))
		watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				mu.Lock()
				defer mu.Unlock()
				crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}
				images = append(images, disk.CrashClone(crash))
			}
			return nil
		}))
		must.Do(t, quietVolume(watched, nil).(*diskVolume).mend("s"))
		for _, image := range images {
			h.goOn(t, image)
		}
	})
}

func TestALargeSpoiledStoreIsCopiedWhole(t *testing.T) {
	h := history{permanent: copyBytes / 2, content: map[string]string{}}
	disk := spoil(t, &h, false, 1)
	h.goOn(t, disk)
}

func TestASoundStoreIsNotMended(t *testing.T) {
	var logged bytes.Buffer
	h, files := history{permanent: 3000, content: map[string]string{}}, vfs.NewMem()
	v := must.Get(OpenVolume("/stores", Options{FS: files, Log: slog.New(slog.NewTextHandler(&logged, nil))}))
	for range 40 {
		db := must.Get(v.Open("s"))
		must.Do(t, errors.Join(db.Commit(h.next), db.Close()))
	}
	if logged.Len() > 0 {
		t.Error(logged.String())
	}
}
