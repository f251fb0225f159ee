package local

import (
	"errors"

	"golang.org/x/sys/unix"
)

// AwaitStopped returns once every thread of a child has stopped, or it has ended. On
// a busy machine, a process can go on answering for milliseconds after SIGSTOP is sent.
func AwaitStopped(pid int) error {
	for {
		err := unix.Waitid(unix.P_PID, pid, &unix.Siginfo{}, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if errors.Is(err, unix.ECHILD) {
			return nil
		} else if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}
