package authority

import (
	"fmt"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// The rig's partition confirms no fence and sends no leaf, so the first roots' leaves stay wanted.
func TestALeafThatAnAcknowledgementNeedsComesFirst(t *testing.T) {
	g := newRig(t)
	var last ident.Root
	for i := range 4 * leavesPerFetch {
		last = g.root(issuer, fmt.Sprint("r", i), 0)
		g.child(itself(last), "c")
		g.want(g.cut(last), "")
	}
	r := g.shardOf(last).role.(*role)
	l := r.linkOrder[0]
	r.massUntil, l.fetchedAt, l.retryAt = g.now+yieldingFetchEvery, g.now, 0
	l.needed = 0
	if due := r.fetchDue(l); due <= g.now {
		t.Errorf("other leaves do not give way to a mass revoke: they are due at %v", due)
	}
	r.needUnconfirmed(l, []*pb.FeedItem{{Grant: &pb.Grant{}}, {Fence: &pb.Fence{Root: []byte(last)}}})
	if due := r.fetchDue(l); due > g.now {
		t.Errorf("the needed leaf waits until %v", due)
	}
	if first := r.takeWanted(l, l.applied)[0].revoke.root; first != last || l.needed != 0 {
		t.Errorf("%s comes first, and %d are still needed", first, l.needed)
	}
}
