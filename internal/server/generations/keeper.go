package generations

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// startPatience is how long a node's start waits for the store, since a cut must not depend on it.
	startPatience = 2 * time.Second
	watchInterval = time.Second
	moveRetry     = time.Minute
)

// Keeper is a node's link to its archive. A nil one is that of a node without an archive.
type Keeper struct {
	node    *config.Node
	folder  folder
	groups  *archive.Config
	stopped chan error
}

// Keep opens a node's archive, and fails if that is another cluster's, or has a newer generation.
// The store's calls end with ctx.
func Keep(ctx context.Context, c *config.Node, m *topology.Map) (*Keeper, error) {
	if c.Archive == nil {
		return nil, nil
	}
	store, err := objectstore.OpenForNode(ctx, c.Archive.Location)
	if err != nil {
		return nil, err
	}
	k := &Keeper{node: c, folder: folder{store, m.Proto.Generation}, stopped: make(chan error, 1)}
	k.groups = &archive.Config{
		Store: k.claimed(), Location: c.Archive.Location, After: c.Archive.After(), KeyChanges: c.Keys.Changes,
		Go: func(job func()) { go job() }, Together: together, Stop: k.stop,
		Random: func(secret []byte) { _, _ = rand.Read(secret) }, // It never fails.
	}
	k.groups = k.GroupsOf(c)
	k.survey(ctx, m)
	select {
	case err := <-k.stopped:
		return nil, err
	default:
		return k, nil
	}
}

// GroupsOf is Groups with the keys and the services of another reading of the node's files.
func (k *Keeper) GroupsOf(c *config.Node) *archive.Config {
	if k == nil {
		return nil
	}
	groups := *k.groups
	groups.Trust, groups.Signers = c.Keys.Trust, map[string]certificate.Signer{}
	for owner := range c.Keys.Signing {
		signers, active := c.Keys.Signers(owner)
		groups.Signers[owner] = signers[active]
	}
	groups.Setups, groups.Added = map[string]*pb.ServiceSetup{}, map[string]bool{}
	for _, s := range c.Services {
		groups.Setups[s.Name], groups.Added[s.Name] = s.Setup(), s.Added
	}
	return &groups
}

func together(n int, do func(i int)) {
	var parts sync.WaitGroup
	for i := range n {
		parts.Go(func() { do(i) })
	}
	parts.Wait()
}

// survey stops the node if the store says in time that the archive is not its own.
func (k *Keeper) survey(ctx context.Context, m *topology.Map) {
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		if k.checkSuccessor() == nil {
			k.checkOwner(m)
			k.checkOldPlace(k.oldPlace(ctx), m)
		}
	}()
	select {
	case <-answered:
	case <-time.After(startPatience):
	}
}

// checkOwner stops no node for a record alone, which may be damaged. The node does not write there either way.
func (k *Keeper) checkOwner(m *topology.Map) {
	r, err := k.folder.record()
	if err != nil || r.Cluster == m.Proto.ClusterId {
		return
	}
	if p, _ := k.folder.newestPoint(); p != nil && p.Map.ClusterId == r.Cluster {
		k.stop(errTaken(r))
	}
}

// checkSuccessor stops the node if a restore has taken its cluster's place, and returns why.
func (k *Keeper) checkSuccessor() (replaced error) {
	if replaced = k.successorIn(k.folder.store); replaced != nil {
		k.stop(replaced)
	}
	return replaced
}

// successorIn returns an error only if the store shows a restore of the node's cluster.
func (k *Keeper) successorIn(store archive.Store) error {
	next := folder{store, k.folder.generation + 1}
	if r, err := next.record(); err == nil && r.From != nil && k.node.Keys.Trust.Of(r.From.Cluster) != nil {
		return fmt.Errorf("the archive has been restored as the cluster %s, which has taken this one's place; "+
			"use that cluster, and never start this node again", r.Cluster)
	}
	return nil
}

func (k *Keeper) stop(cause error) {
	select {
	case k.stopped <- cause:
	default:
	}
}

// Groups returns what the node's shards and partitions need.
func (k *Keeper) Groups() *archive.Config {
	if k == nil {
		return nil
	}
	return k.groups
}

// Stopped gets an error when the node must not go on.
func (k *Keeper) Stopped() <-chan error {
	if k == nil {
		return nil
	}
	return k.stopped
}

// Run watches for a newer generation until ctx ends, and finishes a move of the archive.
func (k *Keeper) Run(ctx context.Context, current func() *topology.Map, log *slog.Logger) {
	if k == nil {
		return
	}
	// The groups use the store for longer, and a stop must not wait for one that hangs.
	store, err := objectstore.OpenForNode(ctx, k.node.Archive.Location)
	if err != nil {
		k.stop(err)
		return
	}
	k = &Keeper{node: k.node, folder: folder{store, k.folder.generation}, stopped: k.stopped}
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { pause.Every(ctx, watchInterval, func() { _ = k.checkSuccessor() }) })
	watching.Go(func() {
		for old := k.oldPlace(ctx); ctx.Err() == nil && !k.checkOldPlace(old, current()); {
			pause.For(ctx, watchInterval)
		}
	})
	k.followMove(ctx, current, log)
}

func (k *Keeper) claimed() claimed { return claimed{k.folder.store, k} }

// claimed writes only where the archive says that the folder is this cluster's.
type claimed struct {
	archive.Store
	keeper *Keeper
}

func (c claimed) Put(name string, data []byte) error { return c.write(c.Store.Put, name, data) }

func (c claimed) Create(name string, data []byte) error { return c.write(c.Store.Create, name, data) }

// write asks again afterwards, since a directory that was unmounted in between has written to the node's own disk.
func (c claimed) write(put func(string, []byte) error, name string, data []byte) error {
	if err := c.checkClaim(); err != nil {
		return err
	}
	if err := put(name, data); err != nil {
		return err
	}
	return c.checkClaim()
}

// List lets no directory that is not mounted pass for one without batches. A listing clears a group that has
// restarted, so a cluster that has been replaced gets none.
func (c claimed) List(folder string) ([]string, error) {
	names, err := c.Store.List(folder)
	if err != nil {
		return nil, err
	}
	return names, cmp.Or(c.checkClaim(), c.keeper.checkSuccessor())
}

// errUnclaimed is no archive.ErrMissing, or each time that a directory is not mounted would cost a full sweep.
var errUnclaimed = errors.New("is missing; check the archive's location, and that its directory is mounted; " +
	"if the store has lost it, " + reclaimAdvice)

func (c claimed) checkClaim() error {
	switch r, err := c.keeper.folder.record(); {
	case errors.Is(err, archive.ErrMissing):
		return fmt.Errorf("%s %w", c.keeper.folder.name(recordFile), errUnclaimed)
	case err != nil:
		return err
	case r.Cluster != c.keeper.node.Map.Proto.ClusterId:
		return fmt.Errorf("%s names the cluster %.40q; check the archive's location; if the file is damaged, %s",
			c.keeper.folder.name(recordFile), r.Cluster, reclaimAdvice)
	}
	return nil
}
