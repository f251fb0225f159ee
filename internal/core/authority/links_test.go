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
	links := g.shardOf(last).role.(*role).links
	l := links.all[0]
	links.needUnconfirmed(l, []*pb.FeedItem{{Grant: &pb.Grant{}}, {Fence: &pb.Fence{Root: []byte(last)}}})
	if first := l.takeWanted(l.applied)[0].revoke.root; first != last {
		t.Errorf("%s comes first", first)
	}
}
