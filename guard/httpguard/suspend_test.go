package httpguard_test

import (
	"errors"
	"testing"
	"time"

	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestASuspensionSpendsNoKeyAndCutsNoCallShort(t *testing.T) {
	t.Parallel()
	upstream, holds := newShop(), newHolds(t)
	upstream.before = holds.hold
	r := newRig(t, upstream, false)
	url, root := r.embed(t, httpguard.Config{}), r.root(t)
	order(root, "before").send(t, url, "")

	release, answer := holds.begin(t.Context(), root, url)
	if err := root.Suspend(time.Second); !errors.Is(err, reason.Pending) {
		t.Fatalf("with a call under way, the suspension got %v", err)
	}
	release()
	if a := <-answer; a.outcome() != "committed" {
		t.Errorf("the call under way got %v", a)
	}
	must.Do(t, root.Suspend(time.Minute))

	if a := order(root, "during").send(t, url, reason.Suspended); a.header.Get("Retry-After") == "" {
		t.Errorf("the refusal does not say to try again: %v", a)
	}
	if a := order(root, "before").send(t, url, ""); !a.replayed() {
		t.Errorf("a retry got %v", a)
	}
	root.Resume()
	if a := order(root, "during").send(t, url, ""); a.replayed() || a.outcome() != "committed" {
		t.Errorf("the key that was refused got %v", a)
	}
}
