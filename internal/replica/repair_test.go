package replica_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/disk"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const mainStore = "group-2"

// rot damages the batch of a node's log that holds a value.
func (w *world) rot(id nodeID, value string) {
	log := w.node(id).log
	names, _ := log.List()
	for _, name := range names {
		content, _ := log.ReadFile(name)
		if at := bytes.Index(content, []byte(value)); at >= 0 {
			log.Corrupt(name, at)
			return
		}
	}
	w.t.Fatalf("node %d has no %s in its log", id, value)
}

func (w *world) stores(id nodeID) []string {
	names, _ := w.node(id).volume.List()
	return names
}

func TestADamagedLogIsRepairedFromPeers(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.mustWrite(6, A, A, B, C)
	w.rot(A, "value-2")
	w.restore(A, w.node(A).disks)
	if s := w.node(A).status(); !s.Incomplete {
		t.Fatalf("the damage went unnoticed: %+v", s)
	}
	w.resumes(A)
	w.await("the repair", func() bool { return w.ready(A) })
	w.restore(A, w.node(A).disks)
	if s := w.node(A).status(); s.Incomplete {
		t.Fatalf("the repair did not last: %+v", s)
	}
	w.heal(A, B, C)
}

func TestDamageToEveryCopyStopsTheGroupAndKeepsWhatIsLeft(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.mustWrite(6, A, A, B, C)
	for _, id := range w.everyone() {
		w.crash(id)
		w.rot(id, "value-2")
		w.start(id)
	}
	w.run(20*time.Second, A, B, C)
	for _, id := range w.everyone() {
		if w.write(id, A, B, C) {
			t.Fatal("the group went on without confirmed entries")
		}
		w.rot(id, "value-6") // It fails if the rest of the log is gone.
	}
}

func TestADamagedStoreIsKeptUntilASnapshotReplacesIt(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.mustWrite(100, A, A, B, C)
	w.node(A).volume.Corrupt(mainStore)
	read := w.call(A, replicatest.Read(), time.Second)
	w.carry = func(p packet) []packet {
		return slices.DeleteFunc([]packet{p}, func(p packet) bool { return p.lane == replica.LaneSnapshots })
	}
	w.run(2*time.Second, A, B, C)
	if !errors.Is(read.err, reason.OutcomeUnknown) || !slices.Contains(w.stores(A), mainStore+"-damaged") {
		t.Fatalf("the read ended with %v, and the stores are %v", read.err, w.stores(A))
	}
	w.heal(A, B, C)
	if !slices.Equal(w.stores(A), []string{mainStore}) {
		t.Fatalf("the stores are %v", w.stores(A))
	}
}

func TestACrashAtEachStepOfASnapshot(t *testing.T) {
	for rounds, installed := 0, false; !installed; rounds++ {
		w := newWorld(t, 1, 3, A, B, C)
		w.mustWrite(1, A, A, B, C)
		w.mustWrite(200, A, A, B)
		for i := range rounds {
			if !w.round(A, B, C) || i == 0 {
				w.node(A).now += 5 * pace
				w.node(C).now += 5 * pace
			}
		}
		installed = w.node(C).status().Checkpoint > 100
		w.restore(C, w.node(C).disks)
		if s := w.node(C).status(); s.Incomplete {
			t.Fatalf("after %d rounds, C has neither its old state nor the new: %+v", rounds, s)
		}
		w.heal(A, B, C)
	}
}

func TestASnapshotCatchesUpUnderLoadOnABadNetwork(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.mustWrite(200, A, A, B, C)
	w.restore(C, w.node(C).emptied(), A, B)
	w.carry = func(p packet) []packet { return slices.Repeat([]packet{p}, min(w.random.IntN(8), 2)) }
	w.await("the snapshot", func() bool {
		if w.node(A).now%(10*pace) == 0 {
			w.submit(A)
		}
		return w.ready(C)
	})
	w.heal(A, B, C)
}

func TestTheLogStaysShort(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.mustWrite(2000, A, A, B)
	segments, _ := w.node(A).log.List()
	if entries := w.node(A).EntriesInMemory(group); len(segments) > 16 || entries > 200 {
		t.Fatalf("%d segments on disk and %d entries in memory", len(segments), entries)
	}
	w.run(10*time.Second, A, B)
	if s := w.node(A).status(); s.Checkpoint != s.Applied {
		t.Fatalf("an idle group was not checkpointed: %+v", s)
	}
	w.heal(A, B, C)
}

func TestAGroupThatCannotCommitDoesNotHoldTheSharedLog(t *testing.T) {
	const stuck = group + 1
	w := newWorld(t, 1, 4, A, B, C)
	p := newMap(2, 4, A, B, C).Proto
	p.Groups = append(
		p.Groups,
		&apiv1.Group{Id: uint32(stuck), Kind: topology.KindControl, Members: []uint64{uint64(A), uint64(D)}},
	)
	both, err := topology.New(p)
	if err != nil {
		t.Fatal(err)
	}
	for _, id := range []nodeID{A, D} {
		if err := replica.Bootstrap(w.node(id).volume, both.Group(stuck)); err != nil {
			t.Fatal(err)
		}
	}
	w.setMap(both, w.everyone()...)
	w.await("the second group", func() bool { return w.ready(D) })
	w.node(A).Call(stuck, replicatest.Append("held"), replica.CallOptions{}, func(proto.Message, error) {})
	w.mustWrite(2000, A, A, B, C)
	if segments, _ := w.node(A).log.List(); len(segments) > 24 {
		t.Fatalf("the log has %d segments", len(segments))
	}
	w.restore(A, w.node(A).disks)
	w.run(5*time.Second, w.everyone()...)
	var values []string
	w.node(D).Call(stuck, replicatest.Read(), replica.CallOptions{}, func(reply proto.Message, _ error) {
		values = replicatest.Values(reply)
	})
	w.run(time.Second, w.everyone()...)
	if !slices.Equal(values, []string{"held"}) {
		t.Fatalf("the second group has %q", values)
	}
}

func TestAFailedSyncAcknowledgesNothing(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.node(B).log.FailSyncs = true
	if w.write(A, A, B) || !errors.Is(w.node(B).failed, disk.ErrSync) {
		t.Fatalf("the append was confirmed, or B did not stop: %v", w.node(B).failed)
	}
	w.crash(B)
	w.heal(A, B, C)
}

func TestAMemberLowOnDiskIsKnownToTheLeader(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.node(C).log.Space = 1000
	w.run(time.Second, A, B, C)
	value := w.submit(A)
	w.pump(A, B, C)
	if !errors.Is(w.outcomes[value], reason.Overloaded) {
		t.Fatalf("the append ended with %v", w.outcomes[value])
	}
	w.node(C).log.Space = 1 << 30
	w.heal(A, B, C)
}

func TestAMembersDiskMustHoldWhatItsMachineReserves(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.node(C).log.Space = 100 << 20
	for _, step := range []struct {
		reserve int64
		want    error
	}{{98 << 20, nil}, {100 << 20, reason.Overloaded}, {0, nil}} {
		w.reserve = step.reserve
		w.run(3*time.Second, A, B, C)
		value := w.submit(A)
		w.pump(A, B, C)
		if err, ended := w.outcomes[value]; !ended || !errors.Is(err, step.want) {
			t.Fatalf("with %d bytes reserved, the append ended with %v", step.reserve, err)
		}
	}
}

func TestALeaderKnowsThatAMemberIsNearItsReserve(t *testing.T) {
	for _, small := range []nodeID{A, C} {
		w := newWorld(t, 1, 3, A, B, C)
		w.node(small).log.Space = 100 << 20
		for _, reserve := range []int64{98 << 20, 99<<20 - 256<<10, 0} {
			w.reserve = reserve
			w.run(3*time.Second, A, B, C)
			w.mustWrite(1, A, A, B, C)
			if near := w.node(A).NearReserve(group); near != (reserve > 98<<20) {
				t.Fatalf("with %d bytes reserved on node %d, near is %v", reserve, small, near)
			}
		}
	}
}

func TestAGroupMovesToOtherNodes(t *testing.T) {
	w := newWorld(t, 1, 5, A, B, C)
	w.mustWrite(100, A, A, B, C)
	w.setMap(newMap(2, 5, D, E, C), A, B, C, D)
	w.run(10*time.Second, A, B, C, D)
	if len(w.stores(A)) == 0 || len(w.stores(B)) == 0 {
		t.Fatal("a replica was dropped before its successor had the data")
	}
	w.heal(D, E, C)
	if len(w.stores(A))+len(w.stores(B))+len(w.node(A).Status()) > 0 {
		t.Fatalf("the old members still have %v and %v", w.stores(A), w.stores(B))
	}
	w.setMap(newMap(100, 5, A, B, C), A)
	w.heal(A, B, C)
}

func TestADeadMemberIsReplaced(t *testing.T) {
	w := newWorld(t, 1, 4, A, B, C)
	w.mustWrite(100, A, A, B, C)
	w.crash(A)
	replaced := newMap(2, 4, D, B, C)
	replaced.Node(A).Removed = true
	w.setMap(replaced, B, C, D)
	w.await("D to lead", func() bool {
		s := w.node(D).status()
		return s.Role == replica.RoleLeader && slices.Equal(s.Voters, []nodeID{B, C, D})
	})
	w.heal(D, B, C)
}
