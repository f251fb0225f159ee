package repair

import (
	"slices"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Need is an amount of disk: so many times a group's store, so many times its reserve, and some bytes more.
type Need struct{ Stores, Reserves, Bytes int64 }

// shareNeed also leaves room for a snapshot beside the store, and for growth, since nobody needs a share.
var shareNeed = Need{Stores: 2, Reserves: 1, Bytes: 256 << 20}

func replicas(count int) Need { return Need{Stores: int64(count), Reserves: int64(count)} }

// hasRoom matters because one member that is low on disk makes its whole group refuse effects.
func (p *planner) hasRoom(g *topology.Group, to topology.NodeID, need Need) bool {
	return p.LacksRoom == nil || slices.Contains(p.Groups[g.ID].Voters, to) || !p.LacksRoom(to, g.ID, need)
}
