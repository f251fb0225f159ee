package store

import (
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A file gives up shrinkStep bytes at a time. Where freed blocks are discarded at once, all that
// a compaction frees would hold up the log's syncs, and so every effect, for tens of milliseconds.
const (
	shrinkStep  = 2 << 20
	shrinkPause = 2 * time.Millisecond
)

// Remove frees a large file bit by bit, once its name is gone.
// Pebble calls it on a goroutine that nothing waits for but Close.
func (p pebbleFS) Remove(path string) error {
	if !holdsData(path) || vfs.Root(p.FS) != vfs.Default {
		return p.FS.Remove(path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return p.FS.Remove(path)
	}
	defer file.Close()
	if err := p.FS.Remove(path); err != nil {
		return err
	}
	// A file that still has a hard link belongs to someone's copy, and is left whole.
	// After a failure here, closing the file frees the rest.
	if info, err := file.Stat(); err == nil && info.Sys().(*syscall.Stat_t).Nlink == 0 {
		for size := info.Size() - shrinkStep; size > 0 && file.Truncate(size) == nil; size -= shrinkStep {
			time.Sleep(shrinkPause)
		}
	}
	return nil
}
