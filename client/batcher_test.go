package client

import (
	"testing"
	"time"
)

func TestHowLongABatchLingers(t *testing.T) {
	const ms, now = time.Millisecond, 3 * time.Second
	for name, c := range map[string]struct {
		calls, nodes int
		delay, want  time.Duration
	}{
		"thin":                       {1, 3, 4 * ms, lingerPerCall},
		"thin, at a crowded node":    {1, 3, 30 * ms, 20 * ms},
		"thin, after a stall":        {1, 3, time.Second, crowdedLinger},
		"busy":                       {100, 3, 4 * ms, 3 * ms},
		"busy, at a crowded node":    {100, 3, time.Second, 3 * ms},
		"busy, with one node":        {100, 1, 0, minLongest},
		"busy, with a dozen of them": {100, 12, 0, maxLinger},
	} {
		b := batcher{client: &Client{}}
		b.client.sinkNodes.Store(int64(c.nodes))
		b.noteAnswer(60 * ms) // A distant node is not a crowded one.
		for range 200 {
			b.noteAnswer(60*ms + c.delay)
		}
		if got := (b.nextBatch(now, c.calls) - now).Round(time.Microsecond); got != c.want {
			t.Errorf("%s: it lingers for %v", name, got)
		}
		if c.calls == 100 && b.nextBatch(now+c.want/4, c.calls) != now+c.want {
			t.Errorf("%s: a batch that left late has moved the next", name)
		}
	}
}

func TestProbesOfASlowNodeFollowItsAnswers(t *testing.T) {
	allowed := func(answersPerSecond int) (probes int) {
		var b budget
		for now := time.Duration(0); now < 100*time.Second; now += 100 * time.Millisecond {
			if b.earn(probePace, answersPerSecond/10); b.take(probePace, now) {
				probes++
			}
		}
		return probes
	}
	if quiet, busy := allowed(20), allowed(1000); quiet > 250 || quiet < 100 || busy != 1000 {
		t.Errorf("of 1,000 probes, a quiet client sent %d and a busy one %d", quiet, busy)
	}
}

func TestOnlyANodeThatWasPromptIsSoonSuspected(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		delay, silence time.Duration
		want           bool
	}{{0, 250 * ms, true}, {100 * ms, 500 * ms, false}, {100 * ms, 700 * ms, true}, {time.Minute, 1100 * ms, true}} {
		b := &batcher{}
		for range 100 {
			b.noteDelay(c.delay)
		}
		n := &node{probing: true, batchers: map[bool]*batcher{false: b}}
		if new(Client).probe(n, c.silence, false); n.suspect.Load() != c.want {
			t.Errorf("%+v: suspect is %v", c, !c.want)
		}
	}
}
