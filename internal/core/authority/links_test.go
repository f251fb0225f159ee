package authority

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestAFetchThatBringsNoLeafDelaysNoFence(t *testing.T) {
	g := newRig(t)
	first, second := g.root(issuer, "first", 0), g.root(issuer, "second", 0)
	for _, root := range []ident.Root{first, second} {
		g.child(itself(root), "c")
		g.want(g.cut(root), "")
	}
	if l := g.shardOf(second).role.(*role).links.all[0]; l.applied != 2 {
		t.Errorf("%d of 2 fences are delivered", l.applied)
	}
}

// silentPartitions is a leader whose deliveries are counted and never answered.
type silentPartitions struct {
	*shard
	items map[topology.GroupID]int
}

func (s silentPartitions) Call(to topology.GroupID, request proto.Message, _ replica.CallOptions, _ replica.Reply) {
	s.items[to] += len(request.(*pb.Deliver).Items)
}

func TestTheBusyPartitionsOfANodeShareItsWindow(t *testing.T) {
	var services []string
	for i := range 64 {
		services = append(services, fmt.Sprint("s", i))
	}
	for busy, want := range map[int]int{1: 3072, 4: 3072, 64: 192} {
		g := newRig(t, services...)
		s := g.shardOf(g.nameIn("run", 0))
		links, leader := s.role.(*role).links, silentPartitions{s, map[topology.GroupID]int{}}
		links.leader = leader
		for _, service := range services[:busy] {
			links.to(uint32(g.layout.Partitions(service)[0].ID)).feed.items = slices.Repeat([]*pb.FeedItem{{}}, 10_000)
		}
		links.step(g.now)
		if sent := slices.Collect(maps.Values(leader.items)); !slices.Equal(sent, slices.Repeat([]int{want}, busy)) {
			t.Errorf("%d busy partitions have %v items under way, want %d each", busy, sent, want)
		}
	}
}
