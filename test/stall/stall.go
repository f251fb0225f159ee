// Package stall tells a test whether its machine has stalled.
//
// A healthy cluster may refuse a call or be late after a stall. So a test may try again if a Meter saw a stall
// during the first try, and never otherwise. On a calm machine the first try counts.
package stall

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/base/pause"
)

const (
	// A beat is a sleep of this length and a sync. It is a stall if it takes longer than the sleep and the limit.
	sleep, limit = 10 * time.Millisecond, 100 * time.Millisecond
	// grace is how long a cluster may need after a stall, to elect leaders and renew leases.
	grace = 2 * time.Second
)

// Meter notes when its process or the disk stands still. It cannot see a stall of another process alone.
type Meter struct {
	mu sync.Mutex
	// beat is when the present beat began.
	beat   time.Time
	stalls []span
}

type span struct{ from, to time.Time }

func (s span) isStall() bool { return s.to.Sub(s.from) > sleep+limit }

// Start returns a meter that runs until the test ends. It watches the disk of the test's temporary folders.
func Start(t testing.TB) *Meter {
	t.Helper()
	file, err := os.Create(filepath.Join(t.TempDir(), "beat"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	return start(t, func() error {
		if _, err := file.WriteAt([]byte{1}, 0); err != nil {
			return err
		}
		return file.Sync()
	})
}

func start(t testing.TB, syncFile func() error) *Meter {
	m, ctx := &Meter{beat: time.Now()}, t.Context()
	var beating sync.WaitGroup
	t.Cleanup(beating.Wait)
	beating.Go(func() {
		for pause.For(ctx, sleep) {
			if err := syncFile(); err != nil {
				t.Errorf("the meter of stalls has stopped: %v", err)
				return
			}
			m.endBeat()
		}
	})
	return m
}

func (m *Meter) endBeat() {
	m.mu.Lock()
	defer m.mu.Unlock()
	beat := span{m.beat, time.Now()}
	if beat.isStall() {
		m.stalls = append(m.stalls, beat)
	}
	m.beat = beat.to
}

// During reports whether a stall, or the grace after it, overlaps a try.
func (m *Meter) During(began, ended time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	overlaps := func(s span) bool { return s.isStall() && s.from.Before(ended) && s.to.Add(grace).After(began) }
	// The present beat counts, since the caller may wake from a stall before the meter does.
	return overlaps(span{m.beat, time.Now()}) || slices.ContainsFunc(m.stalls, overlaps)
}

// CountRerun notes that a test tries again after a stall. CI counts these lines, also in tests that pass.
func CountRerun(t testing.TB) { fmt.Println("RERUN AFTER A STALL:", t.Name()) }

// Since is During for a try that has just ended.
func (m *Meter) Since(began time.Time) bool { return m.During(began, time.Now()) }
