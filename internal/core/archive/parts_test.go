package archive

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

func TestABatchKeepsItsRowsThroughCheckpointsAndStarts(t *testing.T) {
	db := must.Get(store.NewMemory().Open("group"))
	random, root := rand.New(rand.NewPCG(1, 2)), ident.NewRoot("r", 1)
	s := OpenStream(db)
	s.BeginEntry(topology.HighestVersion)
	s.Start(1, true)
	// want has the rows of each batch, from 1.
	want := [][]byte{nil, nil}
	var underWay store.Checkpoint
	finish := func() {
		must.Do(t, db.Commit(underWay.Write))
		underWay.Done()
		underWay = nil
	}
	for step := range 3000 {
		switch n := random.IntN(100); {
		case n < 70:
			row := bytes.Repeat([]byte{byte(step)}, random.IntN(1<<random.IntN(17)))
			s.AddRow(root, row)
			want[s.Open()] = append(codec.AppendBytes(want[s.Open()], root), row...)
		case n < 80:
			s.Apply(&pb.ArchiveEntry{Seal: true}, false, nil)
			want = append(want, nil)
		case n < 86:
			s.Apply(&pb.ArchiveEntry{Shipped: min(s.state.Shipped+2, s.state.Sealed)}, false, nil)
		case underWay != nil:
			finish()
		case n < 97:
			underWay = s.Checkpoint()
		default:
			underWay = s.Checkpoint()
			finish()
			if len(s.unsaved) > 0 {
				t.Fatalf("step %d: %d stored batches are still in memory", step, len(s.unsaved))
			}
			for number := range s.state.Shipped {
				if left := storedContent(db, number+1); left.rows.size() > 0 {
					t.Fatalf("step %d: the shipped batch %d is still stored", step, number+1)
				}
			}
			s = OpenStream(db)
			s.BeginEntry(topology.HighestVersion)
		}
		for number := s.state.Shipped + 1; number <= s.state.Sealed; number++ {
			b := s.batch(number)
			if !slices.Equal(b.after(nil), want[number]) || b.info.RowsBytes != uint64(b.rows.size()) {
				t.Fatalf("step %d: batch %d has other rows than it was given", step, number)
			}
		}
	}
}
