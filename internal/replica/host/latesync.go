package host

import (
	"cmp"
	"sync"
	"time"
)

// syncDelay keeps the cost to a few syncs a second. A sync for each batch would double the time of every commit.
const syncDelay = 200 * time.Millisecond

// lateSyncer syncs a file a little after each write, with one sync at a time. The zero value is ready.
type lateSyncer struct {
	mu sync.Mutex
	// unsynced counts the writes that no finished sync covers.
	unsynced int
	failure  error
}

// soon is called after a write. It returns the error of any earlier sync.
func (s *lateSyncer) soon(syncFile func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsynced++; s.unsynced == 1 {
		s.plan(syncFile)
	}
	return s.failure
}

func (s *lateSyncer) plan(syncFile func() error) {
	time.AfterFunc(syncDelay, func() {
		s.mu.Lock()
		covered := s.unsynced
		s.mu.Unlock()
		err := syncFile()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.unsynced, s.failure = s.unsynced-covered, cmp.Or(s.failure, err)
		if s.unsynced > 0 {
			s.plan(syncFile)
		}
	})
}
