package authority

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestASignalIsRememberedWhileItCouldBeAcceptedAndThenForgotten(t *testing.T) {
	g := newRig(t)
	digest := func(id string) []byte {
		sum := sha256.Sum256([]byte(id))
		return sum[:]
	}
	done := func(id string) bool { return g.tell(&pb.FindSignal{Digest: digest(id)}).(*pb.SignalState).Done }
	for _, step := range []struct {
		id    string
		after time.Duration
		knows bool
	}{{"first", 0, true}, {"second", limits.SignalAge + time.Hour, true}, {"third", limits.SignalAge, false}} {
		if g.now += step.after; done(step.id) {
			t.Fatalf("%s is done before it came", step.id)
		}
		g.tell(&pb.SignalDone{Digest: digest(step.id)})
		if g.restart(); done("first") != step.knows || !done(step.id) {
			t.Fatalf("after %s, the first is known: %t", step.id, done("first"))
		}
	}
}

func TestASubjectsRootsAreFoundPastTheFirstPage(t *testing.T) {
	g := newRig(t)
	want := map[ident.Root]bool{}
	for i := range pageReads + 2 {
		root := g.nameIn(fmt.Sprint(i), 0)
		want[root] = true
		g.tell(&pb.Authorize{Root: root.Name(), Services: mail, Labels: map[string]string{"user": "alice"}})
	}
	for request := (&pb.SelectSubject{Labels: []*pb.SubjectLabel{{Name: "user", Value: "alice"}}}); ; {
		page := g.tell(request).(*pb.SubjectPage)
		for _, root := range page.Roots {
			delete(want, ident.Root(root))
		}
		if request.After = page.Next; page.Next == nil {
			break
		}
	}
	if len(want) > 0 {
		t.Errorf("it missed %v", want)
	}
}

func TestASubjectsLabelHasItsNameInEitherForm(t *testing.T) {
	if !isOfSubject(map[string]string{"employe\u0301": "bob"}, &pb.SubjectLabel{Name: "employ\u00e9", Value: "bob"}) {
		t.Error("the signal misses the root")
	}
}

func TestAnOldSignalReachesOnlyOlderRoots(t *testing.T) {
	g := newRig(t)
	create := func(prefix string) []byte {
		root := g.nameIn(prefix, 0)
		g.tell(&pb.Authorize{Root: root.Name(), Services: mail, Labels: map[string]string{"user": "bob"}})
		g.now += time.Second
		return []byte(root)
	}
	older, issued := create("older"), g.shardOf(g.nameIn("any", 0)).WallTime()
	create("newer")
	request := &pb.SelectSubject{Labels: []*pb.SubjectLabel{{Name: "user", Value: "bob"}}, BeforeMs: issued.UnixMilli()}
	if roots := g.tell(request).(*pb.SubjectPage).Roots; len(roots) != 1 || string(roots[0]) != string(older) {
		t.Errorf("it reaches %q", roots)
	}
}

func TestASignalsFirstBoundStands(t *testing.T) {
	g := newRig(t)
	digest := sha256.Sum256(nil)
	for i := range 2 {
		g.now += time.Second
		g.tell(&pb.Authorize{Root: g.nameIn(fmt.Sprint(i), 0).Name(), Services: mail})
		newest := g.tell(&pb.SelectSubject{}).(*pb.SubjectPage).NewestMs
		bound := g.tell(&pb.FixSignal{Digest: digest[:], BeforeMs: newest + 1}).(*pb.FixSignal).BeforeMs
		if reaches := newest < bound; newest == 0 || reaches != (i == 0) {
			t.Errorf("root %d began at %d, and the bound is %d", i, newest, bound)
		}
		g.restart()
	}
}

// Old disks may lack a root, so the provider must not be told of success.
func TestASuspectShardTakesEachStepOfASignalButTheLast(t *testing.T) {
	for _, step := range []proto.Message{
		&pb.ClaimSignal{}, &pb.FindSignal{}, &pb.SelectSubject{}, &pb.FixSignal{}, &pb.Cut{}, &pb.RecordEvent{},
		&pb.SignalDone{},
	} {
		if _, last := step.(*pb.SignalDone); servedWhileSuspect(step) == last {
			t.Errorf("a %T is served: %t", step, last)
		}
	}
}

func TestASignalThatVersion3HasDoneStaysDone(t *testing.T) {
	g := newRig(t)
	done, claimed, whole := sha256.Sum256([]byte("done")), sha256.Sum256([]byte("claimed")), sha256.Sum256(nil)
	g.tell(&pb.SignalDone{Digest: done[:]})
	g.tell(&pb.ClaimSignal{Token: claimed[:], Digest: whole[:]})
	for token, want := range map[[sha256.Size]byte]bool{done: true, claimed: false} {
		if got := g.tell(&pb.FindSignal{Digest: whole[:], Token: token[:]}).(*pb.SignalState).Done; got != want {
			t.Errorf("a signal whose token is done: %t; the shard says %t", want, got)
		}
	}
}

func TestAShardKeepsTheFirstFewUncheckedEventsOfAnID(t *testing.T) {
	g := newRig(t)
	token, other := sha256.Sum256([]byte("token")), sha256.Sum256([]byte("other"))
	fix := func(text string) *pb.FixSignal {
		digest := sha256.Sum256([]byte(text))
		return &pb.FixSignal{Digest: digest[:], Unchecked: &pb.UncheckedEvent{Token: token[:], Text: []byte(text)}}
	}
	for _, text := range []string{"a", "b", "a", "c", "d", "e"} {
		g.tell(fix(text))
		g.restart()
	}
	for token, want := range map[[sha256.Size]byte]string{token: "abcd", other: ""} {
		state := g.tell(&pb.FindSignal{Digest: token[:], Token: token[:]}).(*pb.SignalState)
		if got := string(slices.Concat(state.Unchecked...)); got != want || state.Done {
			t.Errorf("the shard has %q, want %q, and says that it is done: %t", got, want, state.Done)
		}
	}
}
