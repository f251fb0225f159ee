package sinkapi

import (
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Each pause is short next to the time that the work in a full queue takes, so that no capacity is lost.
const (
	rootPause      = schedule.MaxWait / 10
	partitionPause = schedule.MaxWait / 25
)

// excess has what a service's partitions have just had no room for. New effects of that kind are refused
// before their tokens are checked, since they would otherwise cost nearly as much to refuse as to serve.
type excess struct {
	roots      pauses[ident.Root]
	partitions pauses[*topology.Group]
}

// note takes a partition's answer to an effect.
func (e *excess) note(status sink.Status, root ident.Root, partition *topology.Group) {
	switch status {
	case sink.RootFull:
		if !e.roots.has(root) { // It points into a request.
			e.roots.begin(ident.Root(strings.Clone(string(root))), rootPause)
		}
	case sink.PartitionFull:
		e.partitions.begin(partition, partitionPause)
	}
}

// refusal takes a birth root that no MAC need have proved: a forged one only refuses its own call.
func (e *excess) refusal(root ident.Root, partition func() *topology.Group) error {
	switch {
	case e.roots.has(root):
		return (&sink.Result{Status: sink.RootFull}).Err()
	case e.partitions.current.Load() != nil && e.partitions.has(partition()):
		return (&sink.Result{Status: sink.PartitionFull}).Err()
	}
	return nil
}

// pauses is a set whose members leave after a time. While it is empty, asking costs one load.
type pauses[K comparable] struct {
	// current has when each pause ends. A map that is stored there never changes.
	current atomic.Pointer[map[K]time.Time]
	mu      sync.Mutex
}

func (p *pauses[K]) has(key K) bool {
	ends := p.current.Load()
	if ends == nil {
		return false
	}
	end, paused := (*ends)[key]
	if !paused || time.Now().Before(end) {
		return paused
	}
	p.change(func(map[K]time.Time) {})
	return false
}

// begin does not lengthen a pause, since the answers of one moment keep coming for a while.
func (p *pauses[K]) begin(key K, length time.Duration) {
	if !p.has(key) {
		p.change(func(ends map[K]time.Time) { ends[key] = time.Now().Add(length) })
	}
}

// change also drops the pauses that have ended.
func (p *pauses[K]) change(edit func(map[K]time.Time)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	next, now := map[K]time.Time{}, time.Now()
	if ends := p.current.Load(); ends != nil {
		maps.Copy(next, *ends)
		maps.DeleteFunc(next, func(_ K, end time.Time) bool { return !now.Before(end) })
	}
	if edit(next); len(next) == 0 {
		p.current.Store(nil)
	} else {
		p.current.Store(&next)
	}
}
