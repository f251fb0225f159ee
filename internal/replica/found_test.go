package replica_test

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

func TestEmptyDisksStartAGroupOnlyWhileTheMapNamesItsFounders(t *testing.T) {
	w := newWorld(t, 1, 3, A, B, C)
	emptyAll := func(m *topology.Map) {
		for _, id := range w.everyone() {
			w.crash(id)
		}
		for _, id := range w.everyone() {
			blank := w.node(id).emptied()
			blank.clusterMap = m
			w.restore(id, blank)
		}
	}
	founding := newMap(2, 3, A, B, C).Proto
	for _, g := range founding.Groups {
		g.Founders = g.Members
	}
	emptyAll(must.Get(topology.New(founding)))
	w.await("the founding", func() bool { return w.ready(A, B, C) })
	w.mustWrite(3, A, A, B, C)

	emptyAll(newMap(3, 3, A, B, C))
	w.run(10*time.Second, A, B, C)
	for _, id := range w.everyone() {
		if s := w.node(id).status(); s.Leader != 0 || !s.Incomplete {
			t.Errorf("node %d started anew: %+v", id, s)
		}
	}
}
