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
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// A suspension and its end travel in the feeds, as a fence does. Between the two the manifest grows only by steps
// (suspendedadoption.go), so the suspension reaches every partition where the root can act. The shard does not follow
// it further: the API asks those partitions whether it has taken hold, and a later caller can ask again.
//
// Each key has a suspension of its own, and the partitions hear of an end only when the last has ended.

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

// standing returns the suspensions that stand, newest first, in a list that the caller may change.
func standing(record *pb.RootRecord) []*pb.StandingSuspension {
	if !isSuspended(record) {
		return nil
	}
	return unresumed(record)
}

// unresumed is standing, but also has those that a revoke has overtaken.
func unresumed(record *pb.RootRecord) []*pb.StandingSuspension {
	s := record.Suspension
	if s.GetStep()%2 == 0 {
		return nil
	}
	if len(s.Standing) > 0 {
		return slices.Clone(s.Standing)
	}
	return []*pb.StandingSuspension{
		{Number: suspensionNumber(record), Actor: s.Actor, Reason: s.Reason, TimeMs: s.TimeMs},
	}
}

func madeBy(actor string) func(*pb.StandingSuspension) bool {
	return func(s *pb.StandingSuspension) bool { return s.Actor == actor }
}

func describeSuspension(root ident.Root, record *pb.RootRecord) *apiv1.Suspension {
	return describeFirst(root, standing(record))
}

// describeFirst gives the rest of the list as its others.
func describeFirst(root ident.Root, list []*pb.StandingSuspension) (first *apiv1.Suspension) {
	for _, s := range list {
		described := &apiv1.Suspension{
			Root: root.Name(), Epoch: root.Epoch(), Number: s.Number,
			SuspendedBy: s.Actor, Reason: revocation.Reason(s.Reason), SuspendedAt: formatTime(s.TimeMs),
		}
		if first == nil {
			first = described
		} else {
			first.Others = append(first.Others, described)
		}
	}
	return first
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

// rememberedRequests is how many requests an epoch's record has. Since version 5, older ones move to the pins.
const rememberedRequests = 256

// olderRequest is the key of such a pin. No caller's id has a line break.
func olderRequest(root ident.Root, request uint64) string {
	return fmt.Sprintf("%x\nsuspended %x", string(root), request)
}

func digestRequest(text string) uint64 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(sum[:])
}

// requestOf keeps apart, since version 4, two keys that choose the same id. No id has a line break.
func (m *machine) requestOf(s *pb.Suspend) uint64 {
	if m.version < topology.FourthVersion {
		return digestRequest(s.RequestId)
	}
	return digestRequest(s.RequestId + "\n" + s.Actor)
}

// needsSuspension is false for a repeat, also after a resume. Any other request gets a new number,
// also if the root is suspended, so that the late end of the older suspension does not undo it.
func (m *machine) needsSuspension(root ident.Root, s *pb.Suspend) bool {
	record := m.peek(root)
	same := func(other *pb.StandingSuspension) bool { return other.Actor == s.Actor && other.Reason == s.Reason }
	requests := record.Suspension.GetRequests()
	repeat := slices.Contains(requests, m.requestOf(s)) || slices.Contains(requests, digestRequest(s.RequestId)) ||
		s.MadeUpId && slices.ContainsFunc(standing(record), same) ||
		len(requests) == rememberedRequests && m.pins.Get(olderRequest(root, m.requestOf(s))) != nil
	return record.Cut == nil && !repeat
}

func (m *machine) planSuspend(s *pb.Suspend) (_ result, writes bool) {
	if err := m.unknownAmong(s.Roots); err != nil {
		return result{refusal: err}, false
	}
	for _, key := range s.Roots {
		if m.peek(viewRoot(key)).Stop != nil {
			return result{refusal: errIsStop(viewRoot(key))}, false
		}
	}
	needs := func(key []byte) bool { return m.needsSuspension(viewRoot(key), s) }
	return result{}, slices.ContainsFunc(s.Roots, needs)
}

func (m *machine) suspend(s *pb.Suspend, timeMs int64) result {
	if planned, writes := m.planSuspend(s); !writes {
		return planned
	}
	for _, root := range asRoots(s.Roots) {
		record := m.peek(root)
		if !m.needsSuspension(root, s) {
			continue
		}
		number, requests := suspensionNumber(record)+1, record.Suspension.GetRequests()
		if len(requests) == rememberedRequests && m.version >= topology.FifthVersion {
			key := olderRequest(root, requests[0])
			m.pins.Put(key, &pb.Pin{RequestId: key})
		}
		requests = slices.Clone(requests[max(len(requests)+1-rememberedRequests, 0):])
		next := &pb.SuspensionRecord{Step: 2*uint64(number) - 1, Requests: append(requests, m.requestOf(s))}
		if m.version < topology.FourthVersion {
			next.Actor, next.Reason, next.TimeMs = s.Actor, s.Reason, timeMs
		} else {
			own := &pb.StandingSuspension{Number: number, Actor: s.Actor, Reason: s.Reason, TimeMs: timeMs}
			next.Standing = slices.Insert(slices.DeleteFunc(standing(record), madeBy(s.Actor)), 0, own)
		}
		if m.version >= topology.SixthVersion {
			next.Replaced = m.replacedAfter(root, s.Actor)
		}
		m.setSuspension(root, next)
		m.note(timeMs, s.Actor, "suspend", root.String(), s.Reason)
	}
	return result{}
}

// afterResume returns the suspensions that the request leaves to its i-th root, and whether it ends one.
func (m *machine) afterResume(r *pb.Resume, i int) (left []*pb.StandingSuspension, ends bool) {
	before := standing(m.peek(viewRoot(r.Roots[i])))
	left = slices.DeleteFunc(before, func(s *pb.StandingSuspension) bool {
		return s.Number == r.Numbers[i] && (r.Owner == "" || s.Actor == r.Owner)
	})
	return left, len(left) < len(before)
}

func (m *machine) planResume(r *pb.Resume) (_ result, writes bool) {
	if err := m.unknownAmong(r.Roots); err != nil {
		return result{refusal: err}, false
	}
	for i := range r.Roots {
		_, ends := m.afterResume(r, i)
		writes = writes || ends
	}
	return result{}, writes
}

func (m *machine) resume(r *pb.Resume, timeMs int64) result {
	if planned, writes := m.planResume(r); !writes {
		return planned
	}
	for i, root := range asRoots(r.Roots) {
		if left, ends := m.afterResume(r, i); ends {
			last := m.peek(root).Suspension
			next := &pb.SuspensionRecord{
				Step: last.Step, Standing: left, Requests: last.Requests, Replaced: last.Replaced,
			}
			if len(left) == 0 {
				next.Step++
			}
			m.setSuspension(root, next)
			m.note(timeMs, r.Actor, "resume", root.String(), fmt.Sprint("suspension ", r.Numbers[i]))
		}
	}
	return result{}
}

// setSuspension tells the partitions if the step has changed.
func (m *machine) setSuspension(root ident.Root, next *pb.SuspensionRecord) {
	record := m.root(root)
	if next.Step != record.Suspension.GetStep() {
		_, partitions := m.extent(root, record)
		m.feeds.enqueue(partitions, &pb.FeedItem{Suspension: &pb.SuspensionStep{Root: []byte(root), Step: next.Step}})
	}
	record.Suspension = next
	m.save(root, record)
}

func (r *role) takeSuspend(s *pb.Suspend, reply replica.Answer[*pb.SuspensionStates]) {
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_Suspend{Suspend: s}}
	// The caller may resume by the number in the answer, so that must be its own.
	adjust := func(root ident.Root, state *pb.SuspensionState) {
		list := standing(r.peek(root))
		state.Revocation.Suspension = nil
		if at := slices.IndexFunc(list, madeBy(s.Actor)); at >= 0 {
			state.Revocation.Suspension = describeFirst(root, slices.Concat(list[at:at+1], list[:at], list[at+1:]))
		}
	}
	r.changeSuspensions(s.Roots, func() (result, bool) { return r.planSuspend(s) }, entry, adjust, reply)
}

func (r *role) takeResume(request *pb.Resume, reply replica.Answer[*pb.SuspensionStates]) {
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_Resume{Resume: request}}
	// A partition that the root first reached after its resume was never told of it, and must not be waited for.
	var unheard map[ident.Root][]uint32
	numbers := map[ident.Root]uint32{}
	for i, root := range asRoots(request.Roots) {
		numbers[root] = request.Numbers[i]
	}
	adjust := func(root ident.Root, state *pb.SuspensionState) {
		if unheard == nil {
			unheard = r.unheardSteps()
		}
		if state.Step%2 == 0 {
			state.Partitions = unheard[root]
		}
		state.NotResumed = !r.wasResumed(root, numbers[root])
	}
	plan := func() (result, bool) { return r.planResume(request) }
	r.changeSuspensions(request.Roots, plan, entry, adjust, reply)
}

// unheardSteps returns, for each root, the partitions whose feeds still have a step of it, ascending.
func (m *machine) unheardSteps() map[ident.Root][]uint32 {
	unheard := map[ident.Root][]uint32{}
	for _, partition := range m.feeds.partitions() {
		for _, item := range m.feeds.of(partition).items {
			if root := viewRoot(item.Suspension.GetRoot()); root != "" && !slices.Contains(unheard[root], partition) {
				unheard[root] = append(unheard[root], partition)
			}
		}
	}
	return unheard
}

// changeSuspensions hurries the entry as it would a cut, and answers with how the roots stand then.
func (r *role) changeSuspensions(
	roots [][]byte, plan func() (result, bool), entry *pb.ShardEntry,
	adjust func(ident.Root, *pb.SuspensionState), reply replica.Answer[*pb.SuspensionStates],
) {
	done := func(res result) {
		if res.refusal != nil {
			reply(nil, res.refusal)
			return
		}
		out := &pb.SuspensionStates{}
		for _, root := range asRoots(roots) {
			state := r.reporter.suspensionState(root)
			adjust(root, state)
			out.States = append(out.States, state)
		}
		reply(out, nil)
	}
	decide(r.loop, plan, done, func() { r.submitNow(entry, cutCost*len(roots), done) })
}

func (r *reporter) suspensionState(root ident.Root) *pb.SuspensionState {
	record := r.peek(root)
	state := &pb.SuspensionState{Step: record.Suspension.GetStep(), Revocation: r.revocation(root, record)}
	// What it waits for is asked of the partitions.
	state.Revocation.WaitingOn, state.Revocation.OpenPermits = nil, 0
	if record.Cut != nil {
		state.Step = math.MaxUint64
	}
	if !record.Final {
		_, state.Partitions = r.extent(root, record)
	}
	return state
}
