package httpguard

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"os"
	"sync"

	"github.com/rootfence/rootfence/ident"
)

const (
	// MaxBody is the longest body of a request or an answer, in bytes.
	MaxBody = 1 << 30
	// smallBody is what any body may hold in memory without asking for room.
	smallBody = 64 << 10
	// maxInMemory is what one body may hold in memory while there is room.
	maxInMemory = 8 << 20
	// diskStep is how much disk a body asks for at a time.
	diskStep = 1 << 20
)

var (
	errBodyTooLarge = errors.New("its body is longer than 1 GiB")
	errNoRoom       = errors.New("the proxy has no room for its body now, for this root or in all")
)

// spool holds one body: its beginning in memory, and the rest in a file that has no name. It lets an agent and
// the upstream each go at their own speed, so that a slow agent never keeps a permit open.
//
// One goroutine writes, and others may read what has been written.
type spool struct {
	room *room
	root ident.Slot
	log  *slog.Logger
	// memoryTaken and diskTaken are what the room has given.
	memoryTaken, diskTaken int64

	mu   sync.Mutex
	head []byte
	file *os.File
	size int64
}

func (s *spool) Write(p []byte) (int, error) {
	size := s.size + int64(len(p))
	if size > MaxBody {
		return 0, errBodyTooLarge
	}
	head, file := s.head, s.file
	if file == nil && s.takeMemory(size) {
		head = append(head, p...)
	} else {
		var err error
		if file, err = s.writeFile(p, size-int64(len(head))); err != nil {
			return 0, err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.head, s.file, s.size = head, file, size
	return len(p), nil
}

func (s *spool) takeMemory(size int64) bool {
	more := size - smallBody - s.memoryTaken
	if more <= 0 {
		return true
	}
	if size > maxInMemory || !s.room.memory.take(s.root, more) {
		return false
	}
	s.memoryTaken += more
	return true
}

// writeFile appends to the file, which it makes if there is none, so that it has fileSize bytes.
func (s *spool) writeFile(p []byte, fileSize int64) (file *os.File, err error) {
	for s.diskTaken < fileSize {
		if s.room.freeDisk() < minFreeDisk {
			s.log.Warn("refusing a large body, since under 1 GiB is free; free some, or set TMPDIR",
				"dir", os.TempDir())
			return nil, errNoRoom
		}
		if !s.room.disk.take(s.root, diskStep) {
			return nil, errNoRoom
		}
		s.diskTaken += diskStep
	}
	file = s.file
	if file == nil {
		file, err = namelessFile()
	}
	if err == nil {
		_, err = file.Write(p)
	}
	if err != nil {
		s.log.Warn("could not store a large body; set TMPDIR to a directory that can be written", "err", err)
		if file != s.file {
			file.Close()
		}
		return nil, errNoRoom
	}
	return file, nil
}

// namelessFile returns a file that is gone once it is closed, or once the process is killed.
func namelessFile() (*os.File, error) {
	file, err := os.CreateTemp("", "rootfence-body-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

// from returns a reader of what has been written, from the offset on, and its length.
func (s *spool) from(offset int64) (io.Reader, int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	headSize := int64(len(s.head))
	head := bytes.NewReader(s.head[min(offset, headSize):])
	if s.file == nil {
		return head, s.size - offset
	}
	start := max(offset, headSize)
	return io.MultiReader(head, io.NewSectionReader(s.file, start-headSize, s.size-start)), s.size - offset
}

func (s *spool) reader() io.Reader {
	r, _ := s.from(0)
	return r
}

// close gives the room back. It may be called again.
func (s *spool) close() {
	if s.file != nil {
		s.file.Close()
	}
	s.room.memory.giveBack(s.root, s.memoryTaken)
	s.room.disk.giveBack(s.root, s.diskTaken)
	s.memoryTaken, s.diskTaken = 0, 0
	s.mu.Lock()
	defer s.mu.Unlock()
	s.head, s.file, s.size = nil, nil, 0
}
