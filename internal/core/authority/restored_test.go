package authority

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/shardarchive"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// These tests ask a shard the same before and after a restore, an upgrade or its roots' leaving.

// replace puts the restored shard in the place of the root's.
func (g archivingRig) replace(root ident.Root) {
	s := g.shardOf(root)
	s.machine, _ = g.restore(root)
	s.DB, s.machine.config.Archive = s.machine.mover.Stored.(store.DB), g.config
	g.config.Stop = func(error) {} // The rig stays in its first generation.
	s.role = s.machine.Lead(s)
}

func (g archivingRig) rise(to topology.Version) {
	g.version = to
	g.lead()
}

func (g archivingRig) finds(root ident.Root, filter *apiv1.ListRootsRequest) {
	g.t.Helper()
	if got := g.listed(root, &pb.ListRoots{Filter: filter}); !slices.Contains(got, root) {
		g.t.Fatalf("a list by %v has %v, and not %s", filter, got, root)
	}
}

func (g archivingRig) labelled(name, user string) ident.Root {
	root := g.nameIn(name, 0)
	_, err := g.ask(root, &pb.Authorize{
		Root: root.Name(), Services: mail, Actor: issuer.name, Labels: map[string]string{"user": user},
	})
	g.want(err, "")
	return root
}

func (g archivingRig) end(root ident.Root) {
	g.want(g.cut(root), "")
	g.pass(200 * time.Millisecond)
	g.storeRevision(root, 0)
}

func byUser(user string) *apiv1.ListRootsRequest {
	return &apiv1.ListRootsRequest{Labels: map[string]string{"user": user}}
}

// atBothVersions also runs a story at version 4, whose omissions the rise to version 5 must make up for.
func atBothVersions(t *testing.T, story func(g archivingRig) (check func())) {
	for name, version := range map[string]topology.Version{"4": topology.FourthVersion, "5": topology.FifthVersion} {
		t.Run(name, func(t *testing.T) {
			g := newArchivingRig(t)
			g.version = version
			check := story(g)
			g.rise(topology.FifthVersion)
			g.pass(10 * time.Second)
			check()
		})
	}
}

func TestARestoreKnowsEveryKeyThatUsedALiveRoot(t *testing.T) {
	atBothVersions(t, func(g archivingRig) func() {
		g.beginArchiving()
		root := g.root(issuer, "run", 0)
		g.want(g.authorize(operator, root), "")
		return func() {
			g.replace(root)
			g.finds(root, &apiv1.ListRootsRequest{Issuer: operator.name})
		}
	})
}

func TestARestoreKnowsTheSignalsThatAreDone(t *testing.T) {
	atBothVersions(t, func(g archivingRig) func() {
		g.beginArchiving()
		near, digest := g.nameIn("run", 0), sha256.Sum256(nil)
		_, err := g.ask(near, &pb.SignalDone{Digest: digest[:]})
		g.want(err, "")
		return func() {
			g.certify("run")
			if restored, _ := g.restore(near); !restored.signals.isDone(digest[:]) {
				g.t.Fatal("the signal is forgotten")
			}
		}
	})
}

func TestARestoreHasEachReportOnASignalOnce(t *testing.T) {
	g := newArchivingRig(t)
	near := g.nameIn("run", 0)
	report := func(id, action string) error {
		_, err := g.ask(near, &pb.RecordEvent{Id: id, Event: &apiv1.AuditEvent{Action: action, Detail: id}})
		return err
	}
	g.beginArchiving()
	if report("forged", "revoke") == nil {
		t.Fatal("it records a revoke")
	}
	g.want(report("a", "signal-missed"), "")
	g.want(report("a", "signal-missed"), "")
	has := func(want ...string) {
		t.Helper()
		var got []string
		for _, event := range g.shardOf(near).machine.audit.List(&pb.ListAudit{Action: "signal-missed"}).Events {
			got = append(got, event.Detail)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("the log has %v, and should have %v", got, want)
		}
	}
	has("a")
	g.certify("run")
	g.pass(5 * time.Second) // The report reaches the archive.
	g.replace(near)
	has("a")
	g.want(report("a", "signal-missed"), "")
	g.want(report("b", "signal-missed"), "")
	has("a", "b")
}

func TestARestoreHasTheAuditLogFromBeforeTheArchive(t *testing.T) {
	atBothVersions(t, func(g archivingRig) func() {
		near := g.nameIn("run", 0)
		g.shardOf(near).machine.note(1, "ann", "unblock", "user=ada", "a drill")
		g.beginArchiving()
		g.certify("run")
		return func() {
			before, err := g.ask(near, &pb.ListAudit{})
			g.want(err, "")
			restored, _ := g.restore(near)
			after := restored.audit.List(&pb.ListAudit{})
			if after.Events = after.Events[:len(after.Events)-1]; !proto.Equal(before, after) {
				g.t.Fatalf("the log was %v, and is %v", before, after)
			}
		}
	})
}

func TestAnIncidentNamesItsRootWhenAnOldArchiveLacksEvents(t *testing.T) {
	for _, lost := range []int{2, 2500} {
		g := newArchivingRig(t)
		g.version = topology.FourthVersion
		for range lost {
			g.shardOf(g.nameIn("run", 0)).machine.note(1, "ann", "unblock", "user=ada", "a drill")
		}
		g.beginArchiving()
		root, _ := g.certify("run")
		g.pass(5 * time.Second)
		g.replace(root)
		reply, err := g.ask(root, &pb.ListCuts{Epochs: true})
		g.want(err, "")
		if runs := reply.(*pb.CutRuns).Runs; len(runs) != 1 || runs[0].Epochs[0].Root != root.Name() {
			t.Errorf("with %d events lost, the cuts are %v", lost, runs)
		}
	}
}

func TestARootFromBeforeTheIndexIsFiledBeforeItLeaves(t *testing.T) {
	g := newArchivingRig(t)
	g.version, g.config.After = topology.SecondVersion, 100*time.Millisecond
	root := g.labelled("old", "ada")
	g.end(root)
	g.rise(topology.FifthVersion)
	for m := g.shardOf(root).machine; !m.root(root).IsTombstone() || !m.history.Complete(); {
		if g.pass(50 * time.Millisecond); g.now > time.Minute {
			t.Fatal("the root has not left")
		}
	}
	g.finds(root, byUser("ada"))
	g.finds(root, &apiv1.ListRootsRequest{Issuer: issuer.name})
}

func TestAnAddressFindsOldRootsInAnyCase(t *testing.T) {
	g := newArchivingRig(t)
	g.version, g.config.After = topology.ThirdVersion, time.Second
	g.beginArchiving()
	var roots []ident.Root
	for n := range 2*shardarchive.RootsPerRefiling + 1 {
		roots = append(roots, g.labelled(fmt.Sprint("old", n), "Ada@Example.com"))
		if g.want(g.cut(roots[n]), ""); n%2 == 0 { // The others stay, since they are not signed.
			g.end(roots[n])
		}
	}
	g.pass(5 * time.Second)
	g.rise(topology.FifthVersion)
	for range 2 {
		for _, root := range roots {
			g.finds(root, byUser("ada@example.com"))
		}
		g.pass(10 * time.Second)
	}
	if m := g.shardOf(roots[0]).machine; !m.history.Refiled().Done || !m.root(roots[0]).IsTombstone() {
		t.Fatal("the lists have not gone by the index, or no root has left")
	}

	lost := g.labelled("live", "Ada@Example.com")
	g.pass(5 * time.Second)
	g.replace(lost)
	g.root(issuer, "next", 0)
	g.finds(lost, byUser("ada@example.com"))
}

func TestARevokeOfAFinishedRunThatHasLeftIsInItsIncident(t *testing.T) {
	atBothVersions(t, func(g archivingRig) func() {
		g.config.After = time.Second
		g.beginArchiving()
		root := g.root(issuer, "run", 0)
		_, err := g.ask(root, &pb.Finish{Root: []byte(root)})
		g.want(err, "")
		g.pass(200 * time.Millisecond)
		g.storeRevision(root, 0)
		g.pass(5 * time.Second)
		return func() {
			if record := g.shardOf(root).machine.root(root); !record.IsTombstone() || record.Issuer != issuer.name {
				g.t.Fatalf("the record is %v", record)
			}
			for range 2 {
				g.want(g.cut(root), "")
				g.want(g.authorize(issuer, root), reason.Revoked) // This recalls it.
			}
			events := g.shardOf(root).machine.audit.List(&pb.ListAudit{Actor: "revoker"}).Events
			if len(events) != 1 || events[0].Target != root.String() {
				g.t.Fatalf("the revoker's events are %v", events)
			}
		}
	})
}

func TestARestoreHasTheEventsThatAWebhookHadNotAccepted(t *testing.T) {
	atBothVersions(t, func(g archivingRig) func() {
		const kept, removed = 1, 2
		g.beginArchiving()
		_, err := g.ask(g.nameIn("run", 0), &pb.Subscribe{Revision: 2, Webhooks: []uint64{kept, removed}})
		g.want(err, "")
		var roots []ident.Root
		for _, name := range []string{"sent", "unsent"} {
			roots = append(roots, g.root(issuer, name, 0))
			g.end(roots[len(roots)-1])
		}
		_, err = g.ask(roots[0], &pb.EventsSent{Webhook: kept, Next: 1})
		g.want(err, "")
		live := g.root(issuer, "live", 0)
		return func() {
			g.webhooks = []uint64{kept}
			g.replace(live)
			page, err := g.ask(live, &pb.ReadEvents{Webhook: kept})
			g.want(err, "")
			var got []string
			for _, encoded := range page.(*pb.EventPage).Events {
				event := &pb.Event{}
				g.want(proto.Unmarshal(encoded, event), "")
				got = append(got, event.Revocation.Root+" "+event.Revocation.State)
			}
			want := []string{roots[1].Name() + " acknowledged", live.Name() + " forced"}
			if !slices.Equal(got, want) || g.shardOf(live).machine.outbox.Webhooks() != 1 {
				g.t.Fatalf("the events are %v, want %v", got, want)
			}
		}
	})
}

func TestARestoredRootTakesNoNewCarrierThatHasALostOnesID(t *testing.T) {
	g := newArchivingRig(t)
	g.beginArchiving()
	holder := g.root(issuer, "holder", 0)
	birth := g.nameIn("birth", 1)
	home := g.shardOf(birth)
	older, _ := g.restore(birth) // This shard's part of the archive lacks all that follows.
	work := func() error {
		g.want(g.authorize(issuer, birth), "")
		return g.rebind(issuer, g.child(itself(birth), "agent"), holder)
	}
	g.want(work(), "")
	g.pass(5 * time.Second)
	g.replace(holder)
	home.machine, home.DB, home.role = older, older.mover.Stored.(store.DB), older.Lead(home)
	g.want(work(), reason.Revoked)
	if h := older.holding(ident.Carrier{Birth: birth, Ordinal: 1}); h.GetGrants() > 0 {
		t.Errorf("the new carrier has a grant: %v", h)
	}
}

func TestTheStopOfAnEndedCarrierNeedsNoListOfItsRoots(t *testing.T) {
	g := newRig(t)
	birth, holder := g.root(issuer, "birth", 0), g.root(issuer, "holder", 1)
	carrier := g.child(itself(birth), "agent")
	g.want(g.rebind(issuer, carrier, holder), "")
	request := stopRequest(birth, carrier)
	request.AllowedRoots = [][]byte{[]byte(birth)}
	m := g.shardOf(birth).machine
	record := m.root(birth)
	record.Cut, record.Final, record.Carriers = &pb.CutRecord{}, true, 1
	planned, _ := m.planStop(request)
	g.want(planned.refusal, reason.Unavailable)

	h := m.holding(carrier)
	h.ReboundTo, h.Holders = h.Holders, nil // A restore's recall does so.
	planned, _ = m.planStop(request)
	g.want(planned.refusal, "")
}
