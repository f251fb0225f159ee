//go:build !race

package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

func TestSeedsThatShareLogs(t *testing.T) {
	runSeeds(t, FirstSharingSeed, fixedSeeds/5, map[string]int{
		"payments: ok": 1000, "settled: committed": 1000, "rebind: ok": 200, "revoke: acknowledged": 200,
		"disk: empty": 2, "disk: rolled back": 2, "moving": 2, "growing": 10, "log: installed a snapshot": 10,
		"added a service": 10,
	})
}

func TestSharedLogScripts(t *testing.T) {
	t.Parallel()
	shared := func(s script) plan {
		p := s.plan()
		p.archive.after = 100 * ms
		p.shareLogs([][]uint64{s.sinks})
		return p
	}
	runScriptsOn(t, shared, []script{
		{"the disks are rolled back, and only one tenant has lost something", three, onlyOneTenantHasLost},
	})
}

func TestIdleTenantScripts(t *testing.T) {
	t.Parallel()
	shared := func(s script) plan {
		p := s.plan()
		p.shareLogs([][]uint64{s.sinks})
		return p
	}
	runScriptsOn(t, shared, []script{
		{"all have slept for two leases", three, paymentAfterAQuietTime},
		{"only mail has had a fence", three, fencedAlone(mail)},
		{"only payments has had a fence", three, fencedAlone(payments)},
	})
}

func paymentAfterAQuietTime(w *world) {
	_, carrier := w.agent()
	w.sleep(2 * w.plan.lease)
	first := w.history.Effect(carrier, payments, w.name("key"))
	if w.attempt(first, "pay", habits{}); first.Receipt == nil {
		history.Violate(history.Progress, "the first effect after a quiet time is refused")
	}
}

// Its neighbor must not wait for a fence that is not in its own feed.
func fencedAlone(service string) func(*world) {
	return func(w *world) {
		all := w.plan.services
		w.plan.services = []string{service}
		narrow, _ := w.agent()
		w.plan.services = all
		w.revoke(narrow)
		w.sleep(2 * w.plan.lease)
		w.agent()
	}
}

func TestNewTenantScripts(t *testing.T) {
	t.Parallel()
	adding := func(toSharedLogs bool) func(script) plan {
		return func(s script) plan {
			p := s.plan()
			p.shareLogs([][]uint64{s.sinks})
			p.sharesLogs = toSharedLogs
			p.addLastServiceBesideOthers()
			return p
		}
	}
	runScriptsOn(t, adding(true), []script{{"a follower has not heard of it", three, followerLacksTheTenant}})
	runScriptsOn(t, adding(false), []script{{"a root names it before its log is founded", three, rootBeforeFounding}})
}

func followerLacksTheTenant(w *world) {
	w.dropDetours()
	w.network.cut(3*time.Second, false, func(from, to topology.NodeID) bool { return from == 6 && to == 3 })
	w.addServiceBeside()
	w.useAddedService()
	w.sleep(time.Second)
	w.agent()
	w.sleep(time.Second)
}

func rootBeforeFounding(w *world) {
	for _, id := range nodes(1, 2, 3) {
		w.node(id).crash(false)
	}
	w.addServiceBeside()
	w.sleep(time.Second)
	early := &pb.Authorize{Root: "early", Services: []string{payments}, Actor: "operator"}
	if _, err := call(w, w.layout.Shard(ident.SlotOf(early.Root)).ID, early); err == nil {
		history.Violate(history.P3, "a root acts at a partition that empty disks could start anew")
	}
}

// Mail seals no batch between the backup and the rollback, so the archive clears it.
func onlyOneTenantHasLost(w *world) {
	_, carrier := w.agent()
	w.sleep(time.Second)
	old := w.restartAll(nodes(1, 2, 3), nil)
	ofMail := func() (objects int) {
		for name := range w.objects.data {
			objects += strings.Count(name, "/"+mail)
		}
		return objects
	}
	before := ofMail()
	paid := w.history.Effect(carrier, payments, w.name("key"))
	w.persist(paid, func() bool {
		w.attempt(paid, "pay", habits{})
		return paid.Receipt != nil
	})
	w.sleep(500 * ms)
	if ofMail() != before {
		history.Violate(history.Progress, "the idle tenant has sealed a batch, so the script proves nothing")
	}
	w.onOldDisks(nodes(1, 2, 3), old, func() {
		// The other tenant cannot compare, and so stops no node.
		w.objects.unlistedFor = payments
		for range 30 {
			answers := paid.Answers
			if w.attempt(paid, "pay", habits{}); paid.Answers > answers {
				history.Violate(history.P1, "a tenant serves from old disks, which its neighbor has cleared")
			}
			w.sleep(100 * ms)
		}
		w.objects.unlistedFor = ""
	})
}
