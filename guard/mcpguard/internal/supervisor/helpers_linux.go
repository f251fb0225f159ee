package supervisor

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// Processes are named here as /proc names them, which may be by another namespace's numbers.

// NoteReady takes the processes that now share the command's input, such as npx and its child, for the command itself.
// Every other one, and every later one, is a helper.
func (p *Process) NoteReady() {
	self, _ := os.Readlink("/proc/self")
	for _, child := range childrenOf(self) {
		if isOpenAs(child, lifelineDescriptor, p.lifelineInfo) {
			p.supervisor = child
		}
	}
	isHelper := func(id string) bool { return !isOpenAs(id, 0, p.inputInfo) }
	p.own = slices.DeleteFunc(descendantsOf(p.supervisor), isHelper)
}

// HasHelpers reports whether a helper runs. It does so too if /proc cannot tell.
func (p *Process) HasHelpers() bool {
	if p.supervisor == "" {
		return true
	}
	// The children of one that ends meanwhile move up to the supervisor, so that is asked last.
	for _, parent := range slices.Backward(slices.Concat([]string{p.supervisor}, p.own)) {
		for _, child := range childrenOf(parent) {
			if !slices.Contains(p.own, child) && (parent == p.supervisor || !isZombie(child)) {
				return true
			}
		}
	}
	return false
}

func isOpenAs(id string, descriptor int, file os.FileInfo) bool {
	open, err := os.Stat(fmt.Sprintf("/proc/%s/fd/%d", id, descriptor))
	return err == nil && os.SameFile(open, file)
}

// descendantsOf lists parents before their children.
func descendantsOf(id string) []string {
	below := childrenOf(id)
	for i := 0; i < len(below); i++ {
		below = append(below, childrenOf(below[i])...)
	}
	return below
}

var kernelListsChildren = sync.OnceValue(func() bool {
	_, err := os.Stat("/proc/thread-self/children")
	return err == nil
})

func childrenOf(id string) (children []string) {
	if id == "" {
		return nil
	}
	if !kernelListsChildren() {
		return allChildren()[id]
	}
	threads, _ := os.ReadDir(filepath.Join("/proc", id, "task"))
	for _, thread := range threads {
		text, _ := os.ReadFile(filepath.Join("/proc", id, "task", thread.Name(), "children"))
		children = append(children, strings.Fields(string(text))...)
	}
	return children
}
