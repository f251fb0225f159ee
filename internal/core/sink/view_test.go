package sink_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// holdRenewals keeps every shard's next answer on its way, and returns the function that lets them arrive.
func holdRenewals(w *coretest.World) (deliver func()) {
	var held []func()
	w.Intercept = func(request proto.Message, deliver func()) bool {
		_, renewal := request.(*pb.Renew)
		if renewal {
			held = append(held, deliver)
		}
		return renewal
	}
	w.Run(coretest.Lease / 12)
	w.Check(len(held) == len(w.Layout.Groups)-len(w.Layout.Shards), "%d answers are held", len(held))
	return func() {
		for _, deliver := range held {
			deliver()
		}
		w.Run(coretest.Tick)
	}
}

// The answer is older than the fence, and still young enough to renew the view.
//
// https://github.com/keycloak/keycloak/issues/51127
func TestStaleReadOverwritesARevoke(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, coretest.Both...)
	c, live := w.Carrier(r, "c", coretest.Both...), w.Carrier(w.Root("q", 0, coretest.Both...), "c", coretest.Both...)
	deliver := holdRenewals(w)
	w.Acknowledge(r)
	deliver()

	w.Expect(coretest.Commit(live, "k"), sink.Recorded)
	w.Want(w.Do(coretest.Commit(c, "k")).Err(), reason.Revoked)
	w.Want(w.Do(coretest.Admit(c, "k", "h")).Err(), reason.Revoked)
	w.Certified(r, c, certificate.Rejected, 0)
}

// https://github.com/openfga/openfga/pull/2843
func TestFreshnessJudgedByArrivalTime(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, coretest.Both...)
	c := w.Carrier(r, "c", coretest.Both...)
	deliver := holdRenewals(w)
	coretest.HoldAll[*pb.Deliver](w, "")
	w.Check(!w.Revoke(r).Acknowledged, "acknowledged with no fence")
	w.Run(20 * time.Second)
	deliver()

	w.Want(w.Do(coretest.Commit(c, "k")).Err(), reason.StaleView)
	w.Want(w.Do(coretest.Admit(c, "k", "h")).Err(), reason.StaleView)
	w.Hold = nil
	w.Acknowledge(r)
	w.Certified(r, c, certificate.Rejected, 0)
}

func TestAViewOutlastsAShardThatAnswersSlowly(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, "pay"), "c", "pay")
	var held []func()
	w.Intercept = func(request proto.Message, deliver func()) bool {
		_, renewal := request.(*pb.Renew)
		if renewal {
			held = append(held, deliver)
		}
		return renewal
	}
	for i := range 9 {
		w.Run(coretest.Lease / 3)
		w.Expect(coretest.Commit(c, fmt.Sprint(i)), sink.Recorded)
		for _, deliver := range slices.Backward(held) {
			deliver()
		}
		held = nil
	}
}

// On real processes the old leader steps down well within a lease, which would hide a renewal that asks no majority.
//
// https://github.com/etcd-io/etcd/issues/15247
func TestDeposedLeader(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, "pay")
	c := w.Carrier(r, "c", "pay")
	shard := w.Groups[w.Shard(r).ID]
	shard.Role = shard.Machine.Lead(coretest.Deposed{Group: shard})
	w.Expect(coretest.Commit(c, "within the lease"), sink.Recorded)
	w.Run(coretest.Lease)
	w.Want(w.Do(coretest.Commit(c, "late")).Err(), reason.StaleView)

	shard.Role = shard.Machine.Lead(shard)
	w.Acknowledge(r)
	w.Certified(r, c, certificate.AcceptedBeforeCut, 1)
}
