// Package rootindex finds a shard's final roots by label and by issuer.
//
// Since version 3 a final root is filed under each of its labels and issuers, so that a list by one of
// those reads only the roots that have it. A key is a term's hash and then the root. The index only names
// candidates: a list checks each one's record.
package rootindex

import (
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	termBytes = 8
	// progressKey is no term's.
	progressKey = "progress"
	// refiledKey is among the terms, and too short to be one. So a restore knows how far Refile had come.
	refiledKey = "refiled"
	// RootsPerFiling is how many roots FileOlder looks at.
	RootsPerFiling = 128
)

// Index is a part of a shard's state machine.
type Index struct {
	// Terms is mirrored in the archive.
	Terms  *store.Table[[]byte]
	filing *store.Table[*pb.Filing]
}

// Open reads it from the shard's store.
func Open(state store.Reader) Index {
	return Index{store.NewBytesTable(state, 'l', 0), store.NewTable[pb.Filing](state, 'k', 1)}
}

// termsOf returns the hashes of the labels, and of the issuers that are not empty, as a version files them.
// Before version 4, that is as they are spelled.
func termsOf(version topology.Version, labels map[string]string, issuers ...string) (terms []string) {
	add := func(name, value string) {
		hash := sha256.Sum256(append(codec.AppendBytes(make([]byte, 0, 128), name), value...))
		terms = append(terms, string(hash[:termBytes]))
	}
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		add(selector.CanonicalNameAt(version, name), selector.CanonicalAt(version, labels[name]))
	}
	for _, issuer := range issuers {
		if issuer != "" {
			add("", issuer) // No label has an empty name.
		}
	}
	return terms
}

// File indexes a final root, by the rules of a version.
func (h Index) File(root ident.Root, record *pb.RootRecord, version topology.Version) {
	for _, term := range termsOfRecord(record, version) {
		h.Terms.Put(term+string(root), []byte{1})
	}
}

func termsOfRecord(record *pb.RootRecord, version topology.Version) []string {
	if version < topology.ThirdVersion {
		return nil
	}
	return termsOf(version, record.Labels, append([]string{record.Issuer}, record.OtherIssuers...)...)
}

// Lacks reports that File would add a term.
func (h Index) Lacks(root ident.Root, record *pb.RootRecord, version topology.Version) bool {
	return slices.ContainsFunc(termsOfRecord(record, version), func(term string) bool {
		return !h.Terms.Has(term + string(root))
	})
}

// Refile files roots that an earlier version filed only as they were spelled, or let leave for the archive unfiled.
func (h Index) Refile(command *pb.Refile, version topology.Version) {
	for _, r := range command.Roots {
		h.File(ident.Root(r.Root), r.Record, version)
	}
	h.Terms.Put(refiledKey, store.AppendEncoded([]byte{}, command.Progress))
}

// Refiled says how far Refile has come.
func (h Index) Refiled() *pb.Filing {
	progress := &pb.Filing{}
	if err := store.Decode(h.Terms.Get(refiledKey), progress); err != nil {
		panic(&store.ReadError{Err: err})
	}
	return progress
}

// FileOlder looks at the next few roots for those that became final before version 3.
func (h Index) FileOlder(roots *store.Table[*pb.RootRecord], version topology.Version) {
	next, seen := &pb.Filing{After: h.filing.Get(progressKey).GetAfter()}, 0
	roots.Scan(string(next.After), func(key string, record *pb.RootRecord) bool {
		if record.Final {
			h.File(ident.Root(key), record, version)
		}
		next.After, seen = []byte(key), seen+1
		return seen < RootsPerFiling
	})
	next.Done = seen < RootsPerFiling
	h.filing.Put(progressKey, next)
}

// SkipOlder says that the shard has no root from before version 3.
func (h Index) SkipOlder() { h.filing.Put(progressKey, &pb.Filing{Done: true}) }

// Complete reports that every final root is filed.
func (h Index) Complete() bool { return h.filing.Get(progressKey).GetDone() }

// Trim is as for a store.Table.
func (h Index) Trim() {
	h.Terms.Trim()
	h.filing.Trim()
}

// Checkpoint is as for a store.Table.
func (h Index) Checkpoint() store.Checkpoint {
	return store.Checkpoints{h.Terms.Checkpoint(), h.filing.Checkpoint()}
}

// FinalRoots returns a job for any goroutine, or nil if the index cannot say. The job returns up to limit roots that
// follow the given one, among which are all final ones that match the filter up to the last of them.
func (h Index) FinalRoots(filter *apiv1.ListRootsRequest, after string, limit int) func() []string {
	var jobs []func() []string
	spelled := termsOf(topology.ThirdVersion, filter.GetLabels(), filter.GetIssuer())
	for i, term := range termsOf(topology.HighestVersion, filter.GetLabels(), filter.GetIssuer()) {
		job := h.Terms.Keys(term, after, limit)
		if newer := job; spelled[i] != term {
			older := h.Terms.Keys(spelled[i], after, limit)
			job = func() []string {
				roots := slices.Compact(slices.Sorted(slices.Values(append(older(), newer()...))))
				return roots[:min(len(roots), limit)]
			}
		}
		jobs = append(jobs, job)
	}
	if len(jobs) == 0 || !h.Complete() || hasSpellings(filter.GetLabels()) && !h.Refiled().Done {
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

// hasSpellings reports that, until Refile is done, a root with the labels may be filed only under another spelling
// of an address or of an accent.
func hasSpellings(labels map[string]string) bool {
	// Three signs of ASCII are the canonical forms of others, as K is of the Kelvin sign.
	mayVary := func(r rune) bool { return r > unicode.MaxASCII || strings.ContainsRune("K;`", r) }
	for name, value := range labels {
		if strings.ContainsFunc(name, mayVary) || strings.Contains(value, "@") || strings.ContainsFunc(value, mayVary) {
			return true
		}
	}
	return false
}
