package shardarchive

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/revisions"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A copy ends the stream's debt for its epoch, and a restored certificate can get no revision. So a certificate is
// copied only once its partitions have said that it has all their amendments. An amendment that comes later is
// confirmed only once it has a revision, which is a new debt, or the next copy is sure to ask.

const askTimeout = 2 * time.Second

// MaxUnrevised bounds what TakeUnrevised returns.
const MaxUnrevised = 32

// TakeUnrevised returns, once, a few of the epochs whose copy waits for a revision.
func (a *Archivist) TakeUnrevised() (roots []ident.Root) {
	roots, a.unrevised = a.unrevised, nil
	return roots
}

// WillAsk reports that the epoch is live or owed, and that its next copy has yet to ask the partitions.
func (a *Archivist) WillAsk(root ident.Root) bool {
	return !a.asked[root] && !a.mover.isCopied(root)
}

// holdAmended takes out of a copy the epochs that may lack an amendment, and queues them again.
func (a *Archivist) holdAmended(c *copying, then func()) {
	var requests []revisions.AmendmentRequest
	for _, item := range c.items {
		if root := ident.Root(item.GetRoot()); item != nil && a.WillAsk(root) {
			requests, a.asked[root] = append(requests, revisions.AmendmentRequests(item.Detail)...), true
		}
	}
	held := map[ident.Root]bool{}
	answered := archive.Gather(len(requests), func(error) {
		for i, copied := range slices.Backward(c.entry.Roots) {
			root := ident.Root(copied.Root)
			if !held[root] {
				continue
			}
			c.entry.Roots, c.items = slices.Delete(c.entry.Roots, i, i+1), slices.Delete(c.items, i, i+1)
			if a.asked[root] {
				c.entry.Again = append(c.entry.Again, copied.Root)
				delete(a.asked, root)
			}
		}
		then()
	})
	options := replica.CallOptions{Timeout: askTimeout, Background: true}
	for _, r := range requests {
		take := func(news *pb.PartitionAmendments, err error) {
			root, lacks := ident.Root(r.Request.Root), news.GetSigned() != nil
			held[root] = held[root] || lacks || err != nil
			if lacks && len(a.unrevised) < MaxUnrevised && !slices.Contains(a.unrevised, root) {
				a.unrevised = append(a.unrevised, root)
			}
			answered(nil)
		}
		replica.Call(a.leader, topology.GroupID(r.Partition), r.Request, options, take)
	}
}
