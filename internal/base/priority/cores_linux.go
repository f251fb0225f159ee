package priority

import (
	"errors"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Cores returns those on which this thread may run.
func Cores() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// KeepTo keeps this process, and those that it starts, to the cores.
func KeepTo(cores []int) error {
	// A thread inherits the cores of the one that starts it, so a pass that finds no new thread has missed none.
	for moved, found := map[int]bool{}, true; found; {
		found = false
		for _, id := range threadsOf(os.Getpid()) {
			if err := unix.SchedSetaffinity(id, setOf(cores)); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			found, moved[id] = found || !moved[id], true
		}
	}
	return nil
}

// StartOn calls start, and keeps the process that it starts to the cores.
func StartOn(cores []int, start func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine.
		err := unix.SchedSetaffinity(0, setOf(cores))
		if err == nil {
			err = start()
		}
		result <- err
	}()
	return <-result
}

func setOf(cores []int) *unix.CPUSet {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return &set
}
