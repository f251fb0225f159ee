package authority

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/test/must"
)

func TestAFeedSurvivesCheckpointsAndStoresEachItemOnce(t *testing.T) {
	const partition, prefix = 7, 'f'
	db, random := must.Get(store.NewMemory().Open("state")), rand.New(rand.NewPCG(1, 2))
	commit := func(c store.Checkpoint) {
		if err := db.Commit(c.Write); err != nil {
			t.Fatal(err)
		}
		c.Done()
	}
	// Version 1 stored a whole feed under its partition.
	offset, want := uint64(5), []*pb.FeedItem{{Ended: []byte("old")}}
	first := store.NewTable[pb.Feed](db, prefix, 0)
	first.Put(string(feedKey(partition)), &pb.Feed{Offset: offset, Items: want})
	commit(first.Checkpoint())

	fs := openFeeds(db, prefix)
	for round := range 500 {
		for range random.IntN(4) {
			item := &pb.FeedItem{Ended: []byte{byte(round), byte(len(want))}}
			fs.enqueue([]uint32{partition}, item)
			want = append(want, item)
		}
		if n := random.IntN(len(want) + 1); round%7 == 6 {
			offset, want = offset+uint64(n), want[n:]
			fs.dequeue(partition, offset)
		}
		commit(fs.Checkpoint())
		stored, lastRun := 0, 0
		fs.Scan("", func(_ string, run *pb.Feed) bool {
			stored, lastRun = stored+len(run.Items), len(run.Items)
			return true
		})
		if random.IntN(3) == 0 {
			fs = openFeeds(db, prefix)
		}
		f := fs.of(partition)
		same := slices.EqualFunc(f.items, want, func(a, b *pb.FeedItem) bool { return slices.Equal(a.Ended, b.Ended) })
		if f.offset != offset || !same || lastRun > 4 || stored > len(want)+4 {
			t.Fatalf("round %d: %d items from %d, want %d from %d; %d are stored, %d in the last run",
				round, len(f.items), f.offset, len(want), offset, stored, lastRun)
		}
	}
}
