//go:build integration

package sdksuite

import (
	"os"
	"path/filepath"
	"syscall"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/test/must"
)

func (w *world) declareTime() {
	must.Get(w.operator.Cluster(client.Options{}).Declare(w.t.Context(), &apiv1.DeclareRequest{
		Service: externalService, Declarations: &apiv1.Declarations{FinishedWithinMs: 1},
	}))
}

func killedAndRestarted(w *world) {
	w.declareTime()
	lock := filepath.Join(w.t.TempDir(), "lock")
	holder := w.agent(lock)
	w.upstream.catch(holder, w.guarded("k"), "/before")
	file := must.Get(os.Open(lock))
	if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
		w.t.Fatal("the live holder does not have its lock")
	}
	must.Do(w.t, os.WriteFile(lock+".copy", must.Get(os.ReadFile(lock)), 0o600))
	w.expect(w.agent(lock+".copy").decide(w.guarded("under a copy")), "committed")
	w.cut()

	holder.signal(syscall.SIGKILL)
	must.Do(w.t, syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
	must.Do(w.t, syscall.Flock(int(file.Fd()), syscall.LOCK_UN))
	must.Do(w.t, file.Close())
	must.Do(w.t, os.Chown(lock, os.Getuid(), os.Getgid()))
	w.agent(lock)
	w.revoke()
	w.expectKeys("the ledger", w.ledger(externalService), "k", "under a copy")
}
