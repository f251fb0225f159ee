package admin_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/internal/dev/local"
)

func TestNoChangeTakesANodePastItsLimitOnOpenFiles(t *testing.T) {
	r := newRig(t, local.Spec{Services: []local.Service{mail}})
	r.awaitHealthy()
	node := r.File.Nodes[len(r.File.Nodes)-1].Name
	r.must(unix.Prlimit(r.PID(node), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 1024, Max: 1024}, nil))
	r.refused("service grow mail --partitions 24", "open files to start, and has 1024")
	r.run("service grow mail --partitions 6")
}
