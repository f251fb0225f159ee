package authority

import (
	"fmt"
	"testing"

	"github.com/rootfence/rootfence/reason"
)

func TestLateSpawnsSeldomReadAFinalRootsManifest(t *testing.T) {
	g := newRig(t)
	root := g.root(issuer, "ended", 0)
	parent := g.child(itself(root), names10000()[:2000]...)
	known := g.child(parent, "known")
	g.want(g.cut(root), "")
	g.finish(root)
	g.restart()

	read := 0
	for i := range 1000 {
		_, err := g.spawn(parent, fmt.Sprint("late-", i))
		g.want(err, reason.Revoked)
		if inMemory := len(g.shardOf(root).machine.manifests.Fetch(nil, root, nil)) == 0; inMemory {
			read++
			g.restart()
		}
	}
	if read > 50 {
		t.Errorf("%d of 1,000 late spawns read the manifest", read)
	}
	if again := g.child(parent, "known"); again != known {
		t.Errorf("a repeated spawn gives %s, and the first gave %s", again, known)
	}
}
