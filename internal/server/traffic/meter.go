// Package traffic keeps a sample of the last minute's calls at a node, and finds the busiest callers in it.
//
// Invariants:
//   - Its memory, and the time of a summary, do not depend on the rate of calls or on the number of roots.
//   - Each call in a service's period is as likely to be kept as any other. If all fit, the counts are exact.
//   - No decision depends on it, and it is lost with the process.
package traffic

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/ident"
)

const (
	periodLength = 5 * time.Second
	periods      = 12
	// A node's services share samplesPerPeriod evenly, within these bounds, so a busy one hides no other.
	samplesPerPeriod           = 3072
	fewestSamples, mostSamples = 4, 1024
)

// Call is one effect, or one refusal.
type Call struct {
	// Root is the epoch under which it is counted. If it is empty, the call counts for nobody.
	Root    ident.Root
	Carrier ident.Carrier
	// Refusal is the reason, and empty for an effect.
	Refusal string
}

// Time is how long a Recorder has run.
type Time = time.Duration

// Recorder has the meters of a node's services.
type Recorder struct {
	began  time.Time
	meters sync.Map
	count  atomic.Int64
}

// NewRecorder returns one without meters.
func NewRecorder() *Recorder { return &Recorder{began: time.Now()} }

// Now returns the time to give to Meter.Note.
func (r *Recorder) Now() Time { return time.Since(r.began) }

// Meter returns the service's.
func (r *Recorder) Meter(service string) *Meter {
	m, known := r.meters.LoadOrStore(service, &Meter{recorder: r})
	if !known {
		r.count.Add(1)
	}
	return m.(*Meter)
}

// Meter samples one service's calls. It is safe for concurrent use.
type Meter struct {
	recorder *Recorder
	// ring has one period more than a minute, since the newest has not ended.
	ring [periods + 1]atomic.Pointer[period]
}

// period is a reservoir: once it is full, call number n replaces a sample with the chance room/n.
type period struct {
	number, room int64
	calls        atomic.Int64

	mu      sync.Mutex
	samples []sample
}

type sample struct {
	Call
	at Time
	// These stand for the ids in a summary, which then need not read their texts.
	rootHash, carrierHash uint64
}

var hashSeed = maphash.MakeSeed()

// Note counts a call. It asks for the description only if it keeps the call, and then copies its ids.
func (m *Meter) Note(now Time, describe func() Call) {
	p := m.periodAt(now)
	place := p.calls.Add(1) - 1
	if place >= p.room {
		if place = rand.Int64N(place + 1); place >= p.room {
			return
		}
	}
	s := sample{Call: describe(), at: now}
	s.Root = ident.Root(strings.Clone(string(s.Root)))
	s.Carrier.Birth = ident.Root(strings.Clone(string(s.Carrier.Birth)))
	s.rootHash, s.carrierHash = maphash.Comparable(hashSeed, s.Root), maphash.Comparable(hashSeed, s.Carrier)
	p.mu.Lock()
	defer p.mu.Unlock()
	if int64(len(p.samples)) < p.room {
		p.samples = append(p.samples, s)
	} else {
		p.samples[place] = s
	}
}

func (m *Meter) periodAt(now Time) *period {
	number := int64(now / periodLength)
	slot := &m.ring[number%int64(len(m.ring))]
	old := slot.Load()
	if old != nil && old.number >= number {
		return old
	}
	room := min(max(samplesPerPeriod/m.recorder.count.Load(), fewestSamples), mostSamples)
	slot.CompareAndSwap(old, &period{number: number, room: room})
	return slot.Load()
}

// batch is a copy of one period's samples, each of which stands for weight calls.
type batch struct {
	service string
	samples []sample
	weight  float64
}

// lastMinute returns the samples of one service and one root. An empty name means all.
func (r *Recorder) lastMinute(now Time, service, root string) (all []batch) {
	unwanted := func(s sample) bool {
		return s.Root == "" || now-s.at >= periods*periodLength || root != "" && s.Root.Name() != root
	}
	for name, m := range r.meters.Range {
		if service != "" && name != service {
			continue
		}
		ring := &m.(*Meter).ring
		for i := range ring {
			if p := ring[i].Load(); p != nil {
				samples, weight := p.copy()
				all = append(all, batch{name.(string), slices.DeleteFunc(samples, unwanted), weight})
			}
		}
	}
	return all
}

func (p *period) copy() (samples []sample, weight float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.samples), float64(p.calls.Load()) / float64(max(len(p.samples), 1))
}
