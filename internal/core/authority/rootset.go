package authority

import (
	"strings"

	"github.com/google/btree"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
)

// member is the value of every key in a rootSet's table.
var member = []byte{1}

// rootSet is a stored set of roots that is also kept in memory, in order. A scan of the
// table would pass over every root that has left the set since the store's last compaction.
type rootSet struct {
	*store.Table[[]byte]
	sorted *btree.BTreeG[ident.Root]
}

func openRootSet(state store.Reader, prefix byte) *rootSet {
	const degree = 32
	s := &rootSet{Table: store.NewBytesTable(state, prefix, 0), sorted: btree.NewOrderedG[ident.Root](degree)}
	s.Scan("", func(key string, _ []byte) bool {
		s.sorted.ReplaceOrInsert(ident.Root(key))
		return true
	})
	return s
}

func (s *rootSet) add(root ident.Root) {
	s.Put(string(root), member)
	s.sorted.ReplaceOrInsert(ident.Root(strings.Clone(string(root))))
}

func (s *rootSet) remove(root ident.Root) {
	s.Delete(string(root))
	s.sorted.Delete(root)
}

func (s *rootSet) all() []ident.Root { return s.after("", s.sorted.Len()) }

// after returns up to limit roots that follow the given one, ascending.
func (s *rootSet) after(last ident.Root, limit int) []ident.Root {
	return rootsAfter(s.sorted, last, limit)
}

func rootsAfter(sorted *btree.BTreeG[ident.Root], last ident.Root, limit int) (roots []ident.Root) {
	sorted.AscendGreaterOrEqual(last+"\x00", func(root ident.Root) bool {
		roots = append(roots, root)
		return len(roots) < limit
	})
	return roots
}
