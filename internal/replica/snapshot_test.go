package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
)

// The world's chunks have 256 bytes, and here a frame stands to them as MaxFrame does to real ones.
func TestASnapshotCarriesValuesLargerThanAFrame(t *testing.T) {
	const maxFrame = 8 * 256
	for seed := range uint64(8) {
		w := newWorld(t, seed, 3, A, B, C)
		// The ends of values fall all over their chunks. With an even seed, the store's last value is large.
		for _, size := range []int{maxFrame, 1, 5 * maxFrame, 3 * maxFrame, 400, 1, 2 * maxFrame} {
			var value strings.Builder
			for size += w.random.IntN(256); value.Len() < size; {
				fmt.Fprint(&value, w.random.Uint32())
			}
			w.node(
				A,
			).Call(
				group,
				replicatest.Append(value.String()),
				replica.CallOptions{Timeout: time.Second},
				func(_ proto.Message, err error) {
					w.outcomes[value.String()] = err
				},
			)
			w.pump(A, B, C)
			if !w.confirmed(value.String()) {
				t.Fatalf("seed %d: a value of %d bytes was not appended", seed, value.Len())
			}
		}
		w.mustWrite(int(seed%2), A, A, B, C)
		w.run(10*time.Second, A, B, C)

		chunks := 0
		w.carry = func(p packet) []packet {
			if p.lane != replica.LaneSnapshots {
				return []packet{p}
			}
			if len(p.frame) > maxFrame {
				return nil
			}
			if p.to == C {
				chunks++
			}
			return slices.Repeat([]packet{p}, min(w.random.IntN(32), 2))
		}
		w.restore(C, w.node(C).emptied(), A, B)
		w.await("the snapshot", func() bool { return w.ready(C) })
		if chunks < 11 {
			t.Fatalf("seed %d: C caught up with %d chunks, so the large values did not come in them", seed, chunks)
		}
		w.heal(A, B, C)
	}
}

const storeBytes = 4 << 20

// emptiedBehindALink has C need a snapshot of storeBytes in chunks of the real size, which wait in the queue.
func emptiedBehindALink(t *testing.T, queue *[]packet) *world {
	w := newWorld(t, 1, 3, A, B, C)
	w.chunkBytes = replica.DefaultTuning().ChunkBytes
	for _, id := range w.everyone() {
		w.restore(id, w.node(id).disks, w.everyone()...)
		w.resumes(A)
	}
	for range 16 {
		w.submitPadded(A, storeBytes/16)
		w.run(time.Second, A, B, C)
	}
	w.run(10*time.Second, A, B, C)

	w.carry = func(p packet) []packet {
		if p.lane != replica.LaneSnapshots || p.to != C {
			return []packet{p}
		}
		*queue = append(*queue, p)
		return nil
	}
	w.restore(C, w.node(C).emptied(), A, B)
	return w
}

func TestChunksGrowOnAFarLink(t *testing.T) {
	var queue []packet
	w, chunks := emptiedBehindALink(t, &queue), 0
	for ; !w.ready(C) && chunks < 10; queue = queue[:0] {
		w.await("a chunk", func() bool { return len(queue) > 0 || w.ready(C) })
		w.run(400*time.Millisecond, A, B, C)
		for _, p := range queue {
			w.node(C).Receive(p.from, p.frame)
			chunks++
		}
	}
	if !w.ready(C) {
		t.Errorf("the snapshot takes over %d chunks", chunks)
	}
}

func TestASnapshotCrossesASlowLinkAboutOnce(t *testing.T) {
	const bytesPerSecond = 250 << 10
	var queue []packet
	w := emptiedBehindALink(t, &queue)
	credit, carried := 0, 0
	w.await("the snapshot", func() bool {
		if credit += bytesPerSecond / int(time.Second/pace); len(queue) == 0 {
			credit = 0
		} else if p := queue[0]; credit >= len(p.frame) {
			queue, credit, carried = queue[1:], 0, carried+len(p.frame)
			w.node(C).Receive(p.from, p.frame)
		}
		return w.ready(C)
	})
	if carried < storeBytes || carried > storeBytes*5/4 {
		t.Errorf("the link carried %d bytes for a store of %d", carried, storeBytes)
	}
}

func TestASnapshotWaitsForRoom(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	w.mustWrite(1, A, A, B, C)
	w.mustWrite(200, A, A, B)
	disk := w.node(C).log
	disk.Space = 1000
	w.run(5*time.Second, A, B, C)
	if s := w.node(C).status(); !s.LacksRoom || s.Checkpoint > 100 || !slices.Equal(w.stores(C), []string{mainStore}) {
		t.Fatalf("on a full disk C is %+v, with the stores %v", s, w.stores(C))
	}
	disk.Space = 1 << 30
	w.heal(A, B, C)
	if w.node(C).status().LacksRoom {
		t.Error("C still says that it lacks room")
	}
}

func TestAReplicaThatNeedsAnotherSnapshotIsNotReady(t *testing.T) {
	var queue []packet
	w := newWorld(t, 1, 3, A, B, C)
	w.mustWrite(200, A, A, B)
	w.carry = func(p packet) []packet {
		if p.lane != replica.LaneSnapshots || p.to != C {
			return []packet{p}
		}
		queue = append(queue, p)
		return nil
	}
	w.await("a chunk", func() bool { return len(queue) > 0 })
	for range 4 { // More than the leader keeps for it.
		w.submitPadded(A, 8<<10)
		w.run(200*time.Millisecond, A, B, C)
	}
	ahead, snapshots := w.node(A).status().Commit, map[uint64]bool{}
	w.await("the snapshots", func() bool {
		s := w.node(C).status()
		if s.Checkpoint > 100 {
			snapshots[s.Checkpoint] = true
		}
		if s.Ready && len(snapshots) > 0 && s.Applied < ahead {
			t.Fatalf("C is ready at %d of %d", s.Applied, ahead)
		}
		if len(queue) > 0 && w.node(C).now%(10*pace) == 0 {
			w.node(C).Receive(queue[0].from, queue[0].frame)
			queue = queue[1:]
		}
		return s.Ready && s.Applied >= ahead
	})
	if len(snapshots) < 2 {
		t.Fatalf("C needed only the snapshots %v", snapshots)
	}
}

const keptStore = mainStore + "-kept"

func (w *world) keepsEntries() bool { return slices.Contains(w.stores(C), keptStore) }

// refillUnderLoad empties C, and keeps writing while its snapshot comes at one chunk in each step. It returns once C
// is ready or stop says so, with the number of entries that passed meanwhile.
func refillUnderLoad(w *world, stop func() bool) (passed int) {
	w.mustWrite(300, A, A, B, C)
	var queue []packet
	w.carry = func(p packet) []packet {
		if p.lane != replica.LaneSnapshots || p.to != C {
			return []packet{p}
		}
		queue = append(queue, p)
		return nil
	}
	w.restore(C, w.node(C).emptied(), A, B)
	w.await("the refill", func() bool {
		if w.random.IntN(4) == 0 {
			w.submitPadded(A, 100)
			passed++
		}
		if len(queue) > 0 {
			for range 1 + w.random.IntN(2) {
				w.node(C).Receive(queue[0].from, slices.Clone(queue[0].frame))
			}
			queue = queue[1:]
		}
		if held := w.node(A).EntriesInMemory(group); held > 100 {
			w.t.Fatalf("the leader holds %d entries", held)
		}
		return w.ready(C) || stop()
	})
	return passed
}

func TestAReplicaCatchesUpWhileMorePassesThanTheLeaderCanHold(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(t, seed, 3, A, B, C)
		for range 300 {
			w.submitPadded(A, 1000)
			w.run(pace, A, B, C)
		}
		if passed := refillUnderLoad(w, func() bool { return false }); passed < 150 {
			t.Errorf("only %d entries passed during the refill", passed)
		}
		w.heal(A, B, C)
		if stores := w.stores(C); !slices.Equal(stores, []string{mainStore}) {
			t.Errorf("C is left with the stores %v", stores)
		}
	}
}

func TestARefillSurvivesACrashWhileItsEntriesAreKept(t *testing.T) {
	for _, victim := range []nodeID{A, C} {
		w := newWorld(t, 1, 3, A, B, C)
		refillUnderLoad(w, w.keepsEntries)
		if w.ready(C) {
			t.Fatal("C kept no entries")
		}
		w.crash(victim)
		w.heal(A, B, C)
		if stores := w.stores(C); !slices.Equal(stores, []string{mainStore}) {
			t.Errorf("C is left with the stores %v", stores)
		}
	}
}

func TestARefillEndsThoughItsReplayWentUnheard(t *testing.T) {
	for _, burst := range []int{0, 4} {
		w := newWorld(t, 1, 3, A, B, C)
		refillUnderLoad(w, w.keepsEntries)
		w.carry = func(p packet) []packet {
			if p.from == C && p.lane == replica.LaneRaft {
				return nil
			}
			return []packet{p}
		}
		w.run(4*time.Second, A, B, C)
		for range burst { // Together they are more than the leader keeps for it.
			w.submitPadded(A, 8<<10)
		}
		w.pump(A, B, C)
		w.carry = nil
		took := w.await("C to catch up", func() bool { return w.node(A).status().Progress[C-1].CaughtUp })
		if took > 2*time.Second {
			t.Errorf("after a burst of %d it took %v", burst, took)
		}
		w.heal(A, B, C)
	}
}

func TestAStartDropsTheEntriesThatWereKept(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	if _, err := w.node(C).volume.Open(keptStore); err != nil {
		t.Fatal(err)
	}
	if w.restore(C, w.node(C).disks, A, B); w.keepsEntries() {
		t.Error("the store is still there")
	}
}

func TestARefillSurvivesADiskThatFillsDuringItsReplay(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	refillUnderLoad(w, func() bool { return w.node(C).status().Checkpoint > 0 })
	if !w.keepsEntries() {
		t.Fatal("C has nothing to replay")
	}
	w.carry, w.node(C).log.Space = nil, 1000
	for range 20 {
		w.submitPadded(A, 1000)
		w.run(100*time.Millisecond, A, B, C)
	}
	w.await("C to drop the entries", func() bool { return !w.keepsEntries() })
	w.node(C).log.Space = 1 << 30
	w.heal(A, B, C)
}
