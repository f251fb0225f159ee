package forwarder

import (
	"fmt"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/base/readloop"
	"github.com/rootfence/rootfence/internal/wire/framing"
)

// playBeats gives each of a loop's links so many calls in each tick, for a second after its width is known.
// It returns the writes of that second, and the longest wait of a call.
func playBeats(links, callsPerTick int) (writes int, longest time.Duration) {
	loop := &rig{now: time.Unix(1e9, 0)}
	f := &Forwarder{loop: loop}
	all, began := make([]*link, links), make([]time.Time, links)
	for i := range all {
		all[i] = &link{Forwarder: f, beats: beatsOf(fmt.Sprint("https://node-", i))}
	}
	from := loop.now.Add(2 * countEvery)
	for ; loop.now.Before(from.Add(time.Second)); loop.now = loop.now.Add(readloop.Tick) {
		for i, k := range all {
			if k.batchFor("", "", framing.SinkBatch).calls += callsPerTick; !k.isFilling {
				k.beginFilling()
				began[i] = loop.now
			}
			if k.awaitsBeat(wallClock(loop.now)) {
				continue
			}
			if k.unwritten, k.isFilling = nil, false; !loop.now.Before(from) {
				writes, longest = writes+1, max(longest, loop.now.Sub(began[i]))
			}
		}
	}
	return writes, longest
}

func TestALoopsWritesDoNotGrowWithItsLinks(t *testing.T) {
	narrow, wait := playBeats(6, 1)
	if wait >= beat {
		t.Errorf("in a narrow cluster a call waited for %v", wait)
	}
	for _, links := range []int{7, 12, 24} {
		if writes, wait := playBeats(links, 1); writes > narrow+links || wait >= longestBeat {
			t.Errorf("%d links made %d writes, where 6 made %d, and a call waited for %v", links, writes, narrow, wait)
		}
	}
}

func TestAFullBatchNeverWaitsForALongBeat(t *testing.T) {
	if _, wait := playBeats(24, thinBatch/2); wait >= beat {
		t.Errorf("a call waited for %v", wait)
	}
}
