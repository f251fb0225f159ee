package control

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// KeyLease is how long a node uses its keys after it asked the control group's
// leader about them. It outlasts several failovers, and it bounds how long a
// node that is cut off honours a revoked key. A starting node has no lease,
// because it cannot tell an old disk from a current one.
const KeyLease = 10 * time.Second

// renewalWait bounds how long Authorize waits for a lease that is probably about to come.
const renewalWait = time.Second

// clearingWait is how long calls wait for a suspect control group, which a sound store clears at once.
const clearingWait = 2 * time.Second

// Cache is one node's copy of the control state. It is safe for concurrent use.
type Cache struct {
	// Self is the node. Set it before the cache is used.
	Self topology.NodeID
	// Verifier checks identities' tokens. Set it before the cache is used. Without it, only keys are accepted.
	Verifier Verifier

	path     string
	snapshot atomic.Pointer[snapshot]
	lease    atomic.Pointer[lease]
	// newer tells Follow that there is a snapshot to save.
	newer chan struct{}
	// highest is the newest cluster version that the program knows, and tooOld reports a newer one.
	highest topology.Version
	tooOld  chan error
	// diverged is set while the control group has never committed this node's state.
	diverged atomic.Bool
	// adopting makes the comparison and replacement of a snapshot one step.
	adopting sync.Mutex
}

// snapshot is one version of the state, indexed. It never changes.
type snapshot struct {
	state    *pb.ControlState
	topology *topology.Map
	keys     access.Keys
	ownEdges access.OwnEdges
	// since is when this node learnt it, and removed when it learnt of each node's removal.
	since   time.Time
	removed map[string]time.Time
}

func (c *Cache) index(state *pb.ControlState) (*snapshot, error) {
	if version := topology.Version(state.GetMap().GetClusterVersion()); version > c.highest {
		err := &replica.TooOldError{Subject: "the cluster", Version: version, Highest: c.highest}
		select {
		case c.tooOld <- err:
		default:
		}
		return nil, err
	}
	if err := store.Decode(store.Encode(state), &pb.ControlState{}); err != nil {
		return nil, err
	}
	if state.GetFormat() != format {
		return nil, fmt.Errorf("the control state has format %d, and this program reads format %d; upgrade it",
			state.GetFormat(), format)
	}
	m, err := topology.New(state.Map)
	if err != nil {
		return nil, fmt.Errorf("the cluster map is invalid: %w", err)
	}
	now, earlier := time.Now(), c.snapshot.Load()
	return &snapshot{
		state: state, topology: m, keys: access.Index(state.Keys), ownEdges: access.FindOwnEdges(state.Keys),
		since: now, removed: removals(state, earlier, now),
	}, nil
}

// lease is the outcome of the polls so far. It never changes.
type lease struct {
	// asked is when the last answered poll was sent.
	asked time.Time
	// suspectSince is when the group first said that it had yet to rule out a rollback of its disks, or zero.
	suspectSince time.Time
	// failures counts the polls since.
	failures int
	// replaced is closed when there is a later lease.
	replaced chan struct{}
}

func (l *lease) isSuspect() bool { return !l.suspectSince.IsZero() }

func (l *lease) holds(now time.Time) bool { return LeaseHolds(l.asked, now) }

// LeaseHolds reports whether a poll that was sent at that time, and answered, still gives a lease.
// It reads two clocks: the monotonic one stops while a machine is suspended, and the wall clock can be set back.
func LeaseHolds(asked, now time.Time) bool {
	return now.Sub(asked) < KeyLease && now.Round(0).Sub(asked) < KeyLease
}

// NewCache starts from the newer of the initial state and the one saved in dataDir.
func NewCache(initial *pb.ControlState, dataDir string, highest topology.Version) (*Cache, error) {
	c := &Cache{
		path: filepath.Join(dataDir, "control.state"), newer: make(chan struct{}, 1),
		highest: highest, tooOld: make(chan error, 1),
	}
	first, err := c.index(initial)
	if err != nil {
		return nil, err
	}
	c.snapshot.Store(first)
	c.lease.Store(&lease{replaced: make(chan struct{})})

	saved := &pb.ControlState{}
	switch err := Load(c.path, saved); {
	case errors.Is(err, fs.ErrNotExist):
	case errors.Is(err, ErrCorrupt):
		slog.Warn("the saved cluster map is corrupt, and will be fetched from the cluster again", "file", c.path)
	case err != nil:
		return nil, err
	default:
		if err := c.Adopt(saved); err != nil {
			return nil, fmt.Errorf("%s: %w", c.path, err)
		}
	}
	return c, nil
}

// Map returns the newest map that this node knows.
func (c *Cache) Map() *topology.Map { return c.snapshot.Load().topology }

// State returns the newest state that this node knows. Do not change it.
func (c *Cache) State() *pb.ControlState { return c.snapshot.Load().state }

// Current reports that the node holds a lease on its keys.
func (c *Cache) Current() bool { return c.lease.Load().holds(time.Now()) }

// Diverged reports that the node's state is ahead of the control group's, which only an edited file can cause.
func (c *Cache) Diverged() bool { return c.diverged.Load() }

// TooOld delivers an error once the cluster's version is newer than this program. The node must stop.
func (c *Cache) TooOld() <-chan error { return c.tooOld }

// Adopt takes a committed state, if it is newer. It never blocks for long, and gives no lease.
func (c *Cache) Adopt(state *pb.ControlState) error {
	c.adopting.Lock()
	defer c.adopting.Unlock()
	old := c.State()
	if ours, theirs := old.Map.ClusterId, state.GetMap().GetClusterId(); theirs != ours {
		return fmt.Errorf("it is from cluster %s, and this node belongs to %s; give the node its own data directory",
			theirs, ours)
	}
	if state.Version <= old.Version || state.Map.Version < old.Map.Version {
		return nil
	}
	next, err := c.index(state)
	if err != nil {
		return err
	}
	c.snapshot.Store(next)
	select {
	case c.newer <- struct{}{}:
	default:
	}
	return nil
}

// Authorize implements access.Authorizer. With a lease it costs a hash and takes no lock.
func (c *Cache) Authorize(key string, anyOf ...access.Role) (actor string, err error) {
	// The lease is read first: the keys that it covers were stored before it.
	if key != "" {
		if err := c.awaitKeys(); err != nil {
			return "", err
		}
	}
	return c.AuthorizeLastKnown(key, anyOf...)
}

// KeyAtHand reports that Authorize would now answer for the key without waiting.
func (c *Cache) KeyAtHand(key string) bool { return c.Current() && !c.KeysInDoubt() && !c.isToken(key) }

var (
	errNoLease = reason.StaleView.Errorf("this node has not heard from the control group lately, " +
		"so it cannot tell whether the API key was revoked; try again, or try another node")
	errKeysInDoubt = reason.Unavailable.Errorf("most members of the control group have restarted, so it cannot tell " +
		"whether the API key is valid until the archive has shown that its disks are current; " +
		"try again, or have an operator run `rootfence status`")
)

// awaitKeys returns nil once the node's keys can be believed. Old disks may have a key that was revoked, and lack one
// that is valid, so while the control group is suspect no key is either accepted or called unknown.
func (c *Cache) awaitKeys() error {
	if !c.Current() && !c.awaitLease() {
		return errNoLease
	}
	for l := c.lease.Load(); l.isSuspect(); l = c.lease.Load() {
		select {
		case <-l.replaced:
		case <-time.After(time.Until(l.suspectSince.Add(clearingWait))):
			return errKeysInDoubt
		}
	}
	return nil
}

// KeysInDoubt reports that the control group, when it last answered, may have been on old disks. That outlasts the
// lease, since the group may have kept a revoke before it fell silent.
func (c *Cache) KeysInDoubt() bool { return c.lease.Load().isSuspect() }

// AuthorizeInDoubt returns a name only while keys are in doubt, and only if the control group's disks give the key the
// role. The version is that of the state that says so.
func (c *Cache) AuthorizeInDoubt(key string, role access.Role) (actor string, version uint64) {
	version = c.State().Version
	if l := c.lease.Load(); l.isSuspect() && l.holds(time.Now()) {
		if actor, err := c.AuthorizeLastKnown(key, role); err == nil {
			return actor, version
		}
	}
	return "", 0
}

// RevokesOnly implements access.Authorizer.
func (c *Cache) RevokesOnly(key string, lifting ...access.Role) []string {
	if c.isToken(key) {
		return c.accepted(key).RevokesOnly(lifting...)
	}
	return c.snapshot.Load().keys.RevokesOnly(key, lifting...)
}

// Rights implements access.Authorizer.
func (c *Cache) Rights(key string) *pb.Rights {
	if c.isToken(key) {
		return c.accepted(key).Rights()
	}
	return c.snapshot.Load().keys.Rights(key)
}

// KeyName returns the name of a key that is not known to be revoked, whatever its roles, or "".
func (c *Cache) KeyName(key string) string {
	if c.isToken(key) {
		caller, _ := c.lastKnownCaller(key)
		return caller.GetName()
	}
	if stored := c.snapshot.Load().keys[access.Hash(key)].GetKey(); stored.GetRevokedBy() == "" {
		return stored.GetName()
	}
	return ""
}

// AuthorizeLastKnown checks a key without a lease, so it may honour a revoked one.
// It is for the calls that an operator needs to bring the control group back.
func (c *Cache) AuthorizeLastKnown(key string, anyOf ...access.Role) (actor string, err error) {
	if c.isToken(key) {
		who, err := c.identify(key)
		if err != nil {
			return "", err
		}
		return who.Authorize(anyOf...)
	}
	s := c.snapshot.Load()
	if s.ownEdges.AllowsShared(anyOf) {
		anyOf = append(append(make([]access.Role, 0, 8), anyOf...), access.Edge)
	}
	return s.keys.Authorize(key, anyOf...)
}

// awaitLease hides the moment without a lease after a start, a pause or a step of
// the clock. One failed poll may be from before it; after two, refusals are immediate.
func (c *Cache) awaitLease() bool {
	timeout := time.NewTimer(renewalWait)
	defer timeout.Stop()
	for {
		l := c.lease.Load()
		if held := l.holds(time.Now()); held || l.failures >= 2 {
			return held
		}
		select {
		case <-l.replaced:
		case <-timeout.C:
			return false
		}
	}
}
