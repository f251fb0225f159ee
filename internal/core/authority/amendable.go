package authority

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/revisions"
	"github.com/rootfence/rootfence/internal/core/shardarchive"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// An amendment is a row at a partition, and the revision that follows it is another group's entry. Whoever took the
// amendment may be gone by then, or the root not final. So the leader keeps naming the final roots that have an
// unknown outcome, and its node asks their partitions. All of it follows from the stored records.

const (
	// A root is named again after amendableEvery, or later if the shard has many.
	amendableEvery   = 5 * time.Second
	amendablePerPage = shardarchive.MaxUnrevised
	// A new leader looks at searchedPerStep records, and then leaves searchPause to all else.
	searchedPerStep = 512
	searchPause     = 50 * time.Millisecond
)

// amendables knows the final roots whose certificates may lack an amendment.
type amendables struct {
	*loop
	records
	cutForecast
	reporter interface {
		rootDetail(ident.Root, *pb.Inspect) *pb.RootDetail
	}
	archivist interface{ TakeUnrevised() []ident.Root }
	evidence  *store.Table[*pb.Evidence]
	// fresh has those that this leader has not named yet, and named the others. Both are oldest first.
	fresh, named []watched
	queued       map[ident.Root]bool
}

// watch takes any root.
func (r *amendables) watch(root ident.Root) {
	if r.queued == nil || r.queued[root] {
		return
	}
	record := r.peek(root)
	if record.GetFinal() && !record.HasLeft() && record.Loss == nil &&
		(record.Survivors.GetIndeterminate() > 0 || mustReadEvidence(record)) {
		r.fresh, r.queued[root] = append(r.fresh, watched{root: root}), true
	}
}

// search finds the roots that were final before the first list. Those that have left have no evidence.
func (r *amendables) search(after ident.Root) {
	if r.cutsPileUp(r.leader.Now()) {
		r.after(searchPause, func() { r.search(after) })
		return
	}
	r.readPage(r, r.evidence.Keys("", string(after), searchedPerStep), func(roots []ident.Root) {
		for _, root := range roots {
			r.watch(root)
		}
		if len(roots) == searchedPerStep {
			r.after(searchPause, func() { r.search(roots[len(roots)-1]) })
		}
	})
}

func (r *amendables) list(reply replica.Answer[*pb.AmendablePage]) {
	if r.queued == nil {
		r.queued = map[ident.Root]bool{}
		r.search("")
	}
	page, now := &pb.AmendablePage{}, r.leader.Now()
	// A restore's known time stands still for these, so they do not wait for their turn.
	unrevised := r.archivist.TakeUnrevised()
	for _, root := range unrevised {
		page.Roots = append(page.Roots, []byte(root))
	}
	for range amendablePerPage - len(unrevised) {
		from := &r.fresh
		if len(r.fresh) == 0 {
			if from = &r.named; len(r.named) == 0 || now < r.named[0].since+amendableEvery {
				break
			}
		}
		root := (*from)[0].root
		*from = (*from)[1:]
		if r.root(root).HasLeft() ||
			len(revisions.AmendmentRequests(r.reporter.rootDetail(root, &pb.Inspect{Evidence: true}))) == 0 {
			delete(r.queued, root)
			continue
		}
		if r.named = append(r.named, watched{root, now}); !slices.Contains(unrevised, root) {
			page.Roots = append(page.Roots, []byte(root))
		}
	}
	reply(page, nil)
}
