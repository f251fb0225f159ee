package schedule

import (
	"testing"
	"time"
)

func (g *group) settle() { g.AddDeferrable(Cost(1, 0), g.now, job{"settlement", Cost(1, 0), g.now}) }

func TestDeferrableWorkSharesTheEntriesOfSteadyLiveWork(t *testing.T) {
	g := newGroup()
	for range 100 {
		g.offer("live", 10, 100)
		g.millisecond()
		g.settle()
		g.millisecond()
		g.millisecond()
	}
	for range steadyGap / time.Millisecond {
		g.millisecond()
	}
	if len(g.entries) > 102 || g.served["settlement"] != 100*Cost(1, 0) || g.worstWait["settlement"] > steadyGap {
		t.Errorf("%d entries served %v, after waits of %v", len(g.entries), g.served, g.worstWait)
	}
}

func TestAFenceOrUrgentWorkEndsTheWait(t *testing.T) {
	for name, interrupt := range map[string]func(*group){
		"a fence":     (*group).Hurry,
		"urgent work": func(g *group) { g.AddUrgent(1, job{"urgent", 1, g.now}) },
	} {
		g := newGroup()
		for range 3 {
			g.offer("live", 1, 100)
			g.millisecond()
		}
		g.settle()
		g.millisecond()
		held := g.served["settlement"] == 0
		interrupt(g)
		g.Step(g.now)
		if !held || g.served["settlement"] == 0 {
			t.Errorf("%s: held %v, and then served %v", name, held, g.served)
		}
	}
}

func TestALoneCallerIsSeldomKeptWaiting(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Second} {
		g, delayed := newGroup(), 0
		for effect := 1; effect <= 1000; effect++ {
			g.now += pause
			g.offer("lone", 1, 100)
			g.millisecond()
			g.settle()
			g.millisecond()
			if g.served["settlement"] < effect*Cost(1, 0) {
				delayed++
			}
			for g.served["settlement"] < effect*Cost(1, 0) {
				g.millisecond()
			}
		}
		if delayed > 10 || pause > 0 && delayed > 0 {
			t.Errorf("with pauses of %v, %d of 1,000 effects were delayed", pause, delayed)
		}
	}
}
