package sim

import (
	"time"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// nodeFaults strike the victim that was chosen last.
func (w *world) nodeFaults() mix {
	return mix{
		{"crash", 4, func() { w.victim.crashBriefly() }},
		{"restart at once", 2, w.bounce},
		{"planned restart", 1, w.resign},
		{"failing sync", 2, func() { w.victim.log.FailSyncs = true }},
		{"failing volume", 2, func() { w.victim.storeChangesLeft = 1 + w.random.IntN(6) }},
		{"pause", 4, func() { w.victim.process.pause(w.faultLength()) }},
		{"isolation", 4, w.isolate},
		{"clock step", 1, w.stepClocks},
		{"stalled disk", 2, func() { w.victim.stalledUntil = w.now + w.faultLength() }},
		{"slow disk", 1, w.slowDisk},
		{"nearly full disk", 1, w.fillDisk},
		{"bad disk", 6, w.damageDisks},
		{"corrupt store", 1, w.corruptOpenStore},
	}
}

func (w *world) clusterFaults() mix {
	return mix{
		{"partition", 4, w.partition},
		{"broken links", 2, w.breakLinks},
		{"bad weather", 5, w.changeWeather},
		{"blackout", 1, w.blackout},
		{"move", 4, w.moveReplica},
		{"lost node", 1, w.loseNode},
		{"vouching", 1, w.vouch},
	}
}

// injectFaults runs until the storm is over.
func (w *world) injectFaults() {
	w.faults = append(w.nodeFaults(), w.clusterFaults()...).vary(w.random, 0, 0, 1, 3)
	for w.stormy {
		w.strike(w.chooseVictim())
		w.sleep(w.between(w.plan.faultGap/8, 4*w.plan.faultGap))
	}
}

// chooseVictim favours leaders.
func (w *world) chooseVictim() *node {
	if leader := w.groups[oneOf(w.random, w.layout.Groups...).ID].leader; leader != nil && w.chance(0.5) {
		return leader.node
	}
	return oneOf(w.random, w.nodes...)
}

func (w *world) strike(victim *node) {
	if w.stormy && victim.process != nil {
		w.victim = victim
		fault := w.faults.draw(w.random)
		w.note("fault: "+fault.name, victim.id)
		fault.run()
	}
}

// ambush may strike a node in the next moments. It waits a little between two,
// since each fault makes nodes log more.
func (w *world) ambush(victim *node) {
	if w.stormy && w.now >= w.nextAmbush && w.chance(w.plan.ambush) {
		w.nextAmbush = w.now + w.plan.faultGap
		w.after(w.between(10*time.Microsecond, 30*time.Millisecond), func() { w.strike(victim) })
	}
}

func (w *world) hiccups() bool { return w.stormy && w.chance(w.plan.hiccup) }

// faultLength reaches from less than a heartbeat to more than a lease.
func (w *world) faultLength() time.Duration {
	if w.chance(0.1) {
		return w.between(w.plan.lease, 2*w.plan.lease)
	}
	return w.between(20*time.Millisecond, 1500*time.Millisecond)
}

func (w *world) bounce() {
	w.victim.crash(false)
	w.after(w.jitter(), w.victim.start)
}

func (w *world) resign() {
	p := w.victim.process
	p.run(false, p.Resign)
	w.after(w.between(time.Millisecond, 300*time.Millisecond), func() {
		p.run(false, p.SayFarewell)
		p.closeAfterFarewell(w.now+w.between(time.Millisecond, 2*time.Second), func() {
			if w.chance(0.5) {
				p.node.backups = append(p.node.backups, p.node.clone())
			}
			p.node.crashBriefly()
		})
	})
}

// closeAfterFarewell stops a process cleanly, and calls then.
func (p *process) closeAfterFarewell(deadline time.Duration, then func()) {
	p.w.after(5*time.Millisecond, func() {
		p.run(false, func() {
			if p.Parting() && p.w.now < deadline {
				p.closeAfterFarewell(deadline, then)
				return
			}
			must(p.Close())
			then()
		})
	})
}

func (w *world) blackout() {
	for _, n := range w.nodes {
		n.crash(true)
		w.after(w.between(time.Millisecond, 500*time.Millisecond), n.start)
	}
}

// stepClocks moves the wall clock either way, and the steady one forward.
func (w *world) stepClocks() {
	w.victim.wallOffset = oneOf[time.Duration](w.random, -1, 1) * w.between(time.Second, 100_000*time.Hour)
	w.jumpSteadyClock(w.victim.process, oneOf(w.random, 0, w.between(time.Millisecond, time.Minute)))
}

// jumpSteadyClock lets as much time pass for the requests on their way to an upstream. No node can tell a jump from
// time that has passed, so P1 assumes that a declared time is true by the sink's clock.
func (w *world) jumpSteadyClock(p *process, by time.Duration) {
	p.clockOffset += by
	for _, r := range w.underWay {
		r.due -= by
		w.at(max(r.due, w.now), func() { w.land(r) })
	}
}

func (w *world) slowDisk() {
	n := w.victim
	n.syncDelay = w.between(20*time.Millisecond, 600*time.Millisecond)
	w.after(2*w.faultLength(), func() { n.syncDelay = 0 })
}

const plentyOfSpace = 1 << 40

func (w *world) fillDisk() {
	n := w.victim
	n.log.Space = w.plan.tuning.ReserveBytes / 2
	w.after(2*w.faultLength(), func() { n.log.Space = plentyOfSpace })
}

// cutAround cuts a set of nodes off, in one direction or both.
func (w *world) cutAround(inside func(topology.NodeID) bool) {
	direction := oneOf(w.random, "both", "both", "in", "out")
	w.network.cut(w.faultLength(), w.chance(0.4), func(from, to topology.NodeID) bool {
		return direction != "in" && inside(from) && !inside(to) || direction != "out" && !inside(from) && inside(to)
	})
}

func (w *world) isolate() {
	w.cutAround(func(id topology.NodeID) bool { return id == w.victim.id })
}

// partition splits the nodes at random, or cuts off one group's members.
func (w *world) partition() {
	side := w.random.Uint64()
	if w.chance(0.5) {
		side = 0
		for _, id := range oneOf(w.random, w.layout.Groups...).Members {
			side |= 1 << id
		}
	}
	w.cutAround(func(id topology.NodeID) bool { return side>>id&1 == 1 })
}

func (w *world) breakLinks() {
	share := oneOf(w.random, 0.1, 0.3, 0.5)
	w.network.cut(w.faultLength(), w.chance(0.4), func(_, _ topology.NodeID) bool { return w.chance(share) })
}

func (w *world) changeWeather() {
	sky := weather{
		until:    w.now + 3*w.faultLength(),
		lose:     oneOf(w.random, 0, 0.02, 0.2),
		repeat:   oneOf(w.random, 0, 0.05, 0.3),
		holdUp:   oneOf(w.random, 0, 0.05, 0.3, 1),
		holdUpTo: oneOf(w.random, 30*time.Millisecond, 300*time.Millisecond, 3*time.Second),
	}
	for lane := range sky.lanes {
		sky.lanes[lane] = w.chance(0.6)
	}
	w.network.weather = sky
}

// heal ends every fault. Frames that are on their way still arrive.
func (w *world) heal() {
	w.note("healing")
	w.stormy = false
	w.network.heal()
	for _, n := range w.nodes {
		n.log.Space, n.log.FailSyncs, n.storeChangesLeft, n.syncDelay = plentyOfSpace, false, 0, 0
		n.start()
	}
	w.after(operatorsPatience, w.giveUpLostEntries)
}
