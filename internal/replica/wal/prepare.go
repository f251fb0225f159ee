package wal

import (
	"errors"
	"slices"

	"github.com/rootfence/rootfence/internal/replica/disk"
)

// A sync that must also write the file system's metadata takes several times as long as one that only
// writes over a file's blocks. So the next segment is created, named and filled beside the appends.

// nextSegment is a segment that no batch has been written to yet.
type nextSegment struct {
	segmentFile
	// recycles names the old segment whose file it takes over, or is empty.
	recycles string
	file     disk.File
	size     int64
}

// Chore returns work on the log's files that no Append has to wait for, or nil if none is due. It may run
// beside any method but Close. Call ChoreDone when it has succeeded; until then there is no other.
func (l *Log) Chore() func() error {
	if l.busy {
		return nil
	}
	chore := l.prepareChore()
	if chore == nil {
		chore = l.removeChore()
	}
	l.busy = chore != nil
	return chore
}

// ChoreDone reports that the last chore has succeeded.
func (l *Log) ChoreDone() { l.busy = false }

// Busy reports that a chore is under way.
func (l *Log) Busy() bool { return l.busy }

// prepareChore begins when the segment is half full, and fills the next one three times as fast as the log grows.
func (l *Log) prepareChore() func() error {
	wanted := min(3*(l.offset-l.segmentSize/2), l.segmentSize)
	if l.file == nil || wanted <= 0 || l.next != nil && l.next.size >= wanted {
		return nil
	}
	next := l.planNext()
	return func() error {
		if err := next.open(l.fs); err != nil || next.size >= wanted {
			return err
		}
		if l.zeros == nil {
			l.zeros = pad(make([]byte, 2*l.segmentSize/growthSteps), l.fs.BlockSize())
		}
		zeros := l.zeros[:min(int64(len(l.zeros)), l.segmentSize-next.size)]
		zeros = pad(zeros, l.fs.BlockSize())
		if err := next.file.Write(zeros, next.size); err != nil {
			return err
		}
		next.size += int64(len(zeros))
		return next.file.Sync()
	}
}

// removeChore keeps no segment with a bad sector as a spare.
func (l *Log) removeChore() func() error {
	at := slices.IndexFunc(l.segments, l.isUnread)
	if at < 0 || l.segments[at].number >= l.needed {
		if at = 0; len(l.segments) <= spareSegments || l.segments[spareSegments].number >= l.needed {
			return nil
		}
	}
	name := l.segments[at].name()
	l.segments = slices.Delete(l.segments, at, at+1)
	return func() error { return l.fs.Remove(name) }
}

func (l *Log) isUnread(s segmentFile) bool { return slices.Contains(l.unread, s) }

// planNext chooses the next segment's name and file, once. It does no I/O.
func (l *Log) planNext() *nextSegment {
	if l.next != nil {
		return l.next
	}
	l.next = &nextSegment{segmentFile: segmentFile{1, l.random()}}
	if len(l.segments) > 0 {
		l.next.number += l.segments[len(l.segments)-1].number
		if oldest := l.segments[0]; oldest.number < l.needed && !l.isUnread(oldest) {
			l.next.recycles, l.segments = oldest.name(), l.segments[1:]
		}
	}
	return l.next
}

func (n *nextSegment) open(fs disk.FS) error {
	if n.file != nil {
		return nil
	}
	if n.recycles != "" {
		if err := fs.Rename(n.recycles, n.name()); err != nil {
			return err
		}
	}
	file, size, err := fs.Open(n.name())
	if err == nil {
		// A crash may have left a recycled file with a part of a block.
		n.file, n.size = file, size-size%int64(fs.BlockSize())
	}
	return err
}

// beginSegment does whatever the chores have not.
func (l *Log) beginSegment() error {
	next := l.planNext()
	if err := errors.Join(closeFile(l.file), next.open(l.fs)); err != nil {
		l.file = nil
		return err
	}
	l.segments, l.next = append(l.segments, next.segmentFile), nil
	l.file, l.size, l.offset, l.buffer = next.file, next.size, 0, nil
	return nil
}

func closeFile(file disk.File) error {
	if file == nil {
		return nil
	}
	return file.Close()
}
