package connlimit

import (
	"testing"
	"testing/synctest"
	"time"
)

func leaving(conns []*Conn) (n int) {
	for _, c := range conns {
		if _, err := c.Read(make([]byte, 1)); err == nil && c.ShouldLeave() {
			n++
		}
	}
	return n
}

func TestConnectionsThatCameTogetherLeaveEvenly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := Limits{Connections: 200, KnownBytes: 1000, AnonymousBytes: 100}
		ageless := add(New(limits), 100, 1, Caller{Name: "a"})
		limits.MinAge, limits.MaxAge = 10*time.Second, 110*time.Second
		conns := add(New(limits), 100, 1, Caller{Name: "a"})
		for want := 0; want <= 100; want += 10 {
			time.Sleep(10 * time.Second)
			if got := leaving(conns); got < want-2 || got > want+2 || want%100 == 0 && got != want {
				t.Errorf("%d connections should leave, want about %d", got, want)
			}
		}
		if got := leaving(ageless); got != 0 {
			t.Errorf("%d connections should leave a pool that has no ages", got)
		}
	})
}

func TestAPoolPartsOnceCallsHaveStopped(t *testing.T) {
	const ms, quiet, limit = time.Millisecond, 250 * time.Millisecond, 2 * time.Second
	for name, c := range map[string]struct {
		conns, calls int
		want         time.Duration
	}{
		"no connection": {0, 0, 0}, "no call": {1, 0, quiet}, "a few calls": {1, 3, 300*ms + quiet},
		"calls that go on": {1, 30, limit},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, began, took := newPool(), time.Now(), make(chan time.Duration)
			conns := add(p, c.conns, 1, Caller{})
			go func() {
				p.Part(quiet, limit)
				took <- time.Since(began)
			}()
			for range c.calls {
				if time.Sleep(100 * ms); leaving(conns) != 1 {
					t.Errorf("%s: a connection may stay", name)
				}
			}
			if got := (<-took).Round(ms); got != c.want {
				t.Errorf("%s: it took %v, want %v", name, got, c.want)
			}
		})
	}
}
