package node

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SetTimerSlack lets Linux wake this process's threads that much late. Slack
// belongs to a thread and is inherited, so the only way to give it to all of the
// runtime's is to set it on one and execute the program again, with the same
// process id. Call it first: it returns only if there is nothing to do, or it fails.
func SetTimerSlack(slack time.Duration) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if slack == 0 || timerSlack() == slack {
		return nil
	}
	// A real-time thread ignores the setting, and would otherwise start over for ever.
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0); err != nil || timerSlack() != slack {
		return fmt.Errorf("the system refused a timer slack of %v", slack)
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}

func timerSlack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(nanoseconds)
}
