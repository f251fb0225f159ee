package store_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/test/must"
)

func scrubbedStore(t *testing.T) (dir string, db store.DB, scrubber *store.Scrubber) {
	dir, scrubber = t.TempDir(), &store.Scrubber{}
	options := store.Options{Scrubber: scrubber, Log: slog.New(slog.DiscardHandler)}
	db = opened(t, must.Get(store.OpenVolume(dir, options)), "s")
	t.Cleanup(func() { _ = db.Close() })
	must.Do(t, put(db, version(1)))
	return dir, db, scrubber
}

func TestAScrubFindsDamageThatTheCacheHides(t *testing.T) {
	for _, pattern := range []string{"*.sst", "*.blob"} {
		for name, harm := range map[string]func(*os.File) error{
			"flipped": func(f *os.File) error {
				_, err := f.WriteAt([]byte("decay"), 8)
				return err
			},
			"cut":     func(f *os.File) error { return f.Truncate(40) },
			"deleted": func(f *os.File) error { return os.Remove(f.Name()) },
		} {
			t.Run(pattern+" "+name, func(t *testing.T) {
				dir, db, scrubber := scrubbedStore(t)
				get := func() { db.Get([]byte("A")) }
				get()
				content(db)
				path := must.Get(filepath.Glob(filepath.Join(dir, "s", pattern)))[0]
				file := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
				defer file.Close()
				must.Do(t, harm(file))
				scrubber.Pass(t.Context(), func(int) {}, func(decay store.Decay) {
					err := readError(get)
					if err != nil || !strings.Contains(decay.Err.Error(), path) || !decay.Persists() {
						t.Errorf("the scrub found %v, and before the mark a read got %v", decay.Err, err)
					}
					decay.Mark()
				})
				if _, damaged := scrubber.Totals(); damaged != 1 || readError(get) == nil {
					t.Errorf("the scrub found %d damaged files, and a read got %v", damaged, readError(get))
				}
			})
		}
	}
}

func TestAScrubReadsEveryByteAndTakesNoCompactionForDamage(t *testing.T) {
	dir, db, scrubber := scrubbedStore(t)
	found := func(decay store.Decay) { t.Error(decay.Err) }
	var size, paced int
	for _, pattern := range []string{"*.sst", "*.blob"} {
		for _, path := range must.Get(filepath.Glob(filepath.Join(dir, "s", pattern))) {
			size += int(must.Get(os.Stat(path)).Size())
		}
	}
	if scrubber.Pass(t.Context(), func(bytes int) { paced += bytes }, found); paced < size {
		t.Errorf("it read %d of %d bytes", paced, size)
	}
	commits := 0
	for range 3 {
		scrubber.Pass(t.Context(), func(int) {
			if commits++; commits < 100 {
				must.Do(t, put(db, map[string]string{"A": fmt.Sprint(commits), "z": fmt.Sprint(commits)}))
			}
		}, found)
	}
}

// It takes the race detector to see this fail.
func TestAScrubListsFilesWhileCommitsReplaceThem(t *testing.T) {
	_, db, scrubber := scrubbedStore(t)
	committing, done := context.WithCancel(t.Context())
	onlyList, cancel := context.WithCancel(t.Context())
	cancel()
	found := func(decay store.Decay) { t.Error(decay.Err) }
	var scrubs sync.WaitGroup
	for _, ctx := range []context.Context{onlyList, committing} {
		scrubs.Go(func() {
			for committing.Err() == nil {
				scrubber.Pass(ctx, func(int) {}, found)
				runtime.Gosched()
			}
		})
	}
	defer scrubs.Wait()
	defer done()
	for commit := range 100 {
		must.Do(t, put(db, map[string]string{"A": fmt.Sprint(commit), "z": fmt.Sprint(commit)}))
	}
}
