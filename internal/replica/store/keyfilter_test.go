package store

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rootfence/rootfence/test/must"
)

func TestKeyFiltersHideNoKeyAndAnswerMostMisses(t *testing.T) {
	const rounds, keysPerRound = 12, minFilterKeys / 2
	volume := must.Get(OpenVolume("/stores", Options{FS: vfs.NewMem()}))
	db := must.Get(volume.Open("s")).(*pebbleDB)
	defer func() { _ = db.Close() }()
	present := func(n int) []byte { return fmt.Append(nil, "k", n) }
	absent := func(n int) []byte { return fmt.Append(nil, "k-", n) }
	miss := func() {
		for n := range 2 * missesBeforeFilter {
			if _, found := db.Get(absent(n)); found {
				t.Errorf("%s was found", absent(n))
			}
		}
	}
	for round := range rounds {
		// These misses start builds while the commit runs.
		var reading sync.WaitGroup
		reading.Go(miss)
		err := db.Commit(func(w Writer) {
			for n := range keysPerRound {
				w.Set(present(round*keysPerRound+n), nil)
			}
		})
		reading.Wait()
		if err != nil {
			t.Fatal(err)
		}
		if round == rounds/2 {
			_ = db.Close()
			db = must.Get(volume.Open("s")).(*pebbleDB)
		}
		miss()
		db.filters.building.Wait()
		answered := 0
		for n := range (round + 1) * keysPerRound {
			if db.filters.lacks(present(n)) {
				t.Fatalf("the filter hides %s in round %d", present(n), round)
			}
			if db.filters.lacks(absent(n)) {
				answered++
			}
		}
		if answered < (round+1)*keysPerRound*97/100 {
			t.Fatalf("the filter answered %d of %d misses", answered, (round+1)*keysPerRound)
		}
	}
}

func TestAFilterThatACommitFillsGoesOnAnswering(t *testing.T) {
	const keys = 10 * minFilterKeys
	db := must.Get(must.Get(OpenVolume("/stores", Options{FS: vfs.NewMem()})).Open("s")).(*pebbleDB)
	defer db.Close()
	for n := range missesBeforeFilter {
		db.Get(fmt.Append(nil, "k-", n))
	}
	db.filters.building.Wait()
	answered := 0
	err := db.Commit(func(w Writer) {
		for n := range keys {
			w.Set(fmt.Append(nil, "k", n), nil)
		}
		for n := range keys {
			if !db.MayHave(fmt.Append(nil, "k", n)) {
				t.Fatalf("the filter hides key %d", n)
			}
			if !db.MayHave(fmt.Append(nil, "k-", n)) {
				answered++
			}
		}
	})
	if err != nil || answered < keys*9/10 {
		t.Errorf("the filter answered %d of %d misses during the commit: %v", answered, keys, err)
	}
}
