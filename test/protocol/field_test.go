package protocol

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// holdRenewals keeps every shard's next answer on its way, and returns the function that lets them arrive.
func (w *world) holdRenewals() (deliver func()) {
	var held []func()
	w.intercept = func(request proto.Message, deliver func()) bool {
		_, renewal := request.(*pb.Renew)
		if renewal {
			held = append(held, deliver)
		}
		return renewal
	}
	w.run(lease / 4)
	w.check(len(held) == len(w.layout.Groups)-len(w.layout.Shards), "%d answers are held", len(held))
	return func() {
		for _, deliver := range held {
			deliver()
		}
		w.run(tick)
	}
}

// The answer is older than the fence, and still young enough to renew the view.
//
// https://github.com/keycloak/keycloak/issues/51127
func TestStaleReadOverwritesARevoke(t *testing.T) {
	w := newWorld(t)
	r := w.root("r", 0, both...)
	c, live := w.carrier(r, "c", both...), w.carrier(w.root("q", 0, both...), "c", both...)
	deliver := w.holdRenewals()
	w.acknowledge(r)
	deliver()

	w.expect(commit(live, "k"), sink.Recorded)
	w.want(w.do(commit(c, "k")).Err(), reason.Revoked)
	w.want(w.do(admit(c, "k", "h")).Err(), reason.Revoked)
	w.certified(r, c, certificate.Rejected, 0)
}

// https://github.com/openfga/openfga/pull/2843
func TestFreshnessJudgedByArrivalTime(t *testing.T) {
	w := newWorld(t)
	r := w.root("r", 0, both...)
	c := w.carrier(r, "c", both...)
	deliver := w.holdRenewals()
	holdAll[*pb.Deliver](w, "")
	w.check(!w.revoke(r).Acknowledged, "acknowledged with no fence")
	w.run(20 * time.Second)
	deliver()

	w.want(w.do(commit(c, "k")).Err(), reason.StaleView)
	w.want(w.do(admit(c, "k", "h")).Err(), reason.StaleView)
	w.hold = nil
	w.acknowledge(r)
	w.certified(r, c, certificate.Rejected, 0)
}

// deposed is a leader that has lost its majority and has not noticed. It commits and confirms nothing.
type deposed struct{ *group }

func (deposed) Read(func())               {}
func (deposed) Propose([]byte, func(any)) {}

// On real processes the old leader steps down well within a lease, which would hide a renewal that asks no majority.
//
// https://github.com/etcd-io/etcd/issues/15247
func TestDeposedLeader(t *testing.T) {
	w := newWorld(t)
	r := w.root("r", 0, "pay")
	c := w.carrier(r, "c", "pay")
	shard := w.groups[w.shard(r).ID]
	shard.role = shard.machine.Lead(deposed{shard})
	w.expect(commit(c, "within the lease"), sink.Recorded)
	w.run(lease)
	w.want(w.do(commit(c, "late")).Err(), reason.StaleView)

	shard.role = shard.machine.Lead(shard)
	w.acknowledge(r)
	w.certified(r, c, certificate.AcceptedBeforeCut, 1)
}
