package authority

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/shardarchive"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// certifyUnknown returns a final root with a stored signature, and an amendment that leaves an outcome unknown.
func (g archivingRig) certifyUnknown(name string) (ident.Root, *pb.PartitionAmendments) {
	root := g.root(issuer, name, 0)
	unknown := &pb.UnknownOutcomes{Carriers: []string{g.child(itself(root), "job").String()}}
	g.want(g.cut(root), "")
	partition := g.shardOf(root).machine.root(root).Partitions[0]
	leaf := &pb.PartitionLeaf{Root: []byte(root), Partition: partition, Unknown: unknown}
	_, err := g.ask(root, &pb.Delivered{Leaves: []*pb.PartitionLeaf{leaf}})
	g.want(err, "")
	g.pass(200 * time.Millisecond)
	g.storeRevision(root, 0)
	signed := &leafv1.SignedLeaf{}
	return root, &pb.PartitionAmendments{Partition: partition, Through: 1, Signed: signed, Unknown: unknown}
}

func noAmendments(done replica.Reply) { done(&pb.PartitionAmendments{}, nil) }

func TestACertificateThatMayLackAnAmendmentStaysOwed(t *testing.T) {
	for _, partition := range []string{"has an amendment", "is down"} {
		t.Run(partition, func(t *testing.T) {
			g := newArchivingRig(t)
			g.beginArchiving()
			root, amendment := g.certifyUnknown("run")
			finalMs := g.shardOf(root).WallTime().UnixMilli()
			g.amendments = func(done replica.Reply) { done(nil, reason.Unavailable.Errorf("it is down")) }
			if partition == "has an amendment" {
				g.amendments = func(done replica.Reply) { done(amendment, nil) }
			}
			plain, _ := g.certify("plain")
			g.storeRevision(plain, 0)
			for range 2 {
				g.pass(10 * time.Second)
				restored, knownUntilMs := g.restore(root)
				if restored.root(root).IsTombstone() || knownUntilMs > finalMs || !restored.root(plain).IsTombstone() {
					t.Fatalf("%d ms after it, a restore has %v and %v",
						knownUntilMs-finalMs, restored.root(root), restored.root(plain))
				}
				g.lead()
			}
			if g.amendments = noAmendments; partition == "has an amendment" {
				g.storeRevision(root, 1, amendment)
			}
			g.pass(10 * time.Second)
			restored, knownUntilMs := g.restore(root)
			if !restored.root(root).IsTombstone() || knownUntilMs <= finalMs {
				t.Errorf("in the end it is known until %d, and a restore has %v", knownUntilMs, restored.root(root))
			}
		})
	}
}

func TestASweepEndsThoughACertificateWaitsForAPartition(t *testing.T) {
	for _, sweep := range []string{"routine", "full", "full, with an older copy", "full, after a restart"} {
		t.Run(sweep, func(t *testing.T) {
			g := newArchivingRig(t)
			if g.amendments = noAmendments; sweep == "routine" {
				g.config.SweepBatches = 4
			}
			g.beginArchiving()
			if sweep == "full, after a restart" {
				g.gaugesError = reason.Unavailable.Errorf("it is down")
				g.shardOf(g.nameIn("run", 0)).suspect = true
				g.beginArchiving()
			}
			held, amendment := g.certifyUnknown(g.nameIn("run", 0).Name())
			plain, _ := g.certify(g.nameIn("plain", 0).Name())
			if sweep == "full, with an older copy" {
				g.pass(5 * time.Second)
				g.storeRevision(held, 1, amendment)
			}
			g.amendments = func(done replica.Reply) { done(nil, reason.Unavailable.Errorf("it is down")) }
			g.storeRevision(plain, 0)
			g.pass(5 * time.Second)
			before := g.past(g.shardOf(held))
			if sweep != "routine" {
				isPack := func(name string, _ []byte) bool { return strings.Contains(name, "/packs/") }
				maps.DeleteFunc(g.config.Store.(objects), isPack)
			}
			g.pass(time.Minute)
			after := g.past(g.shardOf(held))
			if after.First <= before.First || after.Loss.KnownUntilMs != before.Loss.KnownUntilMs {
				t.Fatalf("a restore began at batch %d (%v), and now at %d (%v)",
					before.First, before.Loss, after.First, after.Loss)
			}
			requireCopy := func(root ident.Root) {
				restored, _ := g.restore(root)
				if !restored.root(root).IsTombstone() {
					t.Fatalf("a restore has %v", restored.root(root))
				}
				_, err := shardarchive.ReadEpoch(after.Folder, restored.root(root).Archive)
				g.want(err, "")
			}
			requireCopy(plain)
			g.amendments = noAmendments
			g.pass(10 * time.Second)
			requireCopy(held)
		})
	}
}

func TestACertificateThatHoldsTheArchiveBackIsNamedOutOfTurn(t *testing.T) {
	g := newArchivingRig(t)
	g.beginArchiving()
	root, amendment := g.certifyUnknown("run")
	g.amendments = func(done replica.Reply) { done(amendment, nil) }
	for round := range 4 {
		g.pass(amendableEvery / 2)
		reply, err := g.ask(root, &pb.ListAmendable{})
		if g.want(err, ""); len(reply.(*pb.AmendablePage).Roots) != 1 {
			t.Errorf("round %d names %v", round, reply)
		}
	}
}

func TestAShardSaysThatACopyWillAskOnlyUntilItHasAsked(t *testing.T) {
	g := newArchivingRig(t)
	g.beginArchiving()
	check := func(root ident.Root, when string, want bool) {
		reply, err := g.ask(root, &pb.Inspect{Root: &apiv1.RootEpoch{Root: root.Name(), Epoch: 1}})
		if g.want(err, ""); reply.(*pb.RootDetail).CopyWillAsk != want {
			t.Errorf("%s, it says %t", when, !want)
		}
	}
	check(g.root(issuer, "live", 0), "of a live root", true)
	root, amendment := g.certifyUnknown("run")
	check(root, "before the copy", true)
	var answer replica.Reply
	g.amendments = func(done replica.Reply) { answer = done }
	g.pass(5 * time.Second)
	check(root, "while the answer is on its way", false)
	noAmendments(answer)
	g.pass(5 * time.Second)
	check(root, "after the copy", false)
	g.storeRevision(root, 1, amendment)
	check(root, "after a revision", true)
}

func TestManyCertificatesThatWaitForAPartitionAreAskedAboutAtAPace(t *testing.T) {
	g := newArchivingRig(t)
	g.beginArchiving()
	asked := 0
	g.amendments = func(done replica.Reply) {
		asked++
		done(nil, reason.Unavailable.Errorf("it is down"))
	}
	for n := range 130 { // More than one entry takes.
		g.certifyUnknown(fmt.Sprint("run", n))
	}
	asked = 0
	for until := g.now + 5*time.Second; g.now < until; g.now += time.Millisecond {
		_, err := g.ask(g.nameIn("any", 0), &pb.GetGauges{})
		g.want(err, "")
	}
	if asked == 0 || asked > 1500 {
		t.Errorf("the partition was asked %d times", asked)
	}
}
