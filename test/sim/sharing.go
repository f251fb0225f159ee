package sim

import (
	"cmp"
	"math/rand/v2"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// FirstSharingSeed and the seeds after it have services that are tenants of shared logs. Half of them have an archive.
const FirstSharingSeed = 9_000_000_000

func drawSharing(p *plan, random *rand.Rand) {
	members := p.partitions[p.services[0]]
	p.services = oneOf(random, []string{jobs, payments}, []string{mail, payments}, []string{jobs, mail, payments})
	p.shareLogs(members)
	if p.grows = random.IntN(4) == 0; random.IntN(2) == 0 {
		p.archive = drawArchivePlan(random)
	}
}

// shareLogs gives every service the same partitions, and one log to those with the same slots.
func (p *plan) shareLogs(members [][]uint64) {
	p.sharesLogs = true
	for _, service := range p.services {
		p.partitions[service] = members
	}
}

func shareLogs(groups []*apiv1.Group) {
	logs := map[uint32]uint32{}
	for _, g := range groups {
		if g.Kind == topology.KindSink {
			logs[g.FirstSlot] = cmp.Or(logs[g.FirstSlot], g.Id)
			g.Log = logs[g.FirstSlot]
		}
	}
}
