package authority

import (
	"bytes"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/manifest"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// A root knows every ancestor of each carrier in its manifest, so a stop finds its descendants without asking another
// shard. The manifest has the parents of its own carriers, and a rebind brings the rest of the line along.
// A rebind from before version 7 brought only the parent, so such a line may be broken.

// kinship is what a root knows of whether a carrier descends from some others.
type kinship uint8

const (
	untraced kinship = iota
	unrelated
	descends
)

// ancestry reads the lines of one root's carriers.
type ancestry struct {
	root   ident.Root
	record *pb.RootRecord
	born   *manifest.Manifest
	// brought has the ancestors that a rebind is bringing along.
	brought []*pb.Descent
	// stepsOnly is the rule of entries before version 7: of the adopted carriers, only a step has a parent.
	stepsOnly bool
}

func (m *machine) ancestryOf(root ident.Root) ancestry {
	record := m.peek(root)
	return ancestry{
		root: root, record: record, born: m.manifests.Get(root, record), stepsOnly: m.version < topology.SeventhVersion,
	}
}

func compareDescents(a, b *pb.Descent) int { return bytes.Compare(a.Carrier, b.Carrier) }

func findDescent(sorted []*pb.Descent, carrier []byte) *pb.Descent {
	if at, found := slices.BinarySearchFunc(sorted, &pb.Descent{Carrier: carrier}, compareDescents); found {
		return sorted[at]
	}
	return nil
}

func (a ancestry) parentOf(carrier ident.Carrier) (parent ident.Carrier, known bool) {
	if carrier.Birth == a.root {
		if a.record.Sealed.Has(carrier) || int(carrier.Ordinal) > a.born.Len()+a.record.Sealed.Len() {
			return ident.Carrier{}, false // A leader that has been replaced may lack a carrier that others know.
		}
		return a.born.At(carrier.Ordinal).Parent(a.root), true
	}
	key := carrier.Key()
	if at, adopted := findAdoption(a.record, key); adopted {
		adoption := a.record.Adopted[at]
		return ident.CarrierFromKey(adoption.Parent), a.follows(adoption)
	}
	for _, ancestors := range [][]*pb.Descent{a.record.Ancestors, a.brought} {
		if descent := findDescent(ancestors, key); descent != nil {
			return ident.CarrierFromKey(descent.Parent), true
		}
	}
	return ident.Carrier{}, false
}

// follows reports whether the stop of the adopted carrier's parent takes it too.
func (a ancestry) follows(adoption *pb.Adoption) bool {
	return !a.stepsOnly || isStepSpec(adoption.Spec)
}

// tracer returns a function that looks for a wanted carrier among a carrier and its ancestors. It remembers each
// line that it has walked, so a whole manifest takes linear time.
func (a ancestry) tracer(wanted func(ident.Carrier) bool) func(ident.Carrier) kinship {
	// It remembers only parents, since most carriers have no child, and a stop traces the whole manifest.
	parents := map[ident.Carrier]kinship{}
	var trace func(ident.Carrier) kinship
	trace = func(carrier ident.Carrier) kinship {
		switch {
		case carrier.Ordinal == 0:
			return unrelated
		case wanted(carrier):
			return descends
		}
		parent, known := a.parentOf(carrier)
		if !known {
			return untraced
		}
		found, seen := parents[parent]
		if !seen {
			found = trace(parent)
			parents[parent] = found
		}
		return found
	}
	return trace
}

// family returns the carrier, and all that descends from it in the manifest, however they came there.
// known has carriers that another root has found to descend from it.
func (a ancestry) family(named ident.Carrier, known *pb.CarrierSet) *pb.CarrierSet {
	listed := make([]ident.Carrier, 0, a.born.Len()+len(a.record.Adopted))
	for ordinal := range manifest.Numbered(a.born.Data(), a.record.Sealed) {
		listed = append(listed, ident.Carrier{Birth: a.root, Ordinal: ordinal})
	}
	for _, adoption := range a.record.Adopted {
		listed = append(listed, ident.CarrierFromKey(adoption.Carrier))
	}
	trace := a.tracer(func(c ident.Carrier) bool { return c == named || known.Has(c) })
	return pb.SetOf(slices.DeleteFunc(listed, func(c ident.Carrier) bool { return trace(c) != descends })...)
}

// familyForHolders returns what the carrier's birth root must tell its holders at a stop, or nil. That mends the lines
// which rebinds from before version 7 left broken, as far as they run through the birth root's manifest.
func (m *machine) familyForHolders(named ident.Carrier) *pb.CarrierSet {
	birth := m.peek(named.Birth)
	if m.version < topology.SeventhVersion || birth.Version >= uint32(topology.SeventhVersion) ||
		len(holdingOf(birth, named.Ordinal).GetHolders()) == 0 {
		return nil
	}
	return m.ancestryOf(named.Birth).family(named, nil)
}

// mayHaveSpared reports an adopted carrier that no stop has taken, although it descends from the named carrier or
// may do so. Only a stop or a rebind from before version 7 can leave one.
func (a ancestry) mayHaveSpared(named ident.Carrier) bool {
	if a.record.Sealed.Has(named) {
		return false // None of its family ever had another root.
	}
	a.stepsOnly = false
	ownLine := map[ident.Carrier]bool{}
	for c, known := named, true; known && c.Ordinal != 0; c, known = a.parentOf(c) {
		ownLine[c] = true
	}
	trace := a.tracer(func(c ident.Carrier) bool { return c == named })
	meetsOwnLine := a.tracer(func(c ident.Carrier) bool { return ownLine[c] })
	return slices.ContainsFunc(a.record.Adopted, func(adoption *pb.Adoption) bool {
		c := ident.CarrierFromKey(adoption.Carrier)
		return !a.record.Stopped.Has(c) && (trace(c) == descends || meetsOwnLine(c) == untraced)
	})
}

// stoppedFamilies returns a test for the carriers of a rebind that descend from one which the root has stopped.
func (m *machine) stoppedFamilies(adopt *pb.Adopt) func(*pb.Adoption) bool {
	root := ident.Root(adopt.Root)
	if record := m.peek(root); !isLive(record) || record.Stopped == nil {
		return func(*pb.Adoption) bool { return false }
	}
	a := m.ancestryOf(root)
	a.brought = adopt.Ancestors
	trace := a.tracer(a.record.Stopped.Has)
	return func(adoption *pb.Adoption) bool {
		return a.follows(adoption) && trace(ident.CarrierFromKey(adoption.Parent)) == descends
	}
}

// newAncestors returns those of a rebind's ancestors that the root does not know.
func newAncestors(adopt *pb.Adopt, record *pb.RootRecord) []*pb.Descent {
	return slices.DeleteFunc(slices.Clone(adopt.Ancestors), func(d *pb.Descent) bool {
		_, adopted := findAdoption(record, d.Carrier)
		return adopted || findDescent(record.Ancestors, d.Carrier) != nil
	})
}

func keepAncestors(adopt *pb.Adopt, record *pb.RootRecord) {
	if added := newAncestors(adopt, record); len(added) > 0 {
		record.Ancestors = append(record.Ancestors, added...)
		slices.SortFunc(record.Ancestors, compareDescents)
	}
}

// broughtAncestors gathers what a rebind tells the new root of its carriers' ancestors.
type broughtAncestors struct {
	to      ident.Root
	parents map[ident.Carrier]ident.Carrier
}

// add takes the line of a carrier that was born under the ancestry's root. The new root knows the ancestors of its
// own carriers, which no seal takes while they have a descendant elsewhere.
func (b *broughtAncestors) add(carrier ident.Carrier, home ancestry) {
	ancestor, _ := home.parentOf(carrier)
	for ancestor.Ordinal != 0 && ancestor.Birth != b.to && len(b.parents) <= limits.AncestorsPerRoot {
		parent, known := home.parentOf(ancestor)
		if _, added := b.parents[ancestor]; added || !known {
			return
		}
		b.parents[ancestor], ancestor = parent, parent
	}
}

func (b *broughtAncestors) sorted() (ancestors []*pb.Descent) {
	for ancestor, parent := range b.parents {
		ancestors = append(ancestors, &pb.Descent{Carrier: ancestor.Key(), Parent: parent.Key()})
	}
	slices.SortFunc(ancestors, compareDescents)
	return ancestors
}

func errTooManyAncestors(root ident.Root) error {
	return reason.TooLarge.Errorf("root %q would have to remember over %d ancestors of the carriers that were "+
		"rebound to it; rebind fewer, or spawn the work anew under that root", root.Name(), limits.AncestorsPerRoot)
}
