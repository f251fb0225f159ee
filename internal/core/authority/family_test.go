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
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// family is a parent with its own parent and its steps, and all that has been asked for them.
type family struct {
	*coretest.World
	random              *rand.Rand
	roots, revoked      []ident.Root
	grandparent, parent ident.Carrier
	spawns              []*coretest.Pending
	stopped             []ident.Carrier
}

func (f *family) steps() (steps []ident.Carrier) {
	for _, spawn := range f.spawns {
		if spawn.Done {
			if born, err := spawn.Spawned(); err == nil {
				steps = append(steps, born...)
			}
		}
	}
	return steps
}

func (f *family) startStop(root ident.Root, carrier ident.Carrier) *coretest.Pending {
	return f.Send(f.Shard(root), &pb.StopCarrier{
		Root: []byte(root), Carrier: carrier.Key(), Order: &pb.StopOrder{Actor: "operator"}, WaitMs: 2000,
	})
}

// completeStop stops the carrier under all its roots, as the API does, and requires each acknowledgement.
func (f *family) completeStop(carrier ident.Carrier) {
	ask := func(root []byte) *pb.StopState {
		reply, err := f.startStop(ident.Root(root), carrier).Wait()
		f.Must(err)
		return reply.(*pb.StopState)
	}
	roots := append(ask([]byte(carrier.Birth)).OtherRoots, []byte(carrier.Birth))
	for _, root := range roots {
		ask(root)
	}
	f.Run(time.Second)
	for _, root := range roots {
		state := ask(root).Revocation
		f.Check(state.Acknowledged || state.Drained, "the stop of %s is pending: %v", carrier, state)
		if state.Stop.GetCarrier() == carrier.String() {
			f.Check(state.Drained == (len(roots) > 1), "%s has had %d roots, and its stop is %v",
				carrier, len(roots), state)
		}
	}
}

// act starts one request or fault, and does not wait for it.
func (f *family) act() {
	root, stoppable := f.roots[f.random.IntN(len(f.roots))], append(f.steps(), f.grandparent)
	switch choice := f.random.IntN(40); {
	case choice < 10:
		f.T.Log("spawn")
		f.spawns = append(f.spawns, startSteps(f.World, f.parent, fmt.Sprint(len(f.spawns))))
	case choice < 20:
		f.T.Log("rebind to", root)
		f.StartRebind(f.parent, root)
	case choice < 26:
		f.T.Log("revoke", root)
		f.revoked = append(f.revoked, root)
		f.Send(f.Shard(root), &pb.Cut{Roots: [][]byte{[]byte(root)}, Actor: "operator", Reason: "test"})
	case choice < 31:
		carrier := stoppable[f.random.IntN(len(stoppable))]
		if f.random.IntN(8) == 0 {
			carrier = f.parent
		}
		f.T.Log("stop", carrier)
		f.stopped = append(f.stopped, carrier)
		f.startStop(carrier.Birth, carrier)
	case choice < 32:
		f.T.Log("restart")
		f.Restart()
	default:
		kinds := []string{"Adopts", "Rebinds", "Releases", "Deliver", "Enroll", "StopCarrier", "nothing", "nothing"}
		kind := kinds[f.random.IntN(len(kinds))]
		f.T.Log("hold", kind, "from the shard of", root)
		f.Hold = func(from, _ *topology.Group, request proto.Message) bool {
			return from == f.Shard(root) && string(proto.MessageName(request).Name()) == kind
		}
	}
}

func TestAStepActsAsLongAsItsParentUnlessItIsStopped(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, r, q, c := rebindWorld(t)
			f := &family{
				World: w, random: rand.New(rand.NewPCG(seed, 0)),
				roots:       []ident.Root{r, q, w.Root("s", 0, coretest.Both...), w.Root("t", 1, coretest.Both...)},
				grandparent: c, parent: w.Child(c, "parent", coretest.Both...),
			}
			for range 20 {
				f.act()
				w.Run([]time.Duration{0, coretest.Tick, 10 * coretest.Tick}[f.random.IntN(3)])
			}
			w.Hold = nil
			w.Run(5 * coretest.Lease)

			for _, root := range f.revoked {
				w.Acknowledge(root)
			}
			for _, carrier := range f.stopped {
				f.completeStop(carrier)
			}
			parents := reason.Of(w.Do(coretest.Commit(f.parent, "k")).Err())
			for _, step := range f.steps() {
				want := parents
				if slices.Contains(f.stopped, step) {
					want = reason.Revoked
				}
				got := reason.Of(w.Do(coretest.Commit(step, "k")).Err())
				w.Check(got == want, "the step %s got %q, want %q", step, got, want)
			}
		})
	}
}
