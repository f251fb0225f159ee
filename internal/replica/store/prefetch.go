package store

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// prefetchBytes bounds what one store reads ahead, so that a start never reads a long history.
	prefetchBytes = 1 << 30
	prefetchStep  = 128 << 10
)

// startPrefetch reads a store's newest files into the page cache, up to limit bytes, and
// returns the function that ends that and waits for it.
//
// After a loss of power the page cache is empty, and a replica that replays its log
// fetches thousands of scattered blocks one at a time. Whole files come far sooner.
// Nothing depends on it, so errors are left to the reads that matter.
func startPrefetch(files vfs.FS, dir string, limit int64) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for _, name := range newestFirst(files, dir) {
			if limit <= 0 || ctx.Err() != nil {
				return
			}
			limit -= prefetch(ctx, files, files.PathJoin(dir, name), limit)
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// newestFirst lists the tables and then the blob files, since every lookup passes through the tables.
func newestFirst(files vfs.FS, dir string) (ordered []string) {
	names, _ := files.List(dir)
	// A name is a number that only rises, so a longer one is newer.
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(len(b)-len(a), strings.Compare(b, a)) })
	for _, suffix := range []string{tableSuffix, blobSuffix} {
		for _, name := range names {
			if strings.HasSuffix(name, suffix) {
				ordered = append(ordered, name)
			}
		}
	}
	return ordered
}

func prefetch(ctx context.Context, files vfs.FS, path string, limit int64) (read int64) {
	file, err := files.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	buffer := make([]byte, prefetchStep)
	for n := 0; err == nil && ctx.Err() == nil && read < limit; read += int64(n) {
		n, err = file.Read(buffer[:min(prefetchStep, limit-read)])
	}
	return read
}
