// Package forwarder passes an edge's usual calls to the leaders from the loop that has read them.
//
// A call's request is copied once, into the batch of the loop's own link, and only a slot is kept until the answer.
// Whatever is unusual, or meets a link that is not well, takes the general path, which is the client's Forward.
// That client also says who leads, and when a call must be given up.
//
// Invariants:
//   - A call is written to a link at most once. If its answer is lost, it gets OUTCOME_UNKNOWN.
//     Only a call that was never written may move to the general path.
//   - A batch has only calls with the same API key, and follows that key's frame.
//   - Settlements and checks have links of their own, wait for no beat, and need no credit.
//   - Only its loop's goroutine uses a Forwarder.
package forwarder

import (
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/credit"
	"github.com/rootfence/rootfence/internal/base/readloop"
	"github.com/rootfence/rootfence/internal/base/timing"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
)

const (
	// A usual call has at most maxRequest bytes, and its API key maxKey.
	maxRequest, maxKey = 32 << 10, 1 << 10
	// A group's calls beyond groupWeight at one loop, and a root's beyond rootWeight at the edge, take the general
	// path, which divides its room exactly. Weights are those of framing.Weigh.
	groupWeight, rootWeight = 1 << 13, 1 << 12
)

// Counts has what became of the calls that forwarders were given. Several may share it.
type Counts struct {
	// Direct calls took a loop's link, General ones the client's, and Refused ones were beyond a leader's credit.
	Direct, General, Refused atomic.Uint64
}

// Forwarder is one loop's links to the leaders. It is a readloop.Worker.
type Forwarder struct {
	loop   readloop.Loop
	client *client.Client
	// door hears how the leaders keep up.
	door   *intake.Door
	counts *Counts
	// direct counts the calls that counts still lacks.
	direct uint64
	waits  timing.Tally

	routes map[client.Way]*route
	links  map[linkName]*link
	// filling has the links with calls to write, and open counts the calls of all links.
	filling []*link
	open    int
	width   width
	// answers has the callers that are owed a write, so that each gets one in a pass.
	answers intake.Answers
	// watchAt is zero while no link needs watching.
	watchAt time.Time
	stopped bool
}

// route is what a loop keeps for one group, for as long as one node leads it.
type route struct {
	client.Way
	// work has the new work, and endings the settlements and checks.
	work, endings *link
	// tally judges its answers, and limit bounds its new work while those are late.
	tally credit.Tally
	limit credit.Limit
	// weight is that of its open calls.
	weight int
	// answeredAt is the pass in which it last had a success, and hintAt the age of the call that was last answered.
	answeredAt, hintAt time.Time
	// judgedAt is the watch in which WhyLeave last let a call stay, and stays is when that call was sent.
	judgedAt, stays time.Time
}

// New returns the forwarder of a loop. The client must be connected to the nodes.
func New(loop readloop.Loop, c *client.Client, door *intake.Door, counts *Counts) *Forwarder {
	return &Forwarder{
		loop: loop, client: c, door: door, counts: counts,
		routes: map[client.Way]*route{}, links: map[linkName]*link{},
	}
}

// Forward passes a call on, and answers its ticket exactly once. It keeps no part of the request.
func (f *Forwarder) Forward(service, key string, call *intake.Call) {
	way, implied, ok := f.client.WayFor(service, call)
	if !ok {
		f.forwardGenerally(service, key, call)
		return
	}
	r, weight, isNewWork := f.routeFor(way), framing.Weigh(len(call.Request)), call.IsNewWork()
	k := r.endings
	if isNewWork {
		if k = r.work; !r.admits(weight, call.Earlier(), f.loop.Now()) {
			f.counts.Refused.Add(1)
			f.Refuse(&call.Ticket, errLate)
			return
		}
	}
	if len(call.Request) > maxRequest || len(key) > maxKey || r.weight+weight > groupWeight ||
		call.Earlier() > rootWeight || !k.takes(weight) {
		f.forwardGenerally(service, key, call)
		return
	}
	named := way.Service()
	if implied {
		named = ""
	}
	f.direct++
	k.add(slot{Ticket: call.Ticket, route: r, weight: weight}, key, named, call.Request)
}

// Refuse answers a call with an error, in the one write that its caller gets in this pass.
func (f *Forwarder) Refuse(t *intake.Ticket, err error) { f.answers.Refuse(t, err) }

func (f *Forwarder) forwardGenerally(service, key string, call *intake.Call) {
	f.counts.General.Add(1)
	if err := f.client.Forward(service, key, call); err != nil {
		f.Refuse(&call.Ticket, err)
	}
}

func (f *Forwarder) routeFor(way client.Way) *route {
	r := f.routes[way]
	if r == nil {
		r = &route{Way: way, work: f.linkFor(way, work), endings: f.linkFor(way, endings)}
		f.routes[way] = r
	}
	return r
}

// Open implements readloop.Worker.
func (f *Forwarder) Open() int { return f.open }

// Flush implements readloop.Worker.
func (f *Forwarder) Flush() time.Time {
	now := f.loop.Now()
	f.sendDue(now)
	if !f.watchAt.IsZero() && !now.Before(f.watchAt) {
		f.watch(now)
	}
	f.waits.Flush()
	if f.answers.Flush(); f.direct > 0 {
		f.counts.Direct.Add(f.direct)
		f.direct = 0
	}
	return f.watchAt
}

// watch stands in for a timer for each call.
func (f *Forwarder) watch(now time.Time) {
	f.watchAt = time.Time{}
	for _, k := range f.links {
		if k.watch(now) {
			f.needWatch()
		}
	}
}

func (f *Forwarder) needWatch() {
	if f.watchAt.IsZero() {
		f.watchAt = f.loop.Now().Add(client.WatchTick)
	}
}

// Stop implements readloop.Worker.
func (f *Forwarder) Stop() {
	f.stopped = true
	for _, k := range f.links {
		k.close("the edge stopped")
	}
	f.answers.Flush()
}
