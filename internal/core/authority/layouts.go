package authority

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/spawns"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// A service grows by partitions that take only new roots. The leader chooses a root id's layouts when it creates
// the first epoch, and they never change. Whatever sends a carrier to a partition, or a fence after it, takes
// them from that record: the token, an adoption, and the digest of a manifest. None of them asks the map.

// noteServing takes a partition's request for a lease as proof that it has a leader.
func (r *admitter) noteServing(partition uint32) {
	r.servingUntil[partition] = r.leader.Now() + r.leader.Map().Lease()
	if r.groupOf(partition).Founders != nil {
		// If this call fails, the partition's next request brings another.
		options := replica.CallOptions{Timeout: callTimeout}
		replica.Call(r.leader, topology.Control, &pb.Founded{Group: partition}, options, func(*pb.Empty, error) {})
	}
}

// takesRoots reports whether an added partition has been founded, has a leader, and has room on its disk.
func (r *admitter) takesRoots(g *topology.Group) bool {
	now := r.leader.Now()
	return g.Founders == nil && now < r.servingUntil[uint32(g.ID)] && now >= r.lowUntil[uint32(g.ID)]
}

// chooseLayouts gives each partition of a service the same chance of a new root, unless it was added and takes none.
func (r *admitter) chooseLayouts(root string, services []string) ident.Layouts {
	// The slot is the hash's first bytes. The draw must not depend on it, or some of layout 0 would get no roots.
	hash := sha256.Sum256([]byte(root))
	draw := binary.BigEndian.Uint64(hash[8:])
	layouts := ident.Layouts{}
	for _, service := range services {
		ready := slices.DeleteFunc(slices.Clone(r.leader.Map().Partitions(service)), func(g *topology.Group) bool {
			return g.Layout != 0 && !r.takesRoots(g)
		})
		if len(ready) > 0 {
			layouts[service] = uint32(ready[draw%uint64(len(ready))].Layout)
		}
	}
	return layouts.Only(services)
}

// replyBriefly gives each child its number, unless the outcome has more to say than the ordinals at the parent's home.
func (m *machine) replyBriefly(out []uint64, parent ident.Carrier, b born) bool {
	home := m.peek(parent.Birth)
	if b.err != nil || len(out) == 0 || home == nil || home.IsTombstone() || len(home.Layouts) > 0 {
		return false
	}
	for i, key := range b.carriers {
		child := ident.CarrierFromKey(codec.View(key))
		if child.Birth != parent.Birth {
			clear(out)
			return false
		}
		out[i] = spawns.Brief(child.Ordinal, home.ScopedKeys)
	}
	return true
}

// replyToSpawn adds what the children's tokens must name. A child that was born under a root that its parent
// was rebound to has that root's layouts. It never takes a missing record for layout 0, where no fence would follow.
func (m *machine) replyToSpawn(out *pb.SpawnReply, parent ident.Carrier, children []spawns.Child, b born) {
	if len(b.carriers) == 0 {
		b.fill(out, nil, nil)
		return
	}
	home := m.peek(parent.Birth)
	all, known := addLayouts(nil, parent.Birth, home.GetLayouts()), home != nil && !home.IsTombstone()
	scopedKeys := slices.Repeat([]bool{home.GetScopedKeys()}, len(b.carriers))
	for i, key := range b.carriers {
		if birth := key[:len(key)-4]; string(birth) != string(parent.Birth) {
			child := m.children.Get(childKey(parent, children[i].Name))
			all, known = addLayouts(all, ident.Root(birth), child.GetLayouts()), known && child != nil
			scopedKeys[i] = child.GetScopedKeys()
		}
	}
	if !known {
		b = born{err: reason.Unavailable.Errorf("shard %s has no record of the parent's root; try again", m.group.Name)}
	}
	b.fill(out, all, scopedKeys)
}

func addLayouts(all []*pb.RootLayouts, root ident.Root, layouts ident.Layouts) []*pb.RootLayouts {
	if len(layouts) == 0 || spawns.LayoutsOf(all, root) != nil {
		return all
	}
	return append(all, &pb.RootLayouts{Root: []byte(root), Layouts: layouts})
}

// manifestLayouts returns a root's own layouts, and those of the carriers that it has adopted.
func manifestLayouts(root ident.Root, own ident.Layouts, adopted []*pb.Adoption) certificate.Layouts {
	var all certificate.Layouts
	add := func(birth ident.Root, layouts ident.Layouts) {
		if all == nil {
			all = certificate.Layouts{}
		}
		if all[birth.Name()] == nil {
			all[birth.Name()] = ident.Layouts{}
		}
		maps.Copy(all[birth.Name()], layouts)
	}
	if len(own) > 0 {
		add(root, own)
	}
	for _, a := range adopted {
		if len(a.Layouts) > 0 {
			add(ident.CarrierFromKey(a.Carrier).Birth, a.Layouts)
		}
	}
	return all
}
