package authority

import (
	"strings"

	"github.com/tidwall/btree"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
)

// member is the value of every key in a rootSet's table.
var member = []byte{1}

// rootSet is a stored set of roots that is also kept in memory, in order. A scan of the
// table would pass over every root that has left the set since the store's last compaction.
type rootSet struct {
	*store.Table[[]byte]
	sorted btree.Set[ident.Root]
}

func openRootSet(state store.Reader, prefix byte) *rootSet {
	s := &rootSet{Table: store.NewBytesTable(state, prefix, 0)}
	s.Scan("", func(key string, _ []byte) bool {
		s.sorted.Load(ident.Root(key))
		return true
	})
	return s
}

func (s *rootSet) add(root ident.Root) {
	s.Put(string(root), member)
	s.sorted.Insert(ident.Root(strings.Clone(string(root))))
}

func (s *rootSet) remove(root ident.Root) {
	s.Delete(string(root))
	s.sorted.Delete(root)
}

func (s *rootSet) all() []ident.Root { return s.sorted.Keys() }

// after returns up to limit roots that follow the given one, ascending.
func (s *rootSet) after(last ident.Root, limit int) []ident.Root {
	var roots []ident.Root
	s.sorted.Ascend(last+"\x00", func(root ident.Root) bool {
		roots = append(roots, root)
		return len(roots) < limit
	})
	return roots
}
