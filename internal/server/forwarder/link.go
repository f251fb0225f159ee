package forwarder

import (
	"bytes"
	"errors"
	"io"
	"net"
	"time"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/readloop"
	"github.com/rootfence/rootfence/internal/base/timing"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/reason"
)

const (
	readBuffer  = 128 << 10
	redialAfter = 250 * time.Millisecond
	// maxSlots bounds a link's calls, since an id has 16 bits for its slot.
	maxSlots = 1 << 16
	// A link with more than busyCalls is pinged every pingEvery, to tell the way's time from the leader's.
	busyCalls, pingEvery = leastCredit / 2, 100 * time.Millisecond
	// longestRest bounds the time for which a link takes no calls after it has been behind.
	longestRest = 5 * time.Second
)

// purpose says which calls a link carries.
type purpose uint8

const (
	work purpose = iota
	endings
)

type linkName struct {
	url     string
	purpose purpose
}

type linkState uint8

const (
	closed linkState = iota
	dialing
	serving
	// A draining link takes no new calls, and closes with its last answer.
	draining
)

// link is a loop's connection to one node. It is opened on first use, and again after it has closed.
type link struct {
	*Forwarder
	linkName
	// way is any that leads to the node.
	way   client.Way
	state linkState
	// notBefore is when a closed link may be dialed, or a serving one take calls again.
	notBefore time.Time
	connection
	batches
	beats
}

// connection is the part of a link that begins anew with each dial.
type connection struct {
	wire readloop.Wire
	// conn has TLS, if any.
	conn    net.Conn
	frames  *framing.Reader
	line    *client.Line
	hearing client.Hearing
	// roundTrip is the time of the last ping, whose pong came at pongAt.
	roundTrip time.Duration
	pongAt    time.Time

	slots     []slot
	freeSlots []uint16
	// calls and weight are those of the slots in use. allowed is 0 until the node has named a credit.
	calls, weight, allowed int
}

// slot is all that is kept of a call. It is free while it has no route.
type slot struct {
	intake.Ticket
	route   *route
	weight  int
	takenAt time.Time
	// write is the number of the link's write that has, or will have, the call.
	write uint64
	// abandoned counts the calls that were given up here. It is a part of the id, since they may still be answered.
	abandoned uint32
}

func (f *Forwarder) linkFor(way client.Way, p purpose) *link {
	name := linkName{way.URL(), p}
	if f.links[name] == nil {
		f.links[name] = &link{Forwarder: f, linkName: name, way: way, beats: beatsOf(name.url)}
	}
	return f.links[name]
}

// takes reports that the link is well, and has room. A link that is behind leaves new calls to the general path,
// which holds them back where they can still be refused.
func (k *link) takes(weight int) bool {
	switch now := k.loop.Now(); {
	case now.Before(k.notBefore):
	case k.state == closed && !k.stopped:
		k.dial()
	case k.state == serving:
		return k.hearing < client.Silent && k.way.Works() && k.wire.Unsent() == 0 && !k.line.IsBehind(now) &&
			k.calls < maxSlots && (k.allowed == 0 || k.weight+weight <= k.allowed)
	}
	return false
}

func (k *link) dial() {
	k.state = dialing
	go func() {
		var wire readloop.Wire
		began := time.Now()
		conn, early, err := k.way.Dial(func(socket net.Conn) net.Conn {
			wire = k.loop.Wrap(socket)
			return wire
		})
		took := time.Since(began)
		posted := k.loop.Post(func() {
			if err != nil || wire.Adopt(k.read) != nil {
				k.state, k.notBefore = closed, k.loop.Now().Add(redialAfter)
				return
			}
			frames := framing.NewReader(io.MultiReader(bytes.NewReader(early), conn), readBuffer, framing.MaxReply)
			k.state, k.key = serving, ""
			k.connection = connection{wire: wire, conn: conn, frames: frames, roundTrip: took}
			k.line = k.way.NewLine(took)
		})
		if !posted && err == nil {
			wire.Close()
		}
	}()
}

// occupy returns the call's id on the link.
func (k *link) occupy(s slot) uint64 {
	index := len(k.slots)
	if last := len(k.freeSlots) - 1; last >= 0 {
		index, k.freeSlots = int(k.freeSlots[last]), k.freeSlots[:last]
	} else {
		k.slots = append(k.slots, slot{})
	}
	s.takenAt, s.write, s.abandoned = k.loop.Now(), k.writes, k.slots[index].abandoned
	k.slots[index] = s
	k.calls, k.open, k.weight, s.route.weight = k.calls+1, k.open+1, k.weight+s.weight, s.route.weight+s.weight
	k.needWatch()
	return idOf(index, &s)
}

func idOf(index int, s *slot) uint64 { return uint64(s.abandoned)*maxSlots + uint64(index) + 1 }

// vacate frees the slot with that id, and returns what it had. It reports false for a call that has ended.
func (k *link) vacate(id uint64) (s slot, ok bool) {
	index := int((id - 1) % maxSlots)
	if index >= len(k.slots) || k.slots[index].route == nil || idOf(index, &k.slots[index]) != id {
		return slot{}, false
	}
	s = k.slots[index]
	k.slots[index], k.freeSlots = slot{abandoned: s.abandoned}, append(k.freeSlots, uint16(index))
	k.calls, k.open, k.weight, s.route.weight = k.calls-1, k.open-1, k.weight-s.weight, s.route.weight-s.weight
	return s, true
}

// abandon answers a call that has been written.
func (k *link) abandon(index int, err error) {
	if s, ok := k.vacate(idOf(index, &k.slots[index])); ok {
		k.slots[index].abandoned++
		k.Refuse(&s.Ticket, err)
	}
}

// read takes all that has arrived.
func (k *link) read() {
	var err error
	for err == nil {
		var f framing.Frame
		if f, err = k.frames.Next(); err == nil {
			err = k.receive(f)
		}
	}
	if !errors.Is(err, readloop.ErrDrained) {
		k.close("the connection broke (" + err.Error() + ")")
	} else if k.state == draining && k.calls == 0 {
		k.close("")
	}
}

func (k *link) receive(f framing.Frame) error {
	if k.hearing = client.Heard; k.state == serving {
		k.line.Hear()
	}
	switch now := k.loop.Now(); f.Kind {
	case framing.SinkAnswers, framing.SpawnAnswers:
		return framing.EachAnswer(f.Body, k.conclude, k.noteLeader)
	case framing.Pong:
		// The general path's link keeps its narrow window, while this one would fill the sockets again at once.
		wasBehind, before := k.line.IsBehind(now), k.roundTrip
		if k.roundTrip, k.pongAt = k.line.Pong(now), now; wasBehind {
			k.notBefore = later(k.notBefore, now.Add(min(k.roundTrip-before, longestRest)))
		}
	case framing.Credit:
		k.allowed = max(int(f.Tag), 1)
	case framing.GoingAway:
		k.state = draining
		k.divertUnwritten()
	default: // A later release may send other kinds.
	}
	return nil
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (k *link) conclude(id uint64, answer []byte) {
	s, ok := k.vacate(id)
	if !ok {
		return
	}
	r, now, why := s.route, k.loop.Now(), intake.ReasonIn(s.Op, answer)
	if r.hintAt = s.takenAt; why != "" || !r.answeredAt.Equal(now) {
		r.NoteAnswer(why, now)
	}
	if why == "" {
		r.answeredAt = now
	}
	if k.purpose == work {
		k.noteWait(&s, why, now.Sub(s.takenAt)-k.roundTrip)
	}
	k.waits.Add(stepOf(s.Op), now.Sub(s.takenAt))
	k.answers.Give(&s.Ticket, answer)
}

func stepOf(op framing.Op) *timing.Histogram {
	switch op {
	case framing.Spawn:
		return &timing.SpawnAnswer
	case framing.Commit:
		return &timing.CommitAnswer
	case framing.Settle:
		return &timing.SettleAnswer
	default:
		return &timing.AdmitAnswer
	}
}

func (k *link) noteLeader(group uint32, node uint64) {
	for _, r := range k.routes {
		if r.Group() == group && (r.work == k || r.endings == k) && !r.hintAt.IsZero() {
			r.NoteLeader(node, r.hintAt)
		}
	}
}

// watch gives up the calls that are due for it, and reports whether the link must be watched again.
func (k *link) watch(now time.Time) (again bool) {
	if k.state < serving || k.calls == 0 && !k.line.IsPinging() && !k.line.IsBehind(now) {
		return false
	}
	if k.hearing = k.line.Listen(now); k.hearing == client.Lost {
		k.close("the node fell silent")
		return false
	}
	due := k.hearing != client.Heard || k.line.IsBehind(now) || k.calls > busyCalls && now.Sub(k.pongAt) >= pingEvery
	if due && k.line.Ping(now) {
		k.write(framing.Append(nil, framing.Ping, 0, nil))
		k.wire.Send()
	}
	silent := k.hearing == client.Silent
	for index := range k.slots {
		s := &k.slots[index]
		r := s.route
		// The calls of one pass and one group all get the same verdict.
		if r == nil || s.write == k.writes || !silent && now.Sub(s.takenAt) < client.WatchTick ||
			r.judgedAt.Equal(now) && r.stays.Equal(s.takenAt) {
			continue
		}
		if err := r.WhyLeave(s.takenAt, now, silent); err != nil {
			k.abandon(index, err)
		} else {
			r.judgedAt, r.stays = now, s.takenAt
		}
	}
	if k.state == draining && k.calls == 0 {
		k.close("")
	}
	return true
}

// close ends the connection, if there is one, and answers its calls.
func (k *link) close(why string) {
	if k.state < serving {
		return
	}
	k.wire.Close()
	k.state, k.notBefore = closed, k.loop.Now().Add(redialAfter)
	k.divertUnwritten()
	lost := reason.OutcomeUnknown.Errorf("%s before %s answered; try again with the same key", why, k.url)
	for index := range k.slots {
		if r := k.slots[index].route; r != nil {
			r.NoteAnswer(reason.OutcomeUnknown, k.loop.Now())
			k.abandon(index, lost)
		}
	}
	k.connection = connection{}
}
