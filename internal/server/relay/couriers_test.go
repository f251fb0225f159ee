package relay

import (
	"runtime"
	"sync"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
)

// connection counts an answer only once it is flushed.
type connection struct {
	intake.Caller
	owed sync.WaitGroup

	mu              sync.Mutex
	unflushed, sent []uint64
}

func (c *connection) Answer(_ framing.Op, id uint64, _ []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unflushed = append(c.unflushed, id)
}

func (c *connection) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sent = append(c.sent, c.unflushed...)
	c.owed.Add(-len(c.unflushed))
	c.unflushed = nil
}

func TestBatchesThatShareCouriersSendEachAnswerOnceAndInOrder(t *testing.T) {
	const batches, calls = 20 * batchesPerCourier, 30
	var couriers Couriers
	var conn connection
	conn.owed.Add(batches * calls)
	for batch := range uint64(batches) {
		tickets := make([]intake.Ticket, calls)
		for i := range tickets {
			tickets[i] = intake.Ticket{Caller: &conn, ID: batch*calls + uint64(i)}
		}
		out := new(Outbox[*apiv1.SinkAnswer])
		go func() {
			for i := range uint64(calls) {
				out.Give([]*apiv1.SinkAnswer{{Id: i + 1}})
				runtime.Gosched()
			}
		}()
		Answer(&couriers, nil, 1, tickets, 1, out)
	}
	conn.owed.Wait()
	conn.mu.Lock()
	defer conn.mu.Unlock()
	var next [batches]uint64
	for _, id := range conn.sent {
		if id%calls != next[id/calls] {
			t.Fatalf("batch %d sent answer %d in place of %d", id/calls, id%calls, next[id/calls])
		}
		next[id/calls]++
	}
}
