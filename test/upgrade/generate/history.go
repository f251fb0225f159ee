package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"syscall"

	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/test/upgrade"
)

// manifestLimit is small, so that a few jobs bring seals.
const manifestLimit = 16

// history leaves the cluster killed.
func (w *work) history() {
	h := &upgrade.History{}
	w.record.History = h
	w.addSink()
	h.LongRoot = w.sealedRoot("long")
	h.Aged = w.agedRoot("aged")
	h.Held, h.HeldPermit = w.rootWithStops("stops")
	h.Spared = w.stopOfReboundParent("birth", "heir")
	w.awaitArchive()
	w.killDuringMove()
}

func (w *work) carrier(parent, name string) upgrade.Carrier {
	return must.Get(w.cluster.SpawnWhenThereIsRoom(parent, name))
}

func (w *work) addSink() {
	must.Get(w.cluster.Run("node", "repair", "off"))
	must.Get(w.cluster.Run("node", "add", upgrade.MovingTo, "--like", upgrade.MovingFrom, "--host", "127.0.0.1"))
	w.cluster.Stop(syscall.SIGTERM)
	w.cluster.File = must.Get(upgrade.Open(w.cluster.Dir, w.cluster.Program)).File
	check(w.cluster.Start())
}

func (w *work) sealedRoot(name string) (root string) {
	root = w.root(name)
	for i := range upgrade.SealedJobs {
		job := w.carrier(root, fmt.Sprint("job-", i))
		w.pay(job.Token, "fee", 1)
		w.do(upgrade.AtAuthority("FinishCarrier", object{"token": job.Token}))
	}
	return root
}

func (w *work) agedRoot(name string) upgrade.Carrier {
	worker := w.carrier(w.root(name), "worker")
	for i := range upgrade.MovedPayments {
		if key := fmt.Sprint("fee-", i); i%100 == 0 {
			w.pay(worker.Token, key, 1)
		} else {
			w.do(upgrade.Pay(worker.Token, key, 1))
		}
	}
	check(upgrade.Eventually(func() error {
		if len(must.Get(filepath.Glob(w.archive+"/*/payments.*/packs/*/*"))) == 0 {
			return errors.New("no rows have moved")
		}
		return nil
	}))
	return worker
}

// stop records an acknowledged stop and its certificates.
func (w *work) stop(carrier upgrade.Carrier) {
	call := upgrade.StopCarrier(carrier.ID, waitMs)
	for _, stop := range upgrade.StopsIn(w.do(call)) {
		w.keep(upgrade.AtAuthority("GetCertificate", upgrade.Epoch(stop, 1)), "")
	}
	w.keep(call, "")
	w.keep(upgrade.Pay(carrier.Token, "late", 1), "REVOKED")
}

func (w *work) rootWithStops(name string) (held upgrade.Carrier, permit string) {
	root := w.root(name)
	stopped := w.carrier(root, "stopped")
	child := w.spawn(stopped.Token, "child")
	w.pay(child, "fee", 1)
	w.stop(stopped)
	w.keep(upgrade.Pay(child, "late", 1), "REVOKED")

	held = w.carrier(root, "held")
	permit = w.admit(w.spawn(held.Token, "child"), "open")
	w.expect(upgrade.StopCarrier(held.ID, 1000), "PENDING")
	w.keep(upgrade.StopCarrier(held.ID, 1), "PENDING")
	return held, permit
}

func (w *work) stopOfReboundParent(from, to string) (child upgrade.Carrier) {
	parent := w.carrier(w.root(from), "parent")
	child = w.carrier(parent.Token, "child")
	w.root(to)
	w.do(upgrade.AtAuthority("Rebind", object{"carriers": []string{parent.ID, child.ID}, "toRoot": to, "toEpoch": 1}))
	w.stop(parent)
	return child
}

func (w *work) killDuringMove() {
	move := object{"group": upgrade.MovingGroup, "from": upgrade.MovingFrom, "to": upgrade.MovingTo}
	w.do(upgrade.Call{To: upgrade.Authority, Method: "Cluster/MoveReplica", Request: move})
	check(w.cluster.Kill(upgrade.MovingTo))
	for i := range 8 { // The roots spread over both partitions.
		w.pay(w.spawn(w.root(fmt.Sprint("moving-", i)), "worker"), "fee", 1)
	}
	if group := upgrade.Group(w.do(upgrade.Health()), upgrade.MovingGroup); upgrade.Find(group, "moving") != true {
		panic(fmt.Sprint("no move is under way: ", group))
	}
	w.cluster.Stop(syscall.SIGKILL)
}
