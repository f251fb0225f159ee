package authority

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// unmounted is a store that cannot be listed.
type unmounted struct{ archive.Store }

func (unmounted) List(string) ([]string, error) { return nil, archive.ErrMissing }

// restartWithoutTheStore leaves the shards suspect until the function that it returns has been called.
func (g archivingRig) restartWithoutTheStore() (mount func()) {
	g.config.Store = unmounted{g.config.Store}
	for _, s := range g.shards {
		s.suspect = true
	}
	g.lead()
	return func() {
		for _, s := range g.shards {
			s.ClearSuspicion()
		}
	}
}

func TestASuspectShardGivesNoAnswerThatNewerDisksCouldBelie(t *testing.T) {
	g := newArchivingRig(t)
	g.beginArchiving()
	live, newer := g.root(issuer, "live", 0), g.nameIn("newer", 0)
	ended, _ := g.certify("ended") // Newer disks may have its next epoch.
	g.restartWithoutTheStore()
	keys, byID := [][]byte{[]byte(newer)}, []*apiv1.RootEpoch{{Root: ended.Name()}}
	for _, request := range []proto.Message{
		&pb.Cut{Roots: keys}, &pb.Finish{Root: keys[0]}, &pb.CheckRoots{Roots: keys}, &pb.AwaitFinal{Roots: keys},
		&pb.Await{Roots: byID}, &pb.GetOwners{Roots: byID}, &pb.Inspect{Root: byID[0]}, &pb.RenewRoot{Root: byID[0]},
		&pb.SelectRoots{Labels: map[string]string{"user": "ada"}}, &pb.ListRoots{}, &pb.Pin{RequestId: "id"},
		&pb.ListCuts{}, &pb.ListCuts{Exact: true}, &pb.ListAudit{}, &pb.ListBlocks{},
	} {
		if reply, err := g.ask(newer, request); reason.Of(err) != reason.Unavailable {
			t.Errorf("a %T got %v, %v", request, reply, err)
		}
	}
	g.want(g.cut(live), "")
}

func TestASuspectShardTakesEachStepOfARevokeThatIsMarkedAsInDoubt(t *testing.T) {
	g := newArchivingRig(t)
	g.beginArchiving()
	live := g.root(issuer, "live", 0)
	mount := g.restartWithoutTheStore()
	keys := [][]byte{[]byte(live)}
	for _, request := range []proto.Message{
		&pb.CheckRoots{Roots: keys}, &pb.Await{Roots: []*apiv1.RootEpoch{{Root: live.Name()}}, InDoubt: true},
	} {
		_, err := g.ask(live, request)
		g.want(err, "")
	}
	wantPinned := func(request *pb.Pin, inDoubt bool) {
		t.Helper()
		reply, err := g.ask(live, request)
		g.want(err, "")
		if pin := reply.(*pb.Pin); len(pin.Roots) != 1 || pin.InDoubt != inDoubt {
			t.Errorf("%v got %v", request, pin)
		}
	}
	wantPinned(&pb.Pin{RequestId: live.Name(), Roots: keys, InDoubt: true}, true)
	mount()
	wantPinned(&pb.Pin{RequestId: live.Name(), InDoubt: true}, false)
}

func TestNothingActsOrExpiresWhileNobodyCanRenew(t *testing.T) {
	for name, begin := range map[string]func(archivingRig) (end func()){
		"the shard is suspect": archivingRig.restartWithoutTheStore,
		"the control group is suspect": func(g archivingRig) func() {
			inDoubt := true
			for _, s := range g.shards {
				s.machine.config.KeysInDoubt = func() bool { return inDoubt }
			}
			return func() { inDoubt = false }
		},
	} {
		t.Run(name, func(t *testing.T) {
			const ttl = 4 * time.Second
			g := newArchivingRig(t)
			g.beginArchiving()
			root := g.nameIn("run", 0)
			_, err := g.ask(root, &pb.Authorize{Root: root.Name(), Services: mail, TtlMs: uint32(ttl.Milliseconds())})
			g.want(err, "")
			liveAfter := func(d time.Duration) bool {
				g.pass(d)
				return isLive(g.shardOf(root).machine.root(root))
			}
			g.pass(ttl / 2)
			end := begin(g)
			if !liveAfter(3 * ttl) {
				t.Fatal("the root expired meanwhile")
			}
			view := &pb.Renew{Partition: uint32(g.layout.Partitions("mail")[0].ID)}
			_, err = g.ask(root, view)
			g.want(err, reason.Unavailable)
			if end(); !liveAfter(ttl/4) || liveAfter(ttl*5/8) {
				t.Error("the root did not get the rest of its time, and no more")
			}
			_, err = g.ask(root, view)
			g.want(err, "")
		})
	}
}
