package control

import (
	"errors"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

func TestAFullStateTakesNoNewKeyAndStillRevokesOne(t *testing.T) {
	g := newSoloGroup(t, emptyDB(t))
	ask(t, g, createKey("old", "first", "auditor"))
	g.run(func() {
		r := g.role.(*role)
		r.proposed = proto.CloneOf(r.proposed)
		r.proposed.FirstUpstreams = []*pb.FirstUpstream{{Digest: strings.Repeat("x", maxState)}}
	})
	refused := make(chan error, 1)
	replica.Call(g, 0, createKey("new", "second", "auditor"), replica.CallOptions{},
		func(_ *pb.ControlState, err error) { refused <- err })
	if err := <-refused; !errors.Is(err, reason.TooLarge) {
		t.Errorf("a new key got %v", err)
	}
	ask(t, g, revokeKey("old"))
}
