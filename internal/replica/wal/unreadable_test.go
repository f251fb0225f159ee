package wal

import (
	"bytes"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/internal/replica/disk"
)

// badSector cannot read the file that holds a payload.
type badSector struct {
	*disk.Memory
	under string
}

func (d badSector) ReadFile(name string) ([]byte, error) {
	content, err := d.Memory.ReadFile(name)
	if bytes.Contains(content, []byte(d.under)) {
		return nil, &os.PathError{Op: "read", Path: name, Err: syscall.EIO}
	}
	return content, err
}

func (d badSector) Rename(from, to string) error {
	if _, err := d.ReadFile(from); err != nil {
		return err
	}
	return d.Memory.Rename(from, to)
}

func threeSegments(t *testing.T) *disk.Memory {
	fs := disk.NewMemory()
	for _, payload := range []string{"first", "second", "third"} {
		log, _ := open(t, fs)
		write(t, log, payload)
	}
	return fs
}

func TestAnUnreadableSegmentIsAGapAndIsNotUsedAgain(t *testing.T) {
	fs := badSector{threeSegments(t), "second"}
	log, read := open(t, fs)
	if log.EndIsDoubtful() || log.LastBatch() != 3 {
		t.Errorf("the log ends at %d, in doubt: %t", log.LastBatch(), log.EndIsDoubtful())
	}
	if want := []string{"first", "!", "third"}; !slices.Equal(read, want) {
		t.Errorf("read %q, and not %q", read, want)
	}
	churn(t, log)
	if _, read := open(t, fs.Memory); slices.Contains(read, "second") {
		t.Error("the unreadable file has stayed")
	}
}

func TestAnUnreadableEndIsNoTornWrite(t *testing.T) {
	if log, _ := open(t, badSector{threeSegments(t), "third"}); !log.EndIsDoubtful() || log.LastBatch() != 2 {
		t.Errorf("the log ends at %d, in doubt: %t", log.LastBatch(), log.EndIsDoubtful())
	}
}
