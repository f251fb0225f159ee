// Package connlimit bounds a server's connections, and the bytes that it holds for them.
//
// A newcomer never waits for a place. When a bound is passed, the pool closes a connection of whoever has the most.
// Callers that have shown no valid token or key are anonymous. They have bytes of their own and an eighth of the
// connections, so they cannot push out a known caller, and known callers cannot keep out a newcomer.
package connlimit

import (
	"container/list"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rootfence/rootfence/internal/base/openfiles"
)

const (
	// keyWeight is how many roots' shares an API key gets, since a whole fleet of workers may use one.
	keyWeight = 16
	// shortFor is how long a pool counts as short after it has closed a connection to make room.
	shortFor = 15 * time.Second
)

// Limits are a pool's bounds.
type Limits struct {
	Connections int
	// KnownBytes is for the callers that have shown a valid token or key, and AnonymousBytes for the others.
	KnownBytes, AnonymousBytes int64
	// AnonymousLife, if set, is how long a connection may stay anonymous.
	AnonymousLife time.Duration
	// MinAge and MaxAge, if set, are the range of the ages at which connections should leave (age.go).
	MinAge, MaxAge time.Duration
	// StartsPerSecond, if set, is how many new connections are read from in a second. The others wait their turn.
	StartsPerSecond int
}

// WithinOpenFiles lowers a number of connections to a quarter of the process's limit on open files.
func WithinOpenFiles(connections int) int { return min(connections, openfiles.Limit()/4) }

// Caller is who has a connection. The zero value is nobody.
type Caller struct {
	// Name is the root that a token was born under, or the name of an API key.
	Name  string
	IsKey bool
}

// owner has the connections of one known caller, or the anonymous ones of one address, oldest first.
type owner struct {
	caller Caller
	conns  list.List
	pace   *pace
	// isAside is for setAsideIfMany.
	isAside bool
}

// share scales an amount that the owner has, so that owners can be compared.
func (o *owner) share(amount int64) int64 {
	if o.caller.IsKey {
		return amount
	}
	return amount * keyWeight
}

// class is the anonymous or the known connections. The pool's lock guards its maps and its count.
type class struct {
	owners    map[Caller]*owner
	slowed    map[Caller]*pace
	count     int
	bytes     atomic.Int64
	byteLimit int64
	shedding  sync.Mutex
}

// Pool is the connections of one or more ports. It is safe for concurrent use.
type Pool struct {
	limits Limits
	began  time.Time
	starts *startQueue
	haste  haste
	// partedAt is 0 until all connections should leave, and then the time of the last call.
	partedAt atomic.Int64

	mu                       sync.Mutex
	anonymous, known         class
	forConnections, forBytes evictions
	// forFiles counts the connections that could not be accepted for lack of a file.
	forFiles evictions
	// agePart is where the last connection's age lies in its range.
	agePart float64
}

// evictions counts the connections that were closed for one cause.
type evictions struct {
	count uint64
	last  time.Time
}

func (e *evictions) record() { e.count, e.last = e.count+1, time.Now() }

func (e *evictions) recent() bool { return e.count > 0 && time.Since(e.last) < shortFor }

// New returns an empty pool.
func New(limits Limits) *Pool {
	return &Pool{
		limits: limits, began: time.Now(), starts: newStartQueue(limits.StartsPerSecond),
		anonymous: class{owners: map[Caller]*owner{}, slowed: map[Caller]*pace{}, byteLimit: limits.AnonymousBytes},
		known:     class{owners: map[Caller]*owner{}, slowed: map[Caller]*pace{}, byteLimit: limits.KnownBytes},
	}
}

func (p *Pool) now() int64 { return int64(time.Since(p.began)) }

// Add takes in a socket as anonymous. If the pool is full, it closes the oldest anonymous connection of the address
// that has the most.
func (p *Pool) Add(socket net.Conn) *Conn {
	host, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
	c := &Conn{Conn: socket, pool: p, host: host, left: make(chan struct{})}
	c.greeting.conn, c.calls = c, Hold{conn: c, work: true}
	var victim *Conn
	p.mu.Lock()
	if p.anonymous.count+p.known.count >= p.limits.Connections {
		victim = p.anonymous.mostConnected().conns.Front().Value.(*Conn)
		p.remove(victim, &p.forConnections)
	}
	c.leaveAt = p.nextLeaveAt()
	p.move(c, &p.anonymous, Caller{Name: host})
	if life := p.limits.AnonymousLife; life > 0 {
		c.expiry = time.AfterFunc(life, func() { c.Close() })
	}
	p.mu.Unlock()
	victim.evict()
	return c
}

// Listener returns a listener whose connections are in the pool.
func (p *Pool) Listener(inner net.Listener) net.Listener { return listener{inner, p} }

type listener struct {
	net.Listener
	pool *Pool
}

func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		l.pool.mu.Lock()
		l.pool.forFiles.record()
		l.pool.mu.Unlock()
	}
	if err != nil {
		return nil, err
	}
	return l.pool.Add(socket), nil
}

// identify makes an anonymous connection known. If that leaves newcomers too few places, it closes the longest
// silent connection of the callers that have the most.
func (p *Pool) identify(c *Conn, caller Caller) {
	var victim *Conn
	p.mu.Lock()
	if c.class == &p.anonymous {
		c.known.Store(true)
		p.move(c, &p.known, caller)
		p.setAsideIfMany(c)
		if p.known.count > p.knownLimit() {
			victim = p.known.longestSilent()
			p.remove(victim, &p.forConnections)
		}
	}
	p.mu.Unlock()
	victim.evict()
	p.shed(&p.known, c)
}

func (p *Pool) knownLimit() int { return p.limits.Connections - max(1, p.limits.Connections/8) }

// remove takes a victim out of the pool. Its bytes are no longer counted or paced, so its reads must fail from now
// on: closing its socket may come much later on a busy machine. It needs the lock.
func (p *Pool) remove(victim *Conn, cause *evictions) {
	victim.evicted.Store(true)
	p.move(victim, nil, Caller{})
	cause.record()
}

// move puts a connection and its bytes in another class, or with nil in none. It needs the lock.
func (p *Pool) move(c *Conn, to *class, caller Caller) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if from := c.class; from != nil {
		if to == nil {
			close(c.left)
		}
		from.count--
		from.bytes.Add(-c.bytes.Load())
		c.owner.pace.held.Add(-c.bytes.Load())
		c.owner.pace.work.Add(-c.work.Load())
		c.owner.conns.Remove(c.place)
		if c.owner.conns.Len() == 0 {
			delete(from.owners, c.owner.caller)
		}
	}
	if c.expiry != nil {
		c.expiry.Stop()
	}
	c.class = to
	if to == nil {
		return
	}
	if to.owners[caller] == nil {
		to.owners[caller] = &owner{caller: caller, pace: to.paceOf(caller)}
	}
	c.owner = to.owners[caller]
	c.pace.Store(c.owner.pace)
	c.place = c.owner.conns.PushBack(c)
	to.count++
	to.bytes.Add(c.bytes.Load())
	c.owner.pace.held.Add(c.bytes.Load())
	c.owner.pace.work.Add(c.work.Load())
}

// shed closes connections until the class is within its bytes, after the given one has added some.
func (p *Pool) shed(from *class, adder *Conn) {
	for from.bytes.Load() > from.byteLimit {
		// Thousands may find the class full at once. The heavy ones queue here, and not at the lock that newcomers
		// need. A light one leaves the work to whoever is at it, who looks at the bytes again afterwards.
		if adder.bytes.Load() > heavyBytes {
			from.shedding.Lock()
		} else if !from.shedding.TryLock() {
			return
		}
		victims := p.removeCostliest(from)
		from.shedding.Unlock()
		for _, victim := range victims {
			victim.evict()
		}
	}
}

func (p *Pool) removeCostliest(from *class) (victims []*Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if from.bytes.Load() <= from.byteLimit {
		return nil
	}
	victims = from.costliest(p.now())
	from.slow(victims[0].owner, p.now())
	for _, victim := range victims {
		p.remove(victim, &p.forBytes)
	}
	return victims
}

// Usage is a pool's state at one moment.
type Usage struct {
	Limits                                 Limits
	KnownConnections, AnonymousConnections int
	KnownBytes, AnonymousBytes             int64
	// ClosedForConnections and ClosedForBytes count the connections that were closed to make room.
	ClosedForConnections, ClosedForBytes uint64
	// ShortOfConnections and ShortOfBytes say that seven eighths are in use, or that room had to be made lately.
	ShortOfConnections, ShortOfBytes bool
	// OutOfFiles says that a connection could lately not be accepted for lack of a file.
	OutOfFiles bool
}

// Usage returns the pool's state.
func (p *Pool) Usage() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	return Usage{
		Limits:           p.limits,
		KnownConnections: p.known.count, AnonymousConnections: p.anonymous.count,
		KnownBytes: p.known.bytes.Load(), AnonymousBytes: p.anonymous.bytes.Load(),
		ClosedForConnections: p.forConnections.count, ClosedForBytes: p.forBytes.count,
		ShortOfConnections: p.forConnections.recent() || p.known.count+p.anonymous.count >= p.knownLimit(),
		ShortOfBytes:       p.forBytes.recent() || p.known.nearlyFull() || p.anonymous.nearlyFull(),
		OutOfFiles:         p.forFiles.recent(),
	}
}

func (c *class) nearlyFull() bool { return c.bytes.Load() > c.byteLimit-c.byteLimit/8 }
