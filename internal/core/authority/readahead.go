package authority

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/manifest"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
)

func (m *machine) fetchRecords(roots ...ident.Root) []store.Fetch {
	var keys []string
	for _, root := range roots {
		if m.manifests.OpenRecord(root) == nil {
			keys = append(keys, string(root))
		}
	}
	return m.roots.Fetch(nil, keys...)
}

// loadLiveRoots reads and files the live roots that follow the given one, a few at a time. A replica that has just
// started has none in memory, and a spawn or a cut would wait for the disk, and all else behind it.
func (r *role) loadLiveRoots(after ident.Root) {
	const rootsPerLoad = 128
	roots := r.unacknowledged.after(after, rootsPerLoad)
	if len(roots) == 0 {
		return
	}
	fetches := r.fetchRecords(roots...)
	for _, root := range roots {
		fetches = r.manifests.Fetch(fetches, root, func(f *manifest.Manifest) {
			if record := r.root(root); !record.Final && !r.manifests.IsOpen(root) {
				r.manifests.Keep(root, record, f)
			}
		})
	}
	r.readAhead(replica.Background, fetches, func() {
		for _, root := range roots {
			if r.unacknowledged.unfiled.Has(root) {
				r.unacknowledged.file(root, r.peek(root))
			}
		}
		r.after(time.Millisecond, func() { r.loadLiveRoots(roots[len(roots)-1]) })
	})
}

// fetchCertificates fetches all that the certificates of final roots are made from.
func (m *machine) fetchCertificates(roots ...ident.Root) (fetches []store.Fetch) {
	roots = slices.DeleteFunc(slices.Clone(roots), func(root ident.Root) bool { return !m.peek(root).GetFinal() })
	keys := asKeys(roots)
	fetches = m.evidence.Fetch(m.unsigned.Fetch(fetches, keys...), keys...)
	for _, root := range roots {
		record := m.root(root)
		fetches = m.manifests.Fetch(fetches, root, func(f *manifest.Manifest) {
			// The store may no longer have it. And a tombstone lacks the sealed carriers, which number the others.
			if f.Len()+len(record.Adopted) == int(record.Carriers) && !record.IsTombstone() {
				m.manifests.Keep(root, record, f)
			}
		})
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
