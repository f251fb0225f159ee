package authority

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestALateSignalsBoundLeavesOutOnlyEpochsThatAreKnownToBeYounger(t *testing.T) {
	g := newRig(t)
	newest := func(age time.Duration) int64 {
		return g.tell(&pb.SelectSubject{SignalAgeMs: age.Milliseconds()}).(*pb.SubjectPage).NewestMs
	}
	create := func(name string) int64 {
		g.tell(&pb.Authorize{Root: g.nameIn(name, 0).Name(), Services: mail})
		g.now += 10 * time.Second
		return newest(0)
	}
	first, second := create("first"), create("second")
	create("first") // A repeat makes no epoch younger.
	for age, want := range map[time.Duration]int64{
		time.Second: second, 21 * time.Second: second, 25 * time.Second: first,
	} {
		if got := newest(age); got != want || first == second {
			t.Errorf("a signal that is %v old reaches up to %d; the epochs began at %d and %d", age, got, first, second)
		}
	}
	if g.restart(); newest(time.Hour) != second {
		t.Error("a new leader spares an epoch whose age it does not know")
	}
}

func TestAnEpochIsYoungOnlyByBothClocks(t *testing.T) {
	var b beginnings
	root := ident.NewRoot("run", 1)
	b.add(root, beginning{})
	for now, want := range map[beginning]bool{
		{time.Second, 1000}: true, {time.Second, 1e6}: false, {time.Hour, 0}: false,
	} {
		if b.isYounger(root, time.Minute, now) != want {
			t.Errorf("at %v, it is not %t that the epoch is young", now, want)
		}
	}
}
