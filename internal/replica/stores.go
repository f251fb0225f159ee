package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// The suffixes of a group's stores.
const (
	storeMain = ""
	// storeIncoming is a snapshot on its way.
	storeIncoming = "-incoming"
	// storeArrived is a whole snapshot. The snapshot counts as installed once it has this name.
	storeArrived = "-arrived"
	// storeKept has the appends that came with a snapshot. It outlasts the install, but not the run.
	storeKept = "-kept"
	// storeDamaged is kept until a peer has replaced it, in case it is the last copy.
	storeDamaged = "-damaged"
)

// stores is a group's part of the volume. Only background jobs change it, and
// main changes only while the replica has no machine.
type stores struct {
	volume               store.Volume
	group                topology.GroupID
	main, incoming, kept store.DB
}

func (s *stores) name(suffix string) string { return StoreName(s.group) + suffix }

// StoreName returns the name of a log's main store.
func StoreName(log topology.GroupID) string { return fmt.Sprintf("group-%d", log) }

// GroupOfStore returns the group that a store's name belongs to, or 0.
func GroupOfStore(name string) (id topology.GroupID) {
	if _, err := fmt.Sscanf(name, "group-%d", &id); err != nil {
		return 0
	}
	return id
}

func storedGroups(volume store.Volume) (groups []topology.GroupID, err error) {
	names, err := volume.List()
	for _, name := range names {
		if id := GroupOfStore(name); id != 0 {
			groups = append(groups, id)
		}
	}
	return groups, err
}

// Bootstrap gives a founding member of a group its first state. A group starts in no
// other way, unless the map names its founders, since empty disks may as well be lost ones.
func Bootstrap(volume store.Volume, group *topology.Group) error {
	return BootstrapFrom(volume, []*topology.Group{group}, nil)
}

// Seed fills the empty store that a group begins with. It must write the same state for every member.
type Seed func(*topology.Group, store.DB) error

// BootstrapFrom is Bootstrap for several groups, and a seed that may be nil. If the seed fails, none is created.
// A shared log is created with all its tenants, if any of them is among the groups.
func BootstrapFrom(volume store.Volume, groups []*topology.Group, seed Seed) error {
	groups = firstTenants(groups)
	for _, group := range groups {
		s := stores{volume: volume, group: group.ID}
		if exists, err := s.hasAny(); err != nil {
			return err
		} else if exists {
			return refuseBootstrap(volume, group)
		}
		err := s.receive(true, firstCheckpoint(group.Members).writeTo)
		if err == nil && seed != nil {
			err = seed.fill(group, s.incoming)
		}
		if err := errors.Join(err, s.close()); err != nil {
			return err
		}
	}
	for _, group := range groups {
		s := stores{volume: volume, group: group.ID}
		if err := volume.Rename(s.name(storeIncoming), s.name(storeMain)); err != nil {
			return err
		}
	}
	return nil
}

// firstTenants returns one group for each log that the groups are in: the one whose id the log has.
func firstTenants(groups []*topology.Group) (first []*topology.Group) {
	for _, g := range groups {
		if !slices.Contains(first, g.Tenants()[0]) {
			first = append(first, g.Tenants()[0])
		}
	}
	return first
}

func (seed Seed) fill(group *topology.Group, db store.DB) error {
	if !group.SharesLog() {
		return seed(group, db)
	}
	for _, g := range group.Tenants() {
		if err := seed(g, store.Tenant(g.ID).DB(db)); err != nil {
			return err
		}
	}
	return nil
}

// refuseBootstrap names the next step for a group that has a store. An empty one is refused too, since a node
// that has lost its disk looks the same. Only a node with nothing in any store is told how to start afresh.
func refuseBootstrap(volume store.Volume, group *topology.Group) error {
	if !holdsNothing(volume) {
		return fmt.Errorf("group %s already exists here, and is bootstrapped only once; just start the node",
			group.Name)
	}
	return fmt.Errorf("group %s already exists here but is empty, because the node was started before bootstrap "+
		"or has lost its disk. If the group has ever served, do not bootstrap it, which could erase its history: "+
		"start the node, and it copies from the other members. Only if it has never served on any node: "+
		"stop its nodes, move each one's data directory aside, and bootstrap them", group.Name)
}

// holdsNothing reports that every store is a main one without a checkpoint. In doubt it says no.
func holdsNothing(volume store.Volume) bool {
	names, listErr := volume.List()
	groups, err := storedGroups(volume)
	if listErr != nil || err != nil {
		return false
	}
	for _, id := range groups {
		s := stores{volume: volume, group: id}
		at := slices.Index(names, s.name(storeMain))
		if at < 0 || !s.isEmpty() {
			return false
		}
		names = slices.Delete(names, at, at+1)
	}
	return len(names) == 0
}

// isEmpty reports that the main store, which exists and is closed, can be read and has no checkpoint.
func (s *stores) isEmpty() (empty bool) {
	db, err := s.volume.Open(s.name(storeMain))
	if err != nil {
		return false
	}
	defer func() { empty = errors.Join(asReadError(recover()), db.Close()) == nil && empty }()
	_, found := db.Get(checkpointKey)
	return !found
}

func firstCheckpoint(voters []topology.NodeID) checkpoint {
	return checkpoint{position{1, 1}, nil, membership{voters: sortedSet(slices.Clone(voters))}, topology.FirstVersion}
}

// hasAny reports whether the group has a whole store, sound or not.
func (s *stores) hasAny() (bool, error) {
	for _, suffix := range []string{storeMain, storeArrived, storeDamaged} {
		if exists, err := s.exists(suffix); err != nil || exists {
			return exists, err
		}
	}
	return false, nil
}

// found bootstraps a running node for a group that the map has just added, unless it has a store of that group.
// If it had one and lost it, this gives it back its first state, which the restart rule treats as any old disk.
func (s *stores) found(founders []topology.NodeID) error {
	if exists, err := s.hasAny(); err != nil || exists {
		return err
	}
	if err := s.receive(true, firstCheckpoint(founders).writeTo); err != nil {
		return errors.Join(err, s.close())
	}
	if err := s.close(); err != nil {
		return err
	}
	return s.volume.Rename(s.name(storeIncoming), s.name(storeMain))
}

// open finishes an install that was under way, and opens the main store.
func (s *stores) open() (checkpoint, error) {
	arrived, err := s.exists(storeArrived)
	if err != nil {
		return checkpoint{}, err
	}
	if arrived {
		if err := s.remove(storeMain, storeDamaged); err != nil {
			return checkpoint{}, err
		}
		if err := s.volume.Rename(s.name(storeArrived), s.name(storeMain)); err != nil {
			return checkpoint{}, err
		}
	}
	if err := s.remove(storeIncoming); err != nil {
		return checkpoint{}, err
	}
	db, err := s.volume.Open(s.name(storeMain))
	if err != nil {
		return checkpoint{}, err
	}
	s.main = db
	return readCheckpoint(db)
}

// receive adds to the incoming store, or begins it afresh.
func (s *stores) receive(first bool, fill func(store.Writer)) error {
	if first {
		if err := s.discardIncoming(); err != nil {
			return err
		}
		db, err := s.volume.Open(s.name(storeIncoming))
		if err != nil {
			return err
		}
		s.incoming = db
	}
	return s.incoming.Commit(fill)
}

func (s *stores) discardIncoming() error {
	return errors.Join(closeDB(&s.incoming), closeDB(&s.kept), s.remove(storeIncoming, storeKept))
}

func (s *stores) openKept() (store.DB, error) {
	if s.kept == nil {
		db, err := s.volume.Open(s.name(storeKept))
		if err != nil {
			return nil, err
		}
		s.kept = db
	}
	return s.kept, nil
}

func (s *stores) keep(fill func(store.Writer)) error {
	db, err := s.openKept()
	if err != nil {
		return err
	}
	return db.Commit(fill)
}

func (s *stores) install() error {
	return s.volume.Rename(s.name(storeIncoming), s.name(storeArrived))
}

func (s *stores) setAside() error {
	damaged, err := s.exists(storeDamaged)
	if err != nil {
		return err
	}
	if damaged {
		return s.remove(storeMain) // No snapshot has come since, so it is empty.
	}
	return s.volume.Rename(s.name(storeMain), s.name(storeDamaged))
}

// retryDamaged gives a store that was set aside another chance at a start, since the
// fault may have been the machine's. If it was not, the store is set aside again.
func (s *stores) retryDamaged() error {
	if damaged, err := s.exists(storeDamaged); err != nil || !damaged {
		return err
	}
	if err := s.remove(storeMain); err != nil {
		return err
	}
	return s.volume.Rename(s.name(storeDamaged), s.name(storeMain))
}

func (s *stores) exists(suffix string) (bool, error) {
	names, err := s.volume.List()
	return slices.Contains(names, s.name(suffix)), err
}

func (s *stores) remove(suffixes ...string) error {
	for _, suffix := range suffixes {
		if err := s.volume.Remove(s.name(suffix)); err != nil {
			return err
		}
	}
	return nil
}

func (s *stores) close() error {
	return errors.Join(closeDB(&s.main), closeDB(&s.incoming), closeDB(&s.kept))
}

func closeDB(db *store.DB) error {
	open := *db
	*db = nil
	if open == nil {
		return nil
	}
	return open.Close()
}
