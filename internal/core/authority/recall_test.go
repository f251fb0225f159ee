package authority

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/shardarchive"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

const childrenPerTask = 5000

// dispatch is a root whose tasks were each rebound to a root of their own, and spawned there. All have been revoked.
// No carrier has a service, so no certificate waits for a leaf.
type dispatch struct {
	archivingRig
	first ident.Root
	tasks []ident.Carrier
	homes []ident.Root
}

func longName(n int) string { return fmt.Sprint(strings.Repeat("n", 120), n) }

func (d *dispatch) spawnIdle(parent ident.Carrier, names ...string) ([][]byte, error) {
	spawn := &pb.Spawn{Parent: parent.Key()}
	for _, name := range names {
		spawn.Children = append(spawn.Children, &apiv1.CarrierSpec{Name: name, Kind: "task"})
	}
	reply, err := d.ask(parent.Birth, &pb.Spawns{Spawns: []*pb.Spawn{spawn}})
	d.want(err, "")
	first := reply.(*pb.SpawnReplies).Replies[0]
	return first.Carriers, reason.FromProto(first.Error)
}

func newDispatch(t *testing.T, childrenBytes int) *dispatch {
	d := &dispatch{archivingRig: newArchivingRig(t)}
	d.config.After, d.config.ChildrenBytes = time.Second, childrenBytes
	d.beginArchiving()
	d.first = d.root(issuer, "dispatcher", 0)
	names := make([]string, childrenPerTask)
	for n := range names {
		names[n] = longName(n)
	}
	tasks, err := d.spawnIdle(itself(d.first), "a", "b", "c")
	d.want(err, "")
	for i, key := range tasks {
		task, home := ident.CarrierFromKey(key), d.root(issuer, fmt.Sprint("home", i), 1)
		d.want(d.rebind(issuer, task, home), "")
		_, err := d.spawnIdle(task, names...)
		d.want(err, "")
		d.tasks, d.homes = append(d.tasks, task), append(d.homes, home)
	}
	for _, root := range append(d.homes, d.first) {
		d.want(d.cut(root), "")
	}
	d.pass(time.Second)
	d.storeRevision(d.first, 0)
	d.pass(5 * time.Second)
	return d
}

func (d *dispatch) record() *pb.RootRecord { return d.shardOf(d.first).machine.root(d.first) }

func (d *dispatch) checkLateCalls() {
	d.t.Helper()
	for i, task := range d.tasks {
		_, err := d.spawnIdle(task, "new")
		d.want(err, reason.Revoked)
		known, err := d.spawnIdle(task, longName(childrenPerTask-1))
		d.want(err, "")
		want := ident.Carrier{Birth: d.homes[i], Ordinal: childrenPerTask}
		if ident.CarrierFromKey(known[0]) != want {
			d.t.Errorf("a repeated spawn got %s, want %s", ident.CarrierFromKey(known[0]), want)
		}
		d.want(d.rebind(issuer, task, d.homes[i]), "")
	}
}

func (d *dispatch) requireBuried() {
	d.t.Helper()
	m := d.shardOf(d.first).machine
	if d.record().IsRecalled() || shardarchive.HasKeys(m.children) || shardarchive.HasKeys(m.recalledParts) {
		d.t.Fatal("the shard has more of the epoch than its tombstone")
	}
}

func TestALargeEpochIsRecalledInSmallEntries(t *testing.T) {
	d := newDispatch(t, 0)
	d.requireBuried()
	d.largestEntry = 0
	d.checkLateCalls()
	if d.largestEntry > 1<<20 {
		t.Errorf("an entry has %d bytes", d.largestEntry)
	}
	d.pass(5 * time.Second)
	d.requireBuried()
	d.want(d.authorize(issuer, nextEpoch(d.first)), "")
}

func TestARecallThatALeaderLeftHalfDoneIsRepeatedOrRemoved(t *testing.T) {
	d := newDispatch(t, 0)
	s := d.shardOf(d.first)
	interrupt := func() {
		d.want(s.machine.mover.CheckHere(d.first, d.record()), reason.Unavailable)
		for d.record().RecalledPieces < 2 {
			if !d.record().IsTombstone() {
				t.Fatal("it has come back at once")
			}
			s.role.Step()
			work := d.work
			d.work, d.now = nil, d.now+time.Millisecond
			for _, do := range work {
				do()
			}
		}
		d.work = nil
		d.restart()
		d.lead()
	}
	interrupt()
	d.pass(5 * time.Second)
	d.requireBuried()
	interrupt()
	d.checkLateCalls()
}

func TestAnEpochTooLargeToRecallIsCopiedAndStays(t *testing.T) {
	d := newDispatch(t, 1<<20)
	if record := d.record(); record.HasLeft() || record.Archive == nil {
		t.Fatalf("it is %v, with its copy at %v", record.Residence, record.Archive)
	}
	d.checkLateCalls()
}
