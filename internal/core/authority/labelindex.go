package authority

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/google/btree"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// indexedSet is a rootSet that also finds its roots by label and by issuer. The index is in memory alone.
//
// Every root of the set is either filed under all of its terms, or is unfiled and so a candidate for every search.
// A replica that starts has them all unfiled, since it has read no record yet.
type indexedSet struct {
	*rootSet
	filed   *btree.BTreeG[filing]
	unfiled *btree.BTreeG[ident.Root]
}

// term is the hash of a label or an issuer. A collision only adds candidates.
type term uint64

type filing struct {
	term term
	root ident.Root
}

func openIndexedSet(state store.Reader, prefix byte) *indexedSet {
	const degree = 32
	set := openRootSet(state, prefix)
	before := func(a, b filing) bool { return a.term < b.term || a.term == b.term && a.root < b.root }
	return &indexedSet{rootSet: set, filed: btree.NewG(degree, before), unfiled: set.sorted.Clone()}
}

// termsOf returns the same terms for labels that match, ascending.
func termsOf(labels map[string]string, issuers ...string) (terms []term) {
	for name, value := range labels {
		name = selector.CanonicalNameAt(topology.HighestVersion, name)
		terms = append(terms, term(xxhash.Sum64String(name+"="+selector.Canonical(value))))
	}
	for _, issuer := range issuers {
		if issuer != "" {
			terms = append(terms, term(xxhash.Sum64String(issuer)))
		}
	}
	slices.Sort(terms)
	return terms
}

func termsOfRecord(record *pb.RootRecord) []term {
	return termsOf(record.Labels, append(slices.Clip(record.OtherIssuers), record.Issuer)...)
}

func (s *indexedSet) add(root ident.Root) {
	s.rootSet.add(root)
	kept, _ := s.sorted.Get(root)
	s.unfiled.ReplaceOrInsert(kept)
}

// file must follow each change that gives a filed root another issuer. A tombstone has no labels, so it stays as it is.
func (s *indexedSet) file(root ident.Root, record *pb.RootRecord) {
	root, isMember := s.sorted.Get(root)
	if !isMember || record.HasLeft() {
		return
	}
	for _, t := range termsOfRecord(record) {
		s.filed.ReplaceOrInsert(filing{t, root})
	}
	s.unfiled.Delete(root)
}

func (s *indexedSet) remove(root ident.Root, record *pb.RootRecord) {
	for _, t := range termsOfRecord(record) {
		s.filed.Delete(filing{t, root})
	}
	s.unfiled.Delete(root)
	s.rootSet.remove(root)
}

// candidates is after, without roots that are known to lack the filter's issuer or one of its labels.
func (s *indexedSet) candidates(filter *apiv1.ListRootsRequest, last ident.Root, limit int) []ident.Root {
	terms := termsOf(filter.GetLabels(), filter.GetIssuer())
	if len(terms) == 0 {
		return s.after(last, limit)
	}
	// The rarest term is the one whose roots run out, or else reach furthest.
	rarest := s.filedAfter(terms[0], last, limit)
	for _, t := range terms[1:] {
		roots := s.filedAfter(t, last, limit)
		if len(roots) < len(rarest) || len(rarest) == limit && roots[limit-1] > rarest[limit-1] {
			rarest = roots
		}
	}
	roots := append(rarest, rootsAfter(s.unfiled, last, limit)...)
	slices.Sort(roots)
	roots = slices.Compact(roots)
	return roots[:min(len(roots), limit)]
}

func (s *indexedSet) filedAfter(t term, last ident.Root, limit int) (roots []ident.Root) {
	s.filed.AscendGreaterOrEqual(filing{t, last + "\x00"}, func(f filing) bool {
		if f.term == t {
			roots = append(roots, f.root)
		}
		return f.term == t && len(roots) < limit
	})
	return roots
}
