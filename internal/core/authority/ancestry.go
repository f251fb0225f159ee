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
// A rebind from before version 7 brought only the parent, so such a line may be broken, and tracing.go mends it.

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
	// gaps, if set, gathers the carriers of other birth roots at which a trace broke off.
	gaps *[]ident.Carrier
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
	traced := map[ident.Carrier]kinship{}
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
			if a.gaps != nil && carrier.Birth != a.root {
				*a.gaps = append(*a.gaps, carrier)
			}
			return untraced
		}
		found, seen := traced[parent]
		if !seen {
			found = trace(parent)
			traced[parent] = found
		}
		return found
	}
	return trace
}

// family returns the carrier, and all that descends from it in the manifest, however they came there.
func (a ancestry) family(named ident.Carrier) *pb.CarrierSet {
	listed := make([]ident.Carrier, 0, a.born.Len()+len(a.record.Adopted))
	for ordinal := range manifest.Numbered(a.born.Data(), a.record.Sealed) {
		listed = append(listed, ident.Carrier{Birth: a.root, Ordinal: ordinal})
	}
	for _, adoption := range a.record.Adopted {
		listed = append(listed, ident.CarrierFromKey(adoption.Carrier))
	}
	trace := a.tracer(func(c ident.Carrier) bool { return c == named })
	return pb.SetOf(slices.DeleteFunc(listed, func(c ident.Carrier) bool { return trace(c) != descends })...)
}

// tracerToLineOf looks for the named carrier or one of its ancestors. What lies beyond those cannot matter to its stop.
func (a ancestry) tracerToLineOf(named ident.Carrier) func(ident.Carrier) kinship {
	line := map[ident.Carrier]bool{}
	for c, known := named, true; known && c.Ordinal != 0; c, known = a.parentOf(c) {
		line[c] = true
	}
	return a.tracer(func(c ident.Carrier) bool { return line[c] })
}

// gapsAround returns the gaps behind which the named carrier may have more descendants than its known family.
func (a ancestry) gapsAround(named ident.Carrier, family *pb.CarrierSet) (gaps []ident.Carrier) {
	mayHaveLeft := func(c ident.Carrier) bool {
		return c.Birth != a.root || holdingOf(a.record, c.Ordinal).GetGrants() > 0
	}
	if a.stepsOnly || !slices.ContainsFunc(slices.Collect(family.All()), mayHaveLeft) {
		return nil
	}
	a.gaps = &gaps
	trace := a.tracerToLineOf(named)
	for _, adoption := range a.record.Adopted {
		trace(ident.CarrierFromKey(adoption.Carrier))
	}
	return gaps
}

// mayHaveSpared reports an adopted carrier that no stop has taken, although it descends from the named carrier or
// may do so. Only a stop or a rebind from before version 7 can leave one.
func (a ancestry) mayHaveSpared(named ident.Carrier) bool {
	if a.record.Sealed.Has(named) {
		return false // None of its family ever had another root.
	}
	a.stepsOnly = false
	trace := a.tracer(func(c ident.Carrier) bool { return c == named })
	meetsOwnLine := a.tracerToLineOf(named)
	return slices.ContainsFunc(a.record.Adopted, func(adoption *pb.Adoption) bool {
		c := ident.CarrierFromKey(adoption.Carrier)
		return !a.record.Stopped.Has(c) && (trace(c) == descends || meetsOwnLine(c) == untraced)
	})
}

// stoppedFamilies returns a function that says whether a carrier of a rebind descends from one which the root has
// stopped. It adds to gaps what it lacks to tell.
func (m *machine) stoppedFamilies(
	root ident.Root, brought []*pb.Descent, gaps *[]ident.Carrier,
) func(*pb.Adoption) kinship {
	if record := m.peek(root); !isLive(record) || record.Stopped == nil {
		return func(*pb.Adoption) kinship { return unrelated }
	}
	a := m.ancestryOf(root)
	a.brought, a.gaps = brought, gaps
	trace := a.tracer(a.record.Stopped.Has)
	onlySeals := all(a.record.Stops, (*pb.StopRef).GetSeal)
	return func(adoption *pb.Adoption) kinship {
		if !a.follows(adoption) {
			return unrelated
		}
		found := trace(ident.CarrierFromKey(adoption.Parent))
		// A step goes only where its parent has been let in, and a seal takes no carrier with descendants elsewhere.
		if found == untraced && (isStepSpec(adoption.Spec) || onlySeals) {
			return unrelated
		}
		return found
	}
}

// gapsOfRebind finds those that may hide a stopped ancestor of a carrier that the root does not list yet.
func (m *machine) gapsOfRebind(adopt *pb.Adopt) gapFinder {
	root := ident.Root(adopt.Root)
	return func(brought []*pb.Descent) (gaps []ident.Carrier) {
		kinshipOf, matters := m.stoppedFamilies(root, brought, &gaps), false
		for _, adoption := range adopt.Carriers {
			if kinshipOf(adoption) == untraced {
				_, listed := findAdoption(m.peek(root), adoption.Carrier)
				matters = matters || !listed
			}
		}
		if !matters {
			return nil
		}
		return gaps
	}
}

// newAncestors returns those of the brought ancestors that the root does not know.
func newAncestors(brought []*pb.Descent, record *pb.RootRecord) []*pb.Descent {
	return slices.DeleteFunc(slices.Clone(brought), func(d *pb.Descent) bool {
		_, adopted := findAdoption(record, d.Carrier)
		return adopted || findDescent(record.Ancestors, d.Carrier) != nil
	})
}

func keepAncestors(brought []*pb.Descent, record *pb.RootRecord) {
	added := newAncestors(brought, record)
	if len(added) > 0 && len(record.Ancestors)+len(added) <= limits.AncestorsPerRoot {
		record.Ancestors = append(record.Ancestors, added...)
		slices.SortFunc(record.Ancestors, compareDescents)
	}
}

// broughtAncestors gathers what a rebind tells the new root of its carriers' ancestors.
type broughtAncestors struct {
	to      ident.Root
	parents parents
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

func errUntraced(root ident.Root, carrier ident.Carrier) error {
	return reason.Unavailable.Errorf("root %q cannot tell yet whether it has stopped an ancestor of carrier %s, since "+
		"a shard or the archive does not answer; try again, or rebind to a root with no stops", root.Name(), carrier)
}

func errTooManyAncestors(root ident.Root) error {
	return reason.TooLarge.Errorf("root %q would have to remember over %d ancestors of the carriers that were "+
		"rebound to it; rebind fewer, or spawn the work anew under that root", root.Name(), limits.AncestorsPerRoot)
}
