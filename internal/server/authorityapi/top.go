package authorityapi

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/server/traffic"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/reason"
)

const (
	// namesTimeout is how long the counts wait for the roots' states and the carriers' names.
	namesTimeout = 500 * time.Millisecond
	// maxTops bounds the calls of GetTop that a node serves at once.
	maxTops = 8
)

// GetTop implements apiv1.AuthorityServer.
func (a *Server) GetTop(ctx context.Context, r *apiv1.GetTopRequest) (*apiv1.Top, error) {
	if err := cmp.Or(a.authorizeRead(ctx), a.checkTop(r)); err != nil {
		return nil, err
	}
	defer a.tops.Add(-1)
	if a.tops.Add(1) > maxTops {
		return nil, reason.Overloaded.Errorf("this node is already making %d such lists; try again", maxTops)
	}
	top := traffic.Merge(r, a.config.GatherTraffic(ctx, r))
	a.describeRows(ctx, slices.Concat(top.Roots, top.Carriers))
	return top, nil
}

func (a *Server) checkTop(r *apiv1.GetTopRequest) error {
	switch {
	case r.By != "" && r.By != traffic.ByEffects && r.By != traffic.ByRefusals:
		return reason.Invalid.Errorf("there is no order by %.40q; use effects or refusals", r.By)
	case r.Limit > limits.TopRows:
		return reason.Invalid.Errorf("the limit is %d rows, and at most %d can be listed", r.Limit, limits.TopRows)
	case r.Service != "" && a.config.Caller.Map().Partitions(r.Service) == nil:
		return reason.NotFound.Errorf("the cluster has no service %.80q; `rootfence status` lists them", r.Service)
	case r.Root != "":
		return checkRoot(r.Root)
	}
	return nil
}

// describeRows reads each epoch once. A row whose shard does not answer keeps its counts.
func (a *Server) describeRows(ctx context.Context, rows []*apiv1.Traffic) {
	byEpoch := map[ident.Root][]*apiv1.Traffic{}
	for _, row := range rows {
		if checkRoot(row.Root) == nil { // Another node wrote it.
			root := ident.NewRoot(row.Root, row.Epoch)
			byEpoch[root] = append(byEpoch[root], row)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, namesTimeout)
	defer cancel()
	var reading sync.WaitGroup
	for _, rows := range byEpoch {
		reading.Go(func() { a.describeEpoch(ctx, rows) })
	}
	reading.Wait()
}

func (a *Server) describeEpoch(ctx context.Context, rows []*apiv1.Traffic) {
	detail, err := a.read(ctx, &pb.Inspect{
		Root:     &apiv1.RootEpoch{Root: rows[0].Root, Epoch: rows[0].Epoch},
		Manifest: slices.ContainsFunc(rows, func(row *apiv1.Traffic) bool { return row.Carrier != "" }),
	})
	if err != nil {
		return
	}
	byCarrier := map[string]*apiv1.Traffic{}
	for _, row := range rows {
		if row.Carrier == "" {
			row.State = revocation.State(detail.Root.Revocation)
		} else {
			byCarrier[row.Carrier] = row
		}
	}
	if len(byCarrier) == 0 {
		return
	}
	for _, c := range authority.Carriers(detail) {
		if row := byCarrier[c.Id]; row != nil {
			row.Name = c.Name
		}
	}
}
