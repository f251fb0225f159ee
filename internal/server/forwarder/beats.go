package forwarder

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/base/readloop"
)

const (
	// A write costs both ends as much as tens of the calls in it, and starts a round at the node. So a busy loop with
	// more than manyCalls open sends new work once in a beat. Any other sends it in the pass that has read it.
	beat, manyCalls = 4 * readloop.Tick, 64
	// Every edge sends to every leader, so a cluster's messages would grow with the square of its size. So a loop keeps
	// to about writesPerBeat: with more links in use, one with under thinBatch calls waits for every second beat, or
	// every fourth. journal/beats-of-a-wide-cluster.md has the figures.
	writesPerBeat, thinBatch, longestBeat = 6, 16, 4 * beat
	// A link is in use if it has had new work in the last whole period of countEvery.
	countEvery = 100 * time.Millisecond
)

// width counts a loop's links in use.
type width struct {
	period time.Duration
	// counted are the period's links so far, and links those of the one before.
	counted, links int
}

// longBeat is a power of two times the beat, so that edges with different widths still meet in a node's rounds.
func (w *width) longBeat() time.Duration {
	long := beat
	for long < longestBeat && w.links > writesPerBeat*int(long/beat) {
		long *= 2
	}
	return long
}

// beats is the part of a link that says when its calls leave.
type beats struct {
	// Beats follow the wall clock, so all edges' batches for one node share a round there. Each node's have their own
	// phase, or all nodes would work at the same instant, and then all edges.
	phase time.Duration
	// While the link isFilling, dueAt is its next beat, and thinDueAt its next long one.
	isFilling        bool
	dueAt, thinDueAt time.Duration
	countedIn        time.Duration
}

func beatsOf(url string) beats {
	return beats{phase: time.Duration(crc32.ChecksumIEEE([]byte(url))) % (longestBeat / readloop.Tick) * readloop.Tick}
}

func wallClock(t time.Time) time.Duration { return time.Duration(t.UnixNano()) }

// beginFilling follows a batch's first call.
func (k *link) beginFilling() {
	wall := wallClock(k.loop.Now())
	if w, period := &k.width, wall.Truncate(countEvery); k.purpose == work && k.countedIn != period {
		if w.period != period {
			*w = width{period: period, links: w.counted}
		}
		k.countedIn, w.counted = period, w.counted+1
	}
	next := func(every time.Duration) time.Duration {
		return (wall + k.phase + every - readloop.Tick).Truncate(every) - k.phase
	}
	k.isFilling, k.filling = true, append(k.filling, k)
	k.dueAt, k.thinDueAt = next(beat), next(k.width.longBeat())
}

// awaitsBeat is false if the clock has been set back.
func (k *link) awaitsBeat(wall time.Duration) bool {
	calls := 0
	for i := range k.unwritten {
		calls += k.unwritten[i].calls
	}
	due := k.dueAt
	if calls < thinBatch {
		due = k.thinDueAt
	}
	return k.purpose == work && wall < due && due-wall <= longestBeat
}

func (f *Forwarder) sendDue(now time.Time) {
	onBeats, wall := f.loop.IsBusy() && f.loop.Open() > manyCalls, wallClock(now)
	f.filling = slices.DeleteFunc(f.filling, func(k *link) bool {
		if k.isFilling = onBeats && k.awaitsBeat(wall); !k.isFilling {
			k.send()
		}
		return !k.isFilling
	})
}
