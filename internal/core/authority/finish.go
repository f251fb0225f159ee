package authority

import (
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/audit"
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// planFinish refuses a suspended root, whose fate is for the operator who suspended it to decide.
func (m *machine) planFinish(f *pb.Finish) (_ result, writes bool) {
	root := viewRoot(f.Root)
	switch record := m.peek(root); {
	case record == nil:
		return result{refusal: m.unknown(root)}, false
	case isSuspended(record):
		return result{refusal: errSuspended(root)}, false
	default:
		return result{}, record.Cut == nil
	}
}

func (m *machine) finishRun(f *pb.Finish, entry replica.Entry, timeMs int64) result {
	if planned, writes := m.planFinish(f); !writes {
		return planned
	}
	c := &pb.Cut{Roots: [][]byte{f.Root}, Actor: revocation.ByItself, Reason: "finished"}
	return m.cutUnattended(c, entry, timeMs)
}

// cutUnattended cuts live epochs for which no key has given a reason.
func (m *machine) cutUnattended(c *pb.Cut, entry replica.Entry, timeMs int64) result {
	res := m.cut(c, entry, timeMs)
	for _, root := range res.cut {
		record := m.root(root)
		record.Unattended = true
		m.save(root, record)
	}
	return res
}

func (m *machine) isUnattended(record *pb.RootRecord) bool {
	if m.version >= topology.SeventhVersion && record.Loss != nil && !record.RevokeLogged &&
		(record.IsTombstone() || record.Cut.GetActor() == restoreActor) { // A tombstone does not say who cut it.
		return true
	}
	return record.Unattended && (!record.HasLeft() || m.version >= topology.FifthVersion)
}

// noteLateRevoke puts the first key's revoke of an epoch that had finished or expired into the audit log, and so
// into its incident. Otherwise an agent could keep itself out of one by finishing first.
func (m *machine) noteLateRevoke(root ident.Root, record *pb.RootRecord, c *pb.Cut, timeMs int64) {
	if m.isUnattended(record) {
		record.Unattended, record.RevokeLogged = false, record.Loss != nil && m.version >= topology.SeventhVersion
		m.save(root, record)
		if record.Archive != nil && m.version >= topology.FifthVersion {
			m.mover.NoteRecord(root, record)
		}
		m.note(timeMs, c.Actor, audit.Revoke, root.String(), c.Reason)
	}
}

// finishAndReport queues the cut with the root's spawns, so that agents cannot delay an operator's revoke with it.
func (r *reporter) finishAndReport(f *pb.Finish, reply replica.Answer[*pb.Revocations]) {
	root := ident.Root(f.Root)
	done := func(res result) {
		if res.refusal != nil {
			reply(nil, res.refusal)
			return
		}
		r.report([]ident.Root{root}, f.WaitMs, false, reply)
	}
	decide(r.loop, func() (result, bool) { return r.planFinish(f) }, done, func() {
		entry := &pb.ShardEntry{Command: &pb.ShardEntry_Finish{Finish: &pb.Finish{Root: f.Root}}}
		r.submitLive(root, schedule.Cost(cutCost, len(f.Root)), command{entry: entry, applied: done})
	})
}
