package sinkapi

import (
	"slices"
	"sync"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/server/effects"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/server/traffic"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// convoy is the commits of a batch that one partition's embedded upstream carries out.
type convoy struct {
	guard.Convoy
	road *road
	out  *outbox
	room *answerRoom
	// admit has all that the admissions share, and request is the one that they are being written to.
	admit   sink.Op
	request *request
	// riders are in the order of the seats.
	riders []rider

	// mu guards replies, which has those to the admissions that nobody has taken. Their taker holds unpacking.
	mu, unpacking sync.Mutex
	replies       []reply
	firstReply    [1]reply
}

// rider is what a seat's answer needs.
type rider struct {
	id      uint64
	carrier ident.Carrier
	// whole asks for a receipt with the fields that a batch leaves out.
	whole bool
}

func (b *batch) addExternal(call *checkedCall) error {
	h, seat := call.hosted, call.seat
	at := slices.IndexFunc(b.convoys, func(c *convoy) bool { return c.road.partition.ID == call.partition.ID })
	if at < 0 {
		c, err := b.newConvoy(h.roadTo(call.partition))
		if err != nil {
			h.runner.Places.Leave(call.op.Carrier)
			return err
		}
		at, b.convoys = len(b.convoys), append(b.convoys, c)
	}
	c, a := b.convoys[at], seat.Attempt()
	c.Add(seat)
	op := &c.admit
	op.Carrier, op.Key, op.PayloadDigest = a.Carrier, codec.BytesOf(a.Key), a.PayloadDigest
	op.Holder = codec.BytesOf(seat.Holder())
	c.request.add(0, op, false)
	c.riders = append(c.riders, rider{call.id, a.Carrier, call.whole})
	if c.request.full() {
		b.convoys = slices.Delete(b.convoys, at, at+1)
		c.send()
	}
	return nil
}

// newConvoy checks once what the admissions share.
func (b *batch) newConvoy(r *road) (*convoy, error) {
	h, c := r.hosted, &convoy{road: r, out: b.out, room: b.room}
	seats := r.usualSeats.Load()
	c.Owner, c.Seats, c.riders = c, make([]*guard.Seat, 0, seats), make([]rider, 0, seats)
	c.replies = c.firstReply[:0]
	h.runner.Begin(&c.Convoy, r, c.report)
	shared := apiv1.AdmitRequest{Holder: "guard"} // Each seat's own holder takes the place of this one.
	c.Admission(&shared)
	c.admit = sink.Op{Kind: sink.Admit, Layout: r.partition.Layout}
	if err := h.describeAdmit(&shared, &c.admit); err != nil {
		return nil, err
	}
	c.request = b.server.newRequest(r.partition, classOf(sink.Admit), nil)
	c.request.arrived = b.arrived
	return c, nil
}

// reply is one answer of a leader to a request.
type reply struct {
	results *pb.Results
	err     error
}

func (c *convoy) send() {
	if len(c.Seats) == 0 {
		return
	}
	c.road.usualSeats.Store(roomFor(len(c.Seats)))
	c.out.Owe(len(c.Seats))
	c.Start()
	c.request.call(func(results *pb.Results, err error) {
		c.mu.Lock()
		c.replies = append(c.replies, reply{results, err})
		c.mu.Unlock()
		c.road.admitted.Post(c)
	})
}

// eachAdmitted visits the seats that the replies so far have answered, each once. The replies keep their order,
// whichever goroutines take them, since the last one ends every admission that has no answer yet.
func (c *convoy) eachAdmitted(visit func(seat *guard.Seat, position int, result *sink.Result, failure error)) {
	c.unpacking.Lock()
	defer c.unpacking.Unlock()
	c.mu.Lock()
	replies := c.replies
	c.replies = replies[len(replies):]
	c.mu.Unlock()
	for _, r := range replies {
		c.request.eachResult(r.results, r.err, func(position int, result *sink.Result, failure error) {
			seat := c.Seats[position]
			c.Seats[position] = nil // A slow act must not keep the others in memory.
			visit(seat, position, result, failure)
		})
	}
}

func (c *convoy) appendReceipts(all []*apiv1.SinkAnswer, rows []committed, now traffic.Time) []*apiv1.SinkAnswer {
	r, slabs := c.road, c.room.slabs()
	r.hosted.runner.Places.LeaveEach(len(rows), func(i int) ident.Carrier { return c.riders[rows[i].place].carrier })
	for i := range rows {
		row, answer, receipt := &rows[i], slabs.answers.next(len(rows)), slabs.receipts.next(len(rows))
		receipt.Id = appendID(&slabs.text, r.rowPrefix, row.sequence)
		receipt.AttemptId = appendID(&slabs.text, r.attemptPrefix, row.attempt)
		receipt.Root, receipt.Epoch, receipt.TimeMs = row.root.Name(), row.root.Epoch(), row.timeMs
		receipt.Outcome, receipt.Result = ident.Committed.String(), row.result
		receipt.ExternalRef = codec.View(row.externalRef)
		answer.Id, answer.Receipt = c.riders[row.place].id, receipt
		r.hosted.meter.Note(now, func() traffic.Call {
			return traffic.Call{Root: row.root, Carrier: c.riders[row.place].carrier}
		})
		c.makeWhole(receipt, row.place, &slabs.text)
		all = append(all, answer)
	}
	return all
}

// makeWhole reads from the seat's admission what its receipt lacks, if the caller has asked for that.
func (c *convoy) makeWhole(receipt *apiv1.Receipt, place int, text *[]byte) {
	if r := &c.riders[place]; r.whole && receipt != nil {
		admit, from := c.request.sent(place), len(*text)
		*text = r.carrier.AppendID(*text)
		receipt.Carrier, receipt.Service = codec.View((*text)[from:]), c.road.hosted.name
		receipt.Key, receipt.PayloadDigest = codec.View(admit.Key), admit.PayloadDigest
	}
}

// report takes the effects that have ended in the guard.
func (c *convoy) report(finished []guard.Finished) {
	for _, f := range finished {
		c.road.hosted.runner.Places.Leave(c.riders[f.Index].carrier)
	}
	part := relay.Part[*apiv1.SinkAnswer]{Via: c.road.partition.ID, Calls: len(finished)}
	part.Unpack = func(all []*apiv1.SinkAnswer) []*apiv1.SinkAnswer {
		var refusals relay.Refusals
		for _, f := range finished {
			answer := c.room.slabs().answers.next(len(finished))
			answer.Id = c.riders[f.Index].id
			if err := effects.Failure(f); err != nil {
				answer.Error = refusals.Detail(err)
			} else {
				answer.Receipt, answer.Replayed = f.Response.Receipt, f.Response.Replayed
			}
			c.makeWhole(answer.Receipt, f.Index, &c.room.slabs().text)
			all = append(all, answer)
		}
		return all
	}
	c.out.Post(part)
}
