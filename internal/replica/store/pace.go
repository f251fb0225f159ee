package store

import (
	"bufio"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// pieceBytes reach the disk at a time, which is the most that a sync of the log should queue behind.
	pieceBytes = 256 << 10
	// A file is written at paceFactor times the rate at which its store gets data, and at minPace
	// bytes a second or more.
	paceFactor = 8
	minPace    = 32 << 20
	// A store whose newest tables lie deeper than maxPacedDepth is behind with its compactions, and is not paced.
	maxPacedDepth = 16
	// A file is synced after each syncBytes, unless syncs would then take over one part in syncShare of its time.
	syncBytes = 1 << 20
	syncShare = 4
)

// pace is the rate at which one store's files are written. Checkpoints and compactions share the disk
// with the log, and at full speed they would hold up its syncs, and so every effect and revoke.
type pace struct {
	bytesPerSecond atomic.Int64
	// lifted is set when someone waits for the store to close.
	lifted     atomic.Bool
	lastCommit time.Time
}

func newPace() *pace { return &pace{lastCommit: time.Now()} }

// noteCommit follows the store's load. Commits that come back to back, as a snapshot's do, soon lift any limit.
func (p *pace) noteCommit(now time.Time, bytes, depth int) {
	interval := max(now.Sub(p.lastCommit), time.Millisecond)
	rate := int64(paceFactor * float64(bytes) / interval.Seconds())
	if depth > maxPacedDepth {
		rate = math.MaxInt64
	}
	p.bytesPerSecond.Store(rate)
	p.lastCommit = now
}

func (p *pace) timeFor(bytes int) time.Duration {
	if p.lifted.Load() {
		return 0
	}
	return time.Duration(bytes) * time.Second / time.Duration(max(p.bytesPerSecond.Load(), minPace))
}

// pacedWriter hands a file to the disk piece by piece.
type pacedWriter struct {
	file vfs.File
	pace *pace

	written, synced     int64
	nextWrite, nextSync time.Time
}

func (w *pacedWriter) Write(piece []byte) (int, error) {
	time.Sleep(time.Until(w.nextWrite))
	began := time.Now()
	w.nextWrite = began.Add(w.pace.timeFor(len(piece)))
	n, err := w.file.Write(piece)
	w.written += int64(n)
	switch {
	case err != nil || n < pieceBytes: // A short piece is the last, and a sync follows it.
	case w.written-w.synced >= syncBytes && !began.Before(w.nextSync):
		err = w.file.SyncData()
		w.synced, w.nextSync = w.written, began.Add(syncShare*time.Since(began))
	default:
		_, err = w.file.SyncTo(w.written) // This only starts the write.
	}
	return n, err
}

// pacedFile is a file that is only appended to, synced and closed.
type pacedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func newPacedFile(file vfs.File, p *pace) *pacedFile {
	return &pacedFile{File: file, buffer: bufio.NewWriterSize(&pacedWriter{file: file, pace: p}, pieceBytes)}
}

// Write cuts a large block up, since the buffer would pass it on whole.
func (f *pacedFile) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, pieceBytes) {
		n, err := f.buffer.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (f *pacedFile) Sync() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) }

func (f *pacedFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f *pacedFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }

// SyncTo is Pebble's hint to start writing, which each piece has done already.
func (f *pacedFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }
