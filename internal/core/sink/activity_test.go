package sink

import (
	"slices"
	"testing"

	"github.com/rootfence/rootfence/internal/core/ledger"
)

func TestWalkingBackFindsTheLastRowsAndReadsFewOthers(t *testing.T) {
	every := func(step, from, to uint64) (sequences []uint64) {
		for s := from; s <= to; s += step {
			sequences = append(sequences, s)
		}
		return sequences
	}
	const partitionRows = 1 << 30
	for name, sequences := range map[string][]uint64{
		"none":                  nil,
		"the first":             {1},
		"sparse":                every(1_000_003, 7, partitionRows),
		"busy now":              every(1, partitionRows-200_000, partitionRows),
		"busy long ago":         every(1, 1, 200_000),
		"a burst, then trickle": append(every(1, 1, 200_000), every(40_000_000, 300_000, partitionRows)...),
	} {
		read := 0
		scan := func(after uint64, visit func(*ledger.Row) bool) {
			at, _ := slices.BinarySearch(sequences, after+1)
			for ; at < len(sequences) && visit(&ledger.Row{Sequence: sequences[at]}); at++ {
				read++
			}
		}
		var got, window []uint64
		walkBack(scan, partitionRows, recentRows, func(row *ledger.Row) { window = append(window, row.Sequence) },
			func(whole bool) {
				if whole {
					got = slices.Concat(window, got)
				}
				window = nil
			})
		if len(got) < min(len(sequences), LatestShown) || !slices.Equal(got, sequences[len(sequences)-len(got):]) ||
			read > 3*recentRows {
			t.Errorf("%s: it found %d of %d rows, and read %d", name, len(got), len(sequences), read)
		}
	}
}
