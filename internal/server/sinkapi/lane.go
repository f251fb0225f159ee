package sinkapi

import (
	"runtime"
	"sync"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// lane gathers the operations that goroutines send to one partition, one at a
// time, into shared flights. It has no goroutine: a flight's first passenger flies it.
type lane struct {
	mu       sync.Mutex
	boarding *sharedFlight
	lastSize int
	// passengers are the embedded effects that are about to board, and answered
	// those that have landed with their receipts and are about to post them.
	passengers, answered muster
}

type sharedFlight struct {
	flight
	answers []*apiv1.SinkAnswer
	// embedded says that its passengers go on to their next step at once.
	embedded bool
	done     chan struct{}
}

// Send carries out one checked operation for a caller of this process.
func (s *Server) Send(partition *topology.Group, op *sink.Op) (*apiv1.SinkAnswer, error) {
	return s.send(partition, op, false)
}

// send carries out one checked operation. It returns within about flightTimeout, with an answer that is never nil.
func (s *Server) send(partition *topology.Group, op *sink.Op, embedded bool) (*apiv1.SinkAnswer, error) {
	l := s.laneTo(laneKey{partition.ID, op.Kind})
	l.mu.Lock()
	shared := l.boarding
	if shared == nil {
		shared = &sharedFlight{flight: s.newFlight(partition, l.lastSize+1), embedded: embedded, done: make(chan struct{})}
		shared.whole, l.boarding = true, shared
	}
	seat := len(shared.ops)
	if shared.add(0, op); shared.full() {
		l.boarding = nil
	}
	l.mu.Unlock()
	if l.passengers.arrive(1); seat == 0 {
		l.fly(shared)
	}
	<-shared.done
	answer := shared.answers[seat]
	return answer, reason.FromProto(answer.Error)
}

// laneKey gives each kind of operation a lane of its own. Checks need no entry, and
// would wait for the others'. And no admission should wait for a settlement's stragglers.
type laneKey struct {
	partition topology.GroupID
	kind      sink.OpKind
}

func (s *Server) laneTo(key laneKey) *lane {
	l, ok := s.lanes.Load(key)
	if !ok {
		l, _ = s.lanes.LoadOrStore(key, &lane{})
	}
	return l.(*lane)
}

// fly waits only for the goroutines that are ready to board. The partition's
// leader paces its entries, and a second timer here would add to that wait.
func (l *lane) fly(shared *sharedFlight) {
	if !l.passengers.Wait() {
		runtime.Gosched()
	}
	l.mu.Lock()
	if l.boarding == shared {
		l.boarding = nil
	}
	l.lastSize = len(shared.ops)
	l.mu.Unlock()
	landed := make(chan struct{})
	var results *pb.Results
	var failure error
	shared.launch(false, func(reply *pb.Results, err error) {
		results, failure = reply, err
		close(landed)
	})
	<-landed
	shared.answers = shared.unpack(make([]*apiv1.SinkAnswer, 0, len(shared.ops)), results, failure)
	if shared.embedded {
		l.announce(shared)
	}
	close(shared.done)
}

// announce tells the next step of a guard how many of a flight's passengers to expect.
func (l *lane) announce(landed *sharedFlight) {
	going := 0
	for _, answer := range landed.answers {
		going += count(answer.Permit != "" || answer.Proceed || answer.Receipt != nil && landed.ops[0].kind == sink.Settle)
	}
	switch landed.ops[0].kind {
	case sink.Admit:
		landed.server.laneTo(laneKey{landed.partition.ID, sink.Check}).passengers.expect(going)
	case sink.Check:
		landed.server.laneTo(laneKey{landed.partition.ID, sink.Settle}).passengers.expect(going)
	case sink.Settle:
		l.answered.expect(going)
	}
}
