package client

import (
	"testing"
	"time"
)

func TestAThinStreamLingersOnlyWhileAnswersAreSlow(t *testing.T) {
	var b batcher
	after := func(answers int, took time.Duration) time.Duration {
		for range answers {
			b.noteAnswer(took)
		}
		return lingerAfter(1, time.Duration(b.answerTime.Load())).Round(100 * time.Microsecond)
	}
	for _, c := range []struct {
		answers    int
		took, want time.Duration
	}{
		{100, time.Millisecond, lingerPerCall},
		{1, time.Minute, 800 * time.Microsecond},
		{100, 12 * time.Millisecond, 3 * time.Millisecond},
		{100, time.Second, maxLinger},
		{30, time.Millisecond, lingerPerCall},
	} {
		if got := after(c.answers, c.took); got != c.want {
			t.Errorf("%+v: it lingers for %v", c, got)
		}
	}
}
