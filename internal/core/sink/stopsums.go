package sink

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// A stop's leaf has a digest of its own carriers' rows, which no stored tally gives. So the leader first reads those
// that have moved, and until then makes only interim leaves of that stop. The stop's shard keeps asking.

const (
	// Up to maxRunningSums read extentsPerSumStep extents at once.
	maxRunningSums    = 2
	extentsPerSumStep = 8
	// A sum is dropped when nobody has asked for it for keepSumFor, and waits for sumRetry after a failed read.
	keepSumFor = time.Minute
	sumRetry   = time.Second
)

// stopSum is how far this leader has come with one stop.
type stopSum struct {
	// rows belongs to the job while one is running, or waiting for its turn.
	rows           *ledger.Sum
	running        bool
	askedAt, dueAt replica.Instant
}

// movedSum returns the sum of all the moved rows that a fence's leaf needs, which is nil if it needs no sum.
// If the sum is not ready, it is begun.
func (a *archivist) movedSum(id ident.Root) (_ *ledger.Sum, ready bool) {
	root, only := a.scopeOf(id)
	if only == nil || only.Seal {
		return nil, true
	}
	if a.roots.Get(string(root)).GetMoved() == nil {
		return a.ledger.NewSum(id), true
	}
	now := a.leader.Now()
	maps.DeleteFunc(a.sums, func(_ ident.Root, s *stopSum) bool { return !s.running && now > s.askedAt+keepSumFor })
	sum := a.sums[id]
	if sum == nil {
		sum = &stopSum{rows: a.ledger.NewSum(id)}
		a.sums[ident.Root(strings.Clone(string(id)))] = sum
	}
	if sum.askedAt = now; sum.running || !a.advance(sum, root, only) {
		return nil, false
	}
	return sum.rows.Clone(), true
}

// advance reports that the sum has every moved row. Otherwise it reads on, unless it must wait.
func (a *archivist) advance(sum *stopSum, root ident.Root, only *pb.Subset) (whole bool) {
	extents := a.nextExtents(sum.rows.Through, root, only)
	if len(extents) == 0 {
		return true
	}
	if a.archiveConfig == nil || a.leader.Now() < sum.dueAt {
		return false
	}
	sum.running = true
	a.waitingSums = append(a.waitingSums, func() { a.addExtents(sum, root, only, extents) })
	a.startSums()
	return false
}

func (a *archivist) startSums() {
	for len(a.waitingSums) > 0 && a.runningSums < maxRunningSums {
		start := a.waitingSums[0]
		a.waitingSums = slices.Delete(a.waitingSums, 0, 1)
		a.runningSums++
		start()
	}
}

func (a *archivist) addExtents(sum *stopSum, root ident.Root, only *pb.Subset, extents []*pb.Extent) {
	var err error
	a.Run(func(f archive.Folder) {
		rows := make([][]ledger.Row, len(extents))
		err = a.Together(len(extents), func(i int) (err error) {
			rows[i], err = f.ReadExtent(root, extents[i], 0)
			return err
		})
		for i := 0; err == nil && i < len(rows); i++ {
			for j := range rows[i] {
				if row := &rows[i][j]; only.Covers(row.Carrier) {
					sum.rows.Add(row)
				}
			}
			sum.rows.Through = extents[i].LastSequence
		}
	}, func() {
		sum.running = false
		if a.runningSums--; err != nil {
			sum.dueAt = a.leader.Now() + sumRetry
		} else {
			a.advance(sum, root, only)
		}
		a.startSums()
	})
}

// nextExtents returns the first few moved extents after a sequence that may have rows of the carriers.
func (a *archivist) nextExtents(after uint64, root ident.Root, only *pb.Subset) (extents []*pb.Extent) {
	others, carriers := a.roots.Get(string(root)).GetMoved().GetOthers(), slices.Collect(only.Carriers.All())
	for _, span := range a.spansOf(root) {
		mayHave := func(c ident.Carrier) bool {
			return c.Birth == root && span.Ordinals.Has(uint64(c.Ordinal)) || others.Has(c)
		}
		if span.Through <= after || !slices.ContainsFunc(carriers, mayHave) {
			continue
		}
		for _, extent := range a.movedAfter(a.stream.Generation(), root, span.Through-1).Extents {
			if extent.LastSequence > after {
				extents = append(extents, extent)
			}
			if len(extents) == extentsPerSumStep {
				return extents
			}
		}
	}
	return extents
}
