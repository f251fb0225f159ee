package sinkapi

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A partition applies 200 effects in a millisecond, and a stream's reader checks 400 or refuses 4,000.
// So at three times the capacity, a reader that checked every effect would fall ever further behind.
const (
	applyTime, checkTime, refuseTime = 5 * time.Microsecond, 2500 * time.Nanosecond, 250 * time.Nanosecond
	offeredFor                       = 3 * time.Second
)

type pacedEffect struct {
	root      ident.Root
	due       time.Time
	confirmed bool
}

// pacedSink joins the real stream, front and scheduler. Their work takes time on the fake clock.
type pacedSink struct {
	start     time.Time
	partition topology.Group
	excess    excess

	mu        sync.Mutex
	scheduler *schedule.Scheduler[pacedEffect]
	out       *relay.Outbox[pacedEffect]
	// freeAt is when the entries so far will have been applied.
	freeAt time.Time
}

func (s *pacedSink) answer(work []pacedEffect) {
	s.out.Post(relay.Part[pacedEffect]{
		Calls: len(work), Unpack: func(all []pacedEffect) []pacedEffect { return append(all, work...) },
	})
}

func (s *pacedSink) propose(work []pacedEffect, applied func()) {
	s.freeAt = time.Now().Add(max(time.Until(s.freeAt), 0) + time.Duration(len(work))*applyTime)
	time.AfterFunc(time.Until(s.freeAt), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for i := range work {
			work[i].confirmed = true
		}
		s.answer(work)
		applied()
		s.scheduler.Step(time.Since(s.start))
	})
}

func (s *pacedSink) take(batch []pacedEffect, out *relay.Outbox[pacedEffect]) {
	var checked, refused []pacedEffect
	for _, e := range batch {
		if s.excess.refusal(e.root, func() *topology.Group { return &s.partition }) == nil {
			checked = append(checked, e)
		} else {
			refused = append(refused, e)
		}
	}
	arrived := time.Since(s.start)
	time.Sleep(time.Duration(len(checked))*checkTime + time.Duration(len(refused))*refuseTime)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.out = out
	for _, e := range checked {
		if s.scheduler.Add(e.root, schedule.Cost(1, 128), arrived, e) {
			out.Owe(1)
			continue
		}
		if refused = append(refused, e); s.scheduler.Overloaded() {
			s.excess.note(sink.PartitionFull, e.root, &s.partition)
		}
	}
	out.Give(refused)
	s.scheduler.Step(time.Since(s.start))
}

// waits has the longest that any effect waited, and that any refusal did once the first second was over.
type waits struct {
	offered, confirmed, refused int
	longest, steadyRefusal      time.Duration
}

func offerOnAStream(t *testing.T, perMillisecond int) (w waits) {
	s := &pacedSink{start: time.Now()}
	s.scheduler = schedule.New(s.propose, s.answer, schedule.AtOnce)
	roots := make([]ident.Root, 5000)
	for i := range roots {
		roots[i] = ident.NewRoot(fmt.Sprint("root", i), 1)
	}
	relay.Gather(func(out *relay.Outbox[pacedEffect]) {
		out.Owe(1) // for the reader
		go func() {
			defer s.answer([]pacedEffect{{}})
			for due := time.Millisecond; due <= offeredFor; due += time.Millisecond {
				time.Sleep(time.Until(s.start.Add(due)))
				batch := make([]pacedEffect, perMillisecond)
				for i := range batch {
					batch[i] = pacedEffect{root: roots[w.offered%len(roots)], due: s.start.Add(due)}
					w.offered++
				}
				s.take(batch, out)
			}
		}()
	}, func(answers []pacedEffect) {
		for _, e := range answers {
			if e.root == "" {
				continue
			}
			if w.longest = max(w.longest, time.Since(e.due)); e.confirmed {
				w.confirmed++
			} else if w.refused++; e.due.Sub(s.start) > time.Second {
				w.steadyRefusal = max(w.steadyRefusal, time.Since(e.due))
			}
		}
	})
	if w.confirmed+w.refused != w.offered {
		t.Fatalf("the stream ended after %+v", w)
	}
	return w
}

func TestAStreamAtThreeTimesTheCapacityIsAnsweredInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = int(time.Millisecond / applyTime)
		w := offerOnAStream(t, 3*capacity)
		if w.confirmed < int(offeredFor/applyTime)*9/10 || w.longest > 250*time.Millisecond ||
			w.steadyRefusal > 100*time.Millisecond {
			t.Errorf("at three times the capacity: %+v", w)
		}
		if w := offerOnAStream(t, capacity/2); w.refused > 0 {
			t.Errorf("at half the capacity: %+v", w)
		}
	})
}
