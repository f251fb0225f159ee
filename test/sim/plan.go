package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const clusterID = "00000000000000aa"

// The services. Payments is atomic, mail has a resolver, and jobs has none.
const (
	payments = "payments"
	mail     = "mail"
	jobs     = "jobs"
)

// plan is all that a seed settles before its run begins. Most seeds leave most
// faults out, since a few at a time reach states that all together would mask.
type plan struct {
	// upstreamChanged says that the external services have had another upstream.
	upstreamChanged bool

	// version is the cluster's at the start. Zero means the highest.
	version topology.Version
	nodes   int
	// control, shards and partitions list the members of each group.
	control    []uint64
	shards     [][]uint64
	services   []string
	partitions map[string][][]uint64
	// sharesLogs puts the partitions that have the same slots into one log.
	sharesLogs bool

	lease         time.Duration
	manifestLimit uint32
	ledgerMemory  int64
	tuning        replica.Tuning
	pacing        authority.Pacing

	latency, syncTime time.Duration
	// linger is how long a client gathers operations into one request.
	linger time.Duration
	// storm is how long faults and traffic last, and the gaps are the usual times between two of each.
	storm, faultGap, actionGap time.Duration
	archive                    archivePlan

	// hiccup is the chance that a reading of the clock, or a frame that is sent, meets a pause or a crash.
	hiccup float64
	// ambush is the chance that a fault follows at once on something that a node logs.
	ambush float64
	// grows has services get more partitions during the storm.
	grows bool
	// steps has carriers spawn steps.
	steps bool
	// stops has carriers stopped and finished.
	stops bool
	// repairAfter, if set, gives each node a zone, and has the cluster move replicas by itself.
	repairAfter time.Duration
	// interruptsMoves has the power fail during moves, in place of the random faults.
	interruptsMoves bool
	// seals has many short jobs fill their roots.
	seals bool
	// moves has most keys carry their time, and old keys sent again.
	moves bool
	// addedService joins the services during the storm.
	addedService string
	// addsBeside puts it on the nodes of the first service, and not on new ones.
	addsBeside bool
}

func drawPlan(random *rand.Rand) plan {
	const ms = time.Millisecond
	size := oneOf(random, 1, 3, 3, 3, 3, 3, 3, 3, 5, 5)
	p := plan{
		nodes: size + oneOf(random, 0, 1, 1, 2, 3, 4),
		services: oneOf(random, []string{payments}, []string{mail}, []string{jobs, payments},
			[]string{mail, payments}, []string{jobs, mail}, []string{jobs, mail, payments}),
		partitions:    map[string][][]uint64{},
		lease:         oneOf(random, 600*ms, 1000*ms, 3000*ms),
		manifestLimit: oneOf[uint32](random, 6, 40, 40, 40),
		ledgerMemory:  oneOf[int64](random, 1, 4<<10, 1<<20),
		tuning: replica.Tuning{
			TwinBytes:       1 << 10,
			SegmentBytes:    oneOf[int64](random, 256, 2<<10, 32<<10),
			CheckpointBytes: oneOf(random, 400, 2<<10, 8<<10, 1<<20),
			CheckpointAge:   oneOf(random, 300*ms, 2000*ms, 10_000*ms),
			TailBytes:       oneOf(random, 0, 0, 1<<10, 16<<10),
			CatchUpBytes:    oneOf(random, 0, 1<<10, 64<<10),
			ChunkBytes:      oneOf(random, 1<<10, 4<<10, 1<<20),
			ReserveBytes:    1 << 20,
		},
		latency:   oneOf(random, ms/10, ms/2, 3*ms),
		syncTime:  oneOf(random, ms/10, ms, 5*ms),
		linger:    oneOf(random, 0, ms, 10*ms),
		storm:     oneOf(random, 4*time.Second, 8*time.Second, 12*time.Second),
		faultGap:  oneOf(random, 200*ms, 500*ms, 1500*ms),
		actionGap: oneOf(random, 15*ms, 30*ms, 60*ms),
		hiccup:    oneOf(random, 0, 0, 0.00005, 0.0003),
		ambush:    oneOf(random, 0, 0.03, 0.15),
	}
	// Either the authority and the sinks have a set of nodes each, or every group has its own.
	members := func() (ids []uint64) {
		for _, i := range random.Perm(p.nodes)[:size] {
			ids = append(ids, uint64(i+1))
		}
		return ids
	}
	authority, sinks := members, members
	if p.nodes >= 2*size && random.IntN(2) == 0 {
		from := func(first int) func() []uint64 {
			return func() (ids []uint64) {
				for _, i := range random.Perm(size) {
					ids = append(ids, uint64(first+i))
				}
				return ids
			}
		}
		authority, sinks = from(1), from(size+1)
	}
	p.control = authority()
	for range oneOf(random, 1, 2, 2, 2, 3) {
		p.shards = append(p.shards, authority())
	}
	for _, service := range p.services {
		for range oneOf(random, 1, 1, 2) {
			p.partitions[service] = append(p.partitions[service], sinks())
		}
	}
	return p
}

func nodeName(id topology.NodeID) string { return fmt.Sprintf("n%d", id) }

func (p *plan) clusterMap() *apiv1.ClusterMap {
	m := &apiv1.ClusterMap{
		ClusterId: clusterID, Generation: 1, Version: 1, LeaseMs: uint32(p.lease.Milliseconds()),
		ManifestLimit:  p.manifestLimit,
		ClusterVersion: uint32(cmp.Or(p.version, topology.HighestVersion)),
	}
	for i := range p.nodes {
		m.Nodes = append(m.Nodes, &apiv1.Node{Id: uint64(i + 1), Name: nodeName(topology.NodeID(i + 1))})
	}
	add := func(name, kind, service string, groups ...[]uint64) {
		for i, members := range groups {
			first, last := topology.Range(i, len(groups))
			m.Groups = append(m.Groups, &apiv1.Group{
				Id: uint32(len(m.Groups) + 1), Name: fmt.Sprintf("%s.%d", name, i), Kind: kind, Service: service,
				FirstSlot: uint32(first), LastSlot: uint32(last), Members: members,
			})
		}
	}
	add("control", topology.KindControl, "", p.control)
	add("shard", topology.KindAuthority, "", p.shards...)
	for _, service := range p.services {
		listed := listedService(service)
		if listed.External && p.upstreamChanged {
			other := declared.Place("https://other.example")
			listed.Declarations = declared.Move(declared.Move(listed.Declarations, "", other), other, "")
		}
		m.Services = append(m.Services, listed)
		add(service, topology.KindSink, service, p.partitions[service]...)
	}
	if p.repairAfter != 0 {
		p.prepareForRepair(m)
	}
	if p.sharesLogs {
		shareLogs(m.Groups)
	}
	return m
}

func listedService(name string) *apiv1.Service {
	listed := &apiv1.Service{Name: name, External: name != payments}
	if listed.External {
		listed.Declarations = &apiv1.Declarations{FinishedWithinMs: uint32(finishedWithin.Milliseconds())}
	}
	return listed
}

// weighted is a kind of fault or of client action.
type weighted struct {
	name   string
	weight int
	run    func()
}

// mix draws from kinds in proportion to their weights.
type mix []weighted

// vary returns the kinds with their weights scaled at random, by one of the factors each.
func (m mix) vary(random *rand.Rand, factors ...int) (varied mix) {
	for _, kind := range m {
		kind.weight *= oneOf(random, factors...)
		if kind.weight > 0 {
			varied = append(varied, kind)
		}
	}
	if varied == nil {
		return m
	}
	return varied
}

func (m mix) draw(random *rand.Rand) weighted {
	total := 0
	for _, kind := range m {
		total += kind.weight
	}
	n, i := random.IntN(total), 0
	for ; n >= m[i].weight; i++ {
		n -= m[i].weight
	}
	return m[i]
}
