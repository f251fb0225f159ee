package authority

import (
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/manifest"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// roomForFollowers times the limit is how large a manifest may grow by steps that follow their parents. A carrier is
// often rebound because its root is full, and must still get steps.
const roomForFollowers = 2

func (m *machine) limitFor(followers bool) int {
	if followers {
		return roomForFollowers * m.manifestLimit
	}
	return m.manifestLimit
}

// roomFor checks that a manifest can take n more carriers of that weight in all.
func (m *machine) roomFor(n, weight int, root ident.Root, record *pb.RootRecord) error {
	return m.roomWithin(m.manifestLimit, n, weight, root, record)
}

func (m *machine) roomWithin(limit, n, weight int, root ident.Root, record *pb.RootRecord) error {
	f := m.manifests.Get(root, record)
	// Only the leader knows whether a seal can help, so that must choose among refusals, and never cause one.
	var untilSealed error
	// A step that follows its parent waits for no seal, since another root's revoke may be waiting for the step.
	waitsForSeal := limit == m.manifestLimit && (record.Finished != nil || record.Stopped != nil)
	if f.Len()+len(record.Adopted)+n > limit {
		limit += m.roomOnCredit(record)
	}
	if waitsForSeal {
		untilSealed = m.makeRoom(root, record, spareRoom(limit-n, limits.Evidence-weight, record, f))
	}
	switch has := f.Len() + len(record.Adopted); {
	case has+n <= limit && f.Weight()+weight <= limits.Evidence:
		return nil
	case untilSealed != nil:
		return untilSealed
	case has+n > limit:
		return reason.TooLarge.Errorf(
			"the manifest of root %q has %d of at most %d carriers, and no room for %d more; use a new root, "+
				"or finish the carriers whose work is over",
			root.Name(), has, limit, n)
	default:
		return reason.TooLarge.Errorf(
			"the %d carriers of root %q reach so many services that with %d more its evidence could pass %d "+
				"MiB; use a new root, and give carriers fewer services",
			has, root.Name(), n, limits.Evidence>>20)
	}
}

// roomOnCredit counts the carriers of stops that are acknowledged and not final, up to one more manifest. No seal can
// take those yet, and their evidence may be waiting for the archive, which a spawn must not.
func (m *machine) roomOnCredit(record *pb.RootRecord) int {
	if m.version < topology.SeventhVersion {
		return 0
	}
	carriers := map[uint32]bool{}
	for _, ref := range record.Stops {
		if !ref.Seal && m.isPending(ref) && m.peek(viewRoot(ref.Id)).Acknowledged {
			for _, ordinal := range m.peek(viewRoot(ref.Id)).Stop.Ordinals {
				carriers[ordinal] = true
			}
		}
	}
	return min(len(carriers), m.manifestLimit)
}

// crowding is the last count of the roots that are nearly full. A count looks at every live root.
type crowding struct {
	roots   uint64
	fullest string
	until   replica.Instant
}

// nearlyFull returns how many live roots have used four fifths of either limit, and the fullest of them.
func (r *reporter) nearlyFull() (roots uint64, fullest string) {
	const nearly = 0.8
	c := &r.crowding
	if now := r.leader.Now(); now >= c.until {
		*c = crowding{until: now + time.Second}
		most, limit := 0.0, float64(r.leader.Map().Proto.ManifestLimit)
		r.manifests.EachOpen(func(root ident.Root, record *pb.RootRecord, f *manifest.Manifest) {
			used := max(float64(f.Len()+len(record.GetAdopted()))/limit, float64(f.Weight())/limits.Evidence)
			if used < nearly || !isLive(record) {
				return
			}
			if c.roots++; used > most || used == most && root.String() < c.fullest {
				most, c.fullest = used, root.String()
			}
		})
	}
	return c.roots, c.fullest
}
