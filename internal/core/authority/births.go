package authority

import (
	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/manifest"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// born is the outcome of one pb.Birth.
type born struct {
	// carriers has each child's key, in order, or nil for one that is yet to be born.
	carriers [][]byte
	// elsewhere has the roots that the parent was rebound to, oldest first, if any child is yet to be born.
	elsewhere [][]byte
	// newest is the last of those roots.
	newest []byte
	// enrolled says that this call has entered children in a manifest.
	enrolled bool
	// suspended is the refusal of one of those roots that is suspended, if one that was tried is.
	suspended error
	err       error
}

// births makes the children's keys only if they are awaited.
func (m *machine) births(command *pb.Births, awaited bool) []born {
	out, keys := make([]born, len(command.Births)), make([][]byte, len(command.Births))
	for i, b := range command.Births {
		if i%manifest.WarmBatch == 0 {
			m.warmBirths(command.Births[i:min(i+manifest.WarmBatch, len(out))])
		}
		out[i] = m.birth(b, keys[i:i:i+1], awaited)
	}
	return out
}

func (m *machine) warmBirths(births []*pb.Birth) {
	keys := make([]manifest.WarmKey, 0, manifest.WarmBatch)
	for _, b := range births {
		first, _ := manifest.NextEntry(b.Entries)
		keys = append(keys, manifest.WarmKeyOf(b.Root, first.Identity))
	}
	m.manifests.Warm(keys)
}

// birth enters all of one parent's new children in a manifest, or none.
func (m *machine) birth(b *pb.Birth, room [][]byte, awaited bool) born {
	out, writes := m.planBirth(b, room)
	if !writes {
		return out
	}
	root := viewRoot(b.Root)
	record := m.peek(root)
	f := m.manifests.Get(root, record)
	before, carriers, size := bornBytes(root, record, f), f.Len(), len(f.Data())
	for i, data := 0, b.Entries; len(data) > 0; i++ {
		var e manifest.Entry
		e, data = manifest.NextEntry(data)
		if out.carriers[i] != nil {
			continue
		}
		ordinal := m.manifests.Add(root, f, e)
		if awaited {
			out.carriers[i] = ident.Carrier{Birth: root, Ordinal: ordinal}.Key()
		}
		if e.IsStep() && (e.Parent(root).Birth != root || m.isRebound(e.Parent(root))) {
			m.anchorStep(ident.Carrier{Birth: ident.Root(b.Root), Ordinal: ordinal})
		}
	}
	m.reserve.EvidenceBytes += int64(bornBytes(root, record, f) - before)
	m.mover.NoteEntries(root, carriers, f.Data()[size:])
	out.enrolled = true
	return out
}

// planBirth finds the children that exist, and reports whether the others are to be entered.
// The parent is either at home under that root, or has been rebound to it. The keys are appended to room.
func (m *machine) planBirth(b *pb.Birth, room [][]byte) (out born, writes bool) {
	out.carriers = room
	root := viewRoot(b.Root)
	record := m.peek(root)
	if err := m.mover.CheckHere(root, record); err != nil {
		return born{err: err}, false
	}
	first, _ := manifest.NextEntry(b.Entries)
	parent := first.Parent(root)
	var holding *pb.Holding
	if parent.Birth == root {
		holding = holdingOf(record, parent.Ordinal)
	}

	missing, weight := 0, 0
	// Steps that are born under their parent's new root follow it there, and get the room of followers.
	areFollowers := parent.Birth != root && m.version >= topology.SeventhVersion
	for data := b.Entries; len(data) > 0; {
		var e manifest.Entry
		e, data = manifest.NextEntry(data)
		key, err := m.existingChild(root, record, holding.GetGrants() > 0, e)
		if err != nil {
			return born{err: err}, false
		}
		out.carriers = append(out.carriers, key)
		if key == nil {
			missing, weight, areFollowers = missing+1, weight+e.Weight(root), areFollowers && e.IsStep()
		}
	}
	switch preferred := preferredHolders(record, parent, holding); {
	case missing == 0:
		return out, false
	case len(preferred) > 0 && (!b.LastResort || missedRebind(b.NewestHolder, holding)):
		out.elsewhere, out.newest = preferred, preferred[len(preferred)-1]
		return out, false
	case isCutFor(record, parent):
		return born{err: cannotSpawn(root, record, parent)}, false
	case isSuspended(record):
		return born{err: errSuspended(root)}, false
	}
	// The plain limit comes first, since only its check has finished carriers sealed.
	err := m.roomFor(missing, weight, root, record)
	if err != nil && (!areFollowers || m.roomWithin(m.limitFor(true), missing, weight, root, record) != nil) {
		return born{err: err}, false
	}
	return out, true
}

// cannotSpawn is final only once no rebind can revive the parent.
func cannotSpawn(birth ident.Root, record *pb.RootRecord, parent ident.Carrier) error {
	if parent.Birth != birth || ended(record, parent) {
		if record.Cut == nil {
			return reason.Revoked.Errorf("the parent %s is revoked, and no other root holds it; stop it", parent)
		}
		return reason.Revoked.Errorf(
			"epoch %d of root %q is revoked, and no other root holds the parent; stop it",
			birth.Epoch(), birth.Name())
	}
	return reason.Unavailable.Errorf(
		"the parent's roots are being revoked, and a rebind may still be under way; try again")
}

func childKey(parent ident.Carrier, name string) string { return string(parent.Key()) + name }

// existingChild returns the key of the child that has e's parent and name, or nil.
func (m *machine) existingChild(
	root ident.Root, record *pb.RootRecord, parentIsShared bool, e manifest.Entry,
) ([]byte, error) {
	if ordinal, found := m.findBorn(root, record, e.Identity); ordinal != 0 {
		// Under another root than its parent's, a step that is asked for as a job would be named as one.
		if !found.Satisfies(e) || found.Kind != e.Kind && e.Parent(root).Birth != root {
			return nil, nameTaken(string(e.Name))
		}
		return ident.Carrier{Birth: root, Ordinal: ordinal}.Key(), nil
	}
	if !parentIsShared {
		return nil, nil
	}
	child := m.children.Get(childKey(e.Parent(root), string(e.Name)))
	if child != nil && !homeEntry(e.Parent(root), record, child.Spec).Satisfies(e) {
		return nil, nameTaken(string(e.Name))
	}
	return child.GetCarrier(), nil
}

// findBorn returns the ordinal 0 if no carrier with that identity was ever born under the root.
func (m *machine) findBorn(root ident.Root, record *pb.RootRecord, identity []byte) (uint32, manifest.Entry) {
	if ordinal := m.manifests.Find(root, record, identity); ordinal != 0 {
		return ordinal, m.manifests.Get(root, record).At(ordinal)
	}
	if record.Sealed == nil {
		return 0, manifest.Entry{}
	}
	return m.sealedNames.Find(root, identity)
}

func nameTaken(name string) error {
	return reason.KeyReused.Errorf(
		"the parent already has a child named %q, of another kind or with other services; choose a new name", name)
}

// name records children that were entered under another root, unless their
// names were taken meanwhile. A child whose name was taken stays in that manifest, and never gets a token.
func (m *machine) name(n *pb.Naming) born {
	parent := ident.CarrierFromKey(n.Parent)
	record := m.root(parent.Birth)
	if err := m.mover.CheckHere(parent.Birth, record); err != nil {
		return born{err: err}
	}
	holding := holdingOf(record, parent.Ordinal)
	var out born
	for _, child := range n.Children {
		key, err := m.existingChild(parent.Birth, record, true, homeEntry(parent, record, child.Spec))
		if err != nil {
			return born{err: err}
		}
		// After its release the root may be acknowledged at any moment, and must get no new carrier.
		if key == nil && !holds(holding, n.Root) {
			return born{err: cannotSpawn(parent.Birth, record, parent)}
		}
		if key == nil && missedRebind(n.NewestHolder, holding) {
			return born{err: reason.Unavailable.Errorf("the parent was rebound meanwhile")}
		}
		out.carriers = append(out.carriers, key)
	}
	for i, child := range n.Children {
		if out.carriers[i] == nil {
			m.children.Put(childKey(parent, child.Spec.Name), child)
			out.carriers[i] = child.Carrier
			if m.version >= topology.SeventhVersion && !names(holding.SpawnedUnder, n.Root) {
				m.editHolding(parent, record).SpawnedUnder = append(holding.SpawnedUnder, n.Root)
			}
		}
	}
	return out
}

// homeEntry returns the entry that the child would have under its parent's birth root.
func homeEntry(parent ident.Carrier, birth *pb.RootRecord, spec *apiv1.CarrierSpec) manifest.Entry {
	s, _ := manifest.ScopeOf(spec.Services, birth.Services)
	e, _ := manifest.NextEntry(manifest.AppendEntry(nil, parent.Birth, parent, spec, s))
	return e
}
