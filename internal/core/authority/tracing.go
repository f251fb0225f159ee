package authority

import (
	"maps"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// manifestTimeout allows for a manifest that is read from the archive.
const manifestTimeout = 20 * time.Second

// parents has each carrier's parent.
type parents map[ident.Carrier]ident.Carrier

func (p parents) sorted() (ancestors []*pb.Descent) {
	for ancestor, parent := range p {
		ancestors = append(ancestors, &pb.Descent{Carrier: ancestor.Key(), Parent: parent.Key()})
	}
	slices.SortFunc(ancestors, compareDescents)
	return ancestors
}

// gapFinder returns the carriers whose parents a root still needs, given those ancestors.
type gapFinder func(brought []*pb.Descent) []ident.Carrier

// genealogist mends the lines that rebinds from before version 7 left broken, from the manifests of the ancestors'
// birth roots. A carrier's parent never changes, so an answer of any age is true.
type genealogist struct {
	*loop
	// reading has those who wait for each manifest.
	reading map[ident.Root][]func(parents)
}

// mend adds to the known ancestors until no gap is left, or none can be closed.
func (g *genealogist) mend(known []*pb.Descent, find gapFinder, done func([]*pb.Descent)) {
	gaps, found := map[ident.Root][]ident.Carrier{}, parents{}
	for _, gap := range find(known) {
		gaps[gap.Birth] = append(gaps[gap.Birth], gap)
	}
	var all waitGroup
	for _, birth := range slices.Sorted(maps.Keys(gaps)) {
		read := all.add()
		g.read(birth, func(listed parents) {
			for _, c := range gaps[birth] {
				for c.Birth == birth && listed[c].Birth != "" && found[c].Birth == "" &&
					findDescent(known, c.Key()) == nil {
					found[c], c = listed[c], listed[c]
				}
			}
			read()
		})
	}
	all.then(func() {
		if len(found) == 0 || len(known)+len(found) > limits.AncestorsPerRoot {
			done(known)
			return
		}
		known = append(found.sorted(), known...)
		slices.SortFunc(known, compareDescents)
		g.mend(known, find, done)
	})
}

// read gives the parents of the carriers in a root's manifest, or none if that cannot be read now.
func (g *genealogist) read(root ident.Root, done func(parents)) {
	if g.reading[root] = append(g.reading[root], done); len(g.reading[root]) > 1 {
		return
	}
	request := &pb.Inspect{Root: &apiv1.RootEpoch{Root: root.Name(), Epoch: root.Epoch()}, Manifest: true}
	shard, options := g.leader.Map().Shard(root.Slot()), replica.CallOptions{Timeout: manifestTimeout}
	replica.Call(g.leader, shard.ID, request, options, func(detail *pb.RootDetail, err error) {
		listed, waiting := parents{}, g.reading[root]
		delete(g.reading, root)
		if err == nil {
			for e := range entriesOfDetail(detail) {
				listed[e.Carrier] = e.Parent
			}
		}
		for _, done := range waiting {
			done(listed)
		}
	})
}
