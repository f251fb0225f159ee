package store_test

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/test/must"
)

func onDisk(t *testing.T, fs vfs.FS, dir string) store.Volume {
	t.Helper()
	v, err := store.OpenVolume(dir, store.Options{FS: fs, Log: slog.New(slog.DiscardHandler)})
	must.Do(t, err)
	return v
}

func opened(t *testing.T, v store.Volume, name string) store.DB {
	t.Helper()
	db, err := v.Open(name)
	must.Do(t, err)
	return db
}

func put(db store.DB, pairs map[string]string) error {
	return db.Commit(func(w store.Writer) {
		for key, value := range pairs {
			w.Set([]byte(key), []byte(value))
		}
	})
}

func create(t *testing.T, v store.Volume, name string, pairs map[string]string) {
	t.Helper()
	db := opened(t, v, name)
	must.Do(t, errors.Join(put(db, pairs), db.Close()))
}

func content(r store.Reader) map[string]string {
	pairs := map[string]string{}
	r.Scan(nil, nil, func(key, value []byte) bool {
		pairs[string(key)] = string(value)
		return true
	})
	return pairs
}

// read returns a store's content, or the error or ReadError that it meets.
func read(v store.Volume, name string) (pairs map[string]string, err error) {
	db, err := v.Open(name)
	if err != nil {
		return nil, err
	}
	defer db.Close()
	err = readError(func() { pairs = content(db) })
	return pairs, err
}

func readError(f func()) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = p.(*store.ReadError)
		}
	}()
	f()
	return nil
}

func isReadError(err error) bool { return errors.As(err, new(*store.ReadError)) }

func expect(t *testing.T, v store.Volume, name string, want map[string]string) {
	t.Helper()
	if got, err := read(v, name); err != nil || !maps.Equal(got, want) {
		t.Fatalf("%s has %.20q (%v), want %.20q", name, got, err, want)
	}
}

func TestVolumesConform(t *testing.T) {
	volumes := map[string]func(*testing.T) store.Volume{
		"memory": func(*testing.T) store.Volume { return store.NewMemory() },
		"pebble": func(t *testing.T) store.Volume { return onDisk(t, nil, t.TempDir()+"/new/stores") },
	}
	for kind, volume := range volumes {
		t.Run(kind+"/names", func(t *testing.T) { testNames(t, volume(t)) })
		t.Run(kind+"/content", func(t *testing.T) { testContent(t, volume(t)) })
		t.Run(kind+"/abandoned commit", func(t *testing.T) { testAbandonedCommit(t, volume(t)) })
	}
}

func testNames(t *testing.T, v store.Volume) {
	one, two := map[string]string{"k": "1"}, map[string]string{"k": "2"}
	create(t, v, "b", one)
	create(t, v, "a", two)
	for _, name := range []string{"", ".", "..", ".a", "a/b"} {
		if _, err := v.Open(name); err == nil || isReadError(err) || v.Remove(name) == nil ||
			v.Rename("a", name) == nil {
			t.Errorf("the name %q was not refused", name)
		}
	}
	if v.Rename("a", "b") == nil || v.Rename("missing", "c") == nil {
		t.Error("renamed over a store, or renamed nothing")
	}
	must.Do(t, errors.Join(v.Rename("a", "c"), v.Remove("missing")))
	if names, err := v.List(); err != nil || !slices.Equal(names, []string{"b", "c"}) {
		t.Errorf("List = %q, %v", names, err)
	}
	expect(t, v, "b", one)
	expect(t, v, "c", two)
	must.Do(t, v.Remove("b"))
	expect(t, v, "b", nil)
}

func testContent(t *testing.T, v store.Volume) {
	random := rand.New(rand.NewPCG(1, 2))
	someKey := func() string {
		return string([]byte{0, store.Permanent, 'k', 0xff}[random.IntN(4):][:1]) + fmt.Sprint(random.IntN(40))
	}
	db, want := opened(t, v, "s"), map[string]string{}
	for round := range 30 {
		before, snapshot := maps.Clone(want), db.Snapshot()
		must.Do(t, db.Commit(func(w store.Writer) {
			for range round % 10 * 5 {
				key := someKey()
				if random.IntN(4) == 0 {
					w.Delete([]byte(key))
					delete(want, key)
					continue
				}
				want[key] = strings.Repeat(someKey(), []int{0, 1, 1000, 50_000}[random.IntN(4)])
				k, value := []byte(key), []byte(want[key])
				w.Set(k, value)
				clear(k)
				clear(value)
			}
			checkReader(t, db, before, someKey(), someKey())
		}))
		checkReader(t, snapshot, before, someKey(), someKey())
		must.Do(t, snapshot.Close())
		if round%11 == 0 {
			must.Do(t, db.Close())
			db = opened(t, v, "s")
		}
		checkReader(t, db, want, someKey(), someKey())
	}
	must.Do(t, db.Close())
}

func checkReader(t *testing.T, r store.Reader, want map[string]string, from, to string) {
	t.Helper()
	value, found := r.Get([]byte(from))
	if expected, exists := want[from]; found != exists || string(value) != expected {
		t.Fatalf("Get(%q) = %.20q, %v", from, value, found)
	}
	clear(value)
	if !maps.Equal(content(r), want) {
		t.Fatal("the content is wrong")
	}
	const limit = 25
	var got []string
	r.Scan([]byte(from), []byte(to), func(key, _ []byte) bool {
		got = append(got, string(key))
		return len(got) < limit
	})
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(want)), func(key string) bool { return key < from || key >= to })
	if !slices.Equal(got, keys[:min(limit, len(keys))]) {
		t.Fatalf("Scan(%q, %q) = %q, want the first %d of %q", from, to, got, limit, keys)
	}
}

func testAbandonedCommit(t *testing.T, v store.Volume) {
	db := opened(t, v, "s")
	err := readError(func() {
		_ = db.Commit(func(w store.Writer) {
			w.Set([]byte("k"), nil)
			panic(&store.ReadError{Err: errors.New("a read in the fill failed")})
		})
	})
	if !isReadError(err) {
		t.Errorf("the panic became %v", err)
	}
	must.Do(t, db.Close())
	expect(t, v, "s", nil)
}

func TestMemoryClonesAndCorrupts(t *testing.T) {
	v, first := store.NewMemory(), map[string]string{"k": "1"}
	create(t, v, "s", first)
	clone, db := v.Clone(), opened(t, v, "s")
	must.Do(t, put(db, map[string]string{"k": "2"}))
	v.Corrupt("s")
	expect(t, clone, "s", first)
	_, atOpen := v.Clone().Open("s")
	for _, err := range []error{atOpen, readError(func() { db.Get(nil) }), put(db, first)} {
		if !isReadError(err) {
			t.Errorf("got %v, want a ReadError", err)
		}
	}
	must.Do(t, v.Remove("s"))
	expect(t, v, "s", nil)
}
