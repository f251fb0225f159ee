package authority

import (
	"maps"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/manifest"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func TestTheReserveFollowsWhatIsStillToBeRevoked(t *testing.T) {
	g := newRig(t)
	big, far := g.root(issuer, "big", 0), g.root(issuer, "far", 1)
	reserve := func() int64 { return g.shardOf(big).machine.Reserve() }
	empty := reserve()
	g.child(itself(big), names10000()[:300]...)
	spawned := reserve()
	g.want(g.rebind(issuer, g.child(itself(far), "guest"), big), "")
	rebound := reserve()
	if empty == 0 || spawned < empty+300*tallyBytes || rebound <= spawned {
		t.Errorf("the reserve went from %d to %d and %d", empty, spawned, rebound)
	}
	g.restart()
	g.want(g.cut(big), "")
	if reserve() != rebound {
		t.Errorf("before the evidence is stored, the reserve went from %d to %d", rebound, reserve())
	}
	g.finish(big)
	renewed, err := g.ask(big, &pb.Renew{Partition: uint32(g.layout.Partitions("mail")[0].ID)})
	g.want(err, "")
	if reserve() != 0 || renewed.(*pb.Renewed).ReserveBytes != 0 {
		t.Errorf("with no root left, the reserve is %d, and %v at the partition", reserve(), renewed)
	}
}

func TestAdoptedCarriersShareTheirLeavesAndFences(t *testing.T) {
	g := newRig(t)
	heir, far := g.root(issuer, "heir", 0), g.root(issuer, "far", 1)
	m := g.shardOf(heir).machine
	g.child(itself(far), names10000()[:100]...)
	g.want(g.rebind(issuer, ident.Carrier{Birth: far, Ordinal: 50}, heir), "")
	first := proto.CloneOf(m.reserve)
	for _, i := range rand.New(rand.NewPCG(1, 0)).Perm(100) {
		g.want(g.rebind(issuer, ident.Carrier{Birth: far, Ordinal: uint32(i + 1)}, heir), "")
	}
	each := (m.reserve.EvidenceBytes - first.EvidenceBytes) / 99
	if each < 2*releaseBytes || each >= leafBytes || !maps.Equal(m.reserve.FenceBytes, first.FenceBytes) {
		t.Errorf("each further carrier reserves %d bytes, and the fences went from %v to %v",
			each, first.FenceBytes, m.reserve.FenceBytes)
	}

	// An older program leaves its own total, and this one's as it was.
	want, s := m.reserve, g.shardOf(heir)
	g.restart()
	g.want(s.Commit(func(w store.Writer) {
		w.Set([]byte("q"+olderReserveKey), store.Encode(first))
		w.Set([]byte("q"+reserveKey), store.Encode(first))
	}), "")
	s.open()
	if !proto.Equal(s.machine.reserve, want) {
		t.Errorf("added up anew, the reserve is %v, want %v", s.machine.reserve, want)
	}
}

func TestAStoreOfTheFirstVersionGetsItsReserve(t *testing.T) {
	g := newRig(t)
	g.version = topology.FirstVersion
	g.restart()
	live, pending, forced := g.root(issuer, "live", 0), g.root(issuer, "pending", 0), g.root(issuer, "forced", 0)
	g.child(itself(live), names10000()...)
	g.child(itself(pending), "worker")
	g.want(g.cut(pending), "")
	g.finish(forced, g.child(itself(forced), "worker").String())
	g.restart()
	s := g.shardOf(live)
	want := s.machine.reserve

	g.want(s.Commit(func(w store.Writer) { w.Delete([]byte("q" + reserveKey)) }), "")
	g.version = topology.HighestVersion
	s.open()
	if got := s.machine.reserve; !proto.Equal(got, want) || got.EvidenceBytes < manifestLimit*manifest.TallyOverhead {
		t.Errorf("the reserve is %v, want %v", got, want)
	}
}

func TestAPartitionThatIsLowOnDiskGetsNoNewRoot(t *testing.T) {
	g := newRig(t)
	live, dead := g.root(issuer, "live", 0), g.root(issuer, "dead", 0)
	report := func(low bool) {
		_, err := g.ask(live, &pb.Renew{Partition: uint32(g.layout.Partitions("mail")[0].ID), LowOnDisk: low})
		g.want(err, "")
	}
	report(true)
	g.want(g.cut(dead), "")
	g.want(g.authorize(issuer, g.nameIn("new", 0)), reason.Overloaded)
	g.want(g.authorize(issuer, nextEpoch(dead)), reason.Overloaded)
	g.want(g.authorize(issuer, live), "")
	report(false)
	g.want(g.authorize(issuer, nextEpoch(dead)), "")
}

func TestALargeReserveHasNoWholeSecondCopy(t *testing.T) {
	g := newRig(t)
	m := g.shardOf(g.root(issuer, "r", 0)).machine
	m.reserve.EvidenceBytes = 4 << 30
	if got := m.Reserve(); got <= 4<<30 || got > 4<<30+256<<20 {
		t.Errorf("4 GiB of evidence reserve %d bytes", got)
	}
}
