package certificate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/ident"
)

// evidence is a manifest, leaves, amendments and releases that have been found to fit together.
type evidence struct {
	cluster string
	root    ident.Root
	// behind is the epoch that the carriers acted under. It differs from root for a stop, which has a stopDigest.
	behind         ident.Root
	stopDigest     []byte
	manifestDigest [32]byte
	scopes         [][]string
	layouts        Layouts
	carriers       []facts
	// packed is nil for a manifest that was cut under version 1.
	packed *PackedManifest
	// displaced has the carriers that are not at the position of their ordinal, such as adopted ones.
	displaced map[ident.Carrier]*facts
	// sealed stands for all the sealed carriers, as the carrier with the ordinal 0. It is nil if there are none.
	sealed *sealedFacts
	// isSeal says that the leaves have no digest of rows.
	isSeal bool
	// leaves is ascending by service, then by layout, then by slot.
	leaves []*leaf
	// rows is the sum of all tallies.
	rows uint64
	// incomplete says that a restore ended the epoch.
	incomplete bool

	grounds          []Ground
	amendments       []Amendment
	signedAmendments []signedAmendments
}

// facts is what the evidence holds about one carrier.
type facts struct {
	*Entry
	// position is the entry's in the manifest.
	position int
	scope    int
	ended    Ending
	Outcomes
	// Services, ascending, where it has an open permit, an unknown effect or an abandoned one.
	openAt, unknownAt, abandonedAt []string
	release                        *Release
	// The last leaf that had a tally for it, of rows from version 1 and of later ones.
	chainedIn, countedIn *leaf
}

// gather keeps what it finds about each carrier in carriers, which is zero and as long as the manifest.
func gather(in *Input, carriers []facts) (*evidence, error) {
	if in.Cluster == "" || !wellFormed(in.Root) {
		return nil, errors.New("the cluster or the root is not named")
	}
	ev := &evidence{cluster: in.Cluster, root: in.Root, behind: in.Root, layouts: in.Layouts, carriers: carriers}
	if err := ev.addManifest(in.Manifest); err != nil {
		return nil, err
	}
	if err := cmp.Or(ev.digestManifest(in), ev.addEndings(in.Endings), ev.addSeals(in)); err != nil {
		return nil, err
	}
	if err := ev.addLeaves(in.Leaves, in.Format == FirstFormat); err != nil {
		return nil, err
	}
	if err := ev.addAmendments(in); err != nil {
		return nil, err
	}
	for i := range in.Releases {
		if err := ev.addRelease(&in.Releases[i]); err != nil {
			return nil, err
		}
	}
	return ev, nil
}

func wellFormed(r ident.Root) bool {
	return r != "" && ident.RootLen(r) == len(r) && r.Name() != "" && r.Epoch() != 0
}

// isRoot is wellFormed, and quick for the root that nearly all carriers were born under.
func (ev *evidence) isRoot(r ident.Root) bool { return r == ev.root || wellFormed(r) }

// sameServices is quick for entries that share one list, as most do.
func sameServices(a, b []string) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0] || slices.Equal(a, b))
}

func (ev *evidence) addManifest(manifest []Entry) error {
	ev.displaced, ev.scopes = map[ident.Carrier]*facts{}, [][]string{}
	scopeOf := map[string]int{}
	for i := range manifest {
		e, f := &manifest[i], &ev.carriers[i]
		badParent := e.Parent.Ordinal != 0 && !ev.isRoot(e.Parent.Birth)
		if e.Carrier.Ordinal == 0 || !ev.isRoot(e.Carrier.Birth) || badParent {
			return fmt.Errorf("entry %d of the manifest has a malformed id or parent", i)
		}
		if ev.find(e.Carrier) != nil {
			return fmt.Errorf("carrier %q is in the manifest twice", e.Carrier)
		}
		f.Entry, f.position = e, i
		if ev.find(e.Carrier) == nil {
			ev.displaced[e.Carrier] = f
		}
		if i > 0 && sameServices(e.Services, manifest[i-1].Services) {
			f.scope = ev.carriers[i-1].scope
		} else if err := ev.addScope(f, scopeOf); err != nil {
			return err
		}
	}
	return nil
}

func (ev *evidence) addScope(f *facts, scopeOf map[string]int) error {
	var buffer [256]byte
	key := appendServices(buffer[:0], f.Services)
	scope, known := scopeOf[string(key)]
	if !known {
		// A carrier with no service would be settled without the word of any sink.
		if len(f.Services) == 0 || !strictlyAscending(f.Services) {
			return fmt.Errorf("the services of carrier %q are empty, repeated or not sorted", f.Carrier)
		}
		scope = len(ev.scopes)
		scopeOf[string(key)], ev.scopes = scope, append(ev.scopes, f.Services)
	}
	f.scope = scope
	return nil
}

func strictlyAscending(names []string) bool {
	for i := 1; i < len(names); i++ {
		if names[i-1] >= names[i] {
			return false
		}
	}
	return true
}

// find returns a carrier of the manifest, or nil.
func (ev *evidence) find(c ident.Carrier) *facts {
	if c.Ordinal > 0 && uint64(c.Ordinal) <= uint64(len(ev.carriers)) {
		if f := &ev.carriers[c.Ordinal-1]; f.Entry != nil && f.Carrier == c {
			return f
		}
	}
	return ev.displaced[c]
}

func (ev *evidence) addRelease(r *Release) error {
	if !wellFormed(r.Carrier.Birth) || r.HeldBy != "" && !wellFormed(r.HeldBy) {
		return errors.New("a release has a malformed carrier or holder")
	}
	f := ev.find(r.Carrier)
	switch {
	case f == nil || !f.sharedUnder(ev.behind):
		return fmt.Errorf("carrier %q has a release, but is not a shared carrier of the manifest", r.Carrier)
	case f.release != nil:
		return fmt.Errorf("carrier %q has two releases", f.Carrier)
	case r.HeldBy == ev.behind:
		return fmt.Errorf("carrier %q is released to the revoked epoch itself", f.Carrier)
	}
	f.release = r
	return nil
}
