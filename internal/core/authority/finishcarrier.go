package authority

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// A carrier's finish is its own word that its work is over. It fences nothing until a seal takes it (seal.go).

// planFinishCarrier changes nothing after a stop or a cut, so that an agent cannot hide that it was stopped.
func (m *machine) planFinishCarrier(f *pb.FinishCarrier) (_ result, writes bool) {
	root, carrier := viewRoot(f.Root), ident.CarrierFromKey(f.Carrier)
	switch record, err := m.peek(root), m.checkListed(root, carrier); {
	case err != nil, isCutFor(record, carrier), record.Finished.Has(carrier):
		return result{refusal: err}, false
	case isSuspended(record):
		return result{refusal: errSuspended(root)}, false
	}
	return result{}, true
}

func (m *machine) finishCarrier(f *pb.FinishCarrier) result {
	planned, writes := m.planFinishCarrier(f)
	if writes {
		root := ident.Root(f.Root)
		record := m.root(root)
		record.Finished = record.Finished.With(ident.CarrierFromKey(f.Carrier))
		m.save(root, record)
		m.noteEnding(root, record)
	}
	return planned
}

// takeFinishCarrier queues the finish with its root's live work, so that agents cannot delay a revoke with it.
func (r *role) takeFinishCarrier(f *pb.FinishCarrier, reply replica.Answer[*pb.OtherRoots]) {
	root, carrier := ident.Root(f.Root), ident.CarrierFromKey(f.Carrier)
	others := &pb.OtherRoots{}
	plan := func() (result, bool) {
		res, writes := r.planFinishCarrier(f)
		others.OnlyChecked = f.OnlyCheckShared && res.refusal == nil &&
			(root != carrier.Birth || len(r.holding(carrier).GetHolders()) > 0)
		return res, writes && !others.OnlyChecked
	}
	done := func(res result) {
		if res.refusal == nil && root == carrier.Birth {
			others.Roots = slices.Clone(r.holding(carrier).GetHolders())
		}
		reply(others, res.refusal)
	}
	decide(r.loop, plan, done, func() {
		if r.leader.LowOnDisk() {
			reply(nil, errLowOnDisk)
		} else {
			finish := &pb.FinishCarrier{Root: f.Root, Carrier: f.Carrier}
			entry := &pb.ShardEntry{Command: &pb.ShardEntry_FinishCarrier{FinishCarrier: finish}}
			r.submitLive(root, schedule.Cost(1, proto.Size(finish)), command{entry: entry, applied: done})
		}
	})
}

// endingsOf returns how the carriers of a manifest had ended before its cut, or nil if none had.
func endingsOf(entries iter.Seq[*certificate.Entry], finished, stopped *pb.CarrierSet) *certificate.Endings {
	if finished == nil && stopped == nil {
		return nil
	}
	endings, position := &certificate.Endings{}, 0
	for e := range entries {
		if finished.Has(e.Carrier) {
			endings.Finished = append(endings.Finished, position)
		} else if stopped.Has(e.Carrier) {
			endings.Stopped = append(endings.Stopped, position)
		}
		position++
	}
	return endings
}
