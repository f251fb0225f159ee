package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/test/sim/history"
)

// maxBusy bounds the clients that wait at once, so that an outage does not end in a flood.
const maxBusy = 48

func (w *world) name(prefix string) string {
	w.names++
	return fmt.Sprint(prefix, w.names)
}

// recent draws from a list, and favours its end so that clients meet.
func recent[T any](w *world, items []T) T {
	return oneOf(w.random, items[max(0, len(items)-oneOf(w.random, 2, 6, 6, 20, len(items))):]...)
}

func (w *world) someCarrier() *history.Carrier { return recent(w, w.history.Carriers) }

// someRoot usually finds one that nobody has asked to revoke.
func (w *world) someRoot() *history.Root {
	root := recent(w, w.history.Roots)
	for tries := 0; tries < 3 && !root.Live(); tries++ {
		root = recent(w, w.history.Roots)
	}
	return root
}

func (w *world) someServices(of []string) []string {
	if w.chance(0.6) {
		return of
	}
	return []string{oneOf(w.random, of...)}
}

// populate gives the first faults something to hit.
func (w *world) populate() {
	for range 3 {
		root := w.createRoot(w.name("root"), 0, w.plan.services)
		w.useEveryService(w.child(root.Self, w.name("child")))
	}
}

func (w *world) sendTraffic() {
	actions := mix{
		{"root", 3, w.startRun},
		{"spawn", 4, func() { w.spawnSome(oneOf(w.random, w.someRoot().Self, w.someCarrier())) }},
		{"effect", 20, func() { w.useSome(w.someCarrier()) }},
		{"replay", 5, w.replaySome},
		{"rebind", 4, func() { w.rebindSome(w.someCarrier(), w.someRoot()) }},
		{"revoke", 1, func() { w.revokeSome(w.someRoot()) }},
		{"certificate", 2, func() { w.certify(recent(w, w.history.Roots)) }},
		{"race", 2, w.race},
	}.vary(w.random, 1, 1, 3)
	if w.plan.steps {
		actions = append(actions, weighted{"steps", 6, w.raceSteps})
	}
	if w.plan.stops {
		actions = append(actions, weighted{"stops", 6, w.raceStops})
	}
	if w.plan.seals {
		actions = append(actions, weighted{"jobs", 30, w.raceJobs})
	}
	if w.plan.revokesInBulk() {
		actions = append(actions, weighted{"more roots", 4, w.startRun}, weighted{"many revokes", 2, w.revokeMany})
	}
	if w.plan.moves {
		actions = append(actions, weighted{"old replay", 12, w.replayOld})
	}
	for w.stormy {
		if w.busy < maxBusy {
			w.launch(actions.draw(w.random).run)
		}
		w.sleep(w.between(w.plan.actionGap/16, 4*w.plan.actionGap))
	}
}

// startRun starts a root, or the next epoch of a revoked one, and its first carriers.
func (w *world) startRun() {
	name, epoch, services := w.name("root"), uint32(0), w.plan.services
	if old := recent(w, w.history.Roots); old.Cut() && w.chance(0.4) {
		name, epoch, services = old.ID.Name(), old.ID.Epoch(), old.Self.Services
	} else if w.chance(0.2) {
		services = w.someServices(services)
	}
	if root := w.createRoot(name, epoch, services); root != nil {
		w.spawnSome(root.Self)
	}
}

// spawnSome draws from few names, so that a parent often repeats itself.
func (w *world) spawnSome(parent *history.Carrier) {
	var names []string
	for _, i := range w.random.Perm(4)[:1+w.random.IntN(2)] {
		prefix := "child"
		if w.mayHaveSteps(parent) && i >= 2 {
			prefix = limits.StepKind
		}
		names = append(names, fmt.Sprint(prefix, i))
	}
	w.retry(func() bool {
		_, err := w.spawnChildren(parent, names...)
		return !retryable(err)
	})
}

func (w *world) useSome(carrier *history.Carrier) {
	effect := w.history.Effect(carrier, oneOf(w.random, carrier.Services...), w.newKey())
	payload := "pay"
	if effect.Service == payments && w.chance(0.15) {
		payload = history.Overdraft
	}
	w.retry(func() bool { return w.attempt(effect, payload, w.someHabits()) })
}

// replaySome sends a key again, whatever became of it, and now and then with another payload.
func (w *world) replaySome() {
	effect := recent(w, w.history.Effects)
	w.attempt(effect, oneOf(w.random, effect.Payload(), effect.Payload(), effect.Payload(), "other"), w.someHabits())
}

func (w *world) rebindSome(carrier *history.Carrier, to *history.Root) {
	carriers := []*history.Carrier{carrier}
	if other := w.someCarrier(); other != carrier && w.chance(0.3) {
		carriers = append(carriers, other)
	}
	w.retry(func() bool { return !slices.ContainsFunc(w.rebind(to, carriers...), retryable) })
}

func (w *world) revokeSome(root *history.Root) {
	w.retry(func() bool { return w.cut(root, oneOf[uint32](w.random, 0, 20, 500)) })
	w.retry(func() bool {
		w.certify(root)
		return w.watch(root)
	})
	w.certify(root)
}

// race does everything to one carrier within a few round trips.
func (w *world) race() {
	carrier, to := w.someCarrier(), w.someRoot()
	holder := func() *history.Root { return oneOf(w.random, append(carrier.Roots(), to)...) }
	moves := mix{
		{"effect", 6, func() { w.useSome(carrier) }},
		{"spawn", 2, func() { w.spawnSome(carrier) }},
		{"rebind", 2, func() { w.rebindSome(carrier, to) }},
		{"rebind elsewhere", 1, func() { w.rebindSome(carrier, w.someRoot()) }},
		{"revoke", 2, func() { w.revokeSome(holder()) }},
	}
	w.inQuickSuccession(moves)
}

func (w *world) inQuickSuccession(moves mix) {
	spread := oneOf[time.Duration](w.random, 1, 4, 30) * (w.plan.latency + w.plan.syncTime)
	for range 4 + w.random.IntN(8) {
		w.launch(moves.draw(w.random).run)
		w.sleep(time.Duration(w.random.Int64N(int64(spread))))
	}
	w.ambush(w.chooseVictim())
}
