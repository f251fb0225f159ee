package certificate

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
)

// maxCount is the largest number that every JSON parser reads exactly.
const maxCount = 1<<53 - 1

type leaf struct {
	*leafv1.Leaf
	signed *leafv1.SignedLeaf
	// inScope says which of the manifest's scopes have the leaf's service.
	inScope []bool
	// unamended counts each carrier's unknown rows that have no amendment. amended has the others, by sequence.
	unamended map[*facts]uint64
	amended   map[uint64]*facts
}

// decodeStrictly refuses whatever the decoder would drop: an unknown or a repeated field makes the sizes differ.
func decodeStrictly(signed *leafv1.SignedLeaf, into proto.Message) bool {
	err := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(signed.GetBody(), into)
	return err == nil && signed != nil && proto.Size(into) == len(signed.Body)
}

func (ev *evidence) addLeaves(all []*leafv1.SignedLeaf, firstFormat bool) error {
	for i, signed := range all {
		l := &leaf{Leaf: new(leafv1.Leaf), signed: signed}
		if !decodeStrictly(signed, l.Leaf) || firstFormat && l.needsSecondFormat() {
			return fmt.Errorf("leaf %d is malformed, or has an unknown or repeated field", i)
		}
		ev.leaves = append(ev.leaves, l)
	}
	slices.SortFunc(ev.leaves, func(a, b *leaf) int {
		return cmp.Or(a.compareLayout(b.Service, b.Layout), cmp.Compare(a.FirstSlot, b.FirstSlot))
	})
	most := 0
	for _, l := range ev.leaves {
		counted := 0
		for _, c := range l.Counts {
			counted += len(c.Committed)
		}
		most = max(most, counted)
	}
	buffer := make([]Tally, 0, most)
	for i, l := range ev.leaves {
		l.inScope = make([]bool, len(ev.scopes))
		for scope, services := range ev.scopes {
			l.inScope[scope] = slices.Contains(services, l.Service)
		}
		err := cmp.Or(ev.checkLeaf(i), ev.addChains(l), ev.addCounts(l, buffer), ev.addOpen(l), ev.addGrounds(l))
		if err != nil {
			return fmt.Errorf("the leaf of partition %.160q: %w", l.Partition, err)
		}
	}
	return nil
}

func (l *leaf) needsSecondFormat() bool {
	return l.signed.Batch != nil || l.Layout != 0 || len(l.Counts)+len(l.RowsDigest)+len(l.Grounds) > 0
}

func (ev *evidence) checkLeaf(i int) error {
	switch l := ev.leaves[i]; {
	case l.ClusterId != ev.cluster:
		return fmt.Errorf("it is from another cluster, %.160q", l.ClusterId)
	case l.Root != ev.root.Name() || l.Epoch != ev.root.Epoch():
		return fmt.Errorf("it is about another root, %.160q epoch %d", l.Root, l.Epoch)
	case !bytes.Equal(l.ManifestDigest, ev.manifestDigest[:]):
		return errors.New("it was signed for another manifest: a carrier was dropped, added or altered")
	case !bytes.Equal(l.StopDigest, ev.stopDigest):
		return errors.New("its partition has fenced other carriers than the manifest has")
	case len(l.SealedDigest) > 0 && (ev.sealed == nil || !bytes.Equal(l.SealedDigest, ev.sealed.digest)):
		return errors.New("its partition has summed up other carriers than those that are called sealed")
	case l.Service == "" || l.Service == Authority || l.Partition == "" || l.FenceIndex == 0:
		return errors.New("it names no service, no partition or no fence")
	case l.FirstSlot > l.LastSlot || l.LastSlot > uint32(ident.LastSlot):
		return fmt.Errorf("%d to %d is no range of slots", l.FirstSlot, l.LastSlot)
	case i > 0 && ev.leaves[i-1].compareLayout(l.Service, l.Layout) == 0 && ev.leaves[i-1].LastSlot >= l.FirstSlot:
		return fmt.Errorf("its slots overlap those of partition %.160q", ev.leaves[i-1].Partition)
	}
	return nil
}

// addChains adds the tallies of rows from version 1, each of which has a hash chain of its own.
func (ev *evidence) addChains(l *leaf) error {
	for _, t := range l.Tallies {
		f, err := ev.reachingByID(l, t.Carrier)
		if err != nil {
			return err
		}
		if len(t.Digest) != sha256.Size {
			return fmt.Errorf("its tally for carrier %q is without a digest", f.Carrier)
		}
		if err := ev.addTally(l, f, &f.chainedIn, chainedOutcomes(t)); err != nil {
			return err
		}
	}
	return nil
}

func chainedOutcomes(t *leafv1.Tally) *Outcomes {
	return &Outcomes{Committed: t.Committed, Unknown: t.Unknown, Abandoned: t.Abandoned}
}

func (ev *evidence) addCounts(l *leaf, buffer []Tally) error {
	if len(l.RowsDigest) != min(len(l.Counts), 1)*sha256.Size && !ev.isSeal {
		return errors.New("it has counts without a digest, or a digest without counts")
	}
	tallies, err := AppendTallies(buffer, ev.root, l.Counts)
	if err != nil {
		return err
	}
	for i := range tallies {
		f, err := ev.reaching(l, tallies[i].Carrier)
		if err != nil {
			return err
		}
		if err := ev.addTally(l, f, &f.countedIn, &tallies[i].Outcomes); err != nil {
			return err
		}
	}
	return nil
}

// addTally adds to a carrier's outcomes. lastLeaf is where it last had a tally of the same kind.
func (ev *evidence) addTally(l *leaf, f *facts, lastLeaf **leaf, t *Outcomes) error {
	if *lastLeaf == l {
		return fmt.Errorf("it has two tallies for carrier %q", f.Carrier)
	}
	*lastLeaf = l
	ev.rows += t.Total()
	if max(t.largest(), ev.rows) > maxCount || t.Total() == 0 {
		return fmt.Errorf("its tally for carrier %q is empty or too large", f.Carrier)
	}
	f.Add(t)
	if t.Unknown > 0 {
		if l.unamended == nil {
			l.unamended, l.amended = map[*facts]uint64{}, map[uint64]*facts{}
		}
		l.unamended[f] += t.Unknown
		f.unknownAt = appendOnce(f.unknownAt, l.Service)
	}
	if t.Abandoned > 0 {
		f.abandonedAt = appendOnce(f.abandonedAt, l.Service)
	}
	return nil
}

func appendOnce(services []string, service string) []string {
	if slices.Contains(services, service) {
		return services
	}
	return append(services, service)
}

func (ev *evidence) addOpen(l *leaf) error {
	for _, permit := range l.Open {
		f, err := ev.reachingByID(l, permit.Carrier)
		if err != nil {
			return err
		}
		f.openAt = appendOnce(f.openAt, l.Service)
	}
	return nil
}

func (ev *evidence) addGrounds(l *leaf) error {
	for _, g := range l.Grounds {
		if ident.ParseOutcome(g.Outcome) == 0 || g.Count == 0 || g.Count > maxCount || g.Declaration+g.SettledBy == "" {
			return errors.New("a ground lacks an outcome, a count, or both a declaration and a person")
		}
		if g.Carrier != "" || g.Note != "" {
			if _, err := ev.reachingByID(l, g.Carrier); err != nil {
				return err
			}
		}
		ev.grounds = append(ev.grounds, Ground{
			Service: l.Service, Outcome: g.Outcome, Count: g.Count, Declaration: g.Declaration,
			Carrier: g.Carrier, SettledBy: g.SettledBy, Note: g.Note,
		})
	}
	return nil
}

// reaching returns the carrier, if it is one that reaches the leaf's partition.
func (ev *evidence) reaching(l *leaf, carrier ident.Carrier) (*facts, error) {
	if ev.sealed.covers(carrier) && len(l.SealedDigest) > 0 && slices.Contains(ev.sealed.Services, l.Service) &&
		ev.leafOf(l.Service, carrier) == l {
		return &ev.sealed.facts, nil
	}
	f := ev.find(carrier)
	if f == nil {
		return nil, fmt.Errorf("it names carrier %.160q, which is not in the manifest", carrier)
	}
	if !l.inScope[f.scope] || !l.owns(carrier.Home()) || l.Layout != ev.layouts.of(carrier, l.Service) {
		return nil, fmt.Errorf("it names carrier %q, which does not reach that partition", f.Carrier)
	}
	return f, nil
}

func (ev *evidence) reachingByID(l *leaf, id string) (*facts, error) {
	carrier, err := ident.ParseCarrier(id)
	if err != nil {
		return nil, err
	}
	return ev.reaching(l, carrier)
}

func (l *leaf) owns(slot ident.Slot) bool {
	return l.FirstSlot <= uint32(slot) && uint32(slot) <= l.LastSlot
}

func (l *leaf) compareLayout(service string, layout uint32) int {
	return cmp.Or(cmp.Compare(l.Service, service), cmp.Compare(l.Layout, layout))
}

// leafOf returns the leaf of the partition at which the carrier acts for the service, or nil.
func (ev *evidence) leafOf(service string, carrier ident.Carrier) *leaf {
	layout, slot := ev.layouts.of(carrier, service), carrier.Home()
	at := sort.Search(len(ev.leaves), func(i int) bool {
		l := ev.leaves[i]
		return cmp.Or(l.compareLayout(service, layout), cmp.Compare(l.LastSlot, uint32(slot))) >= 0
	})
	if at == len(ev.leaves) || ev.leaves[at].compareLayout(service, layout) != 0 || !ev.leaves[at].owns(slot) {
		return nil
	}
	return ev.leaves[at]
}
