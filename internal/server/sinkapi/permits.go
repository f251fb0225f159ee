package sinkapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	// listTimeout is how long a list of permits waits for a partition before it calls it unreachable.
	listTimeout  = 1500 * time.Millisecond
	maxFenceWait = time.Second
)

// ListPermits implements apiv1.SinkServer.
func (s *Server) ListPermits(ctx context.Context, r *apiv1.ListPermitsRequest) (*apiv1.ListPermitsResponse, error) {
	g, services := s.gate(rpc.Key(ctx), cmp.Or(r.Service, rpc.Header(ctx, rpc.ServiceHeader))), s.hostedNames()
	if g.err != nil {
		return nil, g.err
	}
	m, only := s.config.Caller.Map(), ""
	if g.fixed != nil {
		only, services = g.fixed.name, []string{g.fixed.name}
	}
	partitions, err := ExternalPartitions(m, only)
	partitions = slices.DeleteFunc(partitions, func(p *topology.Group) bool { return s.hosted()[p.Service] == nil })
	for _, service := range services {
		// With nothing to list, the key must still be good for what was asked.
		listed := slices.ContainsFunc(partitions, func(p *topology.Group) bool { return p.Service == service })
		if listed || len(partitions) == 0 {
			if _, err := s.config.Access.Authorize(g.key, access.Service(service)); err != nil {
				return nil, err
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return s.Permits(ctx, r, partitions)
}

// ExternalPartitions returns a new list of one external service's partitions, or with "" of every one's.
func ExternalPartitions(m *topology.Map, service string) ([]*topology.Group, error) {
	switch partitions := m.Partitions(service); {
	case service == "":
		return slices.DeleteFunc(slices.Clone(m.Groups), func(g *topology.Group) bool { return !g.External }), nil
	case partitions == nil:
		return nil, relay.UnknownService(service)
	case !partitions[0].External:
		return nil, errAtomic(service)
	default:
		return slices.Clone(partitions), nil
	}
}

// Permits lists the permits of some partitions. A resolver's poll first waits for a fence.
func (s *Server) Permits(
	ctx context.Context, r *apiv1.ListPermitsRequest, partitions []*topology.Group,
) (*apiv1.ListPermitsResponse, error) {
	if err := cmp.Or(
		limits.OptionalText("root", r.Root, limits.RootName),
		limits.OptionalText("holderPrefix", r.HolderPrefix, limits.Holder),
	); err != nil {
		return nil, err
	}
	s.awaitFence(ctx, r, partitions, nil)
	return s.listPermits(ctx, r, partitions)
}

// listPermits asks all partitions at once, so that the unreachable ones cost one wait between them.
func (s *Server) listPermits(
	ctx context.Context, r *apiv1.ListPermitsRequest, partitions []*topology.Group,
) (*apiv1.ListPermitsResponse, error) {
	list := relay.ListingOf(&apiv1.ListPermitsRequest{
		Service: r.Service, Root: r.Root, DueOnly: r.DueOnly, VoidableOnly: r.VoidableOnly,
		HolderPrefix: r.HolderPrefix,
	})
	out := &apiv1.ListPermitsResponse{Partitions: uint32(len(partitions))}
	partitions, at, err := list.Resume(r.PageToken, partitions)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	pages := make([]*pb.PermitPage, len(partitions))
	failures := relay.Concurrently(len(partitions), func(i int) (err error) {
		request := &pb.ListPermits{
			Root: r.Root, DueOnly: r.DueOnly, VoidableOnly: r.VoidableOnly, HolderPrefix: r.HolderPrefix,
		}
		if i == 0 {
			request.After = at.Number
		}
		call := &relay.Call{To: partitions[i], Urgent: r.DueOnly}
		pages[i], err = relay.Ask(ctx, s.config.Caller, request, call)
		return err
	})
	for i, page := range pages {
		if failures[i] != nil {
			out.Unreachable = append(out.Unreachable, partitions[0].Name)
		}
		out.Permits = append(out.Permits, page.GetPermits()...)
		out.NextPageToken = list.Advance(&partitions, relay.Cursor{Number: page.GetNext()})
		if page.GetNext() != 0 || len(out.Permits) >= relay.FullPage {
			break
		}
	}
	return out, nil
}

// awaitFence holds a resolver's poll until a fence at one of the partitions has met a voidable permit. The wait also
// ends when one of their leaders is lost, or elected is closed: a revoke may be waiting for the lost node's permits.
func (s *Server) awaitFence(
	ctx context.Context, r *apiv1.ListPermitsRequest, partitions []*topology.Group, elected <-chan struct{},
) {
	if !r.DueOnly || !r.VoidableOnly || r.WaitMs == 0 || r.PageToken != "" {
		return
	}
	wait := min(time.Duration(r.WaitMs)*time.Millisecond, maxFenceWait)
	ctx, wake := context.WithTimeout(ctx, wait)
	defer wake()
	request := &pb.AwaitFence{WaitMs: uint32(wait.Milliseconds())}
	options := replica.CallOptions{Timeout: wait + relay.FirstTimeout, Urgent: true}
	for _, partition := range partitions {
		replica.Call(s.config.Caller, partition.ID, request, options, func(_ *pb.Empty, err error) {
			if err == nil || reason.Of(err) == reason.OutcomeUnknown {
				wake()
			}
		})
	}
	select {
	case <-ctx.Done():
	case <-elected:
	}
}
