package authority

import (
	"errors"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// spawner enters children in manifests.
type spawner struct{ *leadership }

func (r spawner) takeSpawns(request *pb.Spawns, reply replica.Answer[*pb.SpawnReplies]) {
	out := &pb.SpawnReplies{Replies: make([]*pb.SpawnReply, len(request.Spawns))}
	left := len(request.Spawns)
	if left == 0 {
		reply(out, nil)
	}
	give := func(i int, answer *pb.SpawnReply) {
		out.Replies[i] = answer
		if left--; left == 0 {
			reply(out, nil)
		}
	}
	finish := func(i int, parent ident.Carrier, b born) {
		give(i, r.replyToSpawn(parent, request.Spawns[i].Children, b))
	}
	for i, s := range request.Spawns {
		if i%warmBatch == 0 {
			r.warmSpawns(request.Spawns[i:min(i+warmBatch, len(request.Spawns))])
		}
		parent := ident.CarrierFromKey(codec.View(s.Parent))
		if request.OnlyPrompt && r.isRebound(parent) {
			give(i, &pb.SpawnReply{PassedOver: true})
			continue
		}
		r.spawn(parent, s.Children, false, func(b born) {
			if b.err != nil || !r.restsOnHolders(parent) {
				finish(i, parent, r.withholdSpared(parent, b).qualified(b.enrolled))
			} else {
				r.checkParent(parent, b, func(checked born) { finish(i, parent, checked.qualified(b.enrolled)) })
			}
		})
	}
}

func (m *machine) warmSpawns(spawns []*pb.Spawn) {
	keys, room := make([]warmKey, 0, warmBatch), make([]byte, 0, 256)
	for _, s := range spawns {
		parent := ident.CarrierFromKey(codec.View(s.Parent))
		encoded := certificate.AppendBorn(room, parent.Birth, parent, s.Children[0].Name, limits.Kinds[0], 1)
		first, _ := nextEntry(encoded)
		keys = append(keys, warmKeyOf(codec.BytesOf(string(parent.Birth)), first.identity))
	}
	m.manifests.open.warm(keys)
}

// qualified keeps a refusal from saying that nothing was done, when children were entered in a manifest.
func (b born) qualified(enrolled bool) born {
	if enrolled && reason.Of(b.err).Temporary() {
		b.err = reason.OutcomeUnknown.Errorf("the children may exist: %s", reason.ToProto(b.err).Message)
	}
	return b
}

func (m *machine) isRebound(carrier ident.Carrier) bool {
	birth := m.peek(carrier.Birth)
	return birth != nil && len(holdingOf(birth, carrier.Ordinal).GetHolders()) > 0
}

// restsOnHolders reports that the parent has authority only if a root that it was rebound to has.
func (m *machine) restsOnHolders(parent ident.Carrier) bool {
	birth := m.peek(parent.Birth)
	return birth.Cut != nil || isSuspended(birth) && len(holdingOf(birth, parent.Ordinal).GetHolders()) > 0
}

// checkParent is for a parent that rests on its holders. It passes on a spawn's children, for which the Authority
// API mints tokens, unless that would give a revoked or suspended parent authority:
// a child that it names again may have been rebound, and run on.
// Children that have all ended are passed on, so that a late retry still learns what happened.
func (r spawner) checkParent(parent ident.Carrier, b born, done func(born)) {
	birth := r.root(parent.Birth)
	asked := asCarriers(holdingOf(birth, parent.Ordinal).GetHolders())
	holders := len(asked)
	for _, key := range b.carriers {
		asked = append(asked, ident.CarrierFromKey(key))
	}
	r.askStates(asked, func(states []liveness) {
		parentIsLive := slices.Contains(states[:holders], stillHeld)
		childrenEnded := all(states[holders:], func(l liveness) bool { return l == hasEnded })
		switch {
		case parentIsLive, childrenEnded:
			done(b)
		case slices.Contains(states, notKnown):
			done(born{err: reason.OutcomeUnknown.Errorf("a shard did not say whether the parent is still live, " +
				"and its children may be in a manifest; try again with the same names")})
		case slices.Contains(states, onlySuspended), isSuspended(r.peek(parent.Birth)):
			done(born{err: reason.Suspended.Errorf("the parent's roots are suspended; try again later")})
		default:
			birth := r.root(parent.Birth)
			done(born{err: cannotSpawn(parent.Birth, birth, holdingOf(birth, parent.Ordinal))})
		}
	})
}

func (r spawner) takeEnroll(e *pb.Enroll, reply replica.Answer[*pb.SpawnReplies]) {
	r.enter(ident.Root(e.Root), ident.CarrierFromKey(e.Parent), e.Children, false, func(b born) {
		record := r.root(ident.Root(e.Root))
		layouts := addLayouts(nil, ident.Root(e.Root), record.GetLayouts())
		scopedKeys := slices.Repeat([]bool{record.GetScopedKeys()}, len(b.carriers))
		reply(&pb.SpawnReplies{Replies: []*pb.SpawnReply{b.reply(layouts, scopedKeys)}}, nil)
	})
}

func (b born) reply(layouts []*pb.RootLayouts, scopedKeys []bool) *pb.SpawnReply {
	if !slices.Contains(scopedKeys, true) {
		scopedKeys = nil // Nodes before the third version refuse the field.
	}
	return &pb.SpawnReply{Carriers: b.carriers, Error: reason.ToProto(b.err), Layouts: layouts, ScopedKeys: scopedKeys}
}

// spawn creates children of a parent whose home is here.
func (r spawner) spawn(parent ident.Carrier, children []*apiv1.CarrierSpec, lastResort bool, done func(born)) {
	r.enter(parent.Birth, parent, children, lastResort, func(b born) {
		if b.elsewhere == nil {
			done(b)
			return
		}
		r.spawnElsewhere(parent, children, b, done)
	})
}

// spawnElsewhere enters the missing children of a rebound parent under the root
// that was last added to it, and tries the one before if that is cut or suspended.
func (r spawner) spawnElsewhere(parent ident.Carrier, children []*apiv1.CarrierSpec, found born, done func(born)) {
	if len(found.elsewhere) == 0 {
		r.spawn(parent, children, true, func(b born) {
			if found.suspended != nil && errors.Is(b.err, reason.Unavailable) {
				b.err = found.suspended
			}
			done(b)
		})
		return
	}
	holder := found.elsewhere[len(found.elsewhere)-1]
	enroll := &pb.Enroll{Root: holder, Parent: parent.Key()}
	for i, child := range children {
		if found.carriers[i] == nil {
			enroll.Children = append(enroll.Children, child)
		}
	}
	shard := r.leader.Map().Shard(ident.Root(holder).Slot())
	replica.Call(r.leader, shard.ID, enroll, replica.CallOptions{Timeout: callTimeout},
		func(reply *pb.SpawnReplies, err error) {
			var enrolled *pb.SpawnReply
			if err == nil {
				enrolled = reply.Replies[0]
				err = reason.FromProto(enrolled.Error)
			}
			switch {
			case errors.Is(err, reason.Suspended):
				found.suspended = err
				fallthrough
			case errors.Is(err, reason.Revoked):
				found.elsewhere = found.elsewhere[:len(found.elsewhere)-1]
				r.spawnElsewhere(parent, children, found, done)
			case err != nil:
				done(born{err: err})
			default:
				r.proposeNaming(enroll, enrolled, found.carriers, func(named born) {
					named.enrolled = true
					done(named)
				})
			}
		})
}

// proposeNaming fills the gaps in carriers with the children that win their names.
func (r spawner) proposeNaming(enroll *pb.Enroll, enrolled *pb.SpawnReply, carriers [][]byte, done func(born)) {
	layouts := LayoutsOf(enrolled.Layouts, ident.Root(enroll.Root))
	naming := &pb.Naming{Parent: enroll.Parent, Root: enroll.Root}
	for i, spec := range enroll.Children {
		child := &pb.Child{Carrier: enrolled.Carriers[i], Spec: spec, Layouts: layouts}
		child.ScopedKeys = HasScopedKeys(enrolled, i)
		naming.Children = append(naming.Children, child)
	}
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_Naming{Naming: naming}}
	r.submit(entry, len(naming.Children), 0, func(res result) {
		named := res.born[0]
		if reason.Of(named.err).Temporary() {
			named.err = reason.OutcomeUnknown.Errorf(
				"the children are in a manifest, but were not named (%v); try again with the same names", named.err)
		}
		if named.err != nil {
			done(named)
			return
		}
		for i := range carriers {
			if carriers[i] == nil {
				carriers[i], named.carriers = named.carriers[0], named.carriers[1:]
			}
		}
		done(born{carriers: carriers})
	})
}

// enter queues children for a root's manifest, after checking them against
// what never changes: the root's services, and the parent's.
func (r spawner) enter(
	root ident.Root, parent ident.Carrier, children []*apiv1.CarrierSpec, lastResort bool, done func(born),
) {
	birth := &pb.Birth{Root: codec.BytesOf(string(root)), LastResort: lastResort}
	var err error
	if birth.Entries, err = r.encodeChildren(root, parent, children); err != nil {
		done(born{err: err})
		return
	}
	plan := func() (born, bool) { return r.planBirth(birth) }
	decide(r.leadership, plan, done, func() { r.queueBirth(birth, len(children), done) })
}

func (r spawner) queueBirth(birth *pb.Birth, children int, done func(born)) {
	if r.leader.LowOnDisk() {
		done(born{err: errLowOnDisk})
		return
	}
	r.submitBirth(waitingBirth{birth, birthCost(children, len(birth.Entries)), done})
}

// birthCost counts a spawn as one operation, and each child as a further quarter of one.
func birthCost(children, bytes int) int {
	return schedule.Cost(1+children/4, bytes)
}

func (r spawner) encodeChildren(root ident.Root, parent ident.Carrier, children []*apiv1.CarrierSpec) ([]byte, error) {
	record := r.peek(root)
	if err := r.checkHere(root, record); err != nil {
		return nil, err
	}
	if record == nil || parent.Birth == root && int(parent.Ordinal) > r.manifests.count(root, record) {
		// The token proves that the parent exists, so a newer leader has it.
		return nil, reason.Unavailable.Errorf(
			"this node of shard %s does not know the parent yet; try again", r.group.Name)
	}
	allowed := ^scope(0)
	if parent.Birth == root && parent.Ordinal > 0 {
		allowed = r.manifests.scopeAt(root, record, parent.Ordinal)
	}
	encoded := make([]byte, 0, 24*len(children))
	for _, child := range children {
		s, lacking := scopeOf(child.Services, record.Services)
		if wider := s &^ allowed; wider != 0 {
			lacking = wider.names(nil, record.Services)[0]
		}
		if lacking != "" {
			return nil, reason.Forbidden.Errorf(
				"carrier %q asks for the service %q, which its parent lacks; ask for a subset of the parent's",
				child.Name, lacking)
		}
		encoded = appendEntry(encoded, root, parent, child, s)
	}
	return encoded, nil
}
