package connlimit

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// startAll reads once from each connection, in order, and returns a count of those that have been let in.
func startAll(conns []*Conn) *atomic.Int64 {
	started := new(atomic.Int64)
	for _, c := range conns {
		go func() {
			if _, err := c.Read(nil); err == nil {
				started.Add(1)
			}
		}()
		synctest.Wait()
	}
	return started
}

func timeRead(c *Conn) time.Duration {
	began := time.Now()
	_, _ = c.Read(nil)
	return time.Since(began)
}

func wantAbout(t *testing.T, started *atomic.Int64, want int64) {
	t.Helper()
	synctest.Wait()
	if got := started.Load(); got < want-2 || got > want {
		t.Errorf("%d connections have started, want %d", got, want)
	}
}

func TestAFleetStartsAtTheRateAndANewcomerDoesNotWaitForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(Limits{Connections: 4000, AnonymousBytes: 1 << 20, StartsPerSecond: 1000})
		established := add(p, 1, 1, Caller{})[0]
		timeRead(established)
		fleet := startAll(add(p, 2000, 1, Caller{}))
		wantAbout(t, fleet, startsAtOnce)
		time.Sleep(time.Second)
		wantAbout(t, fleet, startsAtOnce+1000)
		if waited := timeRead(established); waited != 0 {
			t.Errorf("an established connection waited %v", waited)
		}
		if waited := timeRead(add(p, 1, 1, Caller{})[0]); waited > 2*time.Millisecond {
			t.Errorf("a newcomer from the same address waited %v", waited)
		}
		time.Sleep(time.Second)
		wantAbout(t, fleet, 2000)
	})
}

func TestAddressesTakeTurnsToStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(Limits{Connections: 4000, AnonymousBytes: 1 << 20, StartsPerSecond: 1000})
		startAll(add(p, 500, 1, Caller{}))
		other := startAll(add(p, 100, 2, Caller{}))
		startAll(add(p, 500, 1, Caller{}))
		time.Sleep(200 * time.Millisecond)
		wantAbout(t, other, 100)
		time.Sleep(time.Second)
	})
}

func TestAShortPoolStartsFewerAndNoneThatItHasClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(Limits{Connections: 1000, AnonymousBytes: 1 << 20, StartsPerSecond: 1000})
		oldest, failure := add(p, 1, 1, Caller{})[0], make(chan error)
		flood := startAll(add(p, 999, 1, Caller{}))
		go func() {
			_, err := oldest.Read(nil)
			failure <- err
		}()
		synctest.Wait()
		add(p, 1, 1, Caller{})
		if err := <-failure; !errors.Is(err, net.ErrClosed) {
			t.Errorf("the closed connection's read returned %v", err)
		}
		time.Sleep(time.Second)
		wantAbout(t, flood, startsAtOnce+1000/shortDivisor+1)
		time.Sleep(shortFor)
		wantAbout(t, flood, 999)
		if len(p.starts.byAddress) != 0 {
			t.Error("the queue keeps an address that has nobody waiting")
		}
	})
}

func TestNewConnectionsGetTheTimeThatCallsLeaveAndAPartOfTheRest(t *testing.T) {
	defer func(own func() time.Duration) { processorTime = own }(processorTime)
	for name, c := range map[string]struct {
		delay time.Duration
		cores float64
		want  int64
	}{
		"calls wait little":      {easyDelay, 0, 320},
		"they wait long":         {8 * easyDelay, 0, 40},
		"on a large machine too": {8 * easyDelay, 1, startsPerBusySecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				processorTime = func() time.Duration { return time.Duration(c.cores * float64(time.Since(began))) }
				p := New(Limits{Connections: 1000, AnonymousBytes: 1 << 20, StartsPerSecond: 320})
				p.GiveWay(func() time.Duration { return c.delay })
				started := startAll(add(p, 800, 1, Caller{}))
				time.Sleep(time.Second)
				synctest.Wait()
				started.Store(0)
				time.Sleep(time.Second)
				wantAbout(t, started, c.want+1)
				time.Sleep(time.Minute)
			})
		})
	}
}

func TestNoConnectionEndsForItsAgeWhileNewOnesWouldWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(Limits{Connections: 8, AnonymousBytes: 1 << 20, StartsPerSecond: 320, MaxAge: time.Second})
		delay := time.Second
		p.GiveWay(func() time.Duration { return delay })
		c := add(p, 1, 1, Caller{})[0]
		time.Sleep(time.Minute)
		if timeRead(c); c.ShouldLeave() {
			t.Error("an overloaded server sends its caller away")
		}
		if delay = 0; !c.ShouldLeave() {
			t.Error("the connection never ends")
		}
	})
}
