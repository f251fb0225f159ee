package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// Processes are named here as /proc names them, which may be by another namespace's numbers.

// maxListings bounds the tries to list the children of a process whose threads come and go.
const maxListings = 8

var errThreadEnded = errors.New("a thread ended while its process's children were listed")

// NoteServer takes the process that answers, and its wrappers such as npx, for the command itself.
// Every other one is a helper. If that process is unknown, they all are.
func (p *Process) NoteServer(answerer int) {
	self, _ := os.Readlink("/proc/self")
	children, _ := childrenOf(self)
	for _, child := range children {
		if isOpenAs(child, lifelineDescriptor, p.lifelineInfo) {
			p.supervisor = child
		}
	}
	var chain []string
	for id := nameOf(answerer, self); id != "" && !slices.Contains(chain, id); id = parentOf(id) {
		if id == p.supervisor {
			p.own = chain
			return
		}
		chain = slices.Insert(chain, 0, id)
	}
	// The first process has the parent 0. A chain that ends sooner has met one that is gone.
	p.outside = answerer != 0 && slices.Contains(chain, "0")
}

// nameOf returns the name in /proc of the process that has this id here, or "".
func nameOf(id int, self string) string {
	if self == strconv.Itoa(os.Getpid()) {
		return strconv.Itoa(id)
	}
	handle, err := unix.PidfdOpen(id, 0)
	if err != nil {
		return ""
	}
	defer unix.Close(handle)
	info, _ := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", handle))
	_, rest, _ := strings.Cut(string(info), "\nPid:\t")
	name, _, _ := strings.Cut(rest, "\n")
	return name
}

// HasHelpers reports whether a helper runs. It does so too if /proc cannot tell.
func (p *Process) HasHelpers() bool {
	if p.supervisor == "" {
		return true
	}
	// The children of one that ends meanwhile move up to the supervisor, so that is asked last.
	for _, parent := range slices.Backward(slices.Concat([]string{p.supervisor}, p.own)) {
		children, err := childrenOf(parent)
		if err != nil && (parent == p.supervisor || !errors.Is(err, fs.ErrNotExist)) {
			return true
		}
		for _, child := range children {
			if !slices.Contains(p.own, child) && (parent == p.supervisor || !isZombie(child)) {
				return true
			}
		}
	}
	// A supervisor that was killed has lost its children.
	return isZombie(p.supervisor)
}

func isOpenAs(id string, descriptor int, file os.FileInfo) bool {
	open, err := os.Stat(fmt.Sprintf("/proc/%s/fd/%d", id, descriptor))
	return err == nil && os.SameFile(open, file)
}

var kernelListsChildren = sync.OnceValue(func() bool {
	_, err := os.Stat("/proc/thread-self/children")
	return err == nil
})

// childrenOf returns fs.ErrNotExist for a process that has gone.
func childrenOf(id string) (children []string, err error) {
	for tries := 0; tries < maxListings && kernelListsChildren(); tries++ {
		if children, err = childrenOfThreads(id); !errors.Is(err, errThreadEnded) {
			return children, err
		}
	}
	// This reads every process, but no thread.
	all, err := allChildren()
	_, gone := os.Stat(filepath.Join("/proc", id, "stat"))
	return all[id], errors.Join(err, gone)
}

// childrenOfThreads fails if a thread ends meanwhile, since its children move to one that may have been read.
func childrenOfThreads(id string) (children []string, _ error) {
	threads, err := os.ReadDir(filepath.Join("/proc", id, "task"))
	if err != nil {
		return nil, err
	}
	for _, thread := range threads {
		text, err := os.ReadFile(filepath.Join("/proc", id, "task", thread.Name(), "children"))
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) {
			return nil, errThreadEnded
		} else if err != nil {
			return nil, err
		}
		children = append(children, strings.Fields(string(text))...)
	}
	return children, nil
}
