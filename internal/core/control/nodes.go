package control

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// FindNode returns the node with that name, which may have been removed.
func FindNode(m *apiv1.ClusterMap, name string) (*apiv1.Node, error) {
	if n := find(m.Nodes, func(n *apiv1.Node) bool { return n.Name == name }); n != nil {
		return n, nil
	}
	return nil, reason.NotFound.Errorf("no node is named %.80q; `rootfence status` shows the names", name)
}

func (d *draft) liveNode(name string) (*apiv1.Node, error) {
	n, err := FindNode(d.Map, name)
	if err == nil && n.Removed {
		return nil, reason.Invalid.Errorf("node %q was removed for good; add a node with a new name", name)
	}
	return n, err
}

func (d *draft) addNode(n *apiv1.Node) (*apiv1.AuditEvent, error) {
	if err := checkNode(n); err != nil {
		return nil, err
	}
	var lastID uint64
	for _, old := range d.Map.Nodes {
		lastID = max(lastID, old.Id)
		switch {
		case old.Name == n.Name && !old.Removed && old.Url == n.Url && old.PeerAddress == n.PeerAddress &&
			old.Zone == n.Zone:
			return nil, nil
		case old.Name == n.Name:
			return nil, reason.Invalid.Errorf("a node named %q exists with other addresses or was removed, "+
				"and names are never reused; choose another name", n.Name)
		case !old.Removed && (old.Url == n.Url || old.PeerAddress == n.PeerAddress):
			return nil, reason.Invalid.Errorf("node %q already uses one of those addresses; choose others", old.Name)
		}
	}
	if err := limits.Count("nodes", len(d.Map.Nodes)+1, limits.Nodes); err != nil {
		return nil, err
	}
	d.Map.Nodes = append(d.Map.Nodes, &apiv1.Node{
		Id: lastID + 1, Name: n.Name, Url: n.Url, PeerAddress: n.PeerAddress, Zone: n.Zone,
		TakesShare: true,
	})
	return &apiv1.AuditEvent{Action: "add-node", Target: n.Name, Detail: n.Url}, nil
}

// CheckNewNodes returns the error that adding the nodes to the old ones, one after another, would meet.
func CheckNewNodes(old, nodes []*apiv1.Node) error {
	d := draft{ControlState: &pb.ControlState{Map: &apiv1.ClusterMap{Nodes: slices.Clone(old)}}}
	for _, n := range nodes {
		if _, err := d.addNode(n); err != nil {
			return err
		}
	}
	return nil
}

func (d *draft) setAddress(wanted *apiv1.Node) (*apiv1.AuditEvent, error) {
	if err := checkNode(wanted); err != nil {
		return nil, err
	}
	n, err := d.liveNode(wanted.Name)
	if err != nil {
		return nil, err
	}
	zone := cmp.Or(wanted.Zone, n.Zone)
	if n.Url == wanted.Url && n.PeerAddress == wanted.PeerAddress && n.Zone == zone {
		return nil, nil
	}
	// Another node may still be listed at the address, as when two swap. Certificates tell them apart.
	n.Url, n.PeerAddress, n.Zone = wanted.Url, wanted.PeerAddress, zone
	return &apiv1.AuditEvent{Action: "set-address", Target: n.Name, Detail: n.Url}, nil
}

func checkNode(n *apiv1.Node) error {
	if err := cmp.Or(
		limits.Name("the node's name", n.GetName()),
		limits.Text("the node's URL", n.GetUrl(), limits.Address),
		limits.Text("the node's peer address", n.GetPeerAddress(), limits.Address),
		limits.OptionalText("the node's zone", n.GetZone(), limits.Label),
	); err != nil {
		return err
	}
	u, err := url.Parse(n.Url)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || n.Url != u.Scheme+"://"+u.Host ||
		!isHostPort(u.Host) {
		return reason.Invalid.Errorf("the node's URL %q is malformed; write it as https://HOST:PORT", n.Url)
	}
	if !isHostPort(n.PeerAddress) || n.PeerAddress == u.Host {
		return reason.Invalid.Errorf("the node's peer address %q is malformed or is its URL's; "+
			"write it as HOST:PORT, with a port of its own", n.PeerAddress)
	}
	return nil
}

func isHostPort(address string) bool {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" {
		return false
	}
	number, err := strconv.ParseUint(port, 10, 16)
	return err == nil && number != 0
}

// ends resolves the two nodes of a move.
func (d *draft) ends(fromName, toName string) (from, to *apiv1.Node, err error) {
	if fromName == toName {
		return nil, nil, reason.Invalid.Errorf("both nodes are %.80q; name two different nodes", fromName)
	}
	if from, err = FindNode(d.Map, fromName); err != nil {
		return nil, nil, err
	}
	to, err = d.liveNode(toName)
	return from, to, err
}

func (d *draft) moveReplica(move *apiv1.MoveReplicaRequest) (*apiv1.AuditEvent, error) {
	from, to, err := d.ends(move.From, move.To)
	if err != nil {
		return nil, err
	}
	g := find(d.Map.Groups, func(g *apiv1.Group) bool { return g.Name == move.Group })
	switch {
	case g == nil:
		return nil, reason.NotFound.Errorf("no group is named %.80q; `rootfence status` shows the names", move.Group)
	case slices.Contains(g.Members, from.Id):
		event := &apiv1.AuditEvent{Action: "move-replica", Target: g.Name, Detail: from.Name + " to " + to.Name}
		tenants := d.tenantsWith(g)
		if len(tenants) > 1 {
			event.Detail += fmt.Sprintf(", with all %d partitions of its log", len(tenants))
		}
		from.TakesShare = false
		return event, d.swap(tenants, from, to)
	case slices.Contains(g.Members, to.Id) && slices.Contains(g.FormerMembers, from.Id): // It is a repeat.
		return nil, nil
	}
	return nil, reason.Invalid.Errorf("node %q holds no replica of %s; `rootfence status` shows which nodes do",
		from.Name, g.Name)
}

// tenantsWith returns all the groups in the group's log.
func (d *draft) tenantsWith(g *apiv1.Group) []*apiv1.Group {
	if g.Log == 0 {
		return []*apiv1.Group{g}
	}
	return slices.DeleteFunc(slices.Clone(d.Map.Groups), func(other *apiv1.Group) bool { return other.Log != g.Log })
}

// swap puts one node in a member's place, so each group keeps its size.
func (d *draft) swap(groups []*apiv1.Group, from, to *apiv1.Node) error {
	for _, g := range groups {
		if slices.Contains(g.Members, to.Id) {
			return reason.Invalid.Errorf("node %q already holds a replica of %s; choose another node", to.Name, g.Name)
		}
		g.Members[slices.Index(g.Members, from.Id)] = to.Id
		if !slices.Contains(g.FormerMembers, from.Id) {
			g.FormerMembers = append(g.FormerMembers, from.Id)
		}
		g.Standbys = slices.DeleteFunc(g.Standbys, func(s *apiv1.Standby) bool { return s.Node == to.Id })
		if namesItsLog(g) {
			g.Leaving = append(slices.DeleteFunc(g.Leaving, isNode(to)), from.Id)
		}
	}
	return nil
}

func namesItsLog(g *apiv1.Group) bool { return g.Log == 0 || g.Log == g.Id }

func isNode(n *apiv1.Node) func(id uint64) bool { return func(id uint64) bool { return id == n.Id } }

// markRemoved ends every wait for the node.
func (d *draft) markRemoved(n *apiv1.Node) {
	n.Removed = true
	for _, g := range d.Map.Groups {
		g.Leaving = slices.DeleteFunc(g.Leaving, isNode(n))
	}
}

// markFormerAsLeaving is for a map from before the seventh version, which does not say which moves have finished.
func markFormerAsLeaving(m *apiv1.ClusterMap) {
	for _, g := range m.Groups {
		for _, n := range m.Nodes {
			if namesItsLog(g) && !n.Removed && slices.Contains(g.FormerMembers, n.Id) &&
				!slices.Contains(g.Members, n.Id) {
				g.Leaving = append(g.Leaving, n.Id)
			}
		}
	}
}

func (d *draft) replaceNode(replace *apiv1.ReplaceNodeRequest) (*apiv1.AuditEvent, error) {
	from, to, err := d.ends(replace.From, replace.To)
	if err != nil {
		return nil, err
	}
	groups := d.groupsOf(from)
	hasLeft := func(g *apiv1.Group) bool { return slices.Contains(g.FormerMembers, from.Id) }
	isUnused := len(groups) == 0 && !from.Removed && !slices.ContainsFunc(d.Map.Groups, hasLeft)
	if isUnused && !replace.Dead && len(d.groupsOf(to)) > 0 {
		return nil, reason.Invalid.Errorf("node %q has never held a replica, and %q holds some; "+
			"name the old node first, or use `rootfence node remove`", from.Name, to.Name)
	}
	if err := d.swap(groups, from, to); err != nil {
		return nil, err
	}
	from.TakesShare = false
	detail := fmt.Sprintf("by %s in %d groups", to.Name, len(groups))
	if replace.Dead && !from.Removed {
		d.markRemoved(from)
		detail += ", and removed as dead"
	} else if len(groups) == 0 {
		return nil, nil
	}
	return &apiv1.AuditEvent{Action: "replace-node", Target: from.Name, Detail: detail}, nil
}

func (d *draft) removeNode(name string) (*apiv1.AuditEvent, error) {
	n, err := FindNode(d.Map, name)
	if err != nil || n.Removed {
		return nil, err
	}
	var held []string
	for _, g := range d.groupsOf(n) {
		held = append(held, g.Name)
	}
	if len(held) > 0 {
		return nil, reason.Invalid.Errorf("node %q still holds %s; use `rootfence node replace`, "+
			"or move those replicas first", name, strings.Join(held, ", "))
	}
	d.markRemoved(n)
	return &apiv1.AuditEvent{Action: "remove-node", Target: name}, nil
}

func (d *draft) groupsOf(n *apiv1.Node) []*apiv1.Group {
	return slices.DeleteFunc(slices.Clone(d.Map.Groups), func(g *apiv1.Group) bool {
		return !slices.Contains(g.Members, n.Id)
	})
}
