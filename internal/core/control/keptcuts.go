package control

import (
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// A suspect group keeps revokes in its log, and makes them once it is cleared. It judges each caller at once, by its
// own keys less those whose revokes it has kept. If its disks are current, that judgement is right. If they are old,
// the group is never cleared, and the list goes with the disks. The list is apart from the ControlState, so that no
// node saves anything that newer disks lack.
//
// A kept cut names exact epochs that exist, so it can be repeated, and can come late, without reaching a newer one.
// Nodes are told that the group is still suspect until the cuts are made, so that no root acts in between.

const (
	maxKeptRoots    = 1 << 16
	rootsPerKeptCut = 256
	// keptCutsAtOnce bounds the calls to one shard.
	keptCutsAtOnce = 64
	keptCutTimeout = 2 * time.Second
	keptCutPause   = 50 * time.Millisecond
	// keptCutPatience is how long the wait outlasts the latest cut that was made. The other cuts are tried for good.
	keptCutPatience = 5 * time.Second
)

// ErrKept is what a node tells the caller of a revoke that the control group has kept.
var ErrKept = reason.OutcomeUnknown.Errorf("the cluster waits for the archive to show that its disks are current. " +
	"It has kept this revoke, and makes it when the wait ends, unless the disks prove to be old; " +
	"repeat the revoke to learn how it ends, or have an operator run `rootfence status`")

func (m *machine) kept() *pb.KeptCuts {
	if kept := m.keptCuts.Get(stateKey); kept != nil {
		return kept
	}
	return &pb.KeptCuts{}
}

// withChange leaves the list that it is given as it was.
func withChange(kept *pb.KeptCuts, change *pb.KeptCutsChange) *pb.KeptCuts {
	next := &pb.KeptCuts{Cuts: slices.Concat(kept.GetCuts(), change.Add), LastId: kept.GetLastId()}
	next.LastId += uint64(len(change.Add))
	next.Cuts = slices.DeleteFunc(next.Cuts, func(c *pb.KeptCut) bool { return c.Id == change.Done })
	next.ProlongsWait = len(change.Add) > 0 || kept.GetProlongsWait() && !change.EndWait && len(next.Cuts) > 0
	return next
}

// keeper is what a leader knows of the kept cuts.
type keeper struct {
	// proposed is the list once all proposals are applied.
	proposed *pb.KeptCuts
	// sent has the shard of each cut that is on its way, by the cut's id.
	sent    map[uint64]topology.GroupID
	retryAt replica.Instant
	// made has the roots that this leader has cut. Their callers go on repeating until the wait has ended, so to keep
	// those roots again would prolong it for good. They count towards maxKeptRoots.
	made map[ident.Root]bool
	// waitEnds is zero until this leader prolongs the wait.
	waitEnds replica.Instant
	// lastAwaited is the id of the last cut that was kept by then. Later ones do not put off the end.
	lastAwaited uint64
}

func (r *role) changeKept(entry *pb.ControlEntry, applied func()) {
	for i, cut := range entry.Kept.Add {
		cut.Id = r.keeper.proposed.GetLastId() + uint64(i) + 1
	}
	r.keeper.proposed = withChange(r.keeper.proposed, entry.Kept)
	r.propose(entry, applied)
}

func (r *role) keep(cuts []*pb.KeptCut, applied func()) {
	if len(cuts) == 0 { // The answer rests on earlier proposals.
		r.propose(&pb.ControlEntry{}, applied)
		return
	}
	r.changeKept(&pb.ControlEntry{Kept: &pb.KeptCutsChange{Add: cuts}}, applied)
}

// withKeptKeysRevoked returns the state by which a caller is judged.
func (r *role) withKeptKeysRevoked() *pb.ControlState {
	state := proto.CloneOf(r.proposed)
	for _, cut := range r.keeper.proposed.GetCuts() {
		if stored := FindKey(state, cut.Key); stored != nil {
			stored.Key.RevokedBy = cut.Actor
		}
	}
	return state
}

var errNotKept = reason.Unavailable.Errorf("the cluster waits for the archive to show that its disks are current, " +
	"and cannot keep this revoke meanwhile; try again, or have an operator run `rootfence status`")

// keepKeyRevoke gives no final refusal, since newer disks could belie it. Once the revoke is in the log, the answer is
// an empty state that is marked as suspect. An uncertain error would have the sender repeat it for the whole wait.
func (r *role) keepKeyRevoke(change *pb.ChangeControl, reply replica.Answer[*pb.ControlState]) {
	_, event, err := Decide(r.withKeptKeysRevoked(), change, r.leader.WallTime())
	if err != nil {
		reply(nil, errNotKept)
		return
	}
	var cuts []*pb.KeptCut
	if event != nil {
		cuts = append(cuts, &pb.KeptCut{Actor: event.Actor, Key: change.GetRevokeKey().Name})
	}
	r.keep(cuts, func() { reply(&pb.ControlState{Format: format, Suspect: true}, nil) })
}

func (r *role) keepCut(request *pb.KeepCut, reply replica.Answer[*pb.Empty]) {
	fresh, total, revoked := map[ident.Root]bool{}, len(r.keeper.made), false
	for _, key := range request.Roots {
		if len(key) == 0 || ident.RootLen(key) != len(key) {
			reply(nil, reason.Invalid.Errorf("a cut to keep has a malformed root"))
			return
		}
		if !r.keeper.made[ident.Root(key)] {
			fresh[ident.Root(key)] = true
		}
	}
	for _, cut := range r.keeper.proposed.GetCuts() {
		total, revoked = total+len(cut.Roots), revoked || cut.Key == request.Actor
		for _, key := range cut.Roots {
			delete(fresh, ident.Root(key))
		}
	}
	if revoked || request.ControlVersion != r.proposed.Version || total+len(fresh) > maxKeptRoots {
		reply(nil, errNotKept)
		return
	}
	var cuts []*pb.KeptCut
	last := map[topology.GroupID]*pb.KeptCut{}
	for _, root := range slices.Sorted(maps.Keys(fresh)) {
		shard := r.leader.Map().Shard(root.Slot()).ID
		if last[shard] == nil || len(last[shard].Roots) == rootsPerKeptCut {
			last[shard] = &pb.KeptCut{Actor: request.Actor, Reason: request.Reason}
			cuts = append(cuts, last[shard])
		}
		last[shard].Roots = append(last[shard].Roots, []byte(root))
	}
	r.keep(cuts, func() { reply(&pb.Empty{}, nil) })
}

// HasKeptRevokeOf reports whether the control group says that it has kept the revoke of the named key.
// It offers a cut of no roots, which changes nothing. The group's refusal gives no cause, so it counts only if the
// same offer is taken from a name that no key has.
func HasKeptRevokeOf(name string, version uint64, offer func(*pb.KeepCut) error) bool {
	refusal, ok := errors.AsType[*reason.Error](offer(&pb.KeepCut{ControlVersion: version, Actor: name}))
	return ok && refusal.Message == errNotKept.Message &&
		offer(&pb.KeepCut{ControlVersion: version, Actor: "(no key)"}) == nil
}

func (r *role) prolongingWait(reply replica.Answer[*pb.ControlState]) replica.Answer[*pb.ControlState] {
	return func(state *pb.ControlState, err error) {
		if err == nil && r.machine.kept().ProlongsWait {
			state = proto.CloneOf(state)
			state.Suspect = true
		}
		reply(state, err)
	}
}

// revokeKeptKeys must come before any other change that a cleared group decides.
func (r *role) revokeKeptKeys() {
	for _, cut := range r.keeper.proposed.GetCuts() {
		if cut.Key == "" {
			continue
		}
		entry := &pb.ControlEntry{Kept: &pb.KeptCutsChange{Done: cut.Id}}
		d := &draft{ControlState: proto.CloneOf(r.proposed), actor: cut.Actor, timeMs: r.leader.WallTime().UnixMilli()}
		if event, _ := d.revokeKey(cut.Key); event != nil {
			d.Version++
			event.Actor, event.TimeMs = d.actor, d.timeMs
			entry.State, entry.Event, r.proposed = d.ControlState, event, d.ControlState
		}
		r.changeKept(entry, func() {})
	}
}

func (r *role) makeKeptCuts(now replica.Instant) (wake replica.Instant) {
	k := &r.keeper
	if r.leader.Suspect() {
		clear(k.made)
	}
	if len(k.proposed.GetCuts()) == 0 || r.leader.Suspect() {
		k.waitEnds = 0
		return replica.Never
	}
	r.revokeKeptKeys()
	wake = replica.Never
	if k.waitEnds == 0 {
		k.waitEnds, k.lastAwaited = now+keptCutPatience, k.proposed.LastId
	}
	if now < k.waitEnds {
		wake = k.waitEnds
	} else if k.proposed.ProlongsWait {
		r.changeKept(&pb.ControlEntry{Kept: &pb.KeptCutsChange{EndWait: true}}, func() {})
	}
	if now < k.retryAt {
		return min(wake, k.retryAt)
	}
	calls := map[topology.GroupID]int{}
	for _, shard := range k.sent {
		calls[shard]++
	}
	for _, cut := range k.proposed.Cuts {
		shard := r.leader.Map().Shard(ident.Root(cut.Roots[0]).Slot()).ID
		if _, sent := k.sent[cut.Id]; !sent && calls[shard] < keptCutsAtOnce {
			calls[shard]++
			r.sendKeptCut(shard, cut)
		}
	}
	return wake
}

func (r *role) sendKeptCut(shard topology.GroupID, cut *pb.KeptCut) {
	r.keeper.sent[cut.Id] = shard
	request := &pb.Cut{Roots: cut.Roots, Actor: cut.Actor, Reason: cut.Reason}
	options := replica.CallOptions{Timeout: keptCutTimeout, Urgent: true}
	replica.Call(r.leader, shard, request, options, func(_ *pb.Revocations, err error) {
		delete(r.keeper.sent, cut.Id)
		if err == nil {
			for _, root := range cut.Roots {
				r.keeper.made[ident.Root(root)] = true
			}
		}
		if why := reason.Of(err); why.Temporary() || why.Uncertain() {
			r.keeper.retryAt = r.leader.Now() + keptCutPause
		} else {
			if cut.Id <= r.keeper.lastAwaited {
				r.keeper.waitEnds = r.leader.Now() + keptCutPatience
			}
			r.changeKept(&pb.ControlEntry{Kept: &pb.KeptCutsChange{Done: cut.Id}}, func() {})
		}
	})
}
