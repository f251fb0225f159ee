package main

import (
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// openCentral is the rival: an authority shard whose own log has the acceptances
// of its roots, at every service. A cut is one entry in that log.
//
// It wraps a partition's state machine, so that batching, deduplication and the
// ledger are the same code in both designs, and only the design is compared.
func openCentral(partition replica.Open) replica.Open {
	return func(group *topology.Group, state store.Reader) replica.Machine {
		return centralShard{partition(group, state)}
	}
}

type centralShard struct{ replica.Machine }

func (s centralShard) Lead(leader replica.Leader) replica.Role {
	r := &centralRole{Role: s.Machine.Lead(ownAuthority{leader})}
	// An empty delivery is answered at once.
	r.Role.Request(&pb.Deliver{}, func(reply proto.Message, _ error) { r.cuts = reply.(*pb.Delivered).Applied })
	return r
}

type centralRole struct {
	replica.Role
	// cuts counts those that are applied or proposed.
	cuts uint64
}

// Request answers a Cut with the roots' signed tallies, as soon as its one entry is applied.
func (r *centralRole) Request(request proto.Message, reply replica.Reply) {
	if cut, isCut := request.(*pb.Cut); isCut {
		fences := &pb.Deliver{Offset: r.cuts, Wanted: cut.Roots}
		for _, root := range cut.Roots {
			fences.Items = append(fences.Items, &pb.FeedItem{Fence: &pb.Fence{Root: root}})
		}
		request, r.cuts = fences, r.cuts+uint64(len(cut.Roots))
	}
	r.Role.Request(request, reply)
}

// ownAuthority answers the renewals of the view itself: a shard can miss no fence of its own.
type ownAuthority struct{ replica.Leader }

func (l ownAuthority) Call(_ topology.GroupID, _ proto.Message, _ replica.CallOptions, done replica.Reply) {
	l.Read(func() { done(&pb.Renewed{}, nil) })
}
