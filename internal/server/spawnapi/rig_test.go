package spawnapi

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/test/must"
)

// caller passes on the answers to its calls, one at a time.
type caller struct {
	take func(*apiv1.SpawnAnswer)
	gone bool
	owed sync.WaitGroup
	mu   sync.Mutex
}

func (c *caller) Answer(_ framing.Op, id uint64, encoded []byte) {
	answer := &apiv1.SpawnAnswer{Id: id}
	if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(encoded, answer); err != nil {
		panic(err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.take(answer)
	c.owed.Done()
}

func (*caller) Leader(framing.Op, uint32, uint64) {}
func (*caller) Flush()                            {}
func (c *caller) Gone() bool                      { return c.gone }

func (c *caller) ticket(id int) intake.Ticket {
	c.owed.Add(1)
	return intake.Ticket{Caller: c, ID: uint64(id), Op: framing.Spawn}
}

// send returns once the batch is answered. As a reader does, it reuses the requests' memory at once.
func (c *caller) send(a *Server, requests ...*apiv1.SpawnRequest) {
	batch := &intake.Batch{}
	var memory [][]byte
	for i, request := range requests {
		memory = append(memory, must.Get(proto.Marshal(request)))
		batch.Calls = append(batch.Calls, intake.Call{Ticket: c.ticket(i), Request: memory[i]})
	}
	a.Take(batch)
	for _, request := range memory {
		clear(request)
	}
	clear(batch.Calls)
	c.owed.Wait()
}

// answersTo returns the answers to a batch, in order.
func answersTo(a *Server, requests ...*apiv1.SpawnRequest) []*apiv1.SpawnAnswer {
	answers := make([]*apiv1.SpawnAnswer, len(requests))
	(&caller{take: func(answer *apiv1.SpawnAnswer) { answers[answer.Id] = answer }}).send(a, requests...)
	return answers
}
