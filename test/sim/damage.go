package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// damage keeps bad disks within the assumption that each entry has a good copy.
// A whole group may lose any one disk. Otherwise its leader must be spared.
type damage struct {
	// impaired is set from a member's loss until all members have caught up.
	impaired bool
	// latent counts corrupt stores that their process may not have noticed.
	latent int
	// wholeAt, if set, is the entry that each member must apply to end that.
	wholeAt uint64
	// former has each set of members that the group has moved on from.
	former [][]topology.NodeID
}

// couldRevive reports that the victims might be the last of a former set of members to
// forget the move. That is every replica rolled back, which nothing can detect.
func (d *damage) couldRevive(w *world, victims []*node) bool {
	remembers := func(id topology.NodeID) bool { return !w.node(id).tampered && !slices.Contains(victims, w.node(id)) }
	return slices.ContainsFunc(d.former, func(members []topology.NodeID) bool {
		hit := slices.ContainsFunc(victims, func(n *node) bool { return slices.Contains(members, n.id) })
		return hit && !slices.ContainsFunc(members, remembers)
	})
}

// holds reports whether the node has, or is to have, a replica of the group.
func (n *node) holds(g *topology.Group) bool {
	names, err := n.volume.List()
	must(err)
	return slices.Contains(g.Members, n.id) || slices.Contains(names, storeName(g))
}

func storeName(g *topology.Group) string { return fmt.Sprintf("group-%d", g.Log()) }

// sureLeader returns a process that has all that the group has committed, or nil.
func (w *world) sureLeader(g *topology.Group) *process {
	f := w.groups[g.ID]
	if f.leader == nil || f.leader.dead || f.latent > 0 || f.leader.node.status(g.ID).Role != replica.RoleLeader {
		return nil
	}
	// A member that is down may have led a later term.
	unsure := func(n *node) bool { return n.holds(g) && (n.status(g.ID).Role == "" || n.status(g.ID).Term > f.term) }
	if slices.ContainsFunc(w.nodes, unsure) {
		return nil
	}
	return f.leader
}

// impair reports whether the nodes may lose their data now, and if so notes that they have.
func (w *world) impair(victims ...*node) bool {
	var hit []*groupFacts
	for _, g := range w.layout.Groups {
		f, lost := w.groups[g.ID], 0
		for _, n := range victims {
			if n.holds(g) {
				lost++
			}
		}
		switch {
		case f.couldRevive(w, victims):
			return false
		case lost == 0:
			continue
		case len(g.Members) < 3 || w.unreplaced != nil:
			return false
		case (lost > 1 || f.impaired) && !w.syncLeader(g, victims):
			return false
		}
		hit = append(hit, f)
	}
	for _, f := range hit {
		f.impaired, f.wholeAt = true, 0
	}
	for _, n := range victims {
		n.tampered = true
	}
	return true
}

// syncLeader makes the leader's disk a good copy of every entry, unless the leader is a victim.
func (w *world) syncLeader(g *topology.Group, victims []*node) bool {
	p := w.sureLeader(g)
	if p == nil || slices.Contains(victims, p.node) || p.resumeAt > w.now || p.node.stalledUntil > w.now {
		return false
	}
	p.logWriter.round()
	return !p.dead
}

// noteRepairs ends a group's impairment once it has had time to sync all that it was sent.
func (w *world) noteRepairs() {
	for _, g := range w.layout.Groups {
		f := w.groups[g.ID]
		if !f.impaired || f.latent > 0 {
			continue
		}
		switch applied, commit, whole := w.standing(g); {
		case !whole:
			f.wholeAt = 0
		case f.wholeAt == 0:
			f.wholeAt = commit
		case applied >= f.wholeAt:
			f.impaired = false
		}
	}
}

// standing returns the least that a member has applied and the most that one knows to be
// committed. The group is whole if the map's members are its voters, and are all ready.
func (w *world) standing(g *topology.Group) (applied, commit uint64, whole bool) {
	members := slices.Sorted(slices.Values(g.Members))
	applied, whole = ^uint64(0), true
	for _, id := range members {
		s := w.node(id).status(g.ID)
		applied, commit = min(applied, s.Applied), max(commit, s.Commit)
		whole = whole && s.Ready && s.Term == w.groups[g.ID].term && slices.Equal(s.Voters, members) &&
			len(s.Learners) == 0
	}
	return applied, commit, whole
}

func (w *world) takeBackup() {
	n := oneOf(w.random, w.nodes...)
	n.backups = append(n.backups, n.clone())
}

func (w *world) damageDisks() {
	victims := []*node{w.victim}
	if other := oneOf(w.random, w.nodes...); other != w.victim && !other.gone && w.chance(0.3) {
		victims = append(victims, other)
	}
	if !w.impair(victims...) {
		return
	}
	for _, n := range victims {
		kept := n.keepsakes
		if n.crash(true); n.id%2 == 0 { // These machines stay up while their disks are changed.
			n.keepsakes = kept
		}
		n.damage()
		w.after(oneOf(w.random, w.jitter(), w.faultLength()), n.start)
	}
}

func (n *node) damage() {
	w := n.w
	old := oneOf(w.random, n.backups...).clone()
	old.log.Crash(w.random)
	old.marks.Disk().Crash(w.random)
	old.log.Space = plentyOfSpace
	harm := mix{
		{"empty", 3, func() { n.media = w.blankMedia() }},
		{"rolled back", 5, func() { n.media = old }},
		{"old log", 1, func() { n.log = old.log }},
		{"old stores", 1, func() { n.volume = old.volume }},
		{"lost log", 1, func() { n.log = w.blankMedia().log }},
		{"corrupt log", 4, n.corruptLog},
		{"corrupt store", 1, func() { n.volume.Corrupt(storeName(oneOf(w.random, w.layout.Groups...))) }},
	}.draw(w.random)
	w.note("disk: "+harm.name, n.id)
	harm.run()
}

func (n *node) corruptLog() {
	names, err := n.log.List()
	must(err)
	// The newest files are the ones that no checkpoint has made redundant.
	for _, name := range names[max(0, len(names)-3):] {
		content, err := n.log.ReadFile(name)
		must(err)
		for range n.w.random.IntN(3) {
			n.log.Corrupt(name, n.w.random.IntN(len(content)+1))
		}
	}
}

// corruptOpenStore damages a store under its process. An idle one may never be
// read, so a restart follows.
func (w *world) corruptOpenStore() {
	n, g := w.victim, oneOf(w.random, w.layout.Groups...)
	if !n.holds(g) || w.groups[g.ID].impaired || !w.impair(n) {
		return
	}
	w.note("disk: corrupt open store", n.id, g.Name)
	n.volume.Corrupt(storeName(g))
	addLatent := func(stores int) {
		for _, tenant := range g.Tenants() {
			w.groups[tenant.ID].latent += stores
		}
	}
	addLatent(1)
	w.launch(func() {
		w.sleep(w.between(100*time.Millisecond, 2*time.Second))
		n.crashBriefly()
		addLatent(-1)
	})
}
