package spawnapi

import (
	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/intake"
)

// Take implements intake.Backend, for spawns.
func (a *Server) Take(batch *intake.Batch) {
	var malformed intake.Answers
	relay.CopyRequests(batch, nil)
	size, tickets := len(batch.Calls), relay.Tickets(batch)
	calls, requests := relay.Slab[apiv1.SpawnCall](size), make([]apiv1.SpawnRequest, size)
	decoder, decoded := spawnDecoder{children: make([]apiv1.CarrierSpec, size)}, 0
	for i := range batch.Calls {
		if err := decoder.request(batch.Calls[i].Request, &requests[i]); err != nil {
			malformed.Refuse(&tickets[i], err)
			continue
		}
		calls[decoded].Id, calls[decoded].Request = uint64(i+1), &requests[i]
		decoded++
	}
	malformed.Flush()
	caller, self := a.config.Caller, a.config.Self
	relay.Answer(&a.couriers, caller, self, tickets, batch.InOrder, func(out *relay.Outbox[*apiv1.SpawnAnswer]) {
		a.takeSpawns(&spawnCaller{tickets[0].Caller.Gone, out}, calls[:decoded])
	})
}
