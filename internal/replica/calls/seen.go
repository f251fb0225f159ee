package calls

import (
	"maps"
	"slices"
	"sync"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// seenWindow is how far a request may be overtaken by later ones from the same node.
	seenWindow = 1 << 15
	// seenRuns is how many runs of each node are remembered.
	seenRuns = 16
)

// seenRequests drops the copies that the network makes of a request. Otherwise one
// copy could be refused, and the caller be told that nothing happened, while another was taken.
type seenRequests struct {
	mu      sync.Mutex
	senders map[topology.NodeID][]*window
}

type window struct {
	run, newest uint64
	bits        [seenWindow / 64]uint64
}

// callers returns the nodes that have sent a request, in order.
func (s *seenRequests) callers() []topology.NodeID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.senders))
}

func (s *seenRequests) first(from topology.NodeID, run, sequence uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	windows := s.senders[from]
	at := slices.IndexFunc(windows, func(w *window) bool { return w.run == run })
	if at >= 0 {
		return windows[at].mark(sequence)
	}
	if s.senders == nil {
		s.senders = map[topology.NodeID][]*window{}
	}
	s.senders[from] = append([]*window{{run: run}}, windows[:min(len(windows), seenRuns-1)]...)
	return s.senders[from][0].mark(sequence)
}

func (w *window) mark(sequence uint64) (first bool) {
	if sequence > w.newest {
		for i := range min(sequence-w.newest, seenWindow) {
			word, bit := w.place(sequence - i)
			*word &^= bit
		}
		w.newest = sequence
	}
	word, bit := w.place(sequence)
	if w.newest-sequence >= seenWindow || *word&bit != 0 {
		return false
	}
	*word |= bit
	return true
}

func (w *window) place(sequence uint64) (word *uint64, bit uint64) {
	return &w.bits[sequence%seenWindow/64], 1 << (sequence % 64)
}
