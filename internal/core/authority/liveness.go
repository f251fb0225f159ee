package authority

import (
	"bytes"
	"slices"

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
	// onlySuspended is said of a root. For a release it is as good as stillHeld.
	onlySuspended
	// beingStopped is said of a carrier that a stop has named. It has not ended, and gets no other root.
	beingStopped
)

func livenessOf(ended, suspended, stopping bool) liveness {
	switch {
	case ended:
		return hasEnded
	case suspended:
		return onlySuspended
	case stopping:
		return beingStopped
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
	birth := m.peek(carrier.Birth)
	return birth != nil && ended(birth, carrier)
}

func (m *machine) isSuspendedRoot(carrier ident.Carrier) bool {
	return carrier.Ordinal == 0 && isSuspended(m.peek(carrier.Birth))
}

func (m *machine) hasStopOrder(carrier ident.Carrier) bool {
	return m.knows(carrier) && holdingOf(m.peek(carrier.Birth), carrier.Ordinal).GetStopOrder() != nil
}

// liveRoots is what other shards have said of their roots: which were live, and which carriers those had stopped.
type liveRoots struct {
	roots   [][]byte
	stopped []*pb.Subset
}

func (l liveRoots) liveFor(root []byte, carrier ident.Carrier) bool {
	return names(l.roots, root) && !hasStopped(l.stopped, root, carrier)
}

func hasStopped(stopped []*pb.Subset, root []byte, carrier ident.Carrier) bool {
	return slices.ContainsFunc(stopped, func(s *pb.Subset) bool {
		return bytes.Equal(s.Root, root) && s.Carriers.Has(carrier)
	})
}

// appendStopped adds, if a root is asked about, the adopted carriers that it has stopped.
func (m *machine) appendStopped(stopped []*pb.Subset, asked ident.Carrier) []*pb.Subset {
	all := m.peek(asked.Birth).GetStopped()
	if asked.Ordinal != 0 || all == nil {
		return stopped
	}
	if adopted := all.Where(func(c ident.Carrier) bool { return c.Birth != asked.Birth }); adopted != nil {
		stopped = append(stopped, &pb.Subset{Root: []byte(asked.Birth), Carriers: adopted})
	}
	return stopped
}

func (m *machine) getEnded(request *pb.GetEnded) *pb.Ended {
	out := &pb.Ended{}
	for i, key := range request.Carriers {
		carrier := ident.CarrierFromKey(key)
		out.Ended, out.Stopped = append(out.Ended, m.carrierEnded(carrier)), m.appendStopped(out.Stopped, carrier)
		if m.isSuspendedRoot(carrier) {
			out.Suspended = append(out.Suspended, uint32(i))
		}
		if m.hasStopOrder(carrier) {
			out.Stopping = append(out.Stopping, uint32(i))
		}
		if request.WithStanding && i == len(request.Carriers)-1 {
			out.Standing = m.standingOf(carrier)
		}
	}
	return out
}

// stateQuestion is one carrier that waits for the next call to its home shard.
type stateQuestion struct {
	carrier  ident.Carrier
	answered func(liveness, []*pb.Subset)
}

// livenessState is what an asker asks of the replicated state.
type livenessState interface {
	carrierEnded(carrier ident.Carrier) bool
	isSuspendedRoot(carrier ident.Carrier) bool
	hasStopOrder(carrier ident.Carrier) bool
	appendStopped(stopped []*pb.Subset, asked ident.Carrier) []*pb.Subset
	holding(carrier ident.Carrier) *pb.Holding
}

// asker gathers the other jobs' questions about carriers, so that a step makes few calls to other shards.
type asker struct {
	*loop
	livenessState
	questions perShard[[]stateQuestion]
}

// stateAsker is the part of an asker that spawns need.
type stateAsker interface {
	askStates(carriers []ident.Carrier, done func(states []liveness, stopped []*pb.Subset))
}

// askStates asks each carrier's home shard about it, and calls done once with the answers in order.
// For its own carriers this shard answers from what it has applied.
func (r *asker) askStates(carriers []ident.Carrier, done func(states []liveness, stopped []*pb.Subset)) {
	states, left := make([]liveness, len(carriers)), 0
	var stopped []*pb.Subset
	for i, carrier := range carriers {
		if r.group.Owns(carrier.Home()) {
			states[i] = livenessOf(r.carrierEnded(carrier), r.isSuspendedRoot(carrier), r.hasStopOrder(carrier))
			stopped = r.appendStopped(stopped, carrier)
			continue
		}
		left++
		queue := r.questions.of(r.leader.Map(), carrier.Home())
		*queue = append(*queue, stateQuestion{carrier, func(state liveness, ofAll []*pb.Subset) {
			states[i] = state
			for _, s := range ofAll {
				if viewRoot(s.Root) == carrier.Birth {
					stopped = append(stopped, s)
				}
			}
			left--
			if left == 0 {
				done(states, stopped)
			}
		}})
	}
	if left == 0 {
		done(states, stopped)
	}
}

func (r *asker) sendQuestions() {
	for _, n := range r.questions {
		r.ask(n.shard, n.queue)
		n.queue = nil
	}
}

func (r *asker) ask(shard topology.GroupID, all []stateQuestion) {
	for questions := range slices.Chunk(all, itemsPerCall) {
		// Another shard may be waiting for the result.
		options := replica.CallOptions{Timeout: timeoutFor(len(questions)) * 3 / 4, Urgent: true}
		request := &pb.GetEnded{}
		for _, q := range questions {
			request.Carriers = append(request.Carriers, q.carrier.Key())
		}
		replica.Call(r.leader, shard, request, options, func(answer *pb.Ended, _ error) {
			for i, q := range questions {
				if i < len(answer.GetEnded()) {
					_, suspended := slices.BinarySearch(answer.Suspended, uint32(i))
					_, stopping := slices.BinarySearch(answer.Stopping, uint32(i))
					q.answered(livenessOf(answer.Ended[i], suspended, stopping), answer.Stopped)
				} else {
					q.answered(notKnown, nil)
				}
			}
		})
	}
}
