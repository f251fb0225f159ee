package authority

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

var (
	rival     = key{name: "rival"}
	successor = key{"successor", &pb.Rights{Issuers: []string{issuer.name}}}
)

func TestOnlyItsIssuerUsesARoot(t *testing.T) {
	g := newRig(t)
	mine, dead, theirs := g.root(issuer, "mine", 0), g.root(issuer, "dead", 1), g.root(rival, "theirs", 1)
	myWorker, theirWorker := g.child(itself(mine), "worker"), g.child(itself(theirs), "worker")
	g.want(g.cut(dead), "")

	g.want(g.authorize(rival, mine), reason.Forbidden)
	g.want(g.authorize(rival, nextEpoch(dead)), reason.Forbidden)
	g.want(g.authorize(issuer, nextEpoch(dead)), "")
	g.want(g.authorize(rival, nextEpoch(dead)), reason.Forbidden)
	g.want(g.rebind(rival, myWorker, theirs), reason.Forbidden)
	g.want(g.rebind(rival, theirWorker, mine), reason.Forbidden)
	g.want(g.rebind(rival, myWorker, nextEpoch(dead)), reason.Forbidden)
	g.want(g.rebind(successor, myWorker, theirs), reason.Forbidden)
	g.want(g.rebind(operator, myWorker, theirs), "")
	g.want(g.rebind(rival, myWorker, theirs), reason.Forbidden)
}

// The second request passes the leader's check, since the first is not yet applied.
func TestOneOfTwoIssuersWinsAnID(t *testing.T) {
	g := newRig(t)
	root := g.nameIn("contested", 0)
	first := &pb.Authorize{Root: root.Name(), Services: mail, Actor: issuer.name}
	g.shardOf(root).role.Request(first, func(_ proto.Message, err error) { g.want(err, "") })
	g.want(g.authorize(rival, root), reason.Forbidden)
}

func TestAnotherKeysUseIsAuditedAndFoundByItsName(t *testing.T) {
	for _, other := range []key{operator, successor} {
		g := newRig(t)
		taken, target, source := g.root(issuer, "taken", 0), g.root(issuer, "target", 0), g.root(issuer, "source", 0)
		worker := g.child(itself(source), "worker")
		for range 2 {
			g.want(g.authorize(other, taken), "")
			g.want(g.rebind(other, worker, target), "")
		}
		g.restart()

		found := g.listed(taken, &pb.SelectRoots{Issuer: other.name})
		if len(found) != 2 || !slices.Contains(found, taken) || !slices.Contains(found, target) {
			t.Errorf("a revoke by %s finds %v", other.name, found)
		}
		if found := g.listed(taken, &pb.SelectRoots{Issuer: issuer.name}); len(found) != 3 {
			t.Errorf("a revoke by the first issuer finds %v", found)
		}
		var did []string
		for _, event := range g.shardOf(taken).machine.audit.List(&pb.ListAudit{}).Events {
			if event.Actor == other.name {
				did = append(did, event.Action+" "+event.Target)
			}
		}
		want := []string{"use-root " + taken.String(), "use-root " + target.String(), "rebind " + worker.String()}
		if !slices.Equal(did, want) {
			t.Errorf("the audit log has %q, want %q", did, want)
		}
	}
}

func TestARootStaysItsCreatorsAfterAnOperatorReauthorizesIt(t *testing.T) {
	g := newRig(t)
	first := g.root(issuer, "run", 0)
	second := nextEpoch(first)
	g.want(g.cut(first), "")
	g.want(g.authorize(operator, second), "")
	if found := g.listed(first, &pb.SelectRoots{Issuer: issuer.name}); len(found) != 0 {
		t.Errorf("a key that has no token of the new epoch is given %v", found)
	}
	g.want(g.authorize(issuer, second), "")
	if found := g.listed(first, &pb.SelectRoots{Issuer: issuer.name}); !slices.Equal(found, []ident.Root{second}) {
		t.Errorf("a key that has its token is given %v", found)
	}
}

func TestEntriesOfTheFirstVersionKeepTheirRules(t *testing.T) {
	g := newRig(t)
	g.version = topology.FirstVersion
	g.restart()
	a, b := g.root(issuer, "a", 0), g.root(rival, "b", 0)
	worker := g.child(itself(a), "worker")
	g.want(g.rebind(rival, worker, b), "")
	g.want(g.cut(a), "")
	g.want(g.authorize(rival, nextEpoch(a)), "")
	release := &pb.RootRelease{Root: []byte(b), Release: &pb.Release{Carrier: worker.Key()}}
	reply, err := g.ask(a, &pb.Releases{Releases: []*pb.RootRelease{release}})
	g.want(err, "")
	if got := reply.(*pb.Releases).Releases; len(got) != 1 || ident.Root(got[0].Release.HeldBy) != a {
		t.Errorf("the release got %v", got)
	}

	g.version = topology.HighestVersion
	g.restart()
	g.want(g.authorize(rival, nextEpoch(a)), "")
	g.want(g.authorize(issuer, b), reason.Forbidden)
}
