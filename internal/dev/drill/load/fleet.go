package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// root is a root as its workers know it.
type root struct {
	id    record.RootID
	slot  ident.Slot
	rank  int
	token string
	reach *reach
	// workers are the carriers that send live traffic, by rank. The list is never changed in place.
	workers atomic.Pointer[[]record.CarrierID]
	// surges counts the surges that it is part of now.
	surges atomic.Int32
	// revoking is set by whoever takes on its revoke.
	revoking atomic.Bool

	mu sync.Mutex
	// carriers are all that it surely holds. Parents are those of its own that may have children, and itself.
	carriers, parents []record.CarrierID
	// created counts the carriers that it has asked for, and open its one-shot effects that have not ended.
	created, open int
	// finished counts its carriers that have finished. Stopping has those that a stop has been planned for.
	finished     int
	stopping     map[record.CarrierID]bool
	holdsRebound bool
	// retired says that it has left its rank for good.
	retired bool
	// acked says that its revoke is acknowledged, and afterAck has the tasks that wait for that.
	acked    bool
	afterAck []func()
}

// worker draws one of the root's working carriers, or NoCarrier if it has none.
func (g *Generator) worker(rng *rand.Rand, r *root) record.CarrierID {
	workers := *r.workers.Load()
	if len(workers) == 0 {
		return record.NoCarrier
	}
	return workers[g.carrierRanks.Draw(rng, len(workers))]
}

func hasWorkers(r *root) bool { return len(*r.workers.Load()) > 0 }

// retire takes the root out of live traffic. It reports whether that left a rank vacant.
func (g *Generator) retire(r *root) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.retired = true
	return g.ranks.swap(r.rank, r, nil)
}

// adopt lets a rebound carrier join its successor's live traffic.
func (g *Generator) adopt(successor *root, carrier record.CarrierID) {
	successor.mu.Lock()
	defer successor.mu.Unlock()
	workers := append(slices.Clip(*successor.workers.Load()), carrier)
	successor.workers.Store(&workers)
	successor.carriers = append(successor.carriers, carrier)
	if !successor.holdsRebound && !successor.retired {
		g.ranks.swap(successor.rank, nil, successor)
	}
	successor.holdsRebound = true
}

// Populate creates the roots and their carriers, and an empty successor for each storm revoke that may need one.
// Where roots differ in their services, a successor is created only once its predecessor is picked.
func (g *Generator) Populate() error {
	successors := 0
	for _, storm := range g.w.Storms {
		if g.w.RebindFraction > 0 {
			successors += storm.Roots
		}
	}
	// Successors rank after the fleet, and a root's rank says nothing of its id.
	g.ranks.init(g.w.Roots+successors, g.w.RootSkew)
	g.successors = make([]*root, successors)
	rng := g.random(streamFleet, 0)
	rankOf := rng.Perm(g.w.Roots)

	// Enough roots at once to fill the product's batches, and few enough for a small machine to answer in time.
	const carriersPerCore = 2500
	group, ctx := errgroup.WithContext(g.ctx)
	group.SetLimit(min(max(runtime.GOMAXPROCS(0)*carriersPerCore/(g.w.StartCarriers.High+20), 4), 1024))
	for n := 0; n < len(g.ranks.holders) && ctx.Err() == nil; n++ {
		if n >= g.w.Roots {
			successor := &root{rank: n}
			g.successors[n-g.w.Roots] = successor
			if g.w.ServicesPerRoot == nil {
				g.number(successor)
				group.Go(func() error { return g.create(ctx, successor, 0) })
			}
			continue
		}
		r := g.number(&root{rank: rankOf[n]})
		carriers := g.w.StartCarriers.Low + rng.IntN(g.w.StartCarriers.High-g.w.StartCarriers.Low+1)
		group.Go(func() error {
			err := g.create(ctx, r, carriers)
			if err == nil {
				g.ranks.swap(r.rank, nil, r)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(g.ctx)
}

// replace gives a vacant rank to a new root with the fewest carriers.
func (g *Generator) replace(rank int) {
	g.busy.Go(func() {
		if r := g.number(&root{rank: rank}); g.createInTraffic(r, g.w.StartCarriers.Low) {
			g.ranks.swap(rank, nil, r)
		}
	})
}

func (g *Generator) createInTraffic(r *root, carriers int) (created bool) {
	err := g.create(g.ctx, r, carriers)
	if err != nil && g.ctx.Err() == nil {
		g.rec.Complaints.Add(record.Progress, "a new root could not be set up", err.Error)
	}
	return err == nil
}

// number adds a root to the record, and draws its services unless it has them.
func (g *Generator) number(r *root) *root {
	g.numbering.Lock()
	r.id, _ = g.rec.Roots.Add()
	_, kept := g.reaches.Add()
	g.numbering.Unlock()
	if r.reach == nil {
		r.reach = g.drawReach(g.random(streamServices, int(r.id)))
	}
	*kept = r.reach
	return r
}

// create has the product create a root that has its number, and that root's first carriers.
func (g *Generator) create(ctx context.Context, r *root, carriers int) error {
	request := &apiv1.CreateRootRequest{
		Root: g.rec.RootName(r.id), Services: r.reach.names, Labels: map[string]string{"drill": g.rec.Prefix},
	}
	var grant *apiv1.RootGrant
	err := g.insist(ctx, func(ctx context.Context) (err error) {
		grant, err = g.Client.CreateRoot(ctx, request)
		return err
	})
	if err != nil {
		return fmt.Errorf("create the root %s: %w", request.Root, err)
	}
	g.rec.Roots.At(r.id).Created = g.rec.Now()
	r.slot, r.token, r.created = ident.SlotOf(request.Root), grant.Token, carriers
	r.parents = []record.CarrierID{record.NoCarrier}

	rng, first := g.random(streamRoot, int(r.id)), g.tokens.addCarriers(g.rec, carriers)
	children := map[record.CarrierID][]record.CarrierID{}
	for carrier := first; carrier < first+record.CarrierID(carriers); carrier++ {
		parent := r.parents[rng.IntN(len(r.parents))]
		g.describeCarrier(carrier, r, parent)
		g.admit(r, carrier)
		children[parent] = append(children[parent], carrier)
	}
	if err := g.spawnTree(r, children); err != nil {
		return fmt.Errorf("create the carriers of %s: %w", request.Root, err)
	}
	workers := slices.Clone(r.carriers)
	rng.Shuffle(len(workers), func(i, j int) { workers[i], workers[j] = workers[j], workers[i] })
	r.workers.Store(&workers)
	return nil
}

// describeCarrier describes a carrier that is about to be asked for.
func (g *Generator) describeCarrier(carrier record.CarrierID, r *root, parent record.CarrierID) {
	*g.rec.Carriers.At(carrier) = record.Carrier{Root: r.id, Parent: parent}
	g.tokens.slots.At(carrier).depth = uint16(g.tokens.depth(parent) + 1)
}

// admit lists a carrier among the root's own. The caller has the root to itself.
func (g *Generator) admit(r *root, carrier record.CarrierID) {
	if r.stopping[g.rec.Carriers.At(carrier).Parent] {
		return
	}
	r.carriers = append(r.carriers, carrier)
	if g.tokens.depth(carrier) < g.w.DelegationDepth {
		r.parents = append(r.parents, carrier)
	}
}

// carriersPerSpawn is well inside the product's limit for one call.
const carriersPerSpawn = 500

// spawnTree creates each parent's children as soon as the parent has its token.
func (g *Generator) spawnTree(r *root, children map[record.CarrierID][]record.CarrierID) error {
	var calls sync.WaitGroup
	var failure atomic.Pointer[error]
	var spawnChildren func(parent record.CarrierID)
	spawnChildren = func(parent record.CarrierID) {
		for siblings := range slices.Chunk(children[parent], carriersPerSpawn) {
			calls.Add(1)
			g.spawn(r, siblings, untilDone, func(err error) {
				defer calls.Done()
				if err != nil {
					failure.Store(&err)
					return
				}
				for _, child := range siblings {
					spawnChildren(child)
				}
			})
		}
	}
	spawnChildren(record.NoCarrier)
	calls.Wait()
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}
