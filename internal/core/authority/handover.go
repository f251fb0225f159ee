package authority

import (
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// No step ends before its parent, however a spawn or a rebind races a revoke:
//
//   - A step of a shared parent is shared too, so it ends at a release and not at its birth root's cut.
//   - A revoked root lets a step go only after the parent. If the parent lives on, the root first hands the step over:
//     the parent's home gives it a root that the parent still has, which is then bound by the same rule.
//
// A parent is let go without waiting for anything here, so two revokes still never wait for each other.
// See journal/a-step-ends-with-its-parent.md.

// anchorStep makes a step shared while its birth root is live. A grant of that root tells the partitions so.
func (m *machine) anchorStep(step ident.Carrier) {
	birth := m.root(step.Birth)
	h := m.editHolding(step, birth)
	h.Anchor = pb.Anchor_ANCHOR_HOLDS
	if h.Grants == 0 {
		m.grants.add(birth, h)
		m.grantBirthRoot(step, birth)
	}
}

// anchorMissedSteps follows a parent's rebind, which may have missed steps that were born meanwhile.
func (m *machine) anchorMissedSteps(parent ident.Carrier, root []byte) {
	birth := m.peek(parent.Birth)
	if isCutFor(birth, parent) {
		return // The parent was shared before this rebind.
	}
	for _, ordinal := range m.manifests.Get(parent.Birth, birth).Steps(parent.Ordinal) {
		step := ident.Carrier{Birth: parent.Birth, Ordinal: ordinal}
		if !m.hasRoot(step, root) && !isCutFor(birth, step) {
			m.anchorStep(step)
		}
	}
}

// awaitedParent returns the key of the carrier that a root must release before one that was born under it, or nil.
func (m *machine) awaitedParent(carrier ident.Carrier, birth *pb.RootRecord) []byte {
	if e := m.manifests.Get(carrier.Birth, birth).At(carrier.Ordinal); e.IsStep() {
		return e.Parent(carrier.Birth).Key()
	}
	return nil
}

// startHandovers frees the steps whose parents no longer hold them back, and hands over those that need it.
func (r *revoker) startHandovers(v *revoke) {
	var parents []ident.Carrier
	var steps map[ident.Carrier][]*sharedCarrier
	for i := range v.shared {
		c := &v.shared[i]
		if c.awaits == nil || c.releasing != notAsked || v.released(c.Key()) {
			continue
		}
		switch at, answered := v.findRelease(c.awaits); {
		case !answered:
		case len(v.Releases[at].HeldBy) == 0:
			c.awaits = nil
		case r.root(v.root).HoldersNamed, r.leavesWithParent(v, c):
		default:
			if steps == nil {
				steps = map[ident.Carrier][]*sharedCarrier{}
			}
			parent := ident.CarrierFromKey(c.awaits)
			if steps[parent] == nil {
				parents = append(parents, parent)
			}
			c.releasing, steps[parent] = handingOver, append(steps[parent], c)
		}
	}
	for _, parent := range parents {
		for some := range slices.Chunk(steps[parent], limits.CarriersPerRebind) {
			r.askForHandover(v, parent, some)
		}
	}
}

// leavesWithParent reports a step that need not wait, which is the usual case after a first rebind. A live root holds
// it, and will not hand it back, since a handover passes over a parent's birth root that is cut.
func (r *revoker) leavesWithParent(v *revoke, c *sharedCarrier) bool {
	return c.Birth == v.root && ident.CarrierFromKey(c.awaits).Birth == v.root &&
		r.hasLiveHolder(c.Carrier, v.holders.liveRoots)
}

func (r *revoker) askForHandover(v *revoke, parent ident.Carrier, steps []*sharedCarrier) {
	request := &pb.Rebind{Carriers: [][]byte{parent.Key()}, To: []byte(v.behind), Tie: pb.Tie_TIE_HANDOVER}
	for _, c := range steps {
		request.Steps = append(request.Steps, c.Key())
	}
	home := r.leader.Map().Shard(parent.Home()).ID
	options := replica.CallOptions{Timeout: 2 * (grantWait + timeoutFor(len(steps))), Urgent: true}
	replica.Call(r.leader, home, &pb.Rebinds{Rebinds: []*pb.Rebind{request}}, options,
		func(reply *pb.CarrierResultsList, err error) {
			var failed []*sharedCarrier
			for i, c := range steps {
				if err == nil && reason.FromProto(reply.Results[0].Errors[i]) == nil {
					c.releasing, c.awaits = notAsked, nil
				} else {
					failed = append(failed, c)
				}
			}
			r.touch(v)
			if len(failed) > 0 {
				r.after(retryDelay, func() {
					for _, c := range failed {
						c.releasing = notAsked
					}
					r.touch(v)
				})
			}
		})
}

var errNotHandedOver = reason.Unavailable.Errorf("no root of the step's parent has taken it yet; try again")

// takeHandover gives steps the roots that their parent has left. A step's result is nil once the revoked root may let
// it go: one of those roots has it, each has refused it for good, or it has ended.
func (r *rebinder) takeHandover(request *pb.Rebind, reply func(errs []error)) {
	parent, keys := ident.CarrierFromKey(request.Carriers[0]), request.Steps
	if r.carrierEnded(parent) {
		reply(make([]error, len(keys)))
		return
	}
	if !r.knows(parent) || releaseBy(holdingOf(r.peek(parent.Birth), parent.Ordinal), viewRoot(request.To)) == nil {
		reply(slices.Repeat([]error{errNotHandedOver}, len(keys))) // A newer leader has answered the parent's release.
		return
	}
	var all waitGroup
	roots, refusals, mayYet := rootsOf(parent, r.root(parent.Birth)), map[string]int{}, map[string]bool{}
	r.sendToRoots(keys, roots, r.hasRootHere, &all, func(step []byte, err error) {
		refusals[string(step)]++
		// A revoked root will let the parent go too, and until then the parent may be rebound.
		if why := reason.Of(err); why.Temporary() || why.Uncertain() || why == reason.Revoked {
			mayYet[string(step)] = true
		}
	})
	all.then(func() {
		var places []int
		var left []ident.Carrier
		for i, key := range keys {
			if refusals[string(key)] == len(roots) && mayYet[string(key)] {
				places, left = append(places, i), append(left, ident.CarrierFromKey(key))
			}
		}
		r.askStates(left, func(states []liveness, _ []*pb.Subset) {
			errs := make([]error, len(keys))
			for n, i := range places {
				if states[n] != hasEnded {
					errs[i] = errNotHandedOver
				}
			}
			reply(errs)
		})
	})
}
