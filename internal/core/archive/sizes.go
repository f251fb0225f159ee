package archive

import (
	"cmp"
	"math"
)

// Sizes says how a partition lays out rows in packs. It changes costs, and never an answer.
type Sizes struct {
	// ExtentBytes is zero for the default, which only tests shrink. The other sizes follow it.
	ExtentBytes int
}

const extentsPerPack = 4

// Extent returns the size at which an extent is full.
func (s Sizes) Extent() int { return cmp.Or(s.ExtentBytes, PackBytes/extentsPerPack) }

// Pack returns the size at which a pack is full.
func (s Sizes) Pack() int { return extentsPerPack * s.Extent() }

// MoveRows returns how many rows a root must have on the nodes before the old ones move, about 4,000.
// Each move leaves some 200 bytes there for good.
func (s Sizes) MoveRows() uint64 { return uint64(s.Extent()>>10 + 1) }

// IndexPages returns how many pages an index of that many rows gets. A page has about 4,000 entries. Those of a large
// index have more, since the list of pages stays on the nodes and must fit in an entry of the log.
func (s Sizes) IndexPages(rows uint64) int {
	return min(int(rows)/(s.Extent()>>10+1), int(math.Sqrt(float64(rows)))/2) + 1
}
