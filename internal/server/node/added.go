package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// reloadInterval is how often a sink node looks in its settings for a service that has been added.
const reloadInterval = time.Second

// loadedServices has the services whose keys and code the node has. It only grows, and is safe for concurrent use.
type loadedServices struct {
	mu sync.RWMutex
	// open has what makes each one's partitions.
	open map[string]replica.Open
	// failure says why a service that the settings list is not among them.
	failure error
	// keys are those of the last service that was added, or nil. Only the goroutine that loads services uses them.
	keys *config.Keys
}

func (l *loadedServices) add(open replica.Open, names ...string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open == nil {
		l.open = map[string]replica.Open{}
	}
	for _, name := range names {
		l.open[name] = open
	}
}

func (l *loadedServices) opener(name string) replica.Open {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.open[name]
}

func (l *loadedServices) has(name string) bool { return l.opener(name) != nil }

func (l *loadedServices) names() []string {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.Sorted(maps.Keys(l.open))
}

func (l *loadedServices) setFailure(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failure = err
}

// openWith returns what makes the partitions of the services in one reading of the node's files.
func (n *node) openWith(c *config.Node) replica.Open {
	signers := map[string]certificate.Signer{}
	for _, name := range c.ServiceNames() {
		all, active := c.Keys.Signers(name)
		signers[name] = all[active]
	}
	return sink.Open(sink.Config{
		Cluster: c.Map.Proto.ClusterId, Node: c.ID, Signers: signers, Atomic: n.atomicServices(),
		LedgerMemory: n.shareOf(topology.KindSink, int64(n.config.LedgerMemoryMiB)<<20, ledgersPart),
		CacheBytes:   n.shareOf(topology.KindSink, sink.DefaultCacheBytes, statesPart),
		Archive:      n.keeper.GroupsOf(c),
		Declarations: n.cache.Declarations, NoteAwaited: n.awaited.Note,
	})
}

// openPartitions loads the services that the node starts with, and returns what makes any partition.
func (n *node) openPartitions() replica.Open {
	first := n.openWith(n.config)
	n.loaded.add(first, n.config.ServiceNames()...)
	return func(g *topology.Group, state store.Reader) replica.Machine {
		if open := n.loaded.opener(g.Service); open != nil {
			return open(g, state)
		}
		return first(g, state)
	}
}

// canRun lets an external service's own log run without its keys, since that replica may only be waiting to leave.
func (n *node) canRun(g *topology.Group) bool {
	return g.Kind != topology.KindSink || g.External && !g.SharesLog() || n.loaded.has(g.Service)
}

// loadingProblems names the services that the node should run, and does not.
func (n *node) loadingProblems() (problems []string) {
	var lacked []string
	for _, g := range n.config.Groups(n.cache.Map()) {
		if g.SharesLog() && !n.canRun(g) && !slices.Contains(lacked, g.Service) {
			lacked = append(lacked, g.Service)
			problems = append(problems, fmt.Sprintf("node %s has not loaded the service %s, which holds up its "+
				"replicas of all the shared services; give it its newest keys.json and node.json",
				n.config.Name, g.Service))
		}
	}
	n.loaded.mu.RLock()
	defer n.loaded.mu.RUnlock()
	if err := n.loaded.failure; err != nil {
		problems = append(problems, fmt.Sprintf("node %s cannot load an added service: %v", n.config.Name, err))
	}
	return problems
}

// serveAddedServices runs the services that are added to the node's files, until ctx ends.
func (n *node) serveAddedServices(ctx context.Context) {
	if n.config.Authority {
		return
	}
	var serving sync.WaitGroup
	defer serving.Wait()
	pause.Every(ctx, reloadInterval, func() {
		added, err := n.loadAddedServices()
		n.loaded.setFailure(err)
		for _, name := range added {
			n.log.Info("loaded an added service", "service", name)
			serving.Go(func() { n.serveUntilRemoved(ctx, nil, name) })
		}
	})
}

// loadAddedServices takes nothing else from the files, since all other settings need a restart.
func (n *node) loadAddedServices() (added []string, err error) {
	isNew := func(s config.Service) bool { return s.Added && !n.loaded.has(s.Name) }
	var settings config.Settings
	// A file that cannot be read may be half edited, and shows no added service.
	if config.ReadJSON(n.config.Path, &settings) != nil || !slices.ContainsFunc(settings.Services, isNew) {
		return nil, nil //nolint:nilerr // The next start reports it.
	}
	c, err := n.reloadFiles()
	if err != nil {
		return nil, err
	}
	for _, listed := range c.Services {
		if !isNew(listed) {
			continue
		}
		if failure := n.loadService(c, listed); failure != nil {
			err = errors.Join(err, failure)
		} else {
			added = append(added, listed.Name)
		}
	}
	// The service may enter the map as soon as every node has reported it, so that comes last.
	if added != nil {
		n.loaded.add(n.openWith(c), added...)
		n.loaded.keys = c.Keys
		noteKeys(c, n.log)
		n.admin.SetServices(n.loaded.names(), n.partitionable(), c.Keys.Fingerprints())
	}
	return added, err
}

func (n *node) reloadFiles() (*config.Node, error) {
	c, err := config.Load(n.config.Path)
	switch {
	case err != nil:
		return nil, err
	case c.ID != n.config.ID || c.Map.Proto.ClusterId != n.config.Map.Proto.ClusterId:
		return nil, fmt.Errorf("the files in %s are now another node's; put its own back", c.Dir)
	case c.Keys.Revision != n.config.Keys.Revision:
		return nil, errors.New("its keys.json has another revision of the secrets than it runs with; restart it")
	case !c.Keys.Follows(cmp.Or(n.loaded.keys, n.config.Keys)):
		return nil, errors.New("its keys.json lacks keys that it runs with; restart it")
	}
	return c, checkKeys(c, n.cache.State(), n.log)
}

func (n *node) loadService(c *config.Node, listed config.Service) error {
	keys := c.Keys.Tokens[listed.Name]
	hosted, err := n.services.Add(listed, keys)
	if err != nil {
		return err
	}
	n.keyring.AddDerived(listed.Name, keys.Keys)
	n.front.AddService(listed.Name, hosted.Upstream, hosted.Place())
	return nil
}
