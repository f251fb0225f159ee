// Package timing counts how long the steps of calls and revokes take.
//
// Invariants:
//   - Its figures are only shown. No answer and no decision depends on them, so a core may write them.
//   - An observation takes no lock and allocates nothing. A path that runs for each call uses a Tally, or samples.
//   - The histograms belong to the process, as the runtime's do. Nodes that share a process share them.
package timing

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// Buckets is the number of a histogram's buckets. Their bounds are 32, 48, 64, 96 and so on microseconds, up to
// 17 seconds. The last bucket has no bound.
const Buckets = 40

const firstBits = 5

// Bound returns the longest time that a bucket other than the last takes.
func Bound(bucket int) time.Duration {
	return time.Duration(2+bucket%2) << (firstBits - 1 + bucket/2) * time.Microsecond
}

func bucketOf(took time.Duration) int {
	if took <= Bound(0) {
		return 0
	}
	below := uint64(took-1) / uint64(time.Microsecond)
	size := bits.Len64(below)
	return min(2*(size-firstBits)-1+int(below>>(size-2)&1), Buckets-1)
}

// Histogram is safe for concurrent use. The zero value is ready.
type Histogram struct {
	micros  atomic.Uint64
	buckets [Buckets]atomic.Uint64
}

// Observe counts n things that each took so long.
func (h *Histogram) Observe(took time.Duration, n int) {
	h.buckets[bucketOf(took)].Add(uint64(n))
	h.micros.Add(uint64(n) * microsOf(took))
}

func microsOf(took time.Duration) uint64 {
	return uint64(max(took, 0)+time.Microsecond/2) / uint64(time.Microsecond)
}

// Read returns all that has been observed.
func (h *Histogram) Read() (c Counts) {
	for i := range h.buckets {
		c.Buckets[i] = h.buckets[i].Load()
	}
	c.Micros = h.micros.Load()
	return c
}

// Tally lets one goroutine observe a run of like times with one write to their histogram. The zero value is ready.
type Tally struct {
	into      *Histogram
	bucket    int
	n, micros uint64
}

// Add counts one time. The histogram has it after the next Flush at the latest.
func (t *Tally) Add(into *Histogram, took time.Duration) {
	if bucket := bucketOf(took); bucket != t.bucket || into != t.into {
		t.Flush()
		t.into, t.bucket = into, bucket
	}
	t.n, t.micros = t.n+1, t.micros+microsOf(took)
}

// Flush writes what the histogram still lacks.
func (t *Tally) Flush() {
	if t.n > 0 {
		t.into.buckets[t.bucket].Add(t.n)
		t.into.micros.Add(t.micros)
		t.n, t.micros = 0, 0
	}
}

// Gathering is things that arrive one by one and leave together. The zero value is ready.
type Gathering struct {
	first time.Time
	// later sums by how much each has followed the first.
	later time.Duration
	n     int
}

// Join adds a thing.
func (g *Gathering) Join(now time.Time) {
	if g.n++; g.n == 1 {
		g.first = now
	}
	g.later += now.Sub(g.first)
}

// Leave counts the things with their mean wait, and empties the gathering.
func (g *Gathering) Leave(into *Histogram) {
	if g.n > 0 {
		into.Observe(time.Since(g.first)-g.later/time.Duration(g.n), g.n)
		*g = Gathering{}
	}
}
