package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// watchedFS reports each read.
type watchedFS struct {
	vfs.FS
	reads chan string
}

type watchedFile struct {
	vfs.File
	path  string
	reads chan string
}

func (h watchedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := h.FS.Open(path, options...)
	return watchedFile{file, path, h.reads}, err
}

func (f watchedFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	if n > 0 {
		f.reads <- fmt.Sprint(f.path, " ", n)
	}
	return n, err
}

func TestPrefetchTakesTheNewestFilesUpToItsLimit(t *testing.T) {
	files := watchedFS{vfs.NewMem(), make(chan string, 100)}
	for name, size := range map[string]int{
		"999999.sst": 10, "1000000.sst": prefetchStep + 5, "1000001.blob": 100,
		"000007.blob": 100, "MANIFEST-000001": 100,
	} {
		file, err := files.Create(name, vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = file.Write(make([]byte, size))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	want := []string{"/1000000.sst 131072", "/1000000.sst 5", "/999999.sst 10", "/1000001.blob 30"}
	stop := startPrefetch(files, "/", prefetchStep+45)
	var got []string
	for range want {
		got = append(got, <-files.reads)
	}
	stop()
	if !slices.Equal(got, want) || len(files.reads) > 0 {
		t.Errorf("got %q and %d more, want %q", got, len(files.reads), want)
	}
}
