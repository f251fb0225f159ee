package sim

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

func TestFarewellScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, []script{
		{"the others reboot in turn while one is down", three, othersRebootInTurn},
		{"a later run is rolled back to the clean stop", three, laterRunIsRolledBack},
		{"an older disk follows a clean stop", three, olderDiskFollowsACleanStop},
		{"a replica stops cleanly before it has caught up", three, cleanStopUnderTheFloor},
		{"the process lives on after its farewell", three, processOutlivesItsFarewell},
		{"two runs each reach some of the witnesses", five, runsReachSomeWitnesses},
		{"the witness is moved out", three, witnessIsMovedOut},
		{"a reboot takes an hour", three, rebootTakesAnHour},
		{"an operator vouches while the witness is cut off", three, vouchPastTheWitness(false)},
		{"an operator stops the witness, and vouches", three, vouchPastTheWitness(true)},
	})
}

func rebootTakesAnHour(w *world) {
	carrier := w.begin()
	w.node(1).crash(true)
	w.stopCleanly(2)
	w.node(3).process.clockOffset += time.Hour
	w.sleep(time.Second)
	w.node(2).start()
	w.useEveryService(carrier)
	w.node(1).start()
}

// Node 3 has node 2's farewell, and never hears of the run that node 2 is vouched for in.
func vouchPastTheWitness(stopped bool) func(*world) {
	return func(w *world) {
		carrier := w.begin()
		w.connect(nodes(2, 3))
		w.node(3).process.Resign()
		atTheStop := w.stopCleanly(2)
		w.connect(nodes(1, 2))
		if stopped {
			w.node(3).crash(true)
		}
		w.node(2).start()
		w.sleep(time.Second)
		w.node(2).vouchFor(w.paymentService().ID)
		if w.sleep(time.Second); stopped && !w.joined(2)() {
			history.Violate(history.Progress, "the vouch has not taken effect")
		}
		w.node(3).start()
		w.payAmong(carrier, 1, 2)
		w.connect(nodes(2, 3))
		w.restore(2, atTheStop)
		w.payAmong(carrier, 2, 3)
		w.restore(3, w.node(3).media)
	}
}

// sayFarewell has a node do all that it does before it exits.
func (w *world) sayFarewell(id topology.NodeID) {
	p := w.node(id).process
	p.Resign()
	p.SayFarewell()
	w.soon(func() bool { return !p.Parting() })
}

// stopCleanly returns the disk that the node has stopped with.
func (w *world) stopCleanly(id topology.NodeID) media {
	w.sayFarewell(id)
	w.node(id).crash(true)
	return w.node(id).clone()
}

// payAmong has a payment made by those nodes alone, if they can.
func (w *world) payAmong(carrier *history.Carrier, ids ...topology.NodeID) {
	w.connect(ids)
	w.sleep(2 * time.Second)
	w.pay(ids[0], carrier)
	w.sleep(500 * ms)
}

func othersRebootInTurn(w *world) {
	carrier := w.begin()
	w.node(1).crash(true)
	for _, id := range nodes(2, 3, 3, 2) {
		w.stopCleanly(id)
		w.sleep(w.between(ms, 5*time.Second))
		w.node(id).start()
		w.useEveryService(carrier)
	}
	w.node(1).start()
}

// Node 2 uses its farewell, and then helps node 1 to an entry that node 3 lacks.
func laterRunIsRolledBack(w *world) {
	carrier := w.begin()
	w.connect(nodes(2, 3))
	stopped := w.stopCleanly(2)
	w.node(3).process.Resign() // So the logs stay as they are.
	w.node(2).start()
	w.soon(w.joined(2))
	w.payAmong(carrier, 1, 2)
	w.connect(nodes(2, 3))
	w.restore(2, stopped)
	w.payAmong(carrier, 2, 3)
	w.restore(3, w.node(3).media)
}

func olderDiskFollowsACleanStop(w *world) {
	carrier := w.begin()
	old := w.node(2).clone()
	w.connect(nodes(1, 2))
	w.pay(1, carrier)
	w.connect(nodes(2, 3))
	w.stopCleanly(2)
	w.restore(2, old)
	w.payAmong(carrier, 2, 3)
}

// Node 2 has heard from node 1 of an entry that it has lost, and a new run would not know that.
func cleanStopUnderTheFloor(w *world) {
	carrier := w.begin()
	old := w.node(2).clone()
	w.connect(nodes(1, 2))
	w.pay(1, carrier)
	w.connect(nodes(1, 2), nodes(2, 3))
	w.restore(2, old)
	w.soon(w.joined(2))
	w.connect(nodes(2, 3))
	w.restore(2, w.stopCleanly(2))
	w.payAmong(carrier, 2, 3)
}

func processOutlivesItsFarewell(w *world) {
	carrier := w.begin()
	w.connect(nodes(2, 3))
	w.node(3).process.Resign()
	w.sayFarewell(2)
	stopped := w.node(2).clone()
	w.payAmong(carrier, 1, 2)
	w.connect(nodes(2, 3))
	w.restore(2, stopped)
	w.payAmong(carrier, 2, 3)
	w.restore(3, w.node(3).media)
}

func runsReachSomeWitnesses(w *world) {
	carrier := w.begin()
	w.connect(nodes(2, 3, 4, 5))
	stopped := w.stopCleanly(2)
	w.connect(nodes(2, 3))
	w.node(2).start()
	w.soon(w.joined(2))
	w.payAmong(carrier, 1, 2, 3)
	w.connect(nodes(2, 4, 5))
	w.restore(2, stopped)
	w.payAmong(carrier, 4, 2, 5)
}

// Node 2 then runs from an empty disk, without having asked node 3, which still has its farewell.
func witnessIsMovedOut(w *world) {
	carrier := w.begin()
	w.connect(nodes(2, 3))
	stopped := w.stopCleanly(2)
	w.connect(nodes(1, 3, 4), nodes(1, 2, 4))
	w.restore(2, w.blankMedia())
	w.move(w.paymentService(), 3, 4)
	w.sleep(4 * time.Second)
	w.restore(2, w.node(2).media)
	w.sleep(4 * time.Second)
	w.payAmong(carrier, 1, 2)
	w.connect(nodes(2, 3))
	w.restore(2, stopped)
	w.soon(w.joined(2))
	w.payAmong(carrier, 4, 2)
}
