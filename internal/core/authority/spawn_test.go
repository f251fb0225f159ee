package authority

import (
	"fmt"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

func names10000() (names []string) {
	for i := range manifestLimit {
		names = append(names, fmt.Sprint("worker-", i))
	}
	return names
}

func TestARevokedParentGetsNoReboundChild(t *testing.T) {
	g := newRig(t)
	a := g.root(issuer, "a", 0)
	parent := g.child(itself(a), "parent")
	worker, grandchild := g.child(itself(a), "worker"), g.child(parent, "worker")
	g.want(g.rebind(issuer, worker, g.root(issuer, "near", 0)), "")
	g.want(g.rebind(issuer, grandchild, g.root(issuer, "far", 1)), "")
	if got := g.child(itself(a), "worker"); got != worker {
		t.Errorf("a live parent got %s", got)
	}
	g.want(g.cut(a), "")
	for range 2 {
		_, err := g.spawn(itself(a), "worker")
		g.want(err, reason.Revoked)
		_, err = g.spawn(itself(a), "parent", "worker")
		g.want(err, reason.Revoked)
		_, err = g.spawn(parent, "worker")
		g.want(err, reason.Revoked)
		if got := g.child(itself(a), "parent"); got != parent {
			t.Errorf("the retry for a child that has ended got %s", got)
		}
		g.restart()
	}
}

func TestAnOldEpochGetsNoChildThatTheNewOneHolds(t *testing.T) {
	g := newRig(t)
	a, bridge := g.root(issuer, "a", 0), g.root(issuer, "bridge", 1)
	worker := g.child(itself(a), "worker")
	g.want(g.rebind(issuer, worker, bridge), "")
	g.want(g.cut(a), "")
	g.want(g.authorize(issuer, nextEpoch(a)), "")
	g.want(g.rebind(issuer, worker, nextEpoch(a)), "")
	_, err := g.spawn(itself(a), "worker")
	g.want(err, reason.Revoked)
	if g.child(itself(nextEpoch(a)), "worker") == worker {
		t.Error("the new epoch's own child is the old one")
	}
}

func TestAReboundParentGetsItsChildrenOnlyWhileItIsLive(t *testing.T) {
	for shard := range 2 {
		g := newRig(t)
		a, b, c := g.root(issuer, "a", 0), g.root(issuer, "b", shard), g.root(issuer, "c", 0)
		parent := g.child(itself(a), "parent")
		children := map[string]ident.Carrier{"early": g.child(parent, "early")}
		g.want(g.rebind(issuer, parent, b), "")
		children["late"] = g.child(parent, "late")
		stays := g.child(parent, "stays")
		for _, child := range children {
			g.want(g.rebind(issuer, child, c), "")
		}
		g.want(g.cut(a), "")
		for name, child := range children {
			if got := g.child(parent, name); got != child {
				t.Errorf("the live parent got %s for %s", got, name)
			}
		}
		// The parent has not drained, so b has not released it, and a rebind could still save it.
		g.want(g.cut(b), "")
		for name := range children {
			_, err := g.spawn(parent, name)
			g.want(err, reason.Unavailable)
		}
		for _, root := range []ident.Root{a, b} {
			release := &pb.RootRelease{Root: []byte(root), Release: &pb.Release{Carrier: parent.Key()}}
			_, err := g.ask(a, &pb.Releases{Releases: []*pb.RootRelease{release}})
			g.want(err, "")
		}
		for name := range children {
			_, err := g.spawn(parent, name)
			g.want(err, reason.Revoked)
		}
		if got := g.child(parent, "stays"); got != stays {
			t.Errorf("the retry for a child that has ended got %s", got)
		}
	}
}

func TestARequestThatChangesNothingWritesNothing(t *testing.T) {
	g := newRig(t)
	stranger := key{name: "stranger"}
	live, dead := g.root(issuer, "live", 0), g.root(issuer, "dead", 0)
	far, full := g.root(issuer, "far", 1), g.root(issuer, "full", 1)
	worker := g.child(itself(live), "worker")
	moved, orphan := g.child(itself(dead), "moved"), g.child(itself(dead), "orphan")
	g.child(itself(full), names10000()...)
	g.want(g.rebind(issuer, worker, far), "")
	g.want(g.rebind(issuer, moved, far), "")
	g.want(g.cut(dead), "")
	g.want(g.cut(far), "")
	g.restart()
	spawn := func(parent ident.Carrier, name string) error {
		_, err := g.spawn(parent, name)
		return err
	}

	before := g.entries
	g.want(spawn(itself(live), "worker"), "")
	g.want(spawn(itself(dead), "orphan"), "")
	g.want(spawn(itself(dead), "new"), reason.Revoked)
	g.want(spawn(orphan, "new"), reason.Revoked)
	g.want(spawn(moved, "new"), reason.Unavailable)
	g.want(spawn(itself(full), "new"), reason.TooLarge)
	g.want(g.authorize(issuer, live), "")
	g.want(g.authorize(issuer, dead), reason.Revoked)
	g.want(g.authorize(issuer, nextEpoch(live)), reason.Invalid)
	g.want(g.authorize(issuer, nextEpoch(g.nameIn("unknown", 0))), reason.NotFound)
	g.want(g.authorize(stranger, live), reason.Forbidden)
	g.want(g.rebind(issuer, worker, far), "")
	g.want(g.rebind(issuer, worker, dead), reason.Revoked)
	g.want(g.rebind(issuer, orphan, live), reason.Revoked)
	g.want(g.rebind(issuer, worker, full), reason.TooLarge)
	g.want(g.rebind(issuer, worker, g.nameIn("unknown", 1)), reason.NotFound)
	g.want(g.rebind(stranger, worker, full), reason.Forbidden)
	g.want(g.cut(dead), "")
	g.want(g.cut(g.nameIn("unknown", 0)), reason.NotFound)
	if g.entries != before {
		t.Errorf("%d entries were written", g.entries-before)
	}
}
