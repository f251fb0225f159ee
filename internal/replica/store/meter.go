package store

import (
	"sync/atomic"
	"time"

	"github.com/petermattis/goid"
)

// Meter counts the reads that hold up one goroutine. It is safe for concurrent use.
type Meter struct{ reads, nanoseconds atomic.Int64 }

// Totals returns how many reads the goroutine has waited for, and for how long.
func (m *Meter) Totals() (reads uint64, spent time.Duration) {
	return uint64(m.reads.Load()), time.Duration(m.nanoseconds.Load())
}

// Watch returns a reader that counts the reads of the calling goroutine, and no other's.
func (m *Meter) Watch(r Reader) Reader { return &metered{Reader: r, meter: m, owner: goid.Get()} }

type metered struct {
	Reader
	meter *Meter
	owner int64
	// reading belongs to the owner. It keeps a read that is part of another from counting again.
	reading bool
}

func (m *metered) counts() bool { return goid.Get() == m.owner && !m.reading }

func (m *metered) begin() time.Time {
	m.reading = true
	return time.Now()
}

func (m *metered) end(began time.Time, reads int) {
	m.reading = false
	m.meter.reads.Add(int64(reads))
	m.meter.nanoseconds.Add(int64(time.Since(began)))
}

// Get does not count a key that a filter in memory rules out.
func (m *metered) Get(key []byte) (value []byte, found bool) {
	if m.counts() && m.MayHave(key) {
		defer m.end(m.begin(), 1)
	}
	return m.Reader.Get(key)
}

func (m *metered) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if m.counts() {
		defer m.end(m.begin(), 1)
	}
	m.Reader.Scan(from, to, visit)
}

// Overlap counts each job as a read, since the caller waits for it wherever it runs.
func (m *metered) Overlap(n int, job func(i int)) {
	if n > 0 && m.counts() {
		defer m.end(m.begin(), n)
	}
	m.Reader.Overlap(n, job)
}
