package client

import (
	"crypto/rand"
	"sync"
	"time"
)

// renewals numbers a client's renewals, so that a shard can ignore one that a later renewal has overtaken.
type renewals struct {
	mu       sync.Mutex
	sender   string
	sequence uint64
}

// next follows the clock, so that a process that is restored from a snapshot does not use its numbers again.
func (r *renewals) next() (sender string, sequence uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sender == "" {
		r.sender = rand.Text()
	}
	r.sequence = max(r.sequence+1, uint64(max(time.Now().UnixMicro(), 0)))
	return r.sender, r.sequence
}
