package sim

import (
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

// FirstSealingSeed and the seeds after it run more jobs than their roots have room for. They also stop carriers.
const FirstSealingSeed = 5_500_000_000

// noteSeals tells the history when a shard seals, which no client asks for.
func (s *spy) noteSeals(entry replica.Entry) {
	w := s.process.w
	if !w.plan.stops || s.group.Kind != topology.KindAuthority {
		return
	}
	var decoded pb.ShardEntry
	must(store.Decode(entry.Data[1:], &decoded))
	for _, command := range decoded.GetBatch().GetEntries() {
		if root := command.GetSeal(); root != nil {
			w.note("seal")
			w.history.Seal(ident.Root(root))
		}
	}
}

// sealOf finds the seal of a carrier that is said to be sealed. It returns nil if the shard does not answer.
func (w *world) sealOf(c *history.Carrier) *history.Root {
	for id := c.ID.Birth; ; {
		request := &pb.Inspect{Root: &apiv1.RootEpoch{Root: id.Name(), Epoch: id.Epoch()}}
		detail, err := call(w, w.shard(id), request)
		switch expect(err, request); {
		case err != nil:
			return nil
		case slices.Contains(detail.Stop.GetOrdinals(), c.ID.Ordinal):
			return w.history.SealedBy(c, detail.Root.Revocation)
		case detail.LastSeal == nil:
			history.Violate(history.P5, "%s is called sealed, and no seal has it", c)
		}
		id = ident.Root(detail.LastSeal.Id)
	}
}

// runJob spawns a carrier, which may have a job of its own, acts and finishes.
func (w *world) runJob(parent *history.Carrier, name string) {
	var job *history.Carrier
	w.retry(func() bool {
		children, err := w.spawnChildren(parent, name)
		if err == nil {
			job = children[0]
		}
		return !retryable(err)
	})
	if job == nil {
		return
	}
	parts := []func(){func() { w.useSome(job) }, func() { w.runJob(job, w.name("job")) }}
	for _, part := range parts[:oneOf(w.random, 1, 1, 2)] {
		if w.chance(0.3) {
			w.launch(part) // It says too soon that it has finished.
		} else {
			part()
		}
	}
	w.finishSome(job)
}

// raceJobs runs jobs under one parent, delivers old ones again, and stops or rebinds some.
func (w *world) raceJobs() {
	parent := w.someRoot().Self
	if names := parent.Children(); len(names) > 0 && w.chance(0.3) {
		parent = parent.Child(oneOf(w.random, names...))
	}
	withOldJob := func(do func(name string, job *history.Carrier)) func() {
		return func() {
			if names := parent.Children(); len(names) > 0 {
				name := oneOf(w.random, names...)
				do(name, parent.Child(name))
			}
		}
	}
	w.inQuickSuccession(mix{
		{"job", 16, func() { w.runJob(parent, w.name("job")) }},
		{"deliver again", 4, withOldJob(func(name string, _ *history.Carrier) { w.runJob(parent, name) })},
		{"stop", 1, withOldJob(func(_ string, job *history.Carrier) { w.stopSome(job) })},
		{"rebind", 1, withOldJob(func(_ string, job *history.Carrier) { w.rebindSome(job, w.someRoot()) })},
	})
}
