package supervisor

import (
	"bytes"
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// ownProgram names the program that runs, also once an upgrade has replaced its file.
func ownProgram() (string, error) { return "/proc/self/exe", nil }

// adoptOrphans keeps every process that the command starts below this one, whatever session it makes for itself.
func adoptOrphans() { _ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }

// signalOthers signals every descendant of this process.
func signalOthers(s syscall.Signal) {
	self := strconv.Itoa(os.Getpid())
	processes, err := os.ReadDir("/proc")
	if seenAs, _ := os.Readlink("/proc/self"); err != nil || seenAs != self {
		// Its numbers are those of another namespace.
		signalGroup(s)
		return
	}
	children := map[string][]int{}
	for _, process := range processes {
		if id, err := strconv.Atoi(process.Name()); err == nil {
			parent := parentOf(process.Name())
			children[parent] = append(children[parent], id)
		}
	}
	for below := children[self]; len(below) > 0; below = below[1:] {
		_ = syscall.Kill(below[0], s)
		id := strconv.Itoa(below[0])
		below = append(below, children[id]...)
		delete(children, id)
	}
}

// parentOf returns "" for a process that has gone.
func parentOf(id string) string {
	stat, _ := os.ReadFile("/proc/" + id + "/stat")
	// The state and the parent follow the name, which is in brackets and may hold anything.
	if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > 1 {
		return string(fields[1])
	}
	return ""
}
