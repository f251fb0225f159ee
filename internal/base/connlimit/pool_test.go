package connlimit

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// socket is a connection from a host, which always has a byte to read.
type socket struct {
	net.Conn
	host    byte
	closed  bool
	isAside bool
	silence time.Duration
}

func (s *socket) SetAside() { s.isAside = true }

func (s *socket) RemoteAddr() net.Addr   { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, s.host)} }
func (*socket) Read([]byte) (int, error) { return 1, nil }

func (s *socket) Close() error {
	s.closed = true
	return nil
}

// add returns n new connections from the host, each with the caller's token or key.
func add(p *Pool, n int, host byte, caller Caller) (conns []*Conn) {
	for range n {
		c := p.Add(&socket{host: host})
		c.HandOver()
		c.Identify(caller)
		conns = append(conns, c)
	}
	return conns
}

func isClosed(c *Conn) bool { return c.Conn.(*socket).closed }

func wantOpen(t *testing.T, what string, conns []*Conn, want int) {
	t.Helper()
	if open := len(slices.DeleteFunc(slices.Clone(conns), isClosed)); open != want {
		t.Errorf("%d of %s are open, want %d", open, what, want)
	}
}

func newPool() *Pool { return New(Limits{Connections: 64, KnownBytes: 1000, AnonymousBytes: 100}) }

func TestANewcomerReplacesTheOldestAnonymousConnectionOfTheBusiestAddress(t *testing.T) {
	p := newPool()
	known, elsewhere := add(p, 10, 1, Caller{Name: "a"}), add(p, 4, 2, Caller{})
	flood := add(p, 200, 1, Caller{})
	wantOpen(t, "the known", known, 10)
	wantOpen(t, "another address's", elsewhere, 4)
	wantOpen(t, "the flood's first", flood[:150], 0)
	wantOpen(t, "the flood's last", flood[150:], 50)
	if u := p.Usage(); !u.ShortOfConnections || u.ShortOfBytes || u.ClosedForConnections != 150 {
		t.Errorf("the usage is %+v", u)
	}
}

func TestOneRootTakesOnlyWhatOthersLeave(t *testing.T) {
	p := newPool()
	workers, before := add(p, 30, 1, Caller{Name: "workers", IsKey: true}), add(p, 3, 1, Caller{Name: "a"})
	flood := add(p, 200, 1, Caller{Name: "hostile"})
	after, newcomers := add(p, 3, 1, Caller{Name: "b"}), add(p, 8, 1, Caller{})
	wantOpen(t, "the others", slices.Concat(workers, before, after, newcomers), 44)
	wantOpen(t, "the flood", flood, 20)
}

func TestAmongEqualsTheLongestSilentGoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPool()
		var conns []*Conn
		for i := range 56 {
			conns = append(conns, add(p, 1, 1, Caller{Name: string(rune('A' + i))})...)
		}
		time.Sleep(time.Second)
		last := add(p, 1, 1, Caller{})[0]
		for _, c := range slices.Concat(conns[:20], conns[21:], []*Conn{last}) {
			_, _ = c.Read(nil)
		}
		last.Identify(Caller{Name: "last"})
		wantOpen(t, "all", append(conns, last), 56)
		wantOpen(t, "the silent one", conns[20:21], 0)
	})
}

func TestStalledBytesGoBeforeALargerMessageThatIsArriving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPool()
		idle, stalled, known := add(p, 1, 1, Caller{}), add(p, 10, 1, Caller{}), add(p, 1, 1, Caller{Name: "a"})
		known[0].Hold(900)
		for _, c := range stalled {
			c.Hold(10)
		}
		time.Sleep(time.Second)
		newcomer := add(p, 1, 1, Caller{})
		newcomer[0].Hold(50)
		wantOpen(t, "the stalled", stalled, 5)
		wantOpen(t, "the others", slices.Concat(idle, known, newcomer), 3)
	})
}

func TestTheRootWithTheMostBytesLosesThem(t *testing.T) {
	p := newPool()
	other, flood := add(p, 1, 1, Caller{Name: "a"}), add(p, 20, 1, Caller{Name: "hostile"})
	other[0].Hold(300)
	for _, c := range flood {
		c.Hold(100)
	}
	wantOpen(t, "the other root's", other, 1)
	wantOpen(t, "the flood", flood, 7)
}

func TestEveryByteIsGivenBackOnce(t *testing.T) {
	p := newPool()
	c := add(p, 1, 1, Caller{})[0]
	released, kept := c.Hold(10), c.Hold(20)
	c.Identify(Caller{Name: "a"})
	released.Release()
	released.Add(5)
	if u := p.Usage(); u.KnownBytes != 20 || u.AnonymousBytes != 0 {
		t.Errorf("the usage is %+v", u)
	}
	c.Close()
	kept.Release()
	c.Identify(Caller{Name: "b"})
	if u := p.Usage(); u != (Usage{Limits: u.Limits}) {
		t.Errorf("the usage is %+v", u)
	}
}

func TestOnlyTheHeavyConnectionsOfAnOwnerThatLostOneAreSlowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, hostile := New(Limits{Connections: 64, KnownBytes: 12 << 20}), Caller{Name: "hostile"}
		add(p, 1, 1, hostile)[0].Hold(13 << 20)
		heavy, light, other := add(p, 1, 1, hostile)[0], add(p, 1, 1, hostile)[0], add(p, 1, 1, Caller{Name: "a"})[0]
		heavy.Hold(8 << 20)
		light.Hold(1 << 10)
		other.Hold(2 << 20)
		got := []time.Duration{timeRead(light), timeRead(other), timeRead(heavy)}
		if got[0]+got[1] != 0 || got[2] != time.Second/8 {
			t.Errorf("the light, the other root's and the heavy connection waited %v", got)
		}
		time.Sleep(shortFor)
		if got := timeRead(heavy); got != 0 {
			t.Errorf("later, the heavy connection still waited %v", got)
		}
	})
}

func TestARootIsSlowedWhileItHoldsManyBytesThoughThePoolHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(Limits{Connections: 64, KnownBytes: 1 << 30})
		root, key := add(p, 2, 1, Caller{Name: "a"}), add(p, 1, 1, Caller{Name: "workers", IsKey: true})[0]
		key.Hold(2 * fullSpeedBytes)
		root[0].Hold(fullSpeedBytes)
		if waited := timeRead(root[0]) + timeRead(key); waited != 0 {
			t.Errorf("within their shares, a root and a key waited %v", waited)
		}
		root[1].Hold(slowedBytesPerSecond / 8)
		if waited := timeRead(root[1]); waited != time.Second/8 {
			t.Errorf("past its share, the root waited %v", waited)
		}
		root[0].Close()
		if waited := timeRead(root[1]); waited != 0 {
			t.Errorf("back within its share, the root waited %v", waited)
		}
	})
}

func TestCallsUnderWaySlowNobodyButCountAgainstTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(Limits{Connections: 64, KnownBytes: 8 * fullSpeedBytes})
		fleet := add(p, 1, 1, Caller{Name: "a"})[0]
		work := fleet.HoldWork()
		work.Set(4 * fullSpeedBytes)
		fleet.Hold(1 << 20)
		if waited := timeRead(fleet); waited != 0 {
			t.Errorf("a connection with many calls under way waited %v", waited)
		}
		if work.Set(9 * fullSpeedBytes); !fleet.Evicted() {
			t.Error("its calls passed the pool's limit")
		}
	})
}

// slowToClose is a socket whose Close waits, as a real one's does for its reader.
type slowToClose struct {
	socket
	proceed chan struct{}
}

func (s *slowToClose) Close() error {
	<-s.proceed
	return nil
}

func TestAVictimReadsNothingMoreWhileItsSocketIsStillOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, proceed := New(Limits{Connections: 64, AnonymousBytes: 100 * freedAtOnce}), make(chan struct{})
		defer close(proceed)
		var victims []*Conn
		for range 2 {
			c := p.Add(&slowToClose{proceed: proceed})
			c.Hold(50)
			victims = append(victims, c)
		}
		time.Sleep(time.Second)
		go p.Add(new(socket)).Hold(100*freedAtOnce - 50)
		synctest.Wait()
		for i, c := range victims {
			if _, err := c.Read(nil); err == nil {
				t.Errorf("victim %d was read from", i)
			}
		}
	})
}

func TestALightConnectionDoesNotWaitForThoseThatMakeRoom(t *testing.T) {
	p := newPool()
	newcomer := add(p, 1, 1, Caller{})[0]
	p.anonymous.shedding.Lock()
	defer p.anonymous.shedding.Unlock()
	newcomer.Hold(101)
	wantOpen(t, "the newcomers", []*Conn{newcomer}, 1)
}

func TestAReplyOfAnySizeFitsButNotAnyNumberOfThem(t *testing.T) {
	const size = 50_000
	p := newPool()
	conns := add(p, 10, 1, Caller{Name: "operator", IsKey: true})
	send := func(c *Conn) *Hold {
		h := c.Hold(0)
		h.ExpectReply(size)
		for range size / 100 { // TLS writes it in records.
			h.Add(100)
		}
		return h
	}
	h := send(conns[0])
	wantOpen(t, "the readers", conns[:1], 1)
	for _, step := range []struct{ sent, left int }{{size - 300, 250}, {300, 0}} {
		if h.Add(-step.sent); p.Usage().KnownBytes != int64(step.left) {
			t.Errorf("the rest counts as %d bytes, want %d", p.Usage().KnownBytes, step.left)
		}
	}
	for _, c := range conns {
		send(c)
	}
	wantOpen(t, "those that do not read", conns, 4)
	anonymous := add(p, 1, 1, Caller{})
	send(anonymous[0])
	wantOpen(t, "the anonymous", anonymous, 0)
}
