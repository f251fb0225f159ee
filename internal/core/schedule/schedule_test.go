package schedule

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
)

type job struct {
	root    string
	cost    int
	arrived time.Duration
}

// group applies one entry after another, at a fixed cost per millisecond.
type group struct {
	*Scheduler[job]
	now time.Duration
	// betweenRounds says that the node has no round.
	betweenRounds bool
	entries       [][]job
	applying      []func()
	owed          []int
	served        map[string]int
	shed          map[string]int
	refused       map[string]int
	worstWait     map[string]time.Duration
}

func newGroup() *group {
	g := &group{
		served: map[string]int{}, shed: map[string]int{}, refused: map[string]int{},
		worstWait: map[string]time.Duration{},
	}
	g.Scheduler = New(func(work []job, applied func()) {
		cost := 0
		for _, j := range work {
			cost += j.cost
			g.served[j.root] += j.cost
			g.worstWait[j.root] = max(g.worstWait[j.root], g.now-j.arrived)
		}
		g.entries, g.applying, g.owed = append(g.entries, work), append(g.applying, applied), append(g.owed, cost)
	}, func(work []job) {
		for _, j := range work {
			g.shed[j.root] += j.cost
		}
	}, func() bool { return !g.betweenRounds })
	return g
}

func (g *group) offer(root string, count, bytes int) {
	for range count {
		j := job{root, Cost(1, bytes), g.now}
		if !g.Add(ident.NewRoot(root, 1), j.cost, g.now, j) {
			g.refused[root] += j.cost
		}
	}
}

const capacity = 300 << 10

func (g *group) millisecond() {
	g.betweenRounds = g.now%(2*time.Millisecond) != 0
	g.Step(g.now)
	g.now += time.Millisecond
	for left := capacity; left > 0 && len(g.owed) > 0; {
		paid := min(left, g.owed[0])
		left, g.owed[0] = left-paid, g.owed[0]-paid
		if g.owed[0] == 0 {
			g.applying[0]()
			g.applying, g.owed = g.applying[1:], g.owed[1:]
		}
	}
}

func TestWorkWaitsForARoundUnlessItIsHurried(t *testing.T) {
	g := newGroup()
	g.offer("a", 1, 10)
	g.Step(0)
	g.betweenRounds = true
	g.offer("b", 2, 10)
	if wake := g.Step(0); len(g.entries) != 1 || wake > sweepInterval {
		t.Fatalf("%d entries, and it wakes at %v", len(g.entries), wake)
	}
	g.offer("c", 1, 10)
	g.Hurry()
	if wake := g.Step(0); len(g.entries) != 2 || len(g.entries[1]) != 3 || wake != never {
		t.Fatalf("the entries are %v, and it wakes at %v", g.entries, wake)
	}
}

func TestFloodsCostOtherRootsNothingButAFewEntries(t *testing.T) {
	for _, flood := range []struct{ count, bytes int }{{500, 100}, {1, 1 << 20}, {10, 60 << 10}} {
		g := newGroup()
		for ms := range 3000 {
			for i := range 5 {
				g.offer(fmt.Sprint("flood", i), flood.count, flood.bytes)
			}
			g.offer("busy", 10, 100)
			if ms%500 == 0 {
				g.offer("large", 1, 1<<20)
			}
			g.millisecond()
		}
		if lost := g.shed["busy"] + g.refused["busy"] + g.shed["large"] + g.refused["large"]; lost > 0 {
			t.Errorf("%v: other roots lost work: shed %v, refused %v", flood, g.shed, g.refused)
		}
		if wait := g.worstWait["busy"]; wait > 8*time.Millisecond {
			t.Errorf("%v: a small effect waited %v", flood, wait)
		}
		for i := range 5 {
			if rate := g.served[fmt.Sprint("flood", i)] / 3000; rate < backlogRate*9/10 || rate > backlogRate*5/4 {
				t.Errorf("%v: a flood got %d in each millisecond: %v", flood, rate, g.served)
			}
		}
		if g.shed["flood0"] > g.refused["flood0"]/10 {
			t.Errorf("%v: too little was refused at once: shed %v, refused %v", flood, g.shed, g.refused)
		}
	}
}

func TestABusyRootIsHeldBackOnlyForOthersSake(t *testing.T) {
	const stallEvery, stall = 500, 40
	for name, load := range map[string]struct{ own, others int }{
		"alone": {400, 0}, "below the rate": {30, 5}, "as busy as the rest": {130, 200},
	} {
		g := newGroup()
		for ms := range 3000 {
			g.offer("busy", load.own, 100)
			for i := range load.others {
				g.offer(fmt.Sprint("other", i), 1, 100)
			}
			if ms%stallEvery < stall {
				g.now += time.Millisecond
			} else {
				g.millisecond()
			}
		}
		if len(g.shed)+len(g.refused) > 0 || g.worstWait["busy"] > 3*stall*time.Millisecond {
			t.Errorf("%s: it waited %v; shed %v, refused %v", name, g.worstWait["busy"], g.shed, g.refused)
		}
	}
}

func TestAnOverloadByManyRootsIsRefusedAtOnce(t *testing.T) {
	g := newGroup()
	for ms := range 4000 {
		for i := range 150 * (1 - ms/3000) {
			g.offer(fmt.Sprint(ms*150+i), 1, 100)
		}
		if ms%10 == 0 {
			g.millisecond()
		} else {
			g.now += time.Millisecond
		}
	}
	if len(g.shed) > len(g.refused)/5 || len(g.served) < 300*capacity/Cost(1, 100) {
		t.Errorf("%d were served, %d shed and %d refused", len(g.served), len(g.shed), len(g.refused))
	}
	g.offer("after", 10_000, 100)
	if g.refused["after"] > 0 {
		t.Error("the limit outlasted the overload")
	}
}

func TestUrgentWorkGoesFirstAndLeavesAFloor(t *testing.T) {
	g := newGroup()
	for range 2000 {
		g.offer("live", 1000, 100)
		for range 1000 {
			g.AddUrgent(Cost(1, 100), job{"urgent", Cost(1, 100), g.now})
		}
		g.millisecond()
	}
	live, urgent := g.served["live"], g.served["urgent"]
	if g.entries[0][0].root != "urgent" || urgent < 2*live || urgent > 4*live || g.shed["urgent"] > 0 {
		t.Fatalf("served %v, shed %v", g.served, g.shed)
	}
}

func TestEveryJobEndsOnceAndInTime(t *testing.T) {
	g, random := newGroup(), rand.New(rand.NewPCG(1, 2))
	offered := map[string]int{}
	for ms := range 3000 {
		for range random.IntN(1500) * (1 - ms/2000) {
			root := fmt.Sprint(random.IntN(1 + random.IntN(3000)))
			bytes := 1 << random.IntN(1+random.IntN(1+random.IntN(21)))
			g.offer(root, 1, bytes)
			offered[root] += Cost(1, bytes)
		}
		if g.live.cost > maxWaitingCost {
			t.Fatalf("%d waits", g.live.cost)
		}
		g.millisecond()
	}
	for root, cost := range offered {
		if ended := g.served[root] + g.shed[root] + g.refused[root]; ended != cost {
			t.Fatalf("root %s offered %d, and %d ended", root, cost, ended)
		}
		if g.worstWait[root] > MaxWait+sweepInterval {
			t.Fatalf("root %s was served after %v", root, g.worstWait[root])
		}
	}
	if len(g.shed) == 0 || len(g.live.backlogs) > 0 || g.live.cost != 0 {
		t.Fatalf("%d roots were shed, and %d are left", len(g.shed), len(g.live.backlogs))
	}
}

func TestRequiredWorkWaitsForAnEntryOrItsTime(t *testing.T) {
	g := newGroup()
	g.AddRequired(1, 50*time.Millisecond, job{root: "late"})
	g.AddRequired(1, 10*time.Millisecond, job{root: "soon"})
	if wake := g.Step(0); wake != 10*time.Millisecond || len(g.entries) != 0 {
		t.Fatalf("it made %d entries, and wakes at %v", len(g.entries), wake)
	}
	g.Step(10 * time.Millisecond)
	g.applying[0]()
	g.AddRequired(1, time.Hour, job{root: "patient"})
	g.AddUrgent(1, job{root: "urgent"})
	g.Step(11 * time.Millisecond)
	if got := fmt.Sprint(g.entries); got != "[[{late 0 0} {soon 0 0}] [{patient 0 0} {urgent 0 0}]]" {
		t.Errorf("the entries are %s", got)
	}
}
