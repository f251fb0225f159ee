package generations

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

func mapWith(t *testing.T, nodes ...uint64) *topology.Map {
	first, last := topology.Range(0, 1)
	p := &apiv1.ClusterMap{ClusterId: "00000000000000aa", LeaseMs: 3000, ManifestLimit: 1, Groups: []*apiv1.Group{{
		Id: 2, Name: "authority.0", Kind: topology.KindAuthority, FirstSlot: uint32(first), LastSlot: uint32(last),
		Members: nodes,
	}}}
	for _, id := range []uint64{1, 2, 3} {
		p.Nodes = append(p.Nodes, &apiv1.Node{Id: id})
	}
	m, err := topology.New(p)
	must.Do(t, err)
	return m
}

func TestANodeFetchesWhatAPeerWroteUntilThatWasRemoved(t *testing.T) {
	oldPlace, before, after := t.TempDir(), mapWith(t, 1, 2), mapWith(t, 1, 3)
	after.Node(2).Removed = true
	from := folder{must.Get(objectstore.Open(t.Context(), oldPlace)), 1}
	to := folder{must.Get(objectstore.Open(t.Context(), t.TempDir())), 1}
	must.Do(t, from.claim(&Record{Version: recordVersion, Cluster: before.Proto.ClusterId}))
	must.Do(t, to.writeJSON(moveFile(1), move{From: oldPlace, Nodes: []topology.NodeID{1, 2}}))
	node := &config.Node{Settings: config.Settings{ID: 1, Archive: &config.Archive{MovedFrom: oldPlace}}}
	node.Map, node.Keys = before, ourNode().Keys
	keeper := &Keeper{node: node, folder: to}
	must.Do(t, to.claim(&Record{Version: recordVersion, Cluster: before.Proto.ClusterId}))

	pack, looks := from.name("authority.0", "packs", "000", "late"), 0
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	keeper.followMove(ctx, func() *topology.Map {
		if looks++; looks == 1 {
			return before
		}
		must.Do(t, from.store.Put(pack, []byte("rows")))
		return after
	}, slog.New(slog.DiscardHandler))
	if _, err := to.store.Get(pack, 0, 1); err != nil || ctx.Err() != nil {
		t.Errorf("the late pack: %v, and the wait: %v", err, ctx.Err())
	}
}

func TestAMoveWaitsForANodeThatIsInNoGroup(t *testing.T) {
	m, layout := move{Nodes: []topology.NodeID{1, 2}}, mapWith(t, 1, 3)
	if absent := m.absent(layout, map[topology.NodeID]arrival{1: {}}); len(absent) != 1 {
		t.Errorf("node 2 can return and be given replicas, and the move waits for %q", absent)
	}
}
