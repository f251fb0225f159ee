package authority

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/manifest"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/spawns"
	"github.com/rootfence/rootfence/reason"
)

// A step is a carrier that is part of its parent's work, such as a workflow's activity. It has its parent's roots:
//
//   - A rebind adopts the parent and its steps together, and one entry holds those whose home is the parent's.
//   - The rebind then lists the steps again, and is answered once the others have followed.
//   - A step of a rebound parent gets the parent's other roots before its spawn is answered.
//   - A revoke that overtakes either hands the step over before it lets go (handover.go).
//
// The parent's home shard orders its rebinds and its steps' births. Each looks for the other after its own entry, so
// the later one always sees the earlier. See journal/steps-move-with-their-parent.md.

// follows reports a rebind that no caller has asked for. The parent's rebind has been checked and audited.
func follows(tie pb.Tie) bool { return tie == pb.Tie_TIE_NEWER_ROOT || tie == pb.Tie_TIE_OLDER_ROOT }

func isStepSpec(spec *apiv1.CarrierSpec) bool { return spec.Kind == limits.StepKind }

// isLiveStep is false for a step that has ended, and for a carrier that this shard does not know.
func (m *machine) isLiveStep(carrier ident.Carrier) bool {
	return m.knows(carrier) && !m.carrierEnded(carrier) &&
		m.manifests.Get(carrier.Birth, m.peek(carrier.Birth)).At(carrier.Ordinal).IsStep()
}

// hasRoot reports that a carrier whose home is here was born under the root, or has been rebound to it.
func (m *machine) hasRoot(carrier ident.Carrier, root []byte) bool {
	return string(carrier.Birth) == string(root) || wasRebound(holdingOf(m.peek(carrier.Birth), carrier.Ordinal), root)
}

// hasRootHere is false for a carrier whose home is another shard.
func (m *machine) hasRootHere(carrier ident.Carrier, root []byte) bool {
	return m.group.Owns(carrier.Home()) && m.knows(carrier) && m.hasRoot(carrier, root)
}

// staysBehind reports that a step whose home is here lacks the root, and will never get it since a stop has named it.
func (m *machine) staysBehind(step ident.Carrier, root []byte) bool {
	return m.hasStopOrder(step) && m.isLiveStep(step) && !m.hasRoot(step, root)
}

// checkStepsParent keeps the rule of steps to one level, under a carrier that can be rebound.
func (r *spawner) checkStepsParent(parent ident.Carrier) error {
	switch {
	case parent.Ordinal == 0:
		return reason.Invalid.Errorf("a step needs a carrier as its parent; choose another kind under a root")
	case r.group.Owns(parent.Home()) && r.isLiveStep(parent):
		return reason.Invalid.Errorf("a step cannot have steps; choose another kind")
	}
	return nil
}

// checkNotAlone refuses a step that a caller has named, unless it has followed its parent there already.
func (m *machine) checkNotAlone(carrier ident.Carrier, request *pb.Rebind) error {
	if request.Tie != pb.Tie_TIE_UNSPECIFIED || !m.isLiveStep(carrier) || m.hasRoot(carrier, request.To) {
		return nil
	}
	parent := m.manifests.Get(carrier.Birth, m.peek(carrier.Birth)).At(carrier.Ordinal).Parent(carrier.Birth)
	return reason.Invalid.Errorf(
		"carrier %s is a step, which moves only with its parent; rebind %s, which takes its steps along",
		carrier, parent)
}

// stepsLacking returns the parent's steps that may lack the root. Only the home of a step that was born under
// another root knows which roots it has, and whether it has ended.
func (m *machine) stepsLacking(parent ident.Carrier, root []byte) (atHome, ended [][]byte, elsewhere []*pb.Child) {
	if !m.knows(parent) || m.carrierEnded(parent) {
		return nil, nil, nil
	}
	birth := m.peek(parent.Birth)
	for _, ordinal := range m.manifests.Get(parent.Birth, birth).Steps(parent.Ordinal) {
		step := ident.Carrier{Birth: parent.Birth, Ordinal: ordinal}
		// A handover may have given it the root behind its fence, and that grant must be waited for too.
		mayBeLate := isCutFor(birth, step) && holdingOf(birth, ordinal).GetAnchor() != pb.Anchor_ANCHOR_UNSPECIFIED
		if !m.carrierEnded(step) && !m.staysBehind(step, root) && (mayBeLate || !m.hasRoot(step, root)) {
			atHome = append(atHome, step.Key())
		} else if !m.hasRoot(step, root) {
			ended = append(ended, step.Key())
		}
	}
	// The table is on the disk, and most rebinds are a carrier's first.
	if h := holdingOf(birth, parent.Ordinal); h.GetGrants() == 0 || h.Grants == 1 && holds(h, root) {
		return atHome, ended, nil
	}
	prefix := childKey(parent, "")
	m.children.Scan(prefix, func(key string, child *pb.Child) bool {
		ours := strings.HasPrefix(key, prefix)
		if ours && isStepSpec(child.Spec) && string(ident.CarrierFromKey(child.Carrier).Birth) != string(root) {
			elsewhere = append(elsewhere, child)
		}
		return ours
	})
	return atHome, ended, elsewhere
}

// rebindWithSteps gives each carrier that has steps a rebind of its own.
func (r *rebinder) rebindWithSteps(request *pb.Rebind, leftBehind *[][]byte, reply func(errs []error)) {
	if request.Tie == pb.Tie_TIE_HANDOVER {
		r.takeHandover(request, reply)
		return
	}
	if request.Tie != pb.Tie_TIE_UNSPECIFIED {
		r.rebindFollowers(request, leftBehind, reply)
		return
	}
	errs := make([]error, len(request.Carriers))
	var all waitGroup
	start := func(part *pb.Rebind, elsewhere []*pb.Adoption, places ...int) {
		part.To, part.Actor, part.Rights = request.To, request.Actor, request.Rights
		ended := all.add()
		r.startRebind(part, elsewhere, func(results []error) {
			for n, i := range places {
				if errs[i] = results[n]; errs[i] == nil {
					r.bringSteps(ident.CarrierFromKey(request.Carriers[i]), request.To, &errs[i], leftBehind, &all)
				}
			}
			ended()
		})
	}
	// That many steps fit in one entry, and in an empty root beside their parent.
	most := min(limits.Manifest, max(int(r.leader.Map().Proto.ManifestLimit)-1, 0))
	var others pb.Rebind
	var places []int
	for i, key := range request.Carriers {
		if family, elsewhere := r.familyOf(ident.CarrierFromKey(key), request.To, most); family != nil {
			asked := all.add()
			r.dropStopped(elsewhere, func(others []*pb.Adoption) {
				start(family, others, i)
				asked()
			})
		} else {
			others.Carriers, places = append(others.Carriers, key), append(places, i)
		}
	}
	if len(places) > 0 {
		start(&others, nil, places...)
	}
	all.then(func() { reply(errs) })
}

// rebindFollowers rebinds steps to a root of their parent. A step that stays behind gets no error, and is not adopted.
func (r *rebinder) rebindFollowers(request *pb.Rebind, leftBehind *[][]byte, reply func(errs []error)) {
	following := &pb.Rebind{To: request.To, Actor: request.Actor, Rights: request.Rights, Tie: request.Tie}
	var places []int
	for i, key := range request.Carriers {
		if !r.staysBehind(ident.CarrierFromKey(key), request.To) {
			following.Carriers, places = append(following.Carriers, key), append(places, i)
		}
	}
	r.startRebind(following, nil, func(results []error) {
		errs := make([]error, len(request.Carriers))
		for n, i := range places {
			errs[i] = results[n]
		}
		for i, key := range request.Carriers {
			if errs[i] == nil && !r.hasRootHere(ident.CarrierFromKey(key), request.To) {
				*leftBehind = append(*leftBehind, key)
			}
		}
		reply(errs)
	})
}

// dropStopped leaves out the steps that a stop has named. They stay behind, and a root that listed them would wait
// for their calls at its revoke. A step whose home does not answer is kept.
func (r *rebinder) dropStopped(steps []*pb.Adoption, done func(others []*pb.Adoption)) {
	carriers := make([]ident.Carrier, len(steps))
	for i, step := range steps {
		carriers[i] = ident.CarrierFromKey(step.Carrier)
	}
	r.askStates(carriers, func(states []liveness, _ []*pb.Subset) {
		var others []*pb.Adoption
		for i, step := range steps {
			if states[i] != beingStopped {
				others = append(others, step)
			}
		}
		done(others)
	})
}

// familyOf returns nil unless the carrier is to be adopted with steps. If there are more than most of them, the
// rest follow afterwards, and get the room of followers.
func (m *machine) familyOf(
	parent ident.Carrier, root []byte, most int,
) (family *pb.Rebind, elsewhere []*pb.Adoption) {
	atHome, _, named := m.stepsLacking(parent, root)
	if len(atHome)+len(named) == 0 || m.hasRoot(parent, root) {
		return nil, nil
	}
	atHome = atHome[:min(len(atHome), most)]
	for _, child := range named[:min(len(named), most-len(atHome))] {
		elsewhere = append(elsewhere, &pb.Adoption{
			Carrier: child.Carrier, Parent: parent.Key(), Spec: child.Spec,
			Layouts: ident.Layouts(child.Layouts).Only(child.Spec.Services),
		})
	}
	return &pb.Rebind{Carriers: append([][]byte{parent.Key()}, atHome...), Tie: pb.Tie_TIE_FAMILY}, elsewhere
}

// checkFamily refuses the whole adoption if the root would not take the parent, or has no room for its steps too.
// A parent that is listed may have been rebound by an earlier try, so it is never refused.
func (m *machine) checkFamily(a *pb.Adopt, root ident.Root, record *pb.RootRecord) error {
	if a.Tie != pb.Tie_TIE_FAMILY {
		return nil
	}
	if missing, err := m.adoptionCheck(a, record)(a.Carriers[0]); !missing {
		return err
	}
	n, weight := 0, 0
	for _, adoption := range a.Carriers {
		if _, listed := findAdoption(record, adoption.Carrier); !listed {
			n, weight = n+1, weight+manifest.AdoptionWeight(adoption)
		}
	}
	if err := m.roomFor(n, weight, root, record); err != nil {
		return reason.Of(err).Errorf("the carrier takes %d steps along, but %s", n-1, reason.ToProto(err).Message)
	}
	return nil
}

// checkFamilyHold keeps steps from outliving a parent whose rebind is refused.
func (m *machine) checkFamilyHold(command *pb.Hold) (err error) {
	if command.Tie == pb.Tie_TIE_FAMILY {
		_, err = m.checkHold(ident.CarrierFromKey(command.Carriers[0]), ident.Root(command.Root))
	}
	return err
}

// missedRebind reports that the parent has a newer root than its steps were given. That rebind could not list them,
// so they must not take their names yet.
func missedRebind(newestHolder []byte, parent *pb.Holding) bool {
	return len(newestHolder) > 0 && !bytes.Equal(newestHolder, parent.Holders[len(parent.Holders)-1])
}

// preferredHolders returns the roots to try for a carrier's new children before its birth root, the first choice last.
// A step's older roots are among them only while its birth root takes no children.
func preferredHolders(birth *pb.RootRecord, carrier ident.Carrier, h *pb.Holding) [][]byte {
	var older, newer [][]byte
	for _, root := range h.GetHolders() {
		if !names(h.OlderRoots, root) {
			newer = append(newer, root)
		} else if isCutFor(birth, carrier) || isSuspended(birth) {
			older = append(older, root)
		}
	}
	return append(older, newer...)
}

func (m *machine) grantBirthRoot(carrier ident.Carrier, birth *pb.RootRecord) {
	grant := &pb.Grant{Carrier: carrier.Key(), Root: []byte(carrier.Birth), Shard: uint32(m.group.ID)}
	m.feeds.enqueue(m.bornPartitions(carrier, birth), &pb.FeedItem{Grant: grant})
}

// bringSteps rebinds the steps that have yet to follow their parent, and adds to leftBehind those that never can.
// A failure is no refusal, since the parent has moved.
func (r *rebinder) bringSteps(parent ident.Carrier, root []byte, failure *error, leftBehind *[][]byte, all *waitGroup) {
	steps, ended, elsewhere := r.stepsLacking(parent, root)
	*leftBehind = append(*leftBehind, ended...)
	for _, child := range elsewhere {
		steps = append(steps, child.Carrier)
	}
	stayed := func(steps ...[]byte) { *leftBehind = append(*leftBehind, steps...) }
	r.sendSteps(steps, root, pb.Tie_TIE_NEWER_ROOT, all, stayed, func(step []byte, err error) {
		if errors.Is(err, reason.Revoked) {
			stayed(step)
		} else {
			*failure = reason.InProgress.Errorf("carrier %s is rebound, but its step %s is not yet: %s",
				parent, ident.CarrierFromKey(step), reason.ToProto(err).Message)
		}
	})
}

// sendSteps asks the steps' home shards to rebind them. stayed gets the steps that a stop keeps from following.
func (r *loop) sendSteps(
	steps [][]byte, root []byte, tie pb.Tie, all *waitGroup, stayed func(...[]byte), failed func([]byte, error),
) {
	var homes perShard[[][]byte]
	for _, key := range steps {
		queue := homes.of(r.leader.Map(), ident.CarrierFromKey(key).Home())
		*queue = append(*queue, key)
	}
	for _, home := range homes {
		for keys := range slices.Chunk(home.queue, limits.CarriersPerRebind) {
			request := &pb.Rebind{Carriers: keys, To: root, Rights: &pb.Rights{Operator: true}, Tie: tie}
			options, ended := replica.CallOptions{Timeout: grantWait + timeoutFor(len(keys))}, all.add()
			replica.Call(r.leader, home.shard, &pb.Rebinds{Rebinds: []*pb.Rebind{request}}, options,
				func(reply *pb.CarrierResultsList, callErr error) {
					for i, key := range keys {
						err := callErr
						if err == nil {
							err = reason.FromProto(reply.Results[0].Errors[i])
						}
						if err != nil {
							failed(key, err)
						}
					}
					if callErr == nil {
						stayed(reply.Results[0].StepsLeftBehind...)
					}
					ended()
				})
		}
	}
}

// rootsOf returns the roots that a carrier's steps are to have, oldest first.
func rootsOf(parent ident.Carrier, birth *pb.RootRecord) [][]byte {
	holders := holdingOf(birth, parent.Ordinal).GetHolders()
	if isCutFor(birth, parent) {
		return slices.Clone(holders)
	}
	return slices.Concat([][]byte{[]byte(parent.Birth)}, holders)
}

// sendToRoots has each step rebound to those of its parent's roots that it is not known to have.
func (r *loop) sendToRoots(
	steps, roots [][]byte, has func(ident.Carrier, []byte) bool, all *waitGroup, failed func([]byte, error),
) {
	stayed := func(...[]byte) {} // Neither a spawn nor a handover waits for a step that is being stopped.
	for place, root := range roots {
		var older, newer [][]byte
		for _, key := range steps {
			step := ident.CarrierFromKey(key)
			isBirth := func(other []byte) bool { return bytes.Equal(other, []byte(step.Birth)) }
			switch {
			case isBirth(root), has(step, root):
			case slices.ContainsFunc(roots[place:], isBirth):
				older = append(older, key)
			default:
				newer = append(newer, key)
			}
		}
		r.sendSteps(older, root, pb.Tie_TIE_OLDER_ROOT, all, stayed, failed)
		r.sendSteps(newer, root, pb.Tie_TIE_NEWER_ROOT, all, stayed, failed)
	}
}

// shareRoots gives the steps among a rebound parent's children each of its roots that is not revoked, or fails.
func (r *spawner) shareRoots(parent ident.Carrier, children []spawns.Child, keys [][]byte, done func(error)) {
	var steps [][]byte
	for i, key := range keys {
		if children[i].IsStep() {
			steps = append(steps, key)
		}
	}
	var all waitGroup
	var unsure, refused error
	// An earlier try may have given a step the root, and its grant must be waited for all the same.
	never := func(ident.Carrier, []byte) bool { return false }
	r.sendToRoots(steps, rootsOf(parent, r.root(parent.Birth)), never, &all, func(_ []byte, err error) {
		switch why, text := reason.Of(err), reason.ToProto(err).Message; {
		case why.Temporary() || why.Uncertain():
			unsure = reason.OutcomeUnknown.Errorf(
				"the steps may lack a root of their parent (%s); try again with the same names", text)
		case why != reason.Revoked:
			refused = why.Errorf("a step needs each of its parent's roots, and one refuses it (%s); "+
				"revoke or finish the root that the parent no longer needs", text)
		}
	})
	all.then(func() { done(cmp.Or(unsure, refused)) })
}

// waitGroup calls a function once the parts of a job have all ended.
type waitGroup struct {
	left int
	done func()
}

// add returns the function that ends one more part.
func (g *waitGroup) add() func() {
	g.left++
	return func() {
		if g.left--; g.left == 0 && g.done != nil {
			g.done()
		}
	}
}

// then is called after the first parts have been added. A part may add others before it ends.
func (g *waitGroup) then(done func()) {
	g.done = done
	g.add()()
}
