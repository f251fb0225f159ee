package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func TestAReboundCarrierCostsARevokeOneEntryBesideItsFences(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	before := w.Entries
	status := w.Revoke(r)
	w.Check(status.Acknowledged && status.Rebound == 1, "got %v", status)
	w.Check(w.Certified(r, c, certificate.Rebound, 0).Final, "the certificate is provisional")
	w.Check(w.Entries-before == 5, "%d entries, not the cut, two fences, the holder and the evidence", w.Entries-before)
}

func TestARevokeThatHasWaitedDropsItsNamedHolder(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	settle := w.Permit(c, "k", ident.Committed)
	w.Must(w.Rebind(c, q))
	for _, root := range []ident.Root{r, q} {
		w.Ask(w.Shard(root), &pb.Cut{Roots: [][]byte{[]byte(root)}, Actor: "operator", WaitMs: 300})
	}
	w.Expect(settle, sink.Recorded)
	status := w.Revoke(r)
	w.Check(status.Acknowledged && status.Rebound == 0, "got %v", status)
	w.Certified(r, c, certificate.AcceptedBeforeCut, 1)
}

func TestManyRootsAreAcknowledgedWithoutTheirLeaves(t *testing.T) {
	w := coretest.NewWorld(t)
	successor, cut := w.Root("successor", 1, coretest.Both...), &pb.Cut{Actor: "operator", WaitMs: 1000}
	var carriers []ident.Carrier
	for i := range 40 {
		r := w.Root(fmt.Sprint("r", i, "-"), 0, coretest.Both...)
		carriers, cut.Roots = append(carriers, w.Carrier(r, "c", coretest.Both...)), append(cut.Roots, []byte(r))
	}
	rebound := carriers[0]
	w.Must(w.Rebind(rebound, successor))
	w.Hold = func(_, _ *topology.Group, request proto.Message) bool {
		deliver, _ := request.(*pb.Deliver)
		return len(deliver.GetWanted()) > 0
	}
	for range 2 {
		for i, status := range w.Ask(w.Layout.Shards[0], cut).(*pb.Revocations).Revocations {
			w.Check(status.Acknowledged && (status.Rebound == 1) == (i == 0), "got %v", status)
		}
		epoch := &apiv1.RootEpoch{Root: rebound.Birth.Name(), Epoch: 1}
		_, err := w.Send(w.Layout.Shards[0], &pb.Inspect{Root: epoch, Manifest: true, Evidence: true}).Wait()
		w.Want(err, reason.Unavailable)
		w.Restart()
	}
	w.Hold = nil
	w.Check(w.Certified(rebound.Birth, rebound, certificate.Rebound, 0).Final, "the certificate is provisional")
	for _, c := range carriers[1:] {
		w.Check(w.Certified(c.Birth, c, certificate.Rejected, 0).Final, "%s is not final", c.Birth)
	}
}

func TestRebindsShareEntriesAndLetACutPass(t *testing.T) {
	w := coretest.NewWorld(t)
	other := w.Root("other", 0, coretest.Both...)
	w.Carrier(other, "c", coretest.Both...)
	request := &pb.Rebinds{}
	for i := range 20 {
		c := w.Carrier(w.Root(fmt.Sprint("r", i, "-"), 0, coretest.Both...), "c", coretest.Both...)
		to := w.Root(fmt.Sprint("q", i, "-"), 1, coretest.Both...)
		rebind := &pb.Rebind{Carriers: [][]byte{c.Key()}, To: []byte(to), Actor: "issuer"}
		request.Rebinds = append(request.Rebinds, rebind)
	}
	coretest.HoldAll[*pb.Adopts](w, "")
	rebinds := w.Send(w.Layout.Shards[0], request)
	w.Acknowledge(other)
	before := w.Entries
	w.Hold = nil
	w.Run(200 * time.Millisecond)
	reply, err := rebinds.Wait()
	w.Must(err)
	for _, results := range reply.(*pb.CarrierResultsList).Results {
		w.Must(reason.FromProto(results.Errors[0]))
	}
	// The slots of shard 0 have one partition of each service.
	w.Check(w.Entries-before == 4, "%d entries, not the adoptions, the holds and two of grants", w.Entries-before)
}

func TestAPartitionThatIsSlowAtLeavesAnswersAndSendsThemLater(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, "pay")
	c := w.Carrier(r, "c", "pay")
	var slow []func()
	w.HoldJob = func(group *topology.Group, run func()) bool {
		if group.Service == "pay" {
			slow = append(slow, run)
		}
		return group.Service == "pay"
	}
	w.Acknowledge(r)
	fetch := w.Send(w.Layout.Partition("pay", r.Slot()), &pb.Deliver{Wanted: slices.Repeat([][]byte{[]byte(r)}, 64)})
	w.Run(300 * time.Millisecond)
	w.Check(fetch.Done, "no answer within the shard's timeout")
	w.Check(len(slow) == 1, "the leaf is being made %d times", len(slow))

	coretest.HoldAll[*pb.Deliver](w, "")
	slow[0]()
	w.Run(300 * time.Millisecond)
	w.Certified(r, c, certificate.Rejected, 0)
}
