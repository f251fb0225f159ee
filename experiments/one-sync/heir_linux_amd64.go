package main

import (
	"log"

	"golang.org/x/sys/unix"
)

// cloneHeir starts a process that shares this one's memory, keeps only the file, and exits once that file has ended.
// The process uses no stack, and gets no signal in this experiment.
func cloneHeir(file uintptr) (pid int)

func init() {
	startHeir = func() {
		var ends [2]int
		must(0, unix.Pipe(ends[:]))
		if pid := cloneHeir(uintptr(ends[0])); pid < 0 {
			log.Fatal("clone: ", unix.Errno(-pid))
		}
	}
}
