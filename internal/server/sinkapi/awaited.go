package sinkapi

import (
	"sync"
	"sync/atomic"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Awaited says at which of the partitions that the node leads a revoke or a suspension waits for an open permit.
// Settlements then go to the leader at once, and otherwise wait for the round.
//
// The zero value is ready. It is safe for concurrent use.
type Awaited struct {
	byPartition sync.Map
	server      atomic.Pointer[Server]
}

// Note is for sink.Config.NoteAwaited. It never blocks.
func (a *Awaited) Note(partition topology.GroupID, awaited bool) {
	a.at(partition).Store(awaited)
	if s := a.server.Load(); s != nil && awaited {
		s.hurrySettlements(partition)
	}
}

// hurrySettlements sends those that have begun to wait for the round.
func (s *Server) hurrySettlements(partition topology.GroupID) {
	s.platform.sendImpatient()
	group := s.config.Caller.Map().Group(partition)
	if group == nil || s.hosted()[group.Service] == nil {
		return
	}
	if known, found := s.hosted()[group.Service].roads.Load(partition); found {
		r := known.(*road)
		r.acted.Take(r.settleNow)
	}
}

func (a *Awaited) at(partition topology.GroupID) *atomic.Bool {
	flag, found := a.byPartition.Load(partition)
	if !found {
		flag, _ = a.byPartition.LoadOrStore(partition, new(atomic.Bool))
	}
	return flag.(*atomic.Bool)
}
