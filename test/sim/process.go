package sim

import (
	"errors"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/disk"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

// maxDrift is how far a clock's rate may be off, in thousandths.
const maxDrift = 50

// process is one run of a node, and its replica.Shell.
type process struct {
	w    *world
	node *node
	*replica.Node
	dead, archives bool
	// knownKeys counts the rotations that its keys.json has.
	knownKeys int
	// resumeAt ends a pause. The rest of a step that a pause interrupts runs at
	// once, but sees the clock of that time, and its frames leave only then.
	resumeAt time.Duration

	clockOffset time.Duration
	drift       time.Duration
	// logWriter is the actor that writes the log.
	logWriter *actor
	machines  map[topology.GroupID]*spy
}

func (p *process) time() time.Duration { return max(p.w.now, p.resumeAt) }

func (p *process) clock() replica.Instant { return p.clockOffset + p.time() + p.time()*p.drift/1000 }

func (p *process) Now() replica.Instant {
	if p.w.hiccups() {
		p.w.note("pause inside a step", p.node.id)
		p.pause(p.w.faultLength())
	}
	return p.clock()
}

// wallStart is the true time at which a run begins.
var wallStart = time.Unix(1_800_000_000, 0)

func (p *process) WallTime() time.Time {
	return wallStart.Add(p.time() + p.node.wallOffset)
}

func (p *process) Random() uint64 { return p.w.random.Uint64() }

func (p *process) Send(to topology.NodeID, lane replica.Lane, frame []byte) {
	if !p.dead && p.w.hiccups() {
		p.w.note("crash inside a step", p.node.id)
		p.node.crashBriefly()
	}
	if !p.dead {
		p.w.network.send(p.time(), p.node.id, to, lane, frame)
	}
}

func (p *process) Fail(err error) {
	if !errors.Is(err, disk.ErrSync) && !errors.Is(err, errStoreWrite) {
		history.Violate(history.NoPanic, "node %d stopped: %v", p.node.id, err)
	}
	if !p.dead {
		p.w.note("crash inside a write", p.node.id)
		p.node.crashBriefly()
	}
}

func (p *process) pause(d time.Duration) { p.resumeAt = max(p.resumeAt, p.w.now+d) }

// run runs an event of this process, later if it is paused, and never if it is dead.
func (p *process) run(needsDisk bool, event func()) {
	ready := p.resumeAt
	if needsDisk {
		ready = max(ready, p.node.stalledUntil)
	}
	switch {
	case p.dead:
	case ready > p.w.now:
		p.w.at(ready+p.w.jitter(), func() { p.run(needsDisk, event) })
	default:
		event()
	}
}

func (p *process) Background(job func()) {
	p.w.after(p.w.between(p.w.plan.syncTime, 16*p.w.plan.syncTime), func() { p.run(true, job) })
}

func (p *process) Compute(job func()) {
	p.w.after(p.w.between(p.w.plan.syncTime/16, 2*p.w.plan.syncTime), func() { p.run(false, job) })
}

func (p *process) Block(wait func())  { wait() }
func (p *process) Later(reply func()) { reply() }

func (p *process) Spawn(name string, step func() replica.Instant) replica.Mailbox {
	a := &actor{process: p, step: step}
	if name == replica.LogActor {
		p.logWriter = a
	}
	a.wake()
	return a
}

// actor is a mailbox and the rounds that empty it.
type actor struct {
	process        *process
	step           func() replica.Instant
	prompt, normal []func()
	// due is set while a round is scheduled, and timer is what the last step asked for.
	due   bool
	timer replica.Instant
	// asked counts the calls of Round.
	asked int
}

func (a *actor) Post(priority replica.Priority, event func()) bool {
	if priority >= replica.Consensus && a.process.w.hiccups() {
		a.process.w.note("full mailbox", a.process.node.id)
		return false
	}
	if priority >= replica.Normal {
		a.normal = append(a.normal, event)
	} else {
		a.prompt = append(a.prompt, event)
	}
	if priority != replica.Quiet {
		a.wake()
	}
	return true
}

// Round makes one step in four wait for the next.
func (a *actor) Round() bool {
	if a.asked++; a.asked%4 != 0 {
		return true
	}
	a.wake()
	return false
}

func (a *actor) wake() {
	if a.due {
		return
	}
	a.due = true
	p, w := a.process, a.process.w
	delay := w.jitter()
	if a == p.logWriter {
		delay = w.between(w.plan.syncTime, 3*w.plan.syncTime) + p.node.syncDelay
	}
	w.after(delay, func() { p.run(a == p.logWriter, a.round) })
}

func (a *actor) round() {
	p := a.process
	events := append(a.prompt, a.normal...)
	a.due, a.prompt, a.normal = false, nil, nil
	for _, event := range events {
		event()
		if p.dead {
			return
		}
	}
	switch wake := a.step(); {
	case wake <= p.clock():
		a.wake()
	case wake != a.timer && wake != replica.Never:
		a.timer = wake
		// An hour is longer than any run, and keeps the product in range.
		p.w.at(p.time()+min(wake-p.clock(), time.Hour)*1000/(1000+p.drift)+2, func() {
			if a.timer == wake {
				a.timer = 0
				a.wake()
			}
		})
	}
}
