package config_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/test/must"
)

func TestAnOfflineMoveReachesEveryFile(t *testing.T) {
	dir, plan := written(t, sharing(3, 0))
	must.Do(t, config.WriteClusterFile(dir, plan.ClusterFile(dir)))
	moving, other := proto.CloneOf(plan.Map.Nodes[1]), plan.Map.Nodes[2].Name

	// A node is removed from elsewhere, and the directory learns of it from a client's map.
	m := proto.CloneOf(plan.Map)
	m.Version, m.Nodes[0].Removed = m.Version+1, true
	for _, n := range m.Nodes {
		n.PeerAddress = ""
	}
	must.Do(t, plan.ForgetRemoved(dir, m))

	move := func(port int) (url, moveID string) {
		r := must.Get(plan.Relocate(dir, moving.Name, config.Site{Port: port}))
		must.Do(t, plan.SaveRelocation(dir, r, nil))
		return r.Entry.Url, must.Get(client.ReadClusterFile(config.ClusterFilePath(dir))).MoveID
	}
	_, first := move(30000)
	if _, again := move(30000); first == "" || again != first {
		t.Errorf("a move has the id %q, and its repetition %q", first, again)
	}
	url, id := move(30100)
	if id == first {
		t.Error("a second move keeps the id, so a copy of a moved cluster would pass for it")
	}
	var node config.Settings
	must.Do(t, config.ReadJSON(config.SettingsPath(dir, other), &node))
	if moved := node.MovedPeers[0]; node.MoveID != id || moved.From != moving.PeerAddress || moved.URL != url {
		t.Errorf("another node has the id %q and %+v", node.MoveID, moved)
	}
	var edge config.EdgeSettings
	must.Do(t, config.ReadJSON(config.EdgePath(dir, plan.Edges[0].Name), &edge))
	if edge.MoveID != id || edge.Nodes[moving.Name] != url {
		t.Errorf("an edge has the id %q and %v", edge.MoveID, edge.Nodes)
	}
	if added := must.Get(plan.AddLike(dir, "later", other, config.Site{})); added.MoveID != id {
		t.Errorf("a node that is added has the id %q", added.MoveID)
	}
}
