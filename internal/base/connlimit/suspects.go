package connlimit

import (
	"maps"
	"time"
)

// suspectFor outlasts the time that a pool takes to stick again.
const suspectFor = 4 * time.Second

// manyRoots that hang up together are taken for a pool that calls under any root.
const manyRoots = 4

// suspects says whose calls may be in a stuck pool, so that an agent which keeps hanging up gets no other root refused.
// Its times are on the pool's clock. The zero value is ready.
type suspects struct {
	// addresses and roots have the time until which each is one. Until anyRootUntil, every root is.
	addresses, roots map[string]int64
	anyRootUntil     int64
	// counted has the roots that have hung up since beginCount.
	counted map[string]bool
}

// beginCount also forgets those that are suspects no more.
func (s *suspects) beginCount(now int64) {
	isOver := func(_ string, until int64) bool { return now >= until }
	maps.DeleteFunc(s.addresses, isOver)
	maps.DeleteFunc(s.roots, isOver)
	clear(s.counted)
}

// add takes a hang-up. The caller is the zero value for a stranger.
func (s *suspects) add(address string, caller Caller, now int64) {
	if s.addresses == nil {
		s.addresses, s.roots, s.counted = map[string]int64{}, map[string]int64{}, map[string]bool{}
	}
	until := now + int64(suspectFor)
	if s.addresses[address] = until; caller.Name != "" && !caller.IsKey {
		s.roots[caller.Name], s.counted[caller.Name] = until, true
	}
	if caller.IsKey || len(s.counted) >= manyRoots {
		s.anyRootUntil = until
	}
}

// has takes "" for a call that names no root.
func (s *suspects) has(address, root string, now int64) bool {
	return now < s.addresses[address] && (root == "" || now < s.anyRootUntil || now < s.roots[root])
}
