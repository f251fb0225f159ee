package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// waitingGroup is a control group whose one shard notes the cuts that it takes.
type waitingGroup struct {
	countingLeader
	machine   *machine
	role      replica.Role
	pending   []func()
	shardDown bool
	// downFor is a root whose cuts alone fail, as if it had a shard of its own.
	downFor string
	cut     []string
}

func newWaitingGroup(t *testing.T, keys ...*pb.ChangeControl) *waitingGroup {
	db := must.Get(store.NewMemory().Open("state"))
	g := &waitingGroup{machine: Open(after(t, keys...))(nil, db).(*machine)}
	g.suspect = true
	g.elect()
	return g
}

func (g *waitingGroup) elect()                    { g.role = g.machine.Lead(g) }
func (g *waitingGroup) Version() topology.Version { return topology.HighestVersion }
func (g *waitingGroup) Map() *topology.Map        { return must.Get(topology.New(testState().Map)) }
func (g *waitingGroup) Read(ready func())         { g.pending = append(g.pending, ready) }

func (g *waitingGroup) Propose(data []byte, applied func(any)) {
	g.Read(func() { applied(g.machine.Apply(replica.Entry{Version: g.Version(), Data: data})) })
}

func (g *waitingGroup) Call(_ topology.GroupID, request proto.Message, _ replica.CallOptions, done replica.Reply) {
	g.Read(func() {
		if g.shardDown || ident.Root(request.(*pb.Cut).Roots[0]).Name() == g.downFor {
			done(nil, reason.Unavailable)
			return
		}
		for _, root := range request.(*pb.Cut).Roots {
			g.cut = append(g.cut, ident.Root(root).Name())
		}
		done(&pb.Revocations{}, nil)
	})
}

func (g *waitingGroup) pass(d time.Duration) {
	g.now += d
	for g.role.Step(); len(g.pending) > 0; g.role.Step() {
		next := g.pending[0]
		g.pending = g.pending[1:]
		next()
	}
}

func (g *waitingGroup) ask(request proto.Message) (answer proto.Message, err error) {
	g.role.Request(request, func(m proto.Message, failure error) { answer, err = m, failure })
	g.pass(0)
	return answer, err
}

func (g *waitingGroup) keep(actor, root string) reason.Reason {
	roots := [][]byte{[]byte(ident.NewRoot(root, 1))}
	_, err := g.ask(&pb.KeepCut{ControlVersion: g.machine.state().Version, Actor: actor, Roots: roots})
	return reason.Of(err)
}

func (g *waitingGroup) prolongsWait() bool {
	return must.Get(g.ask(&pb.WatchControl{})).(*pb.ControlState).Suspect
}

func TestKeptRevokesAreJudgedInOrderAndMadeOnlyOnceTheGroupIsCleared(t *testing.T) {
	leaked := access.NewKey()
	g := newWaitingGroup(t, createKey("leaked", leaked, "operator"), createKey("pager", access.NewKey(), "revoker"))
	before := g.machine.state()
	const no, kept = reason.Unavailable, reason.Reason("kept")
	refusal := func(change *pb.ChangeControl) reason.Reason {
		answer, err := g.ask(change)
		if err == nil && proto.Equal(answer, &pb.ControlState{Format: format, Suspect: true}) {
			return kept
		}
		return reason.Of(err)
	}
	got := []reason.Reason{
		g.keep("leaked", "earlier"), refusal(revokeKey("leaked")), g.keep("leaked", "later"),
		refusal(by(leaked, revokeKey("pager"))), refusal(by(access.NewKey(), revokeKey("pager"))),
		refusal(revokeKey("newer-than-the-disks")), g.keep("pager", "run"), g.keep("pager", "run"),
	}
	if want := []reason.Reason{"", kept, no, no, no, no, "", ""}; !slices.Equal(got, want) {
		t.Fatalf("the answers are %q, and not %q", got, want)
	}
	g.elect()
	if g.pass(time.Hour); len(g.cut) > 0 || !proto.Equal(g.machine.state(), before) {
		t.Fatalf("a suspect group has cut %q, or changed its state", g.cut)
	}
	g.suspect = false
	if why := refusal(by(leaked, createKey("heir", access.NewKey(), "operator"))); why != reason.Unauthenticated {
		t.Errorf("the first change after the wait, by the revoked key, got %q", why)
	}
	if !slices.Equal(g.cut, []string{"earlier", "run"}) || g.prolongsWait() ||
		FindKey(g.machine.state(), "pager").Key.RevokedBy != "" {
		t.Errorf("it has cut %q, and is left with %v and %v", g.cut, g.machine.kept(), g.machine.state().Keys)
	}
}

func TestOnlyAKeptRevokeIsHeldAgainstAKey(t *testing.T) {
	g := newWaitingGroup(t, createKey("leaked", access.NewKey(), "operator"),
		createKey("sound", access.NewKey(), "operator"))
	must.Get(g.ask(revokeKey("leaked")))
	if why := g.keep("sound", "run"); why != "" {
		t.Fatal(why)
	}
	version, before := g.machine.state().Version, g.machine.kept()
	offer := func(cut *pb.KeepCut) error {
		_, err := g.ask(cut)
		return err
	}
	down := func(*pb.KeepCut) error { return reason.Unavailable.Errorf("no leader") }
	got := []bool{
		HasKeptRevokeOf("leaked", version, offer), HasKeptRevokeOf("sound", version, offer),
		HasKeptRevokeOf("sound", version+1, offer), HasKeptRevokeOf("sound", version, down),
	}
	if want := []bool{true, false, false, false}; !slices.Equal(got, want) || !proto.Equal(g.machine.kept(), before) {
		t.Errorf("the answers are %v, want %v, and the group keeps %v", got, want, g.machine.kept())
	}
}

func TestAShardThatIsDownProlongsTheWaitOnlyBrieflyAndStillGetsItsCut(t *testing.T) {
	g := newWaitingGroup(t)
	if why := g.keep("pager", "run"); why != "" {
		t.Fatal(why)
	}
	g.suspect, g.shardDown = false, true
	if g.pass(time.Second); !g.prolongsWait() {
		t.Fatal("the wait ended before the cut")
	}
	g.pass(keptCutPatience)
	if g.elect(); g.prolongsWait() {
		t.Fatal("one shard holds up the others for good")
	}
	g.shardDown = false
	if g.pass(time.Hour); !slices.Equal(g.cut, []string{"run"}) || len(g.machine.kept().Cuts) > 0 {
		t.Errorf("it has cut %q, and still keeps %v", g.cut, g.machine.kept())
	}
}

func TestAShardThatAnswersProlongsTheWaitUntilItsLastCut(t *testing.T) {
	const roots = 8 * keptCutsAtOnce
	g := newWaitingGroup(t)
	for i := range roots {
		if why := g.keep("pager", fmt.Sprint("run-", i)); why != "" {
			t.Fatal(why)
		}
	}
	g.suspect = false
	for g.role.Step(); len(g.cut) < roots; g.role.Step() {
		if !g.machine.kept().ProlongsWait {
			t.Fatalf("the wait ended after %d of %d cuts", len(g.cut), roots)
		}
		g.now += keptCutTimeout / (2 * keptCutsAtOnce)
		next := g.pending[0]
		g.pending = g.pending[1:]
		next()
	}
	if g.pass(0); g.prolongsWait() {
		t.Error("the wait outlasts the cuts")
	}
}

func TestARepeatOfACutThatIsMadeDoesNotProlongTheWait(t *testing.T) {
	g := newWaitingGroup(t)
	if why := g.keep("pager", "run"); why != "" {
		t.Fatal(why)
	}
	g.suspect = false
	g.pass(0)
	g.shardDown = true
	if why := g.keep("pager", "run"); why != "" || g.prolongsWait() {
		t.Fatalf("the repeat got %q, and the group keeps %v", why, g.machine.kept())
	}
	if why := g.keep("pager", "other"); why != "" || !g.prolongsWait() {
		t.Fatalf("another root's revoke got %q, and the group keeps %v", why, g.machine.kept())
	}
	g.shardDown = false
	if g.pass(time.Second); !slices.Equal(g.cut, []string{"run", "other"}) || g.prolongsWait() {
		t.Errorf("it has cut %q, and still keeps %v", g.cut, g.machine.kept())
	}
}

func TestNewRevokesDoNotProlongTheWaitForAShardThatIsDown(t *testing.T) {
	g := newWaitingGroup(t)
	if why := g.keep("pager", "stuck"); why != "" {
		t.Fatal(why)
	}
	g.suspect, g.downFor = false, "stuck"
	for i := 0; g.prolongsWait(); i++ {
		if time.Duration(i)*time.Second > keptCutPatience {
			t.Fatalf("the wait has lasted for %d s", i)
		}
		if why := g.keep("pager", fmt.Sprint("run-", i)); why != "" {
			t.Fatal(why)
		}
		g.pass(time.Second)
	}
	if len(g.cut) == 0 {
		t.Error("no new root was cut")
	}
}
