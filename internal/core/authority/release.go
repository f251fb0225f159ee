package authority

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// This file is the home shard's side of a release, which has two steps. A revoked root that has drained
// lets go of the carrier at once. It gets its answer when a live root is known to hold the carrier, or
// when every other root has let go too. Until then the carrier may still act under a root that is cut,
// and neither "rebound" nor "stopped" would be true. Letting go waits for no other root, so two revokes
// never wait for each other.
//
// A root may cut a carrier several times: by the stops of its ancestors, and last by its revoke. It lets go only
// once, but each of those cuts needs a holder that was live after it. See journal/an-answer-for-each-cut.md.

// releaseBy returns the record that the root has let go of the carrier, or nil.
func releaseBy(h *pb.Holding, root ident.Root) *pb.RootRelease {
	for _, r := range h.GetReleased() {
		if ident.Root(r.Root) == root {
			return r
		}
	}
	return nil
}

// ownRevoke stands in place of a stop's index for the revoke of the root itself, which comes after all of its stops.
const ownRevoke = 0

// answerFor returns the answer for one cut of the root, or nil. That a carrier has ended stays true, but a holder
// that was named for a stop may have ended before a later cut.
func answerFor(h *pb.Holding, root ident.Root, stopIndex uint64) *pb.Release {
	record := releaseBy(h, root)
	answered := record.GetStopIndex()
	isLater := answered != ownRevoke && (stopIndex == ownRevoke || stopIndex > answered)
	if isLater && len(record.Release.HeldBy) > 0 {
		return nil
	}
	return record.GetRelease()
}

func (m *machine) holding(carrier ident.Carrier) *pb.Holding {
	return holdingOf(m.root(carrier.Birth), carrier.Ordinal)
}

// remainingRoots returns the roots that have not let go of the carrier, oldest first.
func (m *machine) remainingRoots(carrier ident.Carrier) [][]byte {
	h := m.holding(carrier)
	drained := m.root(carrier.Birth).Final || m.peek(m.cutOf(carrier.Birth, carrier)).Final
	if drained || isSettledBySeal(m.peek(carrier.Birth), carrier) || releaseBy(h, carrier.Birth) != nil {
		return h.GetHolders()
	}
	return append([][]byte{[]byte(carrier.Birth)}, h.GetHolders()...)
}

// liveHolder returns the newest live root that holds the carrier, and whether releases can be answered.
// Live has the roots of other shards that are known to be live.
func (m *machine) liveHolder(carrier ident.Carrier, live liveRoots) (holder []byte, decided bool) {
	remaining := m.remainingRoots(carrier)
	for _, key := range slices.Backward(remaining) {
		if m.isAboutToStop(key, carrier) {
			continue
		}
		root := ident.Root(key)
		liveHere := m.group.Owns(root.Slot()) && !isCutFor(m.root(root), carrier)
		if liveHere || live.liveFor(key, carrier) || m.version == topology.FirstVersion {
			return key, true
		}
	}
	return nil, len(remaining) == 0
}

func (m *machine) releases(command *pb.Releases) {
	live := liveRoots{command.Live, command.Stopped}
	for _, r := range command.Releases {
		m.release(r, live)
	}
}

// release takes a drained root from a carrier whose home is here. It returns the answer, or nil if there is none yet.
func (m *machine) release(asked *pb.RootRelease, live liveRoots) *pb.Release {
	carrier, root := ident.CarrierFromKey(asked.Release.Carrier), ident.Root(asked.Root)
	recorded := answerFor(m.holding(carrier), root, asked.StopIndex)
	if answer := cmp.Or(m.releaseOfEnded(carrier), recorded); answer != nil {
		return answer
	}
	h := m.editHolding(carrier, m.root(carrier.Birth))
	if releaseBy(h, root) == nil {
		m.letGo(carrier, h, root, asked.Release.Abandoned)
	}
	record := releaseBy(h, root)
	if h.Named != nil && root == carrier.Birth {
		record.Release, h.Named = h.Named, nil
	} else if holder, decided := m.liveHolder(carrier, live); decided {
		record.Release = &pb.Release{Carrier: carrier.Key(), HeldBy: holder, Abandoned: h.Abandoned}
		record.StopIndex = asked.StopIndex
	}
	return answerFor(h, root, asked.StopIndex)
}

// letGo records that the root has released the carrier. The record also refuses a delayed rebind to that root.
func (m *machine) letGo(carrier ident.Carrier, h *pb.Holding, root ident.Root, abandoned bool) {
	granted := holds(h, []byte(root))
	if granted {
		h.ReboundTo = append(h.ReboundTo, []byte(root))
	}
	h.Holders = slices.DeleteFunc(h.Holders, func(holder []byte) bool { return ident.Root(holder) == root })
	if granted && len(h.Holders) == 0 && h.StopOrder != nil && m.version >= topology.SeventhVersion {
		m.ordered.Delete(string(carrier.Key()))
	}
	if root == carrier.Birth && h.Anchor == pb.Anchor_ANCHOR_HOLDS {
		h.Anchor = pb.Anchor_ANCHOR_LET_GO
	}
	h.Abandoned = h.Abandoned || abandoned
	h.Released = append(h.Released, &pb.RootRelease{Root: []byte(root)})
	if birth := m.root(carrier.Birth); birth.Archive != nil && m.version >= topology.FifthVersion &&
		len(h.Holders) == 0 {
		m.mover.NoteRecord(carrier.Birth, birth)
	}
	hadAuthority := granted || root == carrier.Birth
	if hadAuthority && h.Grants > 0 && len(m.remainingRoots(carrier)) == 0 {
		m.feeds.enqueue(m.bornPartitions(carrier, m.root(carrier.Birth)), &pb.FeedItem{Ended: carrier.Key()})
	}
}

// holderAsker is the part of an asker that releases need.
type holderAsker interface {
	askLiveHolders(carriers []ident.Carrier, done func(live liveRoots))
}

// askLiveHolders calls done with the roots of other shards that hold one of the carriers and are live.
func (r *asker) askLiveHolders(carriers []ident.Carrier, done func(live liveRoots)) {
	var holders [][]byte
	for _, carrier := range carriers {
		for _, holder := range r.holding(carrier).GetHolders() {
			if !r.group.Owns(ident.Root(holder).Slot()) {
				holders = append(holders, holder)
			}
		}
	}
	slices.SortFunc(holders, bytes.Compare)
	holders = slices.CompactFunc(holders, bytes.Equal)
	r.askStates(asCarriers(holders), func(states []liveness, stopped []*pb.Subset) {
		live := liveRoots{stopped: stopped}
		for i, state := range states {
			if state == onlySuspended {
				state = stillHeld
			}
			if state == stillHeld {
				live.roots = append(live.roots, holders[i])
			}
		}
		done(live)
	})
}

// releaseState is what a releaser asks of the replicated state.
type releaseState interface {
	records
	knows(carrier ident.Carrier) bool
	holding(carrier ident.Carrier) *pb.Holding
	liveHolder(carrier ident.Carrier, live liveRoots) (holder []byte, decided bool)
	bornPartitions(carrier ident.Carrier, birth *pb.RootRecord) []uint32
	releaseOfEnded(carrier ident.Carrier) *pb.Release
	cutOf(root ident.Root, carrier ident.Carrier) ident.Root
}

// releaser answers the releases of carriers whose home is this shard.
type releaser struct {
	*loop
	releaseState
	submitter
	holderAsker
	revokes    map[ident.Root]*revoke
	hurry      func(...ident.Root)
	stopOrders *stopOrders
}

// takeReleases first asks other shards which of the carriers' holders are live.
func (r *releaser) takeReleases(request *pb.Releases, reply replica.Answer[*pb.Releases]) {
	var sharedWithOthers []ident.Carrier
	for _, asked := range request.Releases {
		carrier := ident.CarrierFromKey(asked.Release.Carrier)
		if !r.knows(carrier) {
			reply(nil, reason.Unavailable.Errorf(
				"this node of %s does not know %s yet; try again", r.group.Name, carrier))
			return
		}
		r.hurry(carrier.Birth) // The answer may wait for it, even if it never let the carrier be shared.
		if !all(r.holding(carrier).GetHolders(), func(holder []byte) bool { return bytes.Equal(holder, asked.Root) }) {
			sharedWithOthers = append(sharedWithOthers, carrier)
			r.stopOrders.passOn(carrier) // An order from before version 7 is in no list.
		}
	}
	r.askLiveHolders(sharedWithOthers, func(live liveRoots) {
		command := r.planReleases(request, live)
		done := func(result) { reply(r.answeredReleases(request), nil) }
		if len(command.Releases) == 0 {
			done(result{})
			return
		}
		submitReleases(r, command, done)
	})
}

func submitReleases(r submitter, command *pb.Releases, applied func(result)) {
	r.submitNow(&pb.ShardEntry{Command: &pb.ShardEntry_Releases{Releases: command}}, len(command.Releases), applied)
}

// planReleases keeps the releases that change something, since a root that waits asks again and again.
func (r *releaser) planReleases(request *pb.Releases, live liveRoots) *pb.Releases {
	command := &pb.Releases{Live: live.roots, Stopped: live.stopped}
	for _, asked := range request.Releases {
		carrier := ident.CarrierFromKey(asked.Release.Carrier)
		h := r.holding(carrier)
		if r.releaseOfEnded(carrier) != nil {
			continue
		}
		// A birth root releases only carriers that had a grant. One that another root only listed is released for it.
		birth := r.revokes[r.cutOf(carrier.Birth, carrier)]
		if birth != nil && h.GetGrants() == 0 && releaseBy(h, carrier.Birth) == nil {
			partitions := r.bornPartitions(carrier, r.root(carrier.Birth))
			if release := birth.drainedRelease(carrier, partitions); release != nil {
				command.Releases = append(command.Releases, release)
			}
		}
		root := ident.Root(asked.Root)
		_, decided := r.liveHolder(carrier, live)
		if releaseBy(h, root) == nil || decided && answerFor(h, root, asked.StopIndex) == nil {
			command.Releases = append(command.Releases, asked)
		}
	}
	return command
}

// answeredReleases needs no confirmed leadership, since an answer for a cut stays true of that cut.
func (r *releaser) answeredReleases(request *pb.Releases) *pb.Releases {
	out := &pb.Releases{}
	for _, asked := range request.Releases {
		carrier := ident.CarrierFromKey(asked.Release.Carrier)
		recorded := answerFor(r.holding(carrier), ident.Root(asked.Root), asked.StopIndex)
		if answer := cmp.Or(recorded, r.releaseOfEnded(carrier)); answer != nil {
			answered := &pb.RootRelease{Root: asked.Root, StopIndex: asked.StopIndex, Release: answer}
			out.Releases = append(out.Releases, answered)
		}
	}
	return out
}
