package authority

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/manifest"
	"github.com/rootfence/rootfence/internal/core/shardarchive"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// finish cuts a root that has carriers, and gives its shard the partition's closed leaf.
func (g *rig) finish(root ident.Root, abandoned ...string) {
	g.t.Helper()
	g.want(g.cut(root), "")
	leaf := &pb.PartitionLeaf{
		Root: []byte(root), Partition: uint32(g.layout.Partitions("mail")[0].ID),
		Abandoned: abandoned, Unknown: &pb.UnknownOutcomes{},
	}
	_, err := g.ask(root, &pb.Delivered{Leaves: []*pb.PartitionLeaf{leaf}})
	g.want(err, "")
	if !g.shardOf(root).machine.root(root).Final {
		g.t.Fatalf("%s is not final", root)
	}
}

func inStates(states ...string) *pb.ListRoots {
	return &pb.ListRoots{Filter: &apiv1.ListRootsRequest{States: states}}
}

func TestListsOfUnfinishedRootsReadNoHistory(t *testing.T) {
	const dead = 3 * pageReads
	g := newRig(t)
	for i := range dead {
		g.want(g.cut(g.root(issuer, fmt.Sprint("dead", i), 0)), "")
	}
	live, pending, forced := g.root(issuer, "live", 0), g.root(issuer, "pending", 0), g.root(issuer, "forced", 0)
	g.child(itself(pending), "worker")
	g.want(g.cut(pending), "")
	g.finish(forced, g.child(itself(forced), "worker").String())
	g.restart()

	for _, test := range []struct {
		request proto.Message
		want    []ident.Root
	}{
		{inStates("live"), []ident.Root{live}},
		{inStates("cut", "fenced"), []ident.Root{pending}},
		{inStates("forced"), []ident.Root{forced}},
		{inStates("live", "cut"), []ident.Root{live, pending}},
		// A forced revoke has ended. Selecting it again would make every later revoke by this issuer FORCED.
		{&pb.SelectRoots{Issuer: issuer.name}, []ident.Root{live, pending}},
	} {
		g.reads = 0
		slices.Sort(test.want)
		if got := g.listed(live, test.request); !slices.Equal(got, test.want) || g.reads > 20 {
			t.Errorf("%v found %v in %d reads, want %v", test.request, got, g.reads, test.want)
		}
	}
	if got := g.listed(live, inStates("acknowledged")); len(got) != pageRoots {
		t.Errorf("a page has %d acknowledged roots", len(got))
	}
}

func heapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestDeadRootsLeaveMemory(t *testing.T) {
	const roots, evidenceBytes = 100, 1 << 20
	g := newRig(t)
	var dead []ident.Root
	for i := range roots {
		root := g.root(issuer, fmt.Sprint("dead", i), 0)
		g.child(itself(root), names10000()...)
		g.finish(root)
		leaf := &pb.PartitionLeaf{Signed: make([]byte, evidenceBytes)}
		g.shardOf(root).machine.evidence.Put(string(root), &pb.Evidence{Leaves: []*pb.PartitionLeaf{leaf}})
		dead = append(dead, root)
	}
	g.restart()
	before := heapBytes()
	for _, root := range dead {
		epoch := &apiv1.RootEpoch{Root: root.Name()}
		reply, err := g.ask(root, &pb.Inspect{Root: epoch, Manifest: true, Evidence: true})
		g.want(err, "")
		if size := proto.Size(reply); size < evidenceBytes+manifestLimit {
			t.Fatalf("the RootDetail has %d bytes", size)
		}
	}
	if grown := heapBytes() - before; grown > manifest.CachedManifestBytes+4*cachedRecordBytes {
		t.Errorf("reading dead roots left %d bytes in memory", grown)
	}
	runtime.KeepAlive(g)
}

func TestPagesOfLiveRootsHaveEachOnce(t *testing.T) {
	g := newRig(t)
	var want, got []ident.Root
	for i := range 3 * pageRoots {
		if i == pageRoots {
			g.restart()
		}
		want = append(want, g.root(issuer, fmt.Sprint("run", i), 0))
	}
	for request := inStates("live"); ; {
		reply, err := g.ask(want[0], request)
		g.want(err, "")
		page := reply.(*pb.RootPage)
		for _, root := range page.Roots {
			got = append(got, ident.NewRoot(root.Root, root.Epoch))
		}
		request.After = page.Next
		if len(page.Next) == 0 {
			break
		}
	}
	slices.Sort(want)
	if !slices.Equal(got, want) {
		t.Errorf("the pages have %d of %d roots", len(got), len(want))
	}
}

func TestAListByLabelOrIssuerReadsOnlyThoseRoots(t *testing.T) {
	g := newRig(t)
	create := func(by key, prefix string, labels map[string]string) ident.Root {
		root := g.nameIn(prefix, 0)
		_, err := g.ask(root, &pb.Authorize{Root: root.Name(), Services: mail, Labels: labels, Actor: by.name})
		g.want(err, "")
		return root
	}
	common, rare := map[string]string{"env": "prod"}, map[string]string{"env": "prod", "run": "7"}
	g.version = topology.SecondVersion
	g.restart()
	for i := range 2 * pageReads {
		g.want(g.cut(create(issuer, fmt.Sprint("dead", i), common)), "")
	}
	older := create(operator, "older", rare)
	g.want(g.cut(older), "")

	g.version = topology.ThirdVersion
	g.restart()
	newer, live := create(operator, "newer", rare), create(operator, "live", rare)
	g.want(g.cut(newer), "")
	list := func(filter *apiv1.ListRootsRequest, want ...ident.Root) {
		t.Helper()
		var got []ident.Root
		for request := (&pb.ListRoots{Filter: filter}); ; {
			reply, err := g.ask(live, request)
			g.want(err, "")
			for _, root := range reply.(*pb.RootPage).Roots {
				got = append(got, ident.NewRoot(root.Root, root.Epoch))
			}
			if request.After = reply.(*pb.RootPage).Next; len(request.After) == 0 {
				break
			}
		}
		if slices.Sort(want); !slices.Equal(got, want) {
			t.Errorf("%v found %v, want %v", filter, got, want)
		}
	}
	list(&apiv1.ListRootsRequest{Labels: rare}, older, newer, live)

	for !g.shardOf(live).machine.history.Complete() {
		g.now += shardarchive.FilingPause
		g.listed(live, inStates("live"))
	}
	g.restart()
	g.reads = 0
	list(&apiv1.ListRootsRequest{Labels: map[string]string{"run": "7"}}, older, newer, live)
	list(&apiv1.ListRootsRequest{Issuer: operator.name, States: []string{"acknowledged"}}, older, newer)
	if g.reads > 20 {
		t.Errorf("two lists of three roots took %d reads", g.reads)
	}
	list(&apiv1.ListRootsRequest{Labels: rare, PageSize: 1}, older, newer, live)
}

func TestALeaderReadsLiveRootsOnlyOnceAndNotForACut(t *testing.T) {
	g := newRig(t)
	var roots []ident.Root
	for i := range 300 {
		roots = append(roots, g.root(issuer, fmt.Sprint("run", i), 0))
		g.child(itself(roots[i]), "first")
	}
	g.restart()
	for range 10 {
		g.now += time.Millisecond
		g.listed(roots[0], inStates("cut"))
	}
	m := g.shardOf(roots[0]).machine
	// The cache has lost them all.
	m.roots = store.NewTable[pb.RootRecord](g.shardOf(roots[0]), shardarchive.RootsPrefix, 1<<20)
	g.reads = 0
	for _, root := range roots {
		again, next := g.child(itself(root), "first"), g.child(itself(root), "next")
		if again.Ordinal+1 != next.Ordinal {
			t.Fatalf("the children are %s and %s", again, next)
		}
		g.want(g.cut(root), "")
	}
	if g.reads > 5 {
		t.Errorf("spawns and cuts made %d reads", g.reads)
	}
}
