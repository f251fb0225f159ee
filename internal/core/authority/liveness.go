package authority

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// liveness is what a carrier's home shard says of it. A root counts as its own carrier 0, which ends at the cut.
type liveness uint8

const (
	notKnown liveness = iota
	stillHeld
	hasEnded
)

func livenessOf(ended bool) liveness {
	if ended {
		return hasEnded
	}
	return stillHeld
}

func asCarriers(roots [][]byte) []ident.Carrier {
	carriers := make([]ident.Carrier, len(roots))
	for i, root := range roots {
		carriers[i].Birth = ident.Root(root)
	}
	return carriers
}

func (m *machine) carrierEnded(carrier ident.Carrier) bool {
	birth := m.root(carrier.Birth)
	return birth != nil && ended(birth, holdingOf(birth, carrier.Ordinal))
}

func (m *machine) getEnded(request *pb.GetEnded) *pb.Ended {
	out := &pb.Ended{}
	for _, key := range request.Carriers {
		out.Ended = append(out.Ended, m.carrierEnded(ident.CarrierFromKey(key)))
	}
	return out
}

// askStates asks each carrier's home shard about it, and calls done once with the answers in order.
// For its own carriers this shard answers from what it has applied.
func (r *role) askStates(carriers []ident.Carrier, done func([]liveness)) {
	states := make([]liveness, len(carriers))
	var shards []topology.GroupID
	places := map[topology.GroupID][]int{}
	for i, carrier := range carriers {
		if r.group.Owns(carrier.Home()) {
			states[i] = livenessOf(r.carrierEnded(carrier))
			continue
		}
		shard := r.leader.Map().Shard(carrier.Home()).ID
		if !slices.Contains(shards, shard) {
			shards = append(shards, shard)
		}
		places[shard] = append(places[shard], i)
	}
	left := len(shards)
	if left == 0 {
		done(states)
	}
	// Another shard may be waiting for the result, for callTimeout.
	options := replica.CallOptions{Timeout: callTimeout * 3 / 4, Urgent: true}
	for _, shard := range shards {
		request := &pb.GetEnded{}
		for _, i := range places[shard] {
			request.Carriers = append(request.Carriers, carriers[i].Key())
		}
		r.leader.Call(shard, request, options, func(reply proto.Message, _ error) {
			answer, _ := reply.(*pb.Ended)
			for n, ended := range answer.GetEnded() {
				states[places[shard][n]] = livenessOf(ended)
			}
			left--
			if left == 0 {
				done(states)
			}
		})
	}
}
