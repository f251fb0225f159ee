package host

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

func TestTheClockAsksTheSystemAfterASuspensionAndNotBefore(t *testing.T) {
	var c clock
	system := time.Hour
	ask := func() replica.Instant { return system }
	start := readings{monotonic: time.Minute, wall: 1000 * time.Hour}
	after := func(monotonic, wall time.Duration) replica.Instant {
		return c.read(readings{start.monotonic + monotonic, start.wall + wall}, ask) - time.Hour
	}
	const ms = time.Millisecond
	after(0, 0)
	system += 20 * time.Second
	if got := after(5*ms, 5*ms); got != 5*ms {
		t.Errorf("5 ms took %v", got)
	}
	if got := after(6*ms, 20*time.Second); got != 20*time.Second {
		t.Errorf("a suspension of 20 s took %v", got)
	}
	system += ms
	if got := after(7*ms, -time.Hour); got != 20*time.Second+ms {
		t.Errorf("after the wall clock was set back, %v had passed", got)
	}
}
