package authority_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// runs returns live roots of one shard, each with a carrier at both services.
func runs(w *coretest.World, count int) (roots []ident.Root) {
	for i := range count {
		root := w.Root(fmt.Sprint("run", i, "-"), 0, coretest.Both...)
		w.Carrier(root, "c", coretest.Both...)
		roots = append(roots, root)
	}
	return roots
}

func finishAll(w *coretest.World, roots ...ident.Root) {
	for _, root := range roots {
		w.Ask(w.Shard(root), &pb.Finish{Root: []byte(root)})
	}
}

func pendingRevokes(w *coretest.World) uint64 {
	return w.Ask(w.Layout.Shards[0], &pb.GetGauges{}).(*pb.Gauges).PendingRevokes
}

func TestFinishedRunsShareTheirDeliveriesAndBecomeFinalUnasked(t *testing.T) {
	w := coretest.NewWorld(t)
	roots, calls := runs(w, 40), 0
	w.Hold = func(_, _ *topology.Group, request proto.Message) bool {
		if _, delivers := request.(*pb.Deliver); delivers {
			calls++
		}
		return false
	}
	finishAll(w, roots...)
	w.Run(time.Second)
	w.Check(pendingRevokes(w) == 0, "some are not final")
	w.Check(calls <= len(roots)/2, "%d calls for %d roots", calls, len(roots))
}

func TestWhoeverWaitsForAFinishedRunHurriesIt(t *testing.T) {
	for name, ask := range map[string]func(*coretest.World, ident.Root){
		"a revoke":      func(w *coretest.World, root ident.Root) { w.Acknowledge(root) },
		"a certificate": func(w *coretest.World, root ident.Root) { w.RootDetail(root) },
		"a stream": func(w *coretest.World, root ident.Root) {
			w.Ask(w.Shard(root), &pb.AwaitFinal{Roots: [][]byte{[]byte(root)}, WaitMs: 1000})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := coretest.NewWorld(t)
			roots := runs(w, 3)
			w.Run(time.Second - w.Now%time.Second)
			finishAll(w, roots...)
			w.Check(pendingRevokes(w) == 2, "only the first, which found the shard idle, should be final")
			began := w.Now
			ask(w, roots[2])
			w.Check(pendingRevokes(w) == 1 && w.Now-began <= 2*coretest.Tick, "it waited")
		})
	}
}

func TestARevokeDoesNotWaitForTheLeavesOfFinishedRuns(t *testing.T) {
	w := coretest.NewWorld(t)
	roots := runs(w, 30)
	revoked := roots[0]
	w.Hold = func(_, _ *topology.Group, request proto.Message) bool {
		deliver, _ := request.(*pb.Deliver)
		wanted := deliver.GetWanted()
		return len(wanted) > 0 && ident.Root(wanted[0]) != revoked
	}
	finishAll(w, roots[1:]...)
	began := w.Now
	w.Acknowledge(revoked)
	w.Check(w.RootDetail(revoked).Evidence.GetFinal() && w.Now-began <= 2*coretest.Tick, "it waited")
}

// Nobody asks for a finished run's evidence, so a fetch that the leader forgot would never be made up for.
func TestAfterAnOverloadOnlyAnOpenPermitKeepsAFinishedRunFromBeingFinal(t *testing.T) {
	for seed := range uint64(5) {
		w, rng := coretest.NewWorld(t), rand.New(rand.NewPCG(seed, 0))
		roots := runs(w, 160)
		var settlements []sink.Op
		for _, root := range roots[:40] {
			settlements = append(settlements, w.Permit(ident.Carrier{Birth: root, Ordinal: 1}, "key", ident.Committed))
		}
		rng.Shuffle(len(roots), func(i, j int) { roots[i], roots[j] = roots[j], roots[i] })
		// A third of the calls between groups outlast their timeouts and land later, and some answers come late.
		slow, late := map[proto.Message]bool{}, []func(){}
		w.Hold = func(_, _ *topology.Group, request proto.Message) bool {
			if _, drawn := slow[request]; !drawn {
				slow[request] = rng.IntN(3) == 0
			}
			return slow[request]
		}
		w.Intercept = func(_ proto.Message, deliver func()) bool {
			if rng.IntN(3) > 0 {
				return false
			}
			late = append(late, deliver)
			return true
		}
		catchUp := func() {
			for _, deliver := range late {
				deliver()
			}
			late = nil
		}
		for some := range slices.Chunk(roots, 16) {
			finishAll(w, some...)
			w.Run(time.Duration(rng.IntN(1500)) * time.Millisecond)
			if catchUp(); len(settlements) > 20 {
				w.Do(settlements[0])
				settlements = settlements[1:]
			}
			if seed%2 == 1 && rng.IntN(8) == 0 { // A new leader asks for every leaf again.
				w.Restart()
			}
		}
		w.Hold, w.Intercept = nil, nil
		catchUp()
		w.Run(3 * time.Second)
		pending := int(pendingRevokes(w))
		w.Check(pending == len(settlements), "seed %d: %d are pending, for %d permits", seed, pending, len(settlements))
		for _, settle := range settlements {
			w.Do(settle)
		}
		w.Run(time.Second)
		w.Check(pendingRevokes(w) == 0, "seed %d: some are not final", seed)
	}
}
