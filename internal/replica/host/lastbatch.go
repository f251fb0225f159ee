package host

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/rootfence/rootfence/internal/replica/disk"
)

const lastBatchFile = "last-batch"

// lastBatch is a file outside the log with the number of the log's last durable batch, and that number's complement.
// A log that ends before it has lost its end, which would otherwise pass for a write that a crash has torn.
//
// It is synced only when it is closed. So after a loss of power it may be behind, but it is never ahead.
type lastBatch struct{ file *os.File }

// readLastBatch reports false for a file that is missing, as in a directory of release 0.4.0, or damaged.
func readLastBatch(root disk.Dir) (batch uint64, known bool, err error) {
	b, err := root.ReadFile(lastBatchFile)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return 0, false, nil
	}
	if err != nil || len(b) != 16 || binary.LittleEndian.Uint64(b) != ^binary.LittleEndian.Uint64(b[8:]) {
		return 0, false, err
	}
	return binary.LittleEndian.Uint64(b), true, nil
}

func forgetLastBatch(root disk.Dir) error {
	if err := root.Remove(lastBatchFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// openLastBatch replaces the file unless its number is known.
func openLastBatch(root disk.Dir, known bool) (last lastBatch, err error) {
	if !known {
		if err := forgetLastBatch(root); err != nil {
			return last, err
		}
	}
	last.file, err = os.OpenFile(filepath.Join(string(root), lastBatchFile), os.O_CREATE|os.O_WRONLY, 0o600)
	if err == nil && !known {
		err = last.set(0)
	}
	return last, err
}

func (l lastBatch) set(batch uint64) error {
	var b [16]byte
	binary.LittleEndian.PutUint64(b[:], batch)
	binary.LittleEndian.PutUint64(b[8:], ^batch)
	_, err := l.file.WriteAt(b[:], 0)
	return err
}

func (l lastBatch) close() error {
	if l.file == nil {
		return nil
	}
	return errors.Join(l.file.Sync(), l.file.Close())
}
