package certificate

import (
	"cmp"
	"slices"

	"github.com/rootfence/rootfence/ident"
)

// stoppedCarriers is what Total needs of a stop's certificate.
type stoppedCarriers struct {
	// epoch is the one under which they acted, and cut the stop's place in the log of that epoch's shard.
	epoch  ident.Root
	cut    uint64
	counts map[string]Counts
}

func (c *Certificate) stoppedCarriers() *stoppedCarriers {
	if c.Stop == nil {
		return nil
	}
	s := &stoppedCarriers{ident.NewRoot(c.Stop.Root, c.Stop.Epoch), c.Cut.Authority.Index, map[string]Counts{}}
	for i := range c.Carriers {
		s.counts[c.Carriers[i].ID] = c.Carriers[i].counts()
	}
	return s
}

// Total sums up certificates, which may overlap: a root's has the carriers of its stops too, and a stop's has those
// of any narrower stop. Each carrier counts once under each epoch, as the last of its cuts has placed it.
func Total(summaries []Summary) (total Counts) {
	hasRoot := map[ident.Root]bool{}
	var stops []*stoppedCarriers
	for _, s := range summaries {
		if s.stopped != nil {
			stops = append(stops, s.stopped)
		} else {
			hasRoot[ident.NewRoot(s.Root, s.Epoch)] = true
			total.Add(s.Counts)
		}
	}
	type place struct {
		epoch   ident.Root
		carrier string
	}
	counted := map[place]bool{}
	slices.SortFunc(stops, func(a, b *stoppedCarriers) int { return cmp.Compare(b.cut, a.cut) })
	for _, s := range stops {
		for carrier, counts := range s.counts {
			if p := (place{s.epoch, carrier}); !hasRoot[s.epoch] && !counted[p] {
				counted[p] = true
				total.Add(counts)
			}
		}
	}
	return total
}
