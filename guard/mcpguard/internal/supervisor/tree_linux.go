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

// leaveNote makes a file in the directory, unless that is "".
func leaveNote(dir string) (remove func(), _ error) {
	if dir == "" {
		return func() {}, nil
	}
	note, err := os.CreateTemp(dir, "")
	if err != nil {
		return nil, err
	}
	return func() { _ = os.Remove(note.Name()) }, note.Close()
}

// signalOthers signals every descendant of this process.
func signalOthers(s syscall.Signal) {
	self, err := os.Readlink("/proc/self")
	if err != nil {
		signalGroup(s)
		return
	}
	children, _ := allChildren()
	for below := children[self]; len(below) > 0; below = below[1:] {
		if self == strconv.Itoa(os.Getpid()) {
			id, _ := strconv.Atoi(below[0])
			_ = syscall.Kill(id, s)
		} else if process, err := os.Open("/proc/" + below[0]); err == nil {
			// Its number is that of another namespace.
			_ = unix.PidfdSendSignal(int(process.Fd()), s, nil, 0)
			process.Close()
		}
		below = append(below, children[below[0]]...)
		delete(children, below[0])
	}
}

// allChildren reads all of /proc, and returns each process's children.
func allChildren() (map[string][]string, error) {
	processes, err := os.ReadDir("/proc")
	children := map[string][]string{}
	for _, process := range processes {
		if _, err := strconv.Atoi(process.Name()); err == nil {
			parent := parentOf(process.Name())
			children[parent] = append(children[parent], process.Name())
		}
	}
	return children, err
}

// The places of some fields of a process's stat file, counted from its state.
const stateField, parentField, threadsField = 0, 1, 17

// statOf returns "" for a process that has gone.
func statOf(id string, field int) string {
	stat, _ := os.ReadFile("/proc/" + id + "/stat")
	// The state follows the name, which is in brackets and may hold anything.
	if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > field {
		return string(fields[field])
	}
	return ""
}

func parentOf(id string) string { return statOf(id, parentField) }

func isZombie(id string) bool {
	return statOf(id, stateField) == "Z" && statOf(id, threadsField) == "1"
}
