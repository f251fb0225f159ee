package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const ms = time.Millisecond

// wideWorld is a world whose packets take time, and keep their order on each link as they do in TCP.
type wideWorld struct {
	*world
	oneWay func(from, to nodeID) time.Duration
	clock  time.Duration
	flying []flight
}

type flight struct {
	packet
	due time.Duration
}

func newWideWorld(t *testing.T, seed uint64, members ...nodeID) *wideWorld {
	w := &wideWorld{world: newWorld(t, seed, len(members), members...), oneWay: everywhere(0)}
	w.carry = func(p packet) []packet {
		due := w.clock + w.oneWay(p.from, p.to)
		for _, ahead := range w.flying {
			if ahead.from == p.from && ahead.to == p.to && ahead.lane == p.lane {
				due = max(due, ahead.due)
			}
		}
		if due == w.clock {
			return []packet{p}
		}
		w.flying = append(w.flying, flight{p, due})
		return nil
	}
	w.pass(3 * time.Second)
	return w
}

func everywhere(roundTrip time.Duration) func(_, _ nodeID) time.Duration {
	return func(_, _ nodeID) time.Duration { return roundTrip / 2 }
}

func around(id nodeID, roundTrip time.Duration) func(_, _ nodeID) time.Duration {
	return func(from, to nodeID) time.Duration {
		if from == id || to == id {
			return roundTrip / 2
		}
		return 0
	}
}

func (w *wideWorld) pass(d time.Duration) {
	for ; d > 0; d -= pace {
		w.clock += pace
		for _, n := range w.nodes {
			n.now += pace
		}
		w.flying = slices.DeleteFunc(w.flying, func(f flight) bool {
			if to := w.node(f.to); f.due <= w.clock && to.Node != nil {
				to.Receive(f.from, f.frame)
			}
			return f.due <= w.clock
		})
		w.pump(w.everyone()...)
	}
}

func (w *wideWorld) within(limit time.Duration, what string, holds func() bool) {
	w.t.Helper()
	for end := w.clock + limit; !holds(); w.pass(pace) {
		if w.clock >= end {
			w.t.Fatalf("%v was not enough for %s", limit, what)
		}
	}
}

// serves requires one call, with the timeout of a call between groups, to succeed in that time.
func (w *wideWorld) serves(via nodeID, limit time.Duration) {
	w.t.Helper()
	read := w.call(via, replicatest.Read(), 400*ms)
	w.within(limit, "a read", func() bool { return read.done })
	if read.err != nil {
		w.t.Fatal(read.err)
	}
}

// restartAll has the nodes forget how fast their links once were.
func (w *wideWorld) restartAll() {
	for _, id := range w.everyone() {
		w.crash(id)
		w.start(id)
	}
}

// preferZones puts A in zone a, B in zone b, and so on.
func (w *wideWorld) preferZones(zones ...string) {
	p := proto.CloneOf(w.node(A).clusterMap.Proto)
	p.Version, p.LeaderZones = p.Version+1, zones
	for i, n := range p.Nodes {
		n.Zone = string(rune('a' + i))
	}
	m, err := topology.New(p)
	if err != nil {
		w.t.Fatal(err)
	}
	w.setMap(m, w.everyone()...)
}

func inGroupsOfEachSize(t *testing.T, test func(*testing.T, *wideWorld)) {
	for _, members := range [][]nodeID{{A, B, C}, {A, B, C, D, E}} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(len(members), "/", seed), func(t *testing.T) {
				test(t, newWideWorld(t, seed, members...))
			})
		}
	}
}

func TestALeaderWithSlowLinksHandsOverUntilTheyRecover(t *testing.T) {
	inGroupsOfEachSize(t, func(t *testing.T, w *wideWorld) {
		w.oneWay = around(A, 300*ms)
		w.within(4*time.Second, "a handover", func() bool { return w.leads(B) })
		term := w.node(B).status().Term
		w.pass(30 * time.Second)
		w.serves(C, pace)
		if now := w.node(B).status().Term; now != term {
			t.Errorf("the term went from %d to %d", term, now)
		}
		if slow := w.node(C).DegradedLinks(); len(slow) != 1 || slow[0].To != A || slow[0].RoundTrip != 300*ms {
			t.Errorf("C names the links %+v", slow)
		}

		w.oneWay = everywhere(0)
		w.within(15*time.Second, "A to lead again", func() bool { return w.leads(A) })
		if slow := w.node(C).DegradedLinks(); len(slow) > 0 {
			t.Errorf("C still names the links %+v", slow)
		}
	})
}

// Each answer comes just after a ping was due, so pings that kept to their schedule would take 400 ms each.
func TestASlowLinkIsFoundInSixOfItsRoundTrips(t *testing.T) {
	const roundTrip = 320 * ms
	w := newWideWorld(t, 1, A, B, C)
	w.oneWay = around(A, roundTrip)
	w.within(6*roundTrip+550*ms, "a handover", func() bool { return w.leads(B) })
}

func TestALeaderWhoseLinksLosePacketsHandsOver(t *testing.T) {
	inGroupsOfEachSize(t, func(_ *testing.T, w *wideWorld) {
		w.oneWay = func(from, to nodeID) time.Duration {
			if (from == A || to == A) && w.random.IntN(10) == 0 {
				return 200 * ms // TCP sends it again after that long.
			}
			return 0
		}
		w.within(10*time.Second, "a handover", func() bool { return w.leads(B) })
	})
}

func TestALinkThatComesAndGoesMovesTheLeadershipAFewTimes(t *testing.T) {
	w := newWideWorld(t, 1, A, B, C)
	term := w.node(B).status().Term
	for range 12 {
		w.oneWay = around(A, 300*ms)
		w.pass(5 * time.Second)
		w.oneWay = everywhere(0)
		w.pass(25 * time.Second)
	}
	if moves := w.node(B).status().Term - term; moves > 5 || !w.leads(B) {
		t.Errorf("the leadership moved %d times", moves)
	}
}

func TestNoHandoverHelpsWith(t *testing.T) {
	for name, fault := range map[string]func(*wideWorld){
		"one slow link of two": func(w *wideWorld) {
			w.oneWay = func(from, to nodeID) time.Duration {
				return min(around(A, 300*ms)(from, to), around(B, 300*ms)(from, to))
			}
		},
		"links that all slow down and recover": func(w *wideWorld) {
			w.oneWay = everywhere(300 * ms)
			w.pass(10 * time.Second)
			w.oneWay = everywhere(0)
		},
		"short stalls": func(w *wideWorld) {
			for range 20 {
				w.oneWay = around(A, 300*ms)
				w.pass(200 * ms)
				w.oneWay = everywhere(0)
				w.pass(time.Second)
			}
		},
		"a leader that waits for a processor": func(w *wideWorld) {
			// A runs five times a second, and hears nothing in between.
			var unread []packet
			direct := w.carry
			for range 100 {
				w.carry = func(p packet) []packet {
					if p.to != A {
						return []packet{p}
					}
					unread = append(unread, p)
					return nil
				}
				w.pump(A, B, C)
				w.run(200*ms, B, C)
				w.node(A).now += 200 * ms
				for _, p := range unread {
					w.node(A).Receive(p.from, p.frame)
				}
				unread, w.carry = nil, direct
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWideWorld(t, 1, A, B, C)
			term := w.node(A).status().Term
			fault(w)
			w.pass(10 * time.Second)
			if now := w.node(A).status().Term; now != term {
				t.Errorf("the term went from %d to %d", term, now)
			}
		})
	}
}

func TestAGroupWhoseMembersAreFarApartStartsServesAndFailsOver(t *testing.T) {
	inGroupsOfEachSize(t, func(t *testing.T, w *wideWorld) {
		w.oneWay = everywhere(440 * ms)
		w.restartAll()
		w.pass(20 * time.Second)
		term := w.node(A).status().Term
		for range 20 {
			w.serves(C, time.Second)
		}
		if now := w.node(A).status().Term; now != term || !w.leads(A) {
			t.Fatalf("the term went from %d to %d", term, now)
		}
		w.crash(A)
		w.pass(3 * time.Second)
		w.serves(C, time.Second)
	})
}

func TestLeadersFollowTheOrderOfTheZones(t *testing.T) {
	inGroupsOfEachSize(t, func(_ *testing.T, w *wideWorld) {
		leads := func(id nodeID) func() bool { return func() bool { return w.leads(id) } }
		w.preferZones("c", "b")
		w.within(time.Second, "the first zone to lead", leads(C))
		w.crash(C)
		w.elect(slices.DeleteFunc(w.everyone(), func(id nodeID) bool { return id == C })...)
		w.within(pace, "an unlisted zone to win", leads(A))
		w.within(3*time.Second, "the second zone to lead", leads(B))
		w.start(C)
		w.within(3*time.Second, "the first zone to lead again", leads(C))
		w.preferZones()
		w.within(3*time.Second, "the first member to lead", leads(A))
	})
}

func TestAFarZoneLeadsOnlyIfItIsPreferredAndItsLinksAreSound(t *testing.T) {
	w := newWideWorld(t, 1, A, B, C)
	w.oneWay = around(A, 80*ms)
	w.restartAll()
	w.within(5*time.Second, "a near member to lead", func() bool { return w.leads(B) })
	w.preferZones("a")
	w.within(15*time.Second, "the preferred zone to lead", func() bool { return w.leads(A) })
	w.pass(30 * time.Second)
	if slow := w.node(A).DegradedLinks(); !w.leads(A) || len(slow) > 0 {
		t.Fatalf("A is a %s, and names the links %+v", w.node(A).status().Role, slow)
	}
	w.oneWay = around(A, 380*ms)
	w.within(5*time.Second, "a handover", func() bool { return w.leads(B) })
}
