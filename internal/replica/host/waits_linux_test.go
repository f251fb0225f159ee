package host

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

const samplingChild = "ROOTFENCE_TEST_SAMPLES_WAITS"

// The child prints each wait. The time for which it is stopped must show in them, and the time that it sleeps must not.
func TestAWaitIsTheTimeThatTheMachineWithholds(t *testing.T) {
	if os.Getenv(samplingChild) != "" {
		t.Fatal(sampleWaits(context.Background(), func(wait time.Duration) { fmt.Println(int64(wait)) }))
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), samplingChild+"=1")
	out, err := child.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() })
	comes := func(wanted func(time.Duration) bool) bool {
		for range 20 {
			var wait time.Duration
			if _, err := fmt.Fscanln(out, &wait); err != nil {
				t.Fatal(err)
			}
			if wanted(wait) {
				return true
			}
		}
		return false
	}
	// A stop that falls between two sleeps is not seen, so each check has several tries.
	eventually := func(what string, try func() bool) {
		for range 20 {
			if try() {
				return
			}
		}
		t.Errorf("no wait was %s", what)
	}
	eventually("shorter than the sleep", func() bool {
		return comes(func(wait time.Duration) bool { return wait < minSleep })
	})
	const stop = 300 * time.Millisecond
	eventually("as long as the stop", func() bool {
		time.Sleep(minSleep / 2)
		_ = child.Process.Signal(syscall.SIGSTOP)
		time.Sleep(stop)
		_ = child.Process.Signal(syscall.SIGCONT)
		return comes(func(wait time.Duration) bool { return wait > stop/2 })
	})
}
