package authorityapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// activityTimeout is how long a partition is waited for before it is called unreachable.
const activityTimeout = 2 * time.Second

// GetActivity implements apiv1.AuthorityServer.
func (a *Server) GetActivity(ctx context.Context, r *apiv1.GetActivityRequest) (*apiv1.Activity, error) {
	detail, err := a.inspect(ctx, &pb.Inspect{Root: &apiv1.RootEpoch{Root: r.Root, Epoch: r.Epoch}, Manifest: true})
	if err != nil {
		return nil, err
	}
	root := ident.NewRoot(r.Root, detail.Root.Epoch)
	if isFinal(detail.Root.Revocation) || detail.Stop != nil {
		return nil, errOver(root)
	}
	out := &apiv1.Activity{Root: root.Name(), Epoch: root.Epoch()}
	for _, c := range authority.Carriers(detail) {
		if r.Carrier == "" || r.Carrier == c.Id {
			out.Carriers = append(out.Carriers, &apiv1.CarrierActivity{Id: c.Id, Name: c.Name})
			if c.Shared {
				out.Shared++
			}
		}
	}
	if r.Carrier != "" && len(out.Carriers) == 0 {
		return nil, errNoCarrier(root, r.Carrier)
	}
	partitions, err := a.groups(detail.Partitions)
	if err != nil {
		return nil, err
	}
	asking, cancel := context.WithTimeout(ctx, activityTimeout)
	defer cancel()
	request, parts := &pb.GetActivity{Root: []byte(root), Carrier: r.Carrier}, make([]*apiv1.Activity, len(partitions))
	failures := relay.Concurrently(len(partitions), func(i int) (err error) {
		parts[i], err = relay.Ask(asking, a.config.Caller, request, inBackground(partitions[i]))
		return err
	})
	// An epoch that has become final meanwhile may have lost rows to the archive, which are then not counted.
	if states, err := a.look(ctx, []ident.Root{root}); err != nil {
		return nil, err
	} else if isFinal(states[0]) {
		return nil, errOver(root)
	}
	// Nor do the partitions count a carrier that has been sealed meanwhile.
	after, err := a.read(ctx, &pb.Inspect{Root: epochOf(root)})
	if err != nil {
		return nil, err
	}
	out.Carriers = slices.DeleteFunc(out.Carriers, func(c *apiv1.CarrierActivity) bool {
		carrier, err := ident.ParseCarrier(c.Id)
		return err == nil && after.Sealed.Has(carrier)
	})
	if r.Carrier != "" && len(out.Carriers) == 0 {
		return nil, errNoCarrier(root, r.Carrier)
	}
	for i, failure := range failures {
		if failure != nil {
			out.Unreachable = append(out.Unreachable, partitions[i].Name)
		}
	}
	addUp(out, parts)
	return out, nil
}

func errNoCarrier(root ident.Root, id string) error {
	return reason.NotFound.Errorf("%s has no carrier %.200q; `rootfence root tree` shows them", root, id)
}

func errOver(root ident.Root) error {
	return reason.Invalid.Errorf("%s is revoked; its certificate and its ledger say what it did", root)
}

// addUp leaves out a carrier that was spawned after the manifest was read.
func addUp(sum *apiv1.Activity, parts []*apiv1.Activity) {
	byID := map[string]*apiv1.CarrierActivity{}
	for _, c := range sum.Carriers {
		byID[c.Id] = c
	}
	for _, part := range parts {
		sum.Open, sum.Latest = append(sum.Open, part.GetOpen()...), append(sum.Latest, part.GetLatest()...)
		for _, more := range part.GetCarriers() {
			if c := byID[more.Id]; c != nil {
				c.Committed, c.Refused, c.Read = c.Committed+more.Committed, c.Refused+more.Refused, c.Read+more.Read
				c.NotProcessed, c.Unknown = c.NotProcessed+more.NotProcessed, c.Unknown+more.Unknown
				c.Abandoned, c.OpenPermits = c.Abandoned+more.Abandoned, c.OpenPermits+more.OpenPermits
				c.Latest = newest(append(c.Latest, more.Latest...), sink.LatestPerCarrier)
			}
		}
	}
	slices.SortStableFunc(sum.Open, func(a, b *apiv1.Effect) int { return cmp.Compare(a.Time, b.Time) })
	sum.Open, sum.Latest = sum.Open[:min(len(sum.Open), sink.OpenShown)], newest(sum.Latest, sink.LatestShown)
}

func newest(effects []*apiv1.Effect, most int) []*apiv1.Effect {
	slices.SortStableFunc(effects, func(a, b *apiv1.Effect) int { return cmp.Compare(b.Time, a.Time) })
	return effects[:min(len(effects), most)]
}
