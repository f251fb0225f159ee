package authority

import (
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// An acknowledgement says who holds each carrier that was rebound away, so the log must have that first. A release
// cannot come before the carrier has drained. Its answer can: while the fences are being committed, an entry names
// a live holder for each carrier. The root then lets go later, with those answers.
//
// The names stand only while the revoke may be acknowledged early. Marking it as slow drops them, so that a revoke
// that has waited does not name a holder that was cut meanwhile.

// maxNaming is how many revokes may be under way for holders to be named. More share their third entries anyway.
const maxNaming = 64

// planHolders returns a live holder for each shared carrier, or nil if that would not settle the root's releases.
func (m *machine) planHolders(root ident.Root, live liveRoots) (answers []*pb.Release) {
	record := m.root(root)
	if record.Slow || record.Acknowledged || record.Final || record.HoldersNamed || len(record.Adopted) > 0 {
		return nil
	}
	for _, ordinal := range sharedOrdinals(record) {
		carrier, h := ident.Carrier{Birth: root, Ordinal: ordinal}, holdingOf(record, ordinal)
		holder, _ := m.liveHolder(carrier, live)
		if holder == nil || releaseBy(h, root) != nil {
			return nil
		}
		answers = append(answers, &pb.Release{Carrier: carrier.Key(), HeldBy: holder, Abandoned: h.Abandoned})
	}
	return answers
}

func (m *machine) nameHolders(command *pb.NameHolders) {
	root := ident.Root(command.Root)
	answers := m.planHolders(root, liveRoots{command.Live, command.Stopped})
	if answers == nil {
		return
	}
	record := m.root(root)
	for _, answer := range answers {
		holdingOf(record, ident.CarrierFromKey(answer.Carrier).Ordinal).Named = answer
	}
	record.HoldersNamed = true
	record.Survivors = m.findSurvivors(root, record, evidence{&pb.Evidence{Releases: answers}})
	m.save(root, record)
}

// markSlow records that only an entry may acknowledge the root.
func (m *machine) markSlow(root ident.Root) {
	record := m.root(root)
	record.Slow = true
	if record.HoldersNamed && !record.Acknowledged && !record.Final {
		record.HoldersNamed, record.Survivors = false, nil
		for _, h := range record.Holdings {
			h.Named = nil
		}
	}
	m.save(root, record)
}

// nameHoldersOf runs when the holders' shards have first answered.
func (r *revoker) nameHoldersOf(v *revoke) {
	worthIt := v.state == draining && v.confirmed != nil && r.pressing() <= maxNaming && !v.drainedEverywhere() &&
		!slices.ContainsFunc(v.shared, func(c sharedCarrier) bool { return c.releasing != notAsked })
	if !worthIt || r.planHolders(v.root, v.holders.liveRoots) == nil {
		return
	}
	r.become(v, naming)
	command := &pb.NameHolders{Root: []byte(v.root), Live: v.holders.roots, Stopped: v.holders.stopped}
	r.submitNow(&pb.ShardEntry{Command: &pb.ShardEntry_NameHolders{NameHolders: command}}, len(v.shared), func(result) {
		switch {
		case v.state != naming: // A provisional certificate has marked it as slow.
		case r.root(v.root).HoldersNamed:
			r.become(v, named)
		default:
			r.become(v, draining)
		}
		r.touch(v)
	})
}
