package main

import (
	"fmt"
	"sync"
	"syscall"

	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/test/upgrade"
)

const (
	waitMs       = 10_000
	busyCallers  = 8
	busyReceipts = 200
)

type object = upgrade.Object

// work uses a cluster in every way that leaves state behind.
type work struct {
	cluster *upgrade.Cluster
	record  upgrade.Record
	// issuer is the key that creates the present round's roots.
	issuer string
	// archive is a directory, or empty.
	archive string
}

// do makes a call that must succeed.
func (w *work) do(call upgrade.Call) object { return w.expect(call, "").Reply }

func (w *work) expect(call upgrade.Call, reason string) upgrade.Answer {
	answer := must.Get(w.cluster.Ask(call))
	if answer.Reason != reason {
		panic(fmt.Sprintf("%+v got %+v, and not %q", call, answer, reason))
	}
	return answer
}

// keep records a call whose answer must never change.
func (w *work) keep(call upgrade.Call, reason string) object {
	answer := w.expect(call, reason)
	w.record.Exchanges = append(w.record.Exchanges, upgrade.Exchange{Call: call, Answer: answer})
	return answer.Reply
}

func (w *work) asIssuer(method string, request object) upgrade.Call {
	call := upgrade.AtAuthority(method, request)
	call.Key = w.issuer
	return call
}

func (w *work) root(name string) (token string) {
	request := object{"root": name, "services": []string{upgrade.Jobs, upgrade.Payments}, "labels": object{"run": name}}
	return upgrade.Text(w.do(w.asIssuer("CreateRoot", request)), "token")
}

func (w *work) spawn(parent, name string) (token string) {
	return upgrade.Text(w.do(upgrade.Spawn(parent, name)), "carriers", 0, "token")
}

func (w *work) pay(token, key string, cents int) {
	w.do(upgrade.Pay(token, key, cents))
	w.keep(upgrade.Pay(token, key, cents), "")
}

func (w *work) admit(token, key string) (permit string) {
	return upgrade.Text(w.do(upgrade.Admit(token, key, "first")), "permit")
}

func (w *work) job(token, key, outcome string) {
	settle := upgrade.Settle(w.admit(token, key), outcome)
	w.do(settle)
	w.keep(settle, "")
	if outcome != "failed" {
		w.keep(upgrade.Admit(token, key, "second"), "")
	}
}

// act leaves a row of each outcome but unknown and abandoned.
func (w *work) act(token string) {
	w.pay(token, "deposit", 100)
	w.pay(token, "spend", -30)
	w.pay(token, "overdraw", -1000)
	w.job(token, "done", "committed")
	w.job(token, "broken", "failed")
}

func (w *work) describe(root string, epoch int) {
	for _, method := range []string{"GetRoot", "ListCarriers"} {
		w.keep(upgrade.AtAuthority(method, upgrade.Epoch(root, epoch)), "")
	}
	for token, more := "", true; more; more = token != "" {
		request := object{"root": root, "epoch": epoch, "pageToken": token}
		token = upgrade.Text(w.keep(upgrade.AtAuthority("ListAcceptances", request), ""), "nextPageToken")
	}
}

// ended records a root whose certificate is final.
func (w *work) ended(root string) {
	w.keep(upgrade.AtAuthority("GetCertificate", upgrade.Epoch(root, 1)), "")
	w.describe(root, 1)
}

func (w *work) round(prefix string) {
	var round upgrade.Round
	round.IssuerKey = w.key(prefix+"-issuer", "issuer")
	w.issuer = round.IssuerKey
	w.revokedKey(prefix)
	w.finishedRoot(prefix + "-done")
	w.forcedRoot(prefix + "-forced")
	round.RootToken, round.Worker, round.Permit = w.liveRoot(prefix + "-live")
	round.Rebound = w.rebind(prefix+"-moved", prefix+"-heir")
	round.HeldPermit = w.pendingRoot(prefix + "-pending")
	round.Returned = w.reauthorizedRoot(prefix + "-again")
	w.record.Rounds[prefix] = round
	for _, action := range []string{"create-root", "rebind", "reauthorize"} {
		filter := object{"actor": prefix + "-issuer", "action": action}
		w.keep(upgrade.Call{To: upgrade.Authority, Method: "Cluster/ListAuditEvents", Request: filter}, "")
	}
	must.Get(w.cluster.Run("bundle", prefix+"-done", prefix+"-moved", "--out", prefix+".zip"))
}

func (w *work) key(name, role string) (secret string) {
	request := object{"name": name, "roles": []string{role}}
	return upgrade.Text(
		w.do(upgrade.Call{To: upgrade.Authority, Method: "Cluster/CreateKey", Request: request}),
		"secret",
	)
}

func (w *work) revokedKey(prefix string) {
	list := upgrade.AtAuthority("ListRoots", object{})
	list.Key = w.key(prefix+"-auditor", "auditor")
	w.do(upgrade.Call{To: upgrade.Authority, Method: "Cluster/RevokeKey", Request: object{"name": prefix + "-auditor"}})
	w.keep(list, "UNAUTHENTICATED")
}

func (w *work) finishedRoot(name string) {
	root := w.root(name)
	worker := w.spawn(root, "worker")
	w.act(worker)
	w.pay(w.spawn(worker, "child"), "tip", 1)
	w.spawn(root, "idle")
	byLabel := upgrade.AtAuthority("Revoke", object{"labels": object{"run": name}, "requestId": name, "reason": "done"})
	w.do(byLabel)
	w.keep(byLabel, "")
	w.keep(upgrade.Pay(worker, "late", 1), "REVOKED")
	w.keep(upgrade.Admit(worker, "late", "first"), "REVOKED")
	w.keep(upgrade.Spawn(worker, "late"), "REVOKED")
	w.ended(name)
}

func (w *work) forcedRoot(name string) {
	root := w.root(name)
	w.job(w.spawn(root, "unsure"), "lost", "unknown")
	permit := w.admit(w.spawn(root, "stuck"), "stuck")
	w.expect(upgrade.Revoke(name, 1, 200), "PENDING")
	w.do(upgrade.AtAuthority("AbandonPermits", object{"permits": []string{permit}, "note": "its holder is gone"}))
	w.keep(upgrade.Revoke(name, 1, waitMs), "FORCED")
	w.ended(name)
}

func (w *work) liveRoot(name string) (root, worker, permit string) {
	root = w.root(name)
	worker = w.spawn(root, "worker")
	w.keep(upgrade.Spawn(root, "worker"), "")
	w.act(worker)
	permit = w.admit(worker, "open")
	w.keep(upgrade.Admit(worker, "open", "first"), "")
	w.describe(name, 1)
	return root, worker, permit
}

func (w *work) rebind(from, to string) (rebound string) {
	spawned := w.do(upgrade.Spawn(w.root(from), "worker"))
	rebound = upgrade.Text(spawned, "carriers", 0, "token")
	w.pay(rebound, "before", 5)
	w.root(to)
	carriers := []string{upgrade.Text(spawned, "carriers", 0, "id")}
	rebind := w.asIssuer("Rebind", object{"carriers": carriers, "toRoot": to, "toEpoch": 1})
	w.do(rebind)
	w.do(upgrade.Revoke(from, 1, waitMs))
	w.keep(rebind, "")
	w.pay(rebound, "after", 5)
	w.pay(w.spawn(rebound, "child"), "tip", 1)
	w.keep(upgrade.Spawn(rebound, "child"), "")
	w.ended(from)
	w.describe(to, 1)
	return rebound
}

func (w *work) pendingRoot(name string) (permit string) {
	worker := w.spawn(w.root(name), "worker")
	w.act(worker)
	permit = w.admit(worker, "held")
	w.expect(upgrade.Revoke(name, 1, 1000), "PENDING")
	w.keep(upgrade.Revoke(name, 1, 1), "PENDING")
	w.keep(upgrade.Pay(worker, "late", 1), "REVOKED")
	w.keep(upgrade.Call{To: upgrade.Jobs, Method: "Sink/CheckPermit", Request: object{"permit": permit}}, "")
	w.keep(upgrade.AtAuthority("ListPermits", object{"root": name}), "")
	return permit
}

func (w *work) reauthorizedRoot(name string) (worker string) {
	old := w.spawn(w.root(name), "worker")
	w.pay(old, "deposit", 100)
	w.do(upgrade.Revoke(name, 1, waitMs))
	grant := w.do(w.asIssuer("Reauthorize", object{"root": name, "afterEpoch": 1}))
	worker = w.spawn(upgrade.Text(grant, "token"), "worker")
	w.pay(worker, "deposit", 100)
	w.keep(upgrade.Pay(old, "late", 1), "REVOKED")
	w.ended(name)
	w.describe(name, 2)
	return worker
}

// killUnderLoad kills the nodes while entries are written and not yet applied, and keeps each confirmed receipt.
func (w *work) killUnderLoad() {
	w.issuer = "" // The issuers' audit events are on record already.
	w.record.BusyToken = w.spawn(w.root("busy"), "worker")
	var mu sync.Mutex
	var callers sync.WaitGroup
	enough, confirmed := make(chan struct{}), 0
	for range busyCallers {
		callers.Go(func() {
			for {
				mu.Lock()
				key := fmt.Sprint("busy-", len(w.record.BusyKeys))
				w.record.BusyKeys = append(w.record.BusyKeys, key)
				mu.Unlock()
				call := upgrade.Pay(w.record.BusyToken, key, 1)
				answer, err := w.cluster.AskOnce(call)
				if err != nil {
					return
				}
				answer.Reply["replayed"] = true
				mu.Lock()
				w.record.Exchanges = append(w.record.Exchanges, upgrade.Exchange{Call: call, Answer: answer})
				confirmed++
				if confirmed == busyReceipts {
					close(enough)
				}
				mu.Unlock()
			}
		})
	}
	<-enough
	w.cluster.Stop(syscall.SIGKILL)
	callers.Wait()
}
