package supervisor

import (
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rootfence/rootfence/test/must"
)

// A listing that fails counts as a helper, and so as an effect.
func TestChildrenAreListedWhileThreadsEnd(t *testing.T) {
	child := exec.Command("sleep", "600")
	must.Do(t, child.Start())
	var threads sync.WaitGroup
	t.Cleanup(func() {
		threads.Wait()
		_ = child.Process.Kill()
		_ = child.Wait()
	})
	for range 200 {
		threads.Go(func() {
			for t.Context().Err() == nil {
				ended := make(chan struct{})
				go func() {
					runtime.LockOSThread() // Its thread then ends with it.
					time.Sleep(50 * time.Millisecond)
					close(ended)
				}()
				<-ended
			}
		})
	}
	self := must.Get(os.Readlink("/proc/self"))
	for range 50 {
		children, err := childrenOf(self)
		if err != nil || !slices.Contains(children, nameOf(child.Process.Pid, self)) {
			t.Fatalf("the children are %v (%v), want %d among them", children, err, child.Process.Pid)
		}
	}
}
