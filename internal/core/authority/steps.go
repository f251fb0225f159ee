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
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// A step is a carrier that is part of its parent's work, such as a workflow's activity. It has its parent's roots:
//
//   - A rebind adopts the parent and its steps together, and one entry holds those whose home is the parent's.
//   - The rebind then lists the steps again, and is answered once the others have followed.
//   - A step of a rebound parent gets the parent's other roots before it takes its name.
//
// The parent's home shard orders its rebinds and its steps' births. Each looks for the other after its own entry, so
// the later one always sees the earlier. See journal/steps-move-with-their-parent.md.

// checkTie refuses what this shard's log may not have yet.
func (r *loop) checkTie(tie pb.Tie) error {
	if tie == pb.Tie_TIE_UNSPECIFIED {
		return nil
	}
	return r.checkVersion(topology.SixthVersion)
}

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

// checkStepsParent keeps the rule of steps to one level, under a carrier that can be rebound.
func (r *spawner) checkStepsParent(parent ident.Carrier) error {
	switch {
	case parent.Ordinal == 0:
		return reason.Invalid.Errorf("a step needs a carrier as its parent; choose another kind under a root")
	case r.group.Owns(parent.Home()) && r.isLiveStep(parent):
		return reason.Invalid.Errorf("a step cannot have steps; choose another kind")
	}
	return r.checkVersion(topology.SixthVersion)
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
// another root knows which roots it has.
func (m *machine) stepsLacking(parent ident.Carrier, root []byte) (atHome [][]byte, elsewhere []*pb.Child) {
	if !m.knows(parent) || m.carrierEnded(parent) {
		return nil, nil
	}
	birth := m.peek(parent.Birth)
	for _, ordinal := range m.manifests.Get(parent.Birth, birth).Steps(parent.Ordinal) {
		step := ident.Carrier{Birth: parent.Birth, Ordinal: ordinal}
		if !m.carrierEnded(step) && !m.hasRoot(step, root) {
			atHome = append(atHome, step.Key())
		}
	}
	// The table is on the disk, and most rebinds are a carrier's first.
	if h := holdingOf(birth, parent.Ordinal); h.GetGrants() == 0 || h.Grants == 1 && holds(h, root) {
		return atHome, nil
	}
	prefix := childKey(parent, "")
	m.children.Scan(prefix, func(key string, child *pb.Child) bool {
		ours := strings.HasPrefix(key, prefix)
		if ours && isStepSpec(child.Spec) && string(ident.CarrierFromKey(child.Carrier).Birth) != string(root) {
			elsewhere = append(elsewhere, child)
		}
		return ours
	})
	return atHome, elsewhere
}

// rebindWithSteps gives each carrier that has steps a rebind of its own.
func (r *rebinder) rebindWithSteps(request *pb.Rebind, reply func(errs []error)) {
	if request.Tie != pb.Tie_TIE_UNSPECIFIED {
		r.startRebind(request, nil, reply)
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
					r.bringSteps(ident.CarrierFromKey(request.Carriers[i]), request.To, &errs[i], &all)
				}
			}
			ended()
		})
	}
	var others pb.Rebind
	var places []int
	for i, key := range request.Carriers {
		if family, elsewhere := r.familyOf(ident.CarrierFromKey(key), request.To); family != nil {
			start(family, elsewhere, i)
		} else {
			others.Carriers, places = append(others.Carriers, key), append(places, i)
		}
	}
	if len(places) > 0 {
		start(&others, nil, places...)
	}
	all.then(func() { reply(errs) })
}

// familyOf returns nil unless the carrier is to be adopted with steps. If there are more of them than fit in one
// entry, the rest follow afterwards.
func (m *machine) familyOf(parent ident.Carrier, root []byte) (family *pb.Rebind, elsewhere []*pb.Adoption) {
	atHome, named := m.stepsLacking(parent, root)
	if len(atHome)+len(named) == 0 || m.hasRoot(parent, root) {
		return nil, nil
	}
	atHome = atHome[:min(len(atHome), limits.Manifest)]
	for _, child := range named[:min(len(named), limits.Manifest-len(atHome))] {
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
	if missing, err := m.checkAdoption(root, record, a.Carriers[0]); !missing {
		return err
	}
	n, weight := 0, 0
	for _, adoption := range a.Carriers {
		if _, listed := findAdoption(record, adoption.Carrier); !listed {
			n, weight = n+1, weight+manifest.AdoptionWeight(adoption)
		}
	}
	if err := m.roomFor(n, weight, root, record); err != nil {
		return reason.TooLarge.Errorf("the carrier takes %d steps along, but %s", n-1, reason.ToProto(err).Message)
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

// missedRebind reports that the parent has a newer root than when its steps' spawn began. That rebind could not list
// them, so the root that they were entered under may be cut already, and they must not take their names.
func missedRebind(newestHolder []byte, parent *pb.Holding) bool {
	return newestHolder != nil && !bytes.Equal(newestHolder, parent.Holders[len(parent.Holders)-1])
}

// preferredHolders returns the roots to try for a carrier's new children before its birth root, the first choice last.
// A step's older roots are among them only while its birth root takes no children.
func preferredHolders(birth *pb.RootRecord, h *pb.Holding) [][]byte {
	var older, newer [][]byte
	for _, root := range h.GetHolders() {
		if !names(h.OlderRoots, root) {
			newer = append(newer, root)
		} else if birth.Cut != nil || isSuspended(birth) {
			older = append(older, root)
		}
	}
	return append(older, newer...)
}

// preferBirthRoot follows the grant of an older root. A sink tries the last grant first, and a step must act under the
// root that its parent acts under.
func (m *machine) preferBirthRoot(carrier ident.Carrier, birth *pb.RootRecord) {
	grant := &pb.Grant{Carrier: carrier.Key(), Root: []byte(carrier.Birth), Shard: uint32(m.group.ID)}
	m.feeds.enqueue(m.bornPartitions(carrier, birth), &pb.FeedItem{Grant: grant})
}

// bringSteps rebinds the steps that a rebound parent has left behind.
// A failure is no refusal, since the parent has moved.
func (r *rebinder) bringSteps(parent ident.Carrier, root []byte, failure *error, all *waitGroup) {
	steps, elsewhere := r.stepsLacking(parent, root)
	for _, child := range elsewhere {
		steps = append(steps, child.Carrier)
	}
	r.sendSteps(steps, root, pb.Tie_TIE_NEWER_ROOT, all, func(step []byte, err error) {
		if !errors.Is(err, reason.Revoked) {
			*failure = reason.InProgress.Errorf("carrier %s is rebound, but its step %s is not yet: %s",
				parent, ident.CarrierFromKey(step), reason.ToProto(err).Message)
		}
	})
}

// sendSteps asks the steps' home shards to rebind them.
func (r *loop) sendSteps(steps [][]byte, root []byte, tie pb.Tie, all *waitGroup, failed func([]byte, error)) {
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
					ended()
				})
		}
	}
}

// shareRoots gives the steps among a rebound parent's children its other roots. A root that is suspended or full takes
// no more carriers, and the step goes without that one. The error is REVOKED if a root or a step has ended.
func (r *spawner) shareRoots(parent ident.Carrier, children []*apiv1.CarrierSpec, keys [][]byte, done func(error)) {
	birth := r.root(parent.Birth)
	roots := holdingOf(birth, parent.Ordinal).GetHolders()
	if birth.Cut == nil {
		roots = slices.Concat([][]byte{[]byte(parent.Birth)}, roots)
	}
	var all waitGroup
	var unsure, revoked error
	for place, root := range roots {
		var older, newer [][]byte
		for i, key := range keys {
			step := ident.CarrierFromKey(key)
			isBirth := func(other []byte) bool { return bytes.Equal(other, []byte(step.Birth)) }
			switch {
			case !isStepSpec(children[i]), isBirth(root), step.Birth == parent.Birth && r.hasRoot(step, root):
			case slices.ContainsFunc(roots[place:], isBirth):
				older = append(older, key)
			default:
				newer = append(newer, key)
			}
		}
		failed := func(_ []byte, err error) {
			switch why := reason.Of(err); {
			case why == reason.Revoked:
				revoked = err
			case why != reason.Suspended && (why.Temporary() || why.Uncertain()):
				unsure = mayLackRoot(reason.ToProto(err).Message)
			}
		}
		r.sendSteps(older, root, pb.Tie_TIE_OLDER_ROOT, &all, failed)
		r.sendSteps(newer, root, pb.Tie_TIE_NEWER_ROOT, &all, failed)
	}
	all.then(func() { done(cmp.Or(unsure, revoked)) })
}

func mayLackRoot(why string) error {
	return reason.OutcomeUnknown.Errorf(
		"the steps may lack a root of their parent (%s); try again with the same names", why)
}

// prepareSteps runs before children that another root has entered take their names. Its error is REVOKED if that
// root's cut has ended a step first. The name is then still free for a step under a root that lives.
func (r *spawner) prepareSteps(enroll *pb.Enroll, keys [][]byte, done func(error)) {
	if !slices.ContainsFunc(enroll.Children, isStepSpec) {
		done(nil)
		return
	}
	r.shareRoots(ident.CarrierFromKey(enroll.Parent), enroll.Children, keys, func(err error) {
		if !errors.Is(err, reason.Revoked) {
			done(err)
			return
		}
		var children []ident.Carrier
		for _, key := range keys {
			children = append(children, ident.CarrierFromKey(key))
		}
		r.askStates(children, func(states []liveness) {
			switch {
			case slices.Contains(states, hasEnded):
				done(err)
			case slices.Contains(states, notKnown):
				done(mayLackRoot("their shard did not answer"))
			default:
				done(nil)
			}
		})
	})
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
