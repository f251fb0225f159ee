package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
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
	// The last service may join the others' logs, or found logs beside theirs as in a cluster that 0.5.0 made.
	if random.IntN(3) == 0 {
		p.sharesLogs = random.IntN(3) > 0
		p.addLastServiceBesideOthers()
	}
}

func (p *plan) addLastServiceBesideOthers() {
	last := len(p.services) - 1
	p.services, p.addedService, p.addsBeside = p.services[:last:last], p.services[last], true
}

// addServiceDuringStorm does what `service add --shared` does.
func (w *world) addServiceDuringStorm() {
	w.sleep(w.between(w.plan.storm/8, w.plan.storm/2))
	for w.changingMap {
		w.sleep(10 * time.Millisecond)
	}
	if w.stormy {
		w.addServiceBeside()
		w.launch(w.useAddedService)
	}
}

func (w *world) addServiceBeside() {
	add := &apiv1.AddServiceRequest{Service: listedService(w.plan.addedService), Beside: w.plan.services[0]}
	w.changeMap(&pb.ChangeControl{Change: &pb.ChangeControl_AddService{AddService: add}})
}

// useAddedService has new roots name it, once it has started.
func (w *world) useAddedService() {
	for {
		partitions := w.layout.Partitions(w.plan.addedService)
		founding := func(g *topology.Group) bool { return g.Founders != nil }
		if partitions != nil && !slices.ContainsFunc(partitions, founding) {
			break
		}
		w.sleep(10 * time.Millisecond)
	}
	w.note("added a service")
	w.plan.services = w.plan.allServices()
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
