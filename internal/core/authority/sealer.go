package authority

import (
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/manifest"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// A root gets a seal once the carriers that could leave it are as many as it still has room for. So a root that is
// under half full never has one, and a full root has one as soon as any carrier ends. After its first, a root also
// gets one whenever it has enough for a whole seal, since a short manifest makes its revoke quicker.

const (
	maxCrowded = 64
	// A search reads the whole manifest. After one that finds too little, the root is left alone for sealPause.
	sealPause = 100 * time.Millisecond
)

// crowdedRoot has room for that many more carriers, which is below zero if a request wanted more.
type crowdedRoot struct {
	root ident.Root
	room int
}

// spareRoom returns how many more carriers of their mean weight would fit within the limits.
func spareRoom(carriers, weight int, record *pb.RootRecord, f *manifest.Manifest) int {
	has := f.Len() + len(record.Adopted)
	if f.Weight() > weight {
		return min(carriers-has, -1)
	}
	return min(carriers-has, (weight-f.Weight())/(f.Weight()/max(has, 1)+1))
}

// noteEnding follows whatever may have made a carrier of a live root sealable.
func (m *machine) noteEnding(root ident.Root, record *pb.RootRecord) {
	f := m.manifests.Get(root, record)
	f.NothingToSeal = false
	m.noteIfCrowded(root, record, spareRoom(m.manifestLimit, limits.Evidence, record, f))
}

// countEnded counts twice a carrier that has finished and was then stopped.
func countEnded(record *pb.RootRecord) int { return record.Finished.Len() + record.Stopped.Len() }

func (m *machine) noteIfCrowded(root ident.Root, record *pb.RootRecord, room int) {
	if record.LastSeal != nil {
		room = min(room, carriersPerSeal)
	}
	f := m.manifests.Get(root, record)
	if f.NothingToSeal || room >= 0 && countEnded(record)-f.Unsealable < max(room, 1) {
		return
	}
	if at := slices.IndexFunc(m.crowded, func(c crowdedRoot) bool { return c.root == root }); at >= 0 {
		m.crowded[at].room = min(m.crowded[at].room, room)
	} else if len(m.crowded) < maxCrowded {
		m.crowded = append(m.crowded, crowdedRoot{ident.Root(strings.Clone(string(root))), room})
	}
}

// makeRoom takes the room that a request would leave. It refuses only for now one that a seal may make room for.
func (m *machine) makeRoom(root ident.Root, record *pb.RootRecord, room int) error {
	if m.noteIfCrowded(root, record, room); room >= 0 {
		return nil
	}
	m.noteNeededSeals(root, record)
	for _, stop := range record.Stops {
		if m.isPending(stop) && len(m.peek(viewRoot(stop.Id)).Stop.Ordinals) > 0 { // Those are its unshared carriers.
			id := viewRoot(stop.Id).Name()
			return reason.Overloaded.Errorf("root %q is full until its ended carriers are sealed; try again, "+
				"and if this lasts, `rootfence revocation %s` says what they wait for", root.Name(), id)
		}
	}
	if !m.manifests.Get(root, record).NothingToSeal {
		return reason.Overloaded.Errorf(
			"root %q is full until its finished carriers are sealed; try again", root.Name())
	}
	return nil
}

func (m *machine) takeCrowded() (roots []crowdedRoot) {
	roots, m.crowded = m.crowded, nil
	return roots
}

func (m *machine) countSealable(root ident.Root) int {
	n := len(m.sealable(root))
	if record := m.peek(root); isLive(record) {
		f := m.manifests.Get(root, record)
		f.NothingToSeal, f.Unsealable = n == 0, countEnded(record)-n
	}
	return n
}

// sealState is what a sealer asks of the replicated state.
type sealState interface {
	takeCrowded() []crowdedRoot
	countSealable(root ident.Root) int
}

// sealer proposes seals. A new leader hears of a crowded root at that root's next spawn or finish.
type sealer struct {
	*loop
	sealState
	submitter
	// busy has the roots whose seal is proposed, or that are left alone for now.
	busy map[ident.Root]bool
}

func (r *sealer) step() {
	for _, c := range r.takeCrowded() {
		if r.busy[c.root] || r.leader.LowOnDisk() {
			continue
		}
		r.busy[c.root] = true
		if r.countSealable(c.root) < max(c.room, 1) {
			r.after(sealPause, func() { delete(r.busy, c.root) })
			continue
		}
		entry := &pb.ShardEntry{Command: &pb.ShardEntry_Seal{Seal: []byte(c.root)}}
		r.submit(entry, cutCost, 0, func(result) { delete(r.busy, c.root) })
	}
}
