// Package priority has the kernel favour other processes over one, or keep it to some cores.
package priority

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"syscall"
)

// maxNiceness is the lowest priority that every system has.
const maxNiceness = 19

// Niceness returns that of a process or, on Linux, of a thread.
func Niceness(id int) (int, error) {
	value, err := syscall.Getpriority(syscall.PRIO_PROCESS, id)
	if runtime.GOOS == "linux" {
		value = 20 - value // The system call avoids negative results.
	}
	return value, err
}

// LowerTo gives a whole process at least that niceness.
func LowerTo(pid, niceness int) error {
	niceness = min(niceness, maxNiceness)
	// A thread inherits the niceness of the one that starts it, so a pass that changes nothing has missed none.
	for changed := true; changed; {
		changed = false
		for _, id := range threadsOf(pid) {
			current, err := Niceness(id)
			if err == nil && current < niceness {
				changed, err = true, syscall.Setpriority(syscall.PRIO_PROCESS, id, niceness)
			}
			if err != nil && !errors.Is(err, syscall.ESRCH) {
				return err
			}
		}
	}
	return nil
}

// threadsOf returns what has a priority of its own: each thread on Linux, and elsewhere the process.
func threadsOf(pid int) []int {
	ids := []int{pid}
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}
