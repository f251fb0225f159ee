package httpguard_test

import (
	"testing"

	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestAStopWaitsForItsOwnCallsAndSparesASiblings(t *testing.T) {
	t.Parallel()
	api, held := newShop(), newHolds(t)
	api.before = held.hold
	r := newRigOn(t, local.Spec{Edges: 1}, api, false)
	for _, proxy := range []string{r.proxies[0], r.edges[0], r.embed(t, httpguard.Config{})} {
		root := r.root(t)
		stopped, sibling := root.Branch("stopped", service), root.Branch("sibling", service)
		release, answer := held.begin(t.Context(), stopped, proxy)
		sibling.Name += "/sibling" // Its orders are its own.
		releaseSibling, siblingsAnswer := held.begin(t.Context(), sibling, proxy)
		stopped.RevokeAndBeHeldUp()
		order(stopped, "late").send(t, proxy, reason.Revoked)
		order(sibling, "late").send(t, proxy, "")
		release()
		stopped.Revoke()
		stopped.CheckCertified(1)
		releaseSibling()
		if own, other := <-answer, <-siblingsAnswer; own.outcome() != "committed" || other.outcome() != "committed" {
			t.Errorf("the stopped carrier's call got %v, and its sibling's %v", own, other)
		}
		if a := order(stopped, "held").send(t, proxy, ""); !a.replayed() || api.madeFor(root) != 3 {
			t.Errorf("the retry got %v, and %d orders were made", a, api.madeFor(root))
		}
	}
}

func TestAStopVoidsItsCallAtAPausedEdge(t *testing.T) {
	t.Parallel()
	api, held := newShop(), newHolds(t)
	api.before = held.hold
	r := newRigOn(t, local.Spec{Edges: 1}, api, true)
	root := r.root(t)
	stopped := root.Branch("stopped", service)
	release, answer := held.begin(t.Context(), stopped, r.edges[0])
	must.Do(t, r.Pause(r.File.Edges[0].Name))
	stopped.Revoke()
	must.Do(t, r.Resume(r.File.Edges[0].Name))
	release()
	<-answer
	stopped.CheckCertified(0)
	order(stopped, "held").send(t, r.edges[0], reason.Revoked)
	if order(root, "later").send(t, r.edges[0], ""); api.madeFor(root) != 1 {
		t.Errorf("%d orders were made, want only the parent's", api.madeFor(root))
	}
}
