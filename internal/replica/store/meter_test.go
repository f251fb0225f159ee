package store

import (
	"sync"
	"testing"
)

func TestMeterCountsOnlyWhatItsGoroutineWaitsFor(t *testing.T) {
	volume, err := OpenVolume(t.TempDir(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	db, err := volume.Open("watched")
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	key := []byte("key")
	if err := db.Commit(func(w Writer) { w.Set(key, key) }); err != nil {
		t.Fatal(err)
	}
	var meter Meter
	r := meter.Watch(db)
	var elsewhere sync.WaitGroup
	elsewhere.Go(func() { r.Get(key) })
	elsewhere.Wait()
	if reads, spent := meter.Totals(); reads != 0 || spent != 0 {
		t.Fatalf("another goroutine's read counts as %d, of %v", reads, spent)
	}
	r.Get(key)
	r.Scan(nil, nil, func(_, _ []byte) bool { return true })
	r.Overlap(3, func(int) { r.Get(key) })
	if reads, spent := meter.Totals(); reads != 5 || spent == 0 {
		t.Errorf("a get, a scan and three overlapped gets count as %d, of %v", reads, spent)
	}
}
