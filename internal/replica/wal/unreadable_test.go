package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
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

// Taking the segment for a gap would lose what only this member has, if the error was a passing one.
func TestAnUnreadableSegmentFailsTheStartAndLosesNothing(t *testing.T) {
	fs, payloads := disk.NewMemory(), []string{"first", "second", "third"}
	for _, payload := range payloads {
		log, _ := open(t, fs)
		write(t, log, payload)
	}
	for _, payload := range payloads {
		_, err := Open(badSector{fs, payload}, 1<<20, rand.Uint64, func(Batch) error { return nil })
		if !errors.Is(err, syscall.EIO) || !strings.Contains(err.Error(), "empty data directory") {
			t.Errorf("with the %s segment unreadable, Open says %v", payload, err)
		}
	}
	if _, read := open(t, fs); !slices.Equal(read, payloads) {
		t.Errorf("once the error has passed, the log has %q", read)
	}
}
