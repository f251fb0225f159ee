package authority

import (
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Since version 3 a final root is filed under each of its labels and issuers, so that a list by one of
// those reads only the roots that have it. A key is a term's hash and then the root. The index only names
// candidates: a list checks each one's record.

const (
	termBytes = 8
	// progressKey is no term's.
	progressKey = "progress"
	// Roots that became final before version 3 are filed a few at a time, from a while after an election.
	rootsPerFiling = 128
	filingPause    = 10 * time.Millisecond
	filingAfter    = 5 * time.Second
)

type historyIndex struct {
	terms  *store.Table[[]byte]
	filing *store.Table[*pb.Filing]
}

func openHistoryIndex(state store.Reader) historyIndex {
	return historyIndex{store.NewBytesTable(state, 'l', 0), store.NewTable[pb.Filing](state, 'k', 1)}
}

// termsOf returns the hashes of the labels, and of the issuers that are not empty.
func termsOf(labels map[string]string, issuers ...string) (terms []string) {
	add := func(name, value string) {
		hash := sha256.Sum256(append(codec.AppendBytes(make([]byte, 0, 128), name), value...))
		terms = append(terms, string(hash[:termBytes]))
	}
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		add(name, labels[name])
	}
	for _, issuer := range issuers {
		if issuer != "" {
			add("", issuer) // No label has an empty name.
		}
	}
	return terms
}

// canonicalLabels are what a root is filed under since version 4. Before, it was filed under them as they are spelled.
func canonicalLabels(labels map[string]string) map[string]string {
	canonical := make(map[string]string, len(labels))
	for name, value := range labels {
		canonical[name] = selector.Canonical(value)
	}
	return canonical
}

// file indexes a final root.
func (m *machine) file(root ident.Root, record *pb.RootRecord) {
	if m.version < topology.ThirdVersion {
		return
	}
	labels := record.Labels
	if m.version >= topology.FourthVersion {
		labels = canonicalLabels(labels)
	}
	for _, term := range termsOf(labels, append([]string{record.Issuer}, record.OtherIssuers...)...) {
		m.history.terms.Put(term+string(root), member)
	}
}

// fileOlderRoots looks at the next few roots for those that became final before version 3.
func (m *machine) fileOlderRoots() {
	next, seen := &pb.Filing{After: m.history.filing.Get(progressKey).GetAfter()}, 0
	m.roots.Scan(string(next.After), func(key string, record *pb.RootRecord) bool {
		if record.Final {
			m.file(ident.Root(key), record)
		}
		next.After, seen = []byte(key), seen+1
		return seen < rootsPerFiling
	})
	next.Done = seen < rootsPerFiling
	m.history.filing.Put(progressKey, next)
}

func (m *machine) neverHadARoot() bool { return m.counters.Get(liveRootsKey) == nil }

// startHistory runs before a root is created. A shard that gets its first at version 3 has no older one to file.
func (m *machine) startHistory() {
	if m.version >= topology.ThirdVersion && m.neverHadARoot() {
		m.history.filing.Put(progressKey, &pb.Filing{Done: true})
	}
}

func (h historyIndex) complete() bool { return h.filing.Get(progressKey).GetDone() }

// keepFiling runs until the index is complete. The disk's reserve does not cover that, so it waits for room.
func (r *leadership) keepFiling() {
	switch {
	case r.history.complete() || r.neverHadARoot():
	case r.leader.LowOnDisk():
		r.after(filingAfter, r.keepFiling)
	default:
		entry := &pb.ShardEntry{Command: &pb.ShardEntry_FileOlderRoots{FileOlderRoots: &pb.Empty{}}}
		r.submit(entry, rootsPerFiling, filingPause, func(result) { r.after(filingPause, r.keepFiling) })
	}
}

// finalRoots returns a job for any goroutine, or nil if the index cannot say. The job returns up to limit roots that
// follow the given one, among which are all final ones that match the filter up to the last of them.
func (h historyIndex) finalRoots(filter *apiv1.ListRootsRequest, after string, limit int) func() []string {
	var jobs []func() []string
	spelled := termsOf(filter.GetLabels(), filter.GetIssuer())
	for i, term := range termsOf(canonicalLabels(filter.GetLabels()), filter.GetIssuer()) {
		job := h.terms.Keys(term, after, limit)
		if newer := job; spelled[i] != term {
			older := h.terms.Keys(spelled[i], after, limit)
			job = func() []string {
				roots := slices.Compact(slices.Sorted(slices.Values(append(older(), newer()...))))
				return roots[:min(len(roots), limit)]
			}
		}
		jobs = append(jobs, job)
	}
	if len(jobs) == 0 || !h.complete() {
		return nil
	}
	// The rarest term is the one whose roots end, or else reach furthest.
	return func() (best []string) {
		for _, job := range jobs {
			roots := job()
			if len(roots) < limit {
				return roots
			}
			if best == nil || roots[limit-1] > best[limit-1] {
				best = roots
			}
		}
		return best
	}
}
