//go:build integration

package sdksuite

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

func (w *world) declareTime() {
	must.Get(w.operator.Cluster(client.Options{}).Declare(w.t.Context(), &apiv1.DeclareRequest{
		Service: externalService, Declarations: &apiv1.Declarations{FinishedWithinMs: 1},
	}))
}

func killedAndRestarted(w *world) {
	w.declareTime()
	container := strings.Repeat("c", 64)
	lock := filepath.Join(w.t.TempDir(), "lock")
	holder := w.agent(lock)
	w.upstream.catch(holder, w.guarded("k"), "/before")
	file := must.Get(os.Open(lock))
	if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
		w.t.Fatal("the live holder does not have its lock")
	}
	must.Do(w.t, os.WriteFile(lock+".copy", must.Get(os.ReadFile(lock)), 0o600))
	w.expect(w.agent(lock+".copy").decide(w.guarded("under a copy")), "committed")
	w.driver = append(Driver{"env", "ROOTFENCE_CONTAINER=" + container}, w.driver...)
	contained := w.agent(lock + ".lost")
	w.upstream.catch(contained, w.guarded("in a container"), "/before")
	w.cut()
	contained.signal(syscall.SIGKILL)
	localtest.Eventually(w.t, func() error {
		request := &apiv1.AttestExitRequest{Containers: []string{container}, Note: "it was killed"}
		answer, err := w.operator.AttestExit(w.t.Context(), request)
		if len(answer.GetUnreachable()) > 0 {
			return errors.New("a partition did not answer")
		}
		return err
	})

	holder.signal(syscall.SIGKILL)
	must.Do(w.t, syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
	must.Do(w.t, syscall.Flock(int(file.Fd()), syscall.LOCK_UN))
	must.Do(w.t, file.Close())
	must.Do(w.t, os.Chown(lock, os.Getuid(), os.Getgid()))
	w.agent(lock)
	w.revoke()
	w.expectKeys("the ledger", w.ledger(externalService), "in a container", "k", "under a copy")
}
