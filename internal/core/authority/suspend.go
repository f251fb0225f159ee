package authority

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// A suspension and its end travel in the feeds, as a fence does. The manifest does not grow between the two, so the
// suspension reaches every partition where the root can act. The shard does not follow it further: the API asks
// those partitions whether it has taken hold, and a later caller can ask again.

func isSuspended(record *pb.RootRecord) bool {
	return record.GetSuspension().GetStep()%2 == 1 && record.Cut == nil
}

// suspensionNumber is that of the newest suspension, or 0.
func suspensionNumber(record *pb.RootRecord) uint32 {
	return uint32((record.Suspension.GetStep() + 1) / 2)
}

func errSuspended(root ident.Root) error {
	return reason.Suspended.Errorf(
		"epoch %d of root %q is suspended, and this attempt did nothing; try again later", root.Epoch(), root.Name())
}

func describeSuspension(root ident.Root, record *pb.RootRecord) *apiv1.Suspension {
	if !isSuspended(record) {
		return nil
	}
	s := record.Suspension
	return &apiv1.Suspension{
		Root: root.Name(), Epoch: root.Epoch(), Number: suspensionNumber(record),
		SuspendedBy: s.Actor, Reason: s.Reason, SuspendedAt: formatTime(s.TimeMs),
	}
}

// withholdSpared keeps a parent from getting, while its root is suspended, the token of a child that another root
// holds. It would need only to spawn the same name again.
func (m *machine) withholdSpared(parent ident.Carrier, b born) born {
	if b.err != nil || !isSuspended(m.peek(parent.Birth)) {
		return b
	}
	for _, key := range b.carriers {
		child := ident.CarrierFromKey(key)
		if child.Birth != parent.Birth || len(holdingOf(m.peek(child.Birth), child.Ordinal).GetHolders()) > 0 {
			return born{err: errSuspended(parent.Birth)}
		}
	}
	return b
}

// rememberedRequests is how many later suspensions of an epoch a late copy of a request may come after.
const rememberedRequests = 256

func digestRequest(s *pb.Suspend) uint64 {
	sum := sha256.Sum256([]byte(s.RequestId))
	return binary.BigEndian.Uint64(sum[:])
}

// needsSuspension is false for a repeat, also after a resume. Any other request gets a new number,
// also if the root is suspended, so that the late end of the older suspension does not undo it.
func needsSuspension(record *pb.RootRecord, s *pb.Suspend) bool {
	last := record.Suspension
	repeat := slices.Contains(last.GetRequests(), digestRequest(s)) ||
		s.MadeUpId && isSuspended(record) && last.Actor == s.Actor && last.Reason == s.Reason
	return record.Cut == nil && !repeat
}

func (m *machine) planSuspend(s *pb.Suspend) (_ result, writes bool) {
	if err := m.unknownAmong(s.Roots); err != nil {
		return result{refusal: err}, false
	}
	needs := func(key []byte) bool { return needsSuspension(m.peek(viewRoot(key)), s) }
	return result{}, slices.ContainsFunc(s.Roots, needs)
}

func (m *machine) suspend(s *pb.Suspend, timeMs int64) result {
	if planned, writes := m.planSuspend(s); !writes {
		return planned
	}
	for _, root := range asRoots(s.Roots) {
		if record := m.peek(root); needsSuspension(record, s) {
			requests := append(slices.Clone(record.Suspension.GetRequests()), digestRequest(s))
			m.takeStep(root, &pb.SuspensionRecord{
				Step: 2*uint64(suspensionNumber(record)) + 1, Actor: s.Actor, Reason: s.Reason, TimeMs: timeMs,
				Requests: requests[max(len(requests)-rememberedRequests, 0):],
			})
			m.note(timeMs, s.Actor, "suspend", root.String(), s.Reason)
		}
	}
	return result{}
}

// endsSuspension reports whether the request's i-th root has the suspension that the request names.
func (m *machine) endsSuspension(r *pb.Resume, i int) bool {
	record := m.peek(viewRoot(r.Roots[i]))
	return isSuspended(record) && suspensionNumber(record) == r.Numbers[i]
}

func (m *machine) planResume(r *pb.Resume) (_ result, writes bool) {
	if err := m.unknownAmong(r.Roots); err != nil {
		return result{refusal: err}, false
	}
	for i := range r.Roots {
		writes = writes || m.endsSuspension(r, i)
	}
	return result{}, writes
}

func (m *machine) resume(r *pb.Resume, timeMs int64) result {
	if planned, writes := m.planResume(r); !writes {
		return planned
	}
	for i, root := range asRoots(r.Roots) {
		if m.endsSuspension(r, i) {
			last := m.peek(root).Suspension
			m.takeStep(root, &pb.SuspensionRecord{Step: last.Step + 1, Requests: last.Requests})
			m.note(timeMs, r.Actor, "resume", root.String(), fmt.Sprint("suspension ", r.Numbers[i]))
		}
	}
	return result{}
}

func (m *machine) takeStep(root ident.Root, next *pb.SuspensionRecord) {
	record := m.root(root)
	record.Suspension = next
	m.save(root, record)
	_, partitions := m.extent(root, record)
	m.feeds.enqueue(partitions, &pb.FeedItem{Suspension: &pb.SuspensionStep{Root: []byte(root), Step: next.Step}})
}

func (r *role) takeSuspend(s *pb.Suspend, reply replica.Answer[*pb.SuspensionStates]) {
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_Suspend{Suspend: s}}
	r.changeSuspensions(s.Roots, func() (result, bool) { return r.planSuspend(s) }, entry, reply)
}

func (r *role) takeResume(request *pb.Resume, reply replica.Answer[*pb.SuspensionStates]) {
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_Resume{Resume: request}}
	r.changeSuspensions(request.Roots, func() (result, bool) { return r.planResume(request) }, entry, reply)
}

// changeSuspensions hurries the entry as it would a cut, and answers with how the roots stand then.
func (r *role) changeSuspensions(
	roots [][]byte, plan func() (result, bool), entry *pb.ShardEntry, reply replica.Answer[*pb.SuspensionStates],
) {
	done := func(res result) {
		if res.refusal != nil {
			reply(nil, res.refusal)
			return
		}
		out := &pb.SuspensionStates{}
		for _, root := range asRoots(roots) {
			state := r.reporter.suspensionState(root)
			for _, partition := range state.Partitions {
				r.links.to(partition) // Only a feed that has a link is delivered.
			}
			out.States = append(out.States, state)
		}
		reply(out, nil)
	}
	decide(r.leadership, plan, done, func() { r.submitNow(entry, cutCost*len(roots), done) })
}

func (r reporter) suspensionState(root ident.Root) *pb.SuspensionState {
	record := r.peek(root)
	state := &pb.SuspensionState{Step: record.Suspension.GetStep(), Revocation: &apiv1.Revocation{
		Root: root.Name(), Epoch: root.Epoch(), State: r.state(root, record), Forced: record.Forced,
		Suspension: describeSuspension(root, record),
	}}
	if record.Cut != nil {
		state.Step = math.MaxUint64
	}
	if !record.Final {
		_, state.Partitions = r.extent(root, record)
	}
	return state
}
