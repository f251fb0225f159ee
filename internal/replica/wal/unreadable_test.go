package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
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
	errno syscall.Errno
}

func (d badSector) ReadFile(name string) ([]byte, error) {
	content, err := d.Memory.ReadFile(name)
	if bytes.Contains(content, []byte(d.under)) {
		return nil, &os.PathError{Op: "read", Path: name, Err: d.errno}
	}
	return content, err
}

// The log is used on, and trimmed as far as it can be without giving the segment up.
func TestAnUnreadableSegmentIsReportedAndLosesNothing(t *testing.T) {
	payloads, ignore := []string{"first", "second", "third"}, func(Batch) error { return nil }
	for i, payload := range payloads {
		fs, segments := disk.NewMemory(), []Segment{}
		for _, p := range payloads {
			log, _ := open(t, fs)
			segments = append(segments, write(t, log, p))
		}
		_, err := Open(badSector{fs, payload, syscall.EACCES}, segmentSize, rand.Uint64, ignore)
		if !errors.Is(err, syscall.EACCES) {
			t.Errorf("with the %s segment forbidden, Open says %v", payload, err)
		}
		log, err := Open(badSector{fs, payload, syscall.EIO}, segmentSize, rand.Uint64, ignore)
		if err != nil || !errors.Is(log.Unread(), syscall.EIO) || log.Reread()() {
			t.Fatalf("with the %s segment unreadable, Open says %v", payload, err)
		}
		useAndExpect := func(want []string) {
			for range 200 {
				write(t, log, "later")
				doChores(t, log)
			}
			_, read := open(t, fs.Clone())
			read = slices.DeleteFunc(read, func(p string) bool { return !slices.Contains(payloads, p) })
			if !slices.Equal(read, want) {
				t.Errorf("once the error in the %s segment has passed, the log has %q, not %q", payload, read, want)
			}
		}
		useAndExpect(payloads)
		log.Trim(segments[i])
		useAndExpect(payloads[i:])
		log.Trim(segments[i] + 1)
		useAndExpect(payloads[i+1:])
	}
}
