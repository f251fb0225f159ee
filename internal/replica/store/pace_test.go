package store

import (
	"bytes"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// recordingFile records how its content arrives.
type recordingFile struct {
	vfs.File
	content                   []byte
	largest, synced, unsynced int
	syncTakes                 time.Duration
	syncError                 error
}

func (f *recordingFile) Write(p []byte) (int, error) {
	f.content = append(f.content, p...)
	f.largest, f.unsynced = max(f.largest, len(p)), max(f.unsynced, len(f.content)-f.synced)
	return len(p), nil
}

func (f *recordingFile) SyncTo(int64) (bool, error) { return false, nil }

func (f *recordingFile) SyncData() error {
	time.Sleep(f.syncTakes)
	f.synced = len(f.content)
	return f.syncError
}

// The times are on synctest's clock.
func TestAFileIsWrittenInPiecesAtItsStoresPace(t *testing.T) {
	const size, second = minPace, time.Second
	for name, c := range map[string]struct {
		bytesInLastSecond, depth int
		syncTakes, least, most   time.Duration
	}{
		"a quiet store":       {least: second * 9 / 10, most: second},
		"a busy store":        {bytesInLastSecond: size, least: second / 10, most: second / paceFactor},
		"compactions lag":     {depth: maxPacedDepth + 1},
		"syncs that are slow": {syncTakes: second / 5, least: second, most: second * 7 / 4},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p, disk := newPace(), &recordingFile{syncTakes: c.syncTakes}
				p.noteCommit(time.Now().Add(second), c.bytesInLastSecond, c.depth)
				content, file, began := bytes.Repeat([]byte("12345678"), size/8), newPacedFile(disk, p), time.Now()
				_, err := file.Write(content)
				if err := errors.Join(err, file.SyncData()); err != nil || !bytes.Equal(disk.content, content) {
					t.Fatalf("the content differs (%v)", err)
				}
				if took := time.Since(began); took < c.least || took > c.most {
					t.Errorf("it took %v, want %v to %v", took, c.least, c.most)
				}
				if disk.largest > pieceBytes || c.syncTakes == 0 && disk.unsynced > syncBytes {
					t.Errorf("the largest write had %d bytes, and %d were unsynced", disk.largest, disk.unsynced)
				}
			})
		})
	}
}

func TestASyncThatFailsOnTheWayFailsTheFile(t *testing.T) {
	disk := &recordingFile{syncError: syscall.EIO}
	file := newPacedFile(disk, newPace())
	_, err := file.Write(make([]byte, 2*syncBytes))
	disk.syncError = nil
	if last := file.SyncData(); !errors.Is(err, syscall.EIO) || !errors.Is(last, syscall.EIO) {
		t.Errorf("the write returned %v, and the last sync %v", err, last)
	}
}
