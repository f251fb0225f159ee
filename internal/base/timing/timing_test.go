package timing

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestATimeFallsIntoTheFirstBucketThatTakesIt(t *testing.T) {
	for i := range Buckets - 1 {
		if at, above := bucketOf(Bound(i)), bucketOf(Bound(i)+1); at != i || above != i+1 {
			t.Errorf("%v is in bucket %d, and a little more in %d; want %d and the next", Bound(i), at, above, i)
		}
	}
	if least, most := bucketOf(-time.Hour), bucketOf(1<<63-1); least != 0 || most != Buckets-1 {
		t.Errorf("the extremes are in buckets %d and %d", least, most)
	}
}

func TestQuantilesAreWithinAFewPercentOfEvenlySpreadTimes(t *testing.T) {
	var h Histogram
	h.Observe(time.Hour, 1000)
	before := h.Read()
	for i := range 98304 {
		h.Observe(time.Duration(i)*time.Microsecond, 2)
	}
	c := h.Read().Since(before)
	for got, want := range map[time.Duration]float64{c.Quantile(.5): 49152, c.Quantile(.99): 97321, c.Mean(): 49152} {
		if ratio := float64(got.Microseconds()) / want; ratio < .98 || ratio > 1.02 {
			t.Errorf("got %v, want %v µs", got, want)
		}
	}
	if none := (Counts{}); none.Quantile(.99) != 0 || none.Mean() != 0 {
		t.Errorf("no times have a p99 of %v and a mean of %v", none.Quantile(.99), none.Mean())
	}
}

func TestATallyCountsAsSingleObservationsDo(t *testing.T) {
	var single, tallied [2]Histogram
	var tally Tally
	for i := range 1000 {
		took, which := time.Duration(i/3*i/3)*time.Microsecond, i/7%2
		single[which].Observe(took, 1)
		tally.Add(&tallied[which], took)
	}
	tally.Flush()
	tally.Flush()
	for which := range single {
		if got, want := tallied[which].Read(), single[which].Read(); got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestAGatheringCountsItsMeanWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h Histogram
		var g Gathering
		for range 3 {
			g.Join(time.Now())
			time.Sleep(time.Millisecond)
		}
		g.Leave(&h)
		g.Leave(&h)
		if c := h.Read(); c.Count() != 3 || c.Mean() != 2*time.Millisecond {
			t.Errorf("%d waited %v", c.Count(), c.Mean())
		}
	})
}

func TestObservingAllocatesNothing(t *testing.T) {
	var tally Tally
	service := t.Name()
	allocations := testing.AllocsPerRun(100, func() {
		watch := Start(1)
		tally.Add(&Queue, watch.Lap(Upstream(service)))
		tally.Flush()
	})
	if allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func BenchmarkTally(b *testing.B) {
	var h Histogram
	var tally Tally
	for i := 0; b.Loop(); i++ {
		tally.Add(&h, time.Duration(i%64)*100*time.Microsecond)
	}
}

func BenchmarkLap(b *testing.B) {
	watch, service := Start(1), b.Name()
	for b.Loop() {
		watch.Lap(Upstream(service))
	}
}
