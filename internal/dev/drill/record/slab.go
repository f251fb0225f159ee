package record

import (
	"sync"
	"sync/atomic"
)

const (
	chunkBits   = 16
	chunkLen    = 1 << chunkBits
	chunksAhead = 4
)

// Slab is a list that many goroutines append to, and whose items never move. If
// T has no pointers, the garbage collector never looks inside it.
type Slab[ID ~uint32, T any] struct {
	length atomic.Uint32
	grow   [2 * chunksAhead]sync.Mutex
	chunks [1 << (32 - chunkBits)]atomic.Pointer[[chunkLen]T]
}

// Add appends a zero item, for the caller to fill in before it shares the id.
func (s *Slab[ID, T]) Add() (ID, *T) {
	id := s.Reserve(1)
	return id, s.At(id)
}

// Reserve appends n zero items, and returns the id of the first.
func (s *Slab[ID, T]) Reserve(n int) ID {
	end := s.length.Add(uint32(n))
	first := end - uint32(n)
	if end < first {
		panic("record: more than 2^32 items in one list")
	}
	for chunk := first >> chunkBits; chunk <= end>>chunkBits; chunk++ {
		s.allocate(chunk)
	}
	// Whoever is first into a chunk has a later one made, so that no sender waits for megabytes to be cleared.
	if later := end>>chunkBits + chunksAhead; first>>chunkBits != end>>chunkBits && int(later) < len(s.chunks) {
		go s.allocate(later)
	}
	return ID(first)
}

func (s *Slab[ID, T]) allocate(chunk uint32) {
	if s.chunks[chunk].Load() != nil {
		return
	}
	s.grow[chunk%uint32(len(s.grow))].Lock()
	defer s.grow[chunk%uint32(len(s.grow))].Unlock()
	if s.chunks[chunk].Load() == nil {
		s.chunks[chunk].Store(new([chunkLen]T))
	}
}

// At returns an item that has been added.
func (s *Slab[ID, T]) At(id ID) *T { return &s.chunks[id>>chunkBits].Load()[id%chunkLen] }

// Len returns the number of items.
func (s *Slab[ID, T]) Len() ID { return ID(s.length.Load()) }

// InParallel calls visit for consecutive ranges that together cover the list,
// from at most workers goroutines, and returns when all calls have.
func (s *Slab[ID, T]) InParallel(workers int, visit func(from, to ID)) {
	var group sync.WaitGroup
	total := uint64(s.Len())
	for i := range uint64(workers) {
		from, to := total*i/uint64(workers), total*(i+1)/uint64(workers)
		if from < to {
			group.Go(func() { visit(ID(from), ID(to)) })
		}
	}
	group.Wait()
}

// ReserveTogether is Reserve for a few items that must be neighbours in memory.
func (s *Slab[ID, T]) ReserveTogether(n int) (ID, []T) {
	for {
		first := s.Reserve(n)
		if at := int(first % chunkLen); at+n <= chunkLen {
			return first, s.chunks[first>>chunkBits].Load()[at : at+n]
		}
	}
}
