// Package spool holds the large bodies that pass through the proxy and the gateway, in bounded memory.
package spool

import (
	"bytes"
	"errors"
	"io"
	"os"
	"sync"

	"github.com/rootfence/rootfence/ident"
)

const (
	// Max is the longest body of a request or an answer, in bytes.
	Max = 1 << 30
	// Small is what any body may hold in memory without asking for room.
	Small = 64 << 10
	// maxInMemory is what one body may hold in memory while there is room.
	maxInMemory = 8 << 20
	// diskStep is how much disk a body asks for at a time.
	diskStep = 1 << 20
)

// The errors of Write. It has then written nothing.
var (
	ErrTooLarge = errors.New("its body is longer than 1 GiB")
	ErrNoRoom   = errors.New("there is no room for its body now, for this root or in all")
	// ErrNoDirectory is the ErrNoRoom that lasts until an operator acts.
	ErrNoDirectory error = lastingLack{}
)

type lastingLack struct{}

func (lastingLack) Error() string {
	return "large bodies cannot be stored, since the temporary directory is missing or cannot be written; " +
		"the operator must set TMPDIR to one that can"
}

func (lastingLack) Unwrap() error { return ErrNoRoom }

// Body holds one body: its beginning in memory, and the rest in a file that has no name. It lets an agent and
// the upstream each go at their own speed, so that a slow agent never keeps a permit open.
//
// One goroutine writes, and others may read what has been written.
type Body struct {
	// Reserve is the free space that this process needs for more urgent things. Set it before writing.
	Reserve int64

	room *Room
	// memoryRoot and diskRoot are whose shares it takes from.
	memoryRoot, diskRoot ident.Slot
	// memoryTaken and diskTaken are what the room has given.
	memoryTaken, diskTaken int64

	mu   sync.Mutex
	head []byte
	file *os.File
	// size counts all that was written, and forgotten the part of that before head.
	size, forgotten int64
}

// Of returns a body that is already in memory, and takes no more.
func Of(content []byte) *Body { return &Body{head: content, size: int64(len(content))} }

func (s *Body) Write(p []byte) (int, error) {
	size := s.size + int64(len(p))
	if size > Max {
		return 0, ErrTooLarge
	}
	head, file := s.head, s.file
	if file == nil && s.takeMemory(size-s.forgotten) {
		head = append(head, p...)
	} else {
		var err error
		if file, err = s.writeFile(p, size-s.forgotten-int64(len(head))); err != nil {
			return 0, err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.head, s.file, s.size = head, file, size
	return len(p), nil
}

func (s *Body) takeMemory(size int64) bool {
	more := size - Small - s.memoryTaken
	if more <= 0 {
		return true
	}
	if size > maxInMemory || !s.room.Memory.Take(s.memoryRoot, more) {
		return false
	}
	s.memoryTaken += more
	return true
}

// writeFile appends to the file, which it makes if there is none, so that it has fileSize bytes.
func (s *Body) writeFile(p []byte, fileSize int64) (file *os.File, err error) {
	for s.diskTaken < fileSize {
		if s.room.FreeDisk() < minFreeDisk+s.Reserve {
			return nil, s.room.refuse("the disk is nearly full, and takes no large body; free some, or set TMPDIR", nil)
		}
		if !s.room.Disk.Take(s.diskRoot, diskStep) {
			return nil, ErrNoRoom
		}
		s.diskTaken += diskStep
	}
	file = s.file
	if file == nil {
		if !s.room.takeFile(s.diskRoot) {
			return nil, ErrNoRoom
		}
		file, err = namelessFile()
	}
	if err == nil {
		_, err = file.Write(p)
	}
	if err != nil {
		if file != s.file {
			file.Close()
			s.room.giveBackFile(s.diskRoot)
		}
		return nil, s.room.refuse("could not store a large body", err)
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

// From returns a reader of what has been written, from the offset on, and its length.
func (s *Body) From(offset int64) (io.Reader, int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	headSize, size := int64(len(s.head)), s.size-s.forgotten
	if offset -= s.forgotten; offset < 0 {
		return forgottenPart{}, size - offset
	}
	head := bytes.NewReader(s.head[min(offset, headSize):])
	if s.file == nil {
		return head, size - offset
	}
	start := max(offset, headSize)
	return io.MultiReader(head, io.NewSectionReader(s.file, start-headSize, size-start)), size - offset
}

// forgottenPart fails, so that nobody takes the rest of a body for the whole.
type forgottenPart struct{}

func (forgottenPart) Read([]byte) (int, error) { return 0, os.ErrClosed }

// ChargeTo moves the body's file to another root's share, and reports whether that had room. The body takes no more.
// Its memory stays where it is counted, since a root with no memory left loses only speed.
func (s *Body) ChargeTo(root ident.Slot) bool {
	if !s.room.Disk.Take(root, s.diskTaken) {
		return false
	}
	if s.file != nil {
		if !s.room.fileShares.Take(root, 1) {
			s.room.Disk.GiveBack(root, s.diskTaken)
			return false
		}
		s.room.fileShares.GiveBack(s.diskRoot, 1)
	}
	s.room.Disk.GiveBack(s.diskRoot, s.diskTaken)
	s.diskRoot = root
	return true
}

// Size returns how many bytes have been written.
func (s *Body) Size() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.size
}

// Head returns the beginning that is in memory. It has all of a body of at most Small bytes.
func (s *Body) Head() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.head
}

// Reader returns a reader of all that has been written.
func (s *Body) Reader() io.Reader {
	r, _ := s.From(0)
	return r
}

// AppendTo appends all that has been written.
func (s *Body) AppendTo(to []byte) ([]byte, error) {
	if head := s.Head(); int64(len(head)) == s.Size() {
		return append(to, head...), nil
	}
	all := bytes.NewBuffer(to)
	_, err := all.ReadFrom(s.Reader())
	return all.Bytes(), err
}

// IsWhole reports whether all that was written can still be read.
func (s *Body) IsWhole() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.forgotten == 0
}

// Forget drops what has been written, and gives its room back. More may be written, and offsets go on from there.
// Call it once the body is done with. It may be called again.
func (s *Body) Forget() {
	if s.file != nil {
		s.file.Close()
		s.room.giveBackFile(s.diskRoot)
	}
	if s.room != nil {
		s.room.Memory.GiveBack(s.memoryRoot, s.memoryTaken)
		s.room.Disk.GiveBack(s.diskRoot, s.diskTaken)
	}
	s.memoryTaken, s.diskTaken = 0, 0
	s.mu.Lock()
	defer s.mu.Unlock()
	s.head, s.file, s.forgotten = nil, nil, s.size
}
