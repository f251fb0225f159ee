package authority

import (
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
)

// readAhead calls then once the fetches are in the caches. They run on another goroutine, so
// that no cut waits for the disk behind a request that reads.
func (r *leadership) readAhead(priority replica.Priority, fetches []store.Fetch, then func()) {
	if len(fetches) == 0 {
		then()
		return
	}
	r.leader.Offload(priority, func() {
		for _, f := range fetches {
			f.Read()
		}
	}, func() {
		for _, f := range fetches {
			f.Keep()
		}
		then()
	})
}

func (m *machine) fetchRecords(roots ...ident.Root) []store.Fetch {
	return m.roots.Fetch(nil, asKeys(roots)...)
}

// fetchCertificates fetches all that the certificates of final roots are made from.
func (m *machine) fetchCertificates(roots ...ident.Root) (fetches []store.Fetch) {
	roots = slices.DeleteFunc(slices.Clone(roots), func(root ident.Root) bool { return !m.root(root).GetFinal() })
	keys := asKeys(roots)
	fetches = m.evidence.Fetch(m.unsigned.Fetch(fetches, keys...), keys...)
	for _, root := range roots {
		fetches = m.manifests.fetchFinal(fetches, root, m.root(root))
		if !m.isKnownUnsigned(root) {
			fetches = m.revisions.Fetch(fetches, string(root))
		}
	}
	return fetches
}

func (s *signatures) isKnownUnsigned(root ident.Root) bool {
	return len(s.unsigned.Fetch(nil, string(root))) == 0 && s.unsigned.Get(string(root)) != nil
}

func asKeys(roots []ident.Root) []string {
	keys := make([]string, len(roots))
	for i, root := range roots {
		keys[i] = string(root)
	}
	return keys
}

func asRoots(keys [][]byte) []ident.Root {
	roots := make([]ident.Root, len(keys))
	for i, key := range keys {
		roots[i] = ident.Root(key)
	}
	return roots
}
