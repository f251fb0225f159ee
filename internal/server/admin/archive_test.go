package admin_test

import (
	"io"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/cli"
	"github.com/rootfence/rootfence/internal/dev/local"
)

func TestStatusNamesANodeThatHasMissedTheArchive(t *testing.T) {
	store := t.TempDir()
	r := newRig(t, local.Spec{Colocate: true, Services: []local.Service{tickets}})
	var complaints strings.Builder
	if cli.Main([]string{"archive", "set", store, "--dir", r.dir}, nil, io.Discard, &complaints) != 0 {
		t.Fatal(complaints.String())
	}
	for _, node := range []string{"authority-0", "authority-1"} {
		r.await("node safe-to-restart "+node, "It is safe")
		r.must(r.Terminate(node))
		r.must(r.Restart(node))
	}
	r.await("status", "node authority-2 runs without the archive")
	r.rollingRestart()
}
