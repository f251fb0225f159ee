package sinkapi

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/schedule"
)

// excessPause is short next to the time that a full backlog takes, so that the root keeps its share.
const excessPause = schedule.MaxWait / 10

// excess has the roots whose backlog a partition has just found full. Their new effects are refused
// before their tokens are checked, since a flood would otherwise cost nearly as much to refuse as to serve.
type excess struct {
	// until is nil while there are none. Its map never changes.
	until atomic.Pointer[map[ident.Root]time.Time]
	mu    sync.Mutex
}

// refuses takes a birth root that no MAC need have proved: a forged one only refuses its own call.
func (e *excess) refuses(root ident.Root) bool {
	until := e.until.Load()
	if until == nil {
		return false
	}
	end, noted := (*until)[root]
	return noted && time.Now().Before(end)
}

// note takes the partition's word about a root.
func (e *excess) note(root ident.Root) {
	if e.refuses(root) {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	now := time.Now()
	next := map[ident.Root]time.Time{}
	if until := e.until.Load(); until != nil {
		maps.Copy(next, *until)
		maps.DeleteFunc(next, func(_ ident.Root, end time.Time) bool { return !now.Before(end) })
	}
	next[root] = now.Add(excessPause)
	e.until.Store(&next)
}
