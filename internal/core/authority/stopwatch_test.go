package authority_test

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/timing"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

const heldUp = 300 * time.Millisecond

func timingOf(w *coretest.World, root ident.Root) *apiv1.RevokeTiming {
	request := &pb.AwaitFinal{Roots: [][]byte{[]byte(root)}, WaitMs: 2000}
	return w.Ask(w.Shard(root), request).(*pb.RootDetails).Timings[0]
}

func TestAFinishedRevokeSaysWhichStepAndPartitionHeldItUp(t *testing.T) {
	for want, holdUp := range map[timing.RevokeStep]func(*coretest.World, ident.Carrier) (release func()){
		timing.Permits: func(w *coretest.World, carrier ident.Carrier) func() {
			settlement := w.Permit(carrier, "key", ident.Committed)
			return func() { w.Do(settlement) }
		},
		timing.Delivery: func(w *coretest.World, _ ident.Carrier) func() {
			coretest.HoldAll[*pb.Deliver](w, "mail")
			return func() { w.Hold = nil }
		},
	} {
		t.Run(want.String(), func(t *testing.T) {
			w := coretest.NewWorld(t)
			root := w.Root("run", 0, coretest.Both...)
			release := holdUp(w, w.Carrier(root, "c", coretest.Both...))
			began := w.Now
			w.Send(w.Shard(root), &pb.Cut{Roots: [][]byte{[]byte(root)}})
			w.Run(heldUp)
			release()
			got, sum := timingOf(w, root), time.Duration(0)
			for _, step := range got.Steps {
				sum += timing.FromMicros(step.Micros)
			}
			held := got.Steps[want]
			w.Check(held.Group == "mail.0" && timing.FromMicros(held.Micros) >= heldUp-2*coretest.Tick, "%v", got)
			w.Check(sum >= heldUp && sum <= w.Now-began, "the steps take %v of %v", sum, w.Now-began)
			w.Check(len(got.Partitions) == 2 && got.Partitions[1].Group == "mail.0", "%v", got.Partitions)
		})
	}
}

func TestALaterLeaderHasNoTiming(t *testing.T) {
	w := coretest.NewWorld(t)
	root := runs(w, 1)[0]
	w.Acknowledge(root)
	w.Check(len(timingOf(w, root).Steps) > 0, "the first leader has none")
	w.Restart()
	w.Check(len(timingOf(w, root).Steps) == 0, "a timing was stored")
}
