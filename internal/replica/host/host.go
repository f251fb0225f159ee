// Package host runs package replica for real: goroutines, timers, the clock and the disk.
//
// It decides only when things run. A few goroutines serve all the actors (runners.go), and Close
// ends them. One process at a time uses a data directory. After a failed write, no
// actor runs again.
package host

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	handOverLimit = time.Second
	handOverPoll  = 5 * time.Millisecond
	// Close waits this long for the disk, or for one that has failed. The directory stays locked while it is in use.
	closeLimit       = 30 * time.Second
	failedCloseLimit = 3 * time.Second
)

// Config describes a node.
type Config struct {
	Self    topology.NodeID
	DataDir string
	Map     *topology.Map
	Network Network
	// Kind is the same for nodes whose settings let them hold the same groups.
	Kind string
	// Open has the state machine for each kind of group.
	Open map[string]replica.Open
	// CanRun and CanHold are as in replica.Config.
	CanRun, CanHold func(*topology.Group) bool
	Store           store.Options
	Peers           replica.Peers
	// Archives and HighestVersion are as in replica.Config.
	Archives       bool
	HighestVersion topology.Version
	Log            *slog.Logger
}

// Host is a running node. It is a replica.Caller, and is safe for concurrent use.
type Host struct {
	*replica.Node
	shell  *shell
	data   *dataDir
	meters meters
	close  func() error

	storeBytes atomic.Pointer[map[topology.GroupID]int64]
}

// Bootstrap makes a stopped node a founding member of groups. It refuses a group that the directory already has.
func Bootstrap(dataDir string, self topology.NodeID, m *topology.Map, groups []topology.GroupID) error {
	return BootstrapFrom(dataDir, self, m, groups, nil)
}

// BootstrapFrom is Bootstrap for groups whose first state a seed writes, unless that is nil.
func BootstrapFrom(
	dataDir string, self topology.NodeID, m *topology.Map, groups []topology.GroupID, seed replica.Seed,
) error {
	for _, id := range groups {
		if g := m.Group(id); g == nil || !slices.Contains(g.Members, self) {
			return fmt.Errorf("the map does not make node %d a member of group %d; "+
				"bootstrap a group only on its members", self, id)
		}
	}
	d, err := openDataDir(dataDir, m, store.Options{}, refuseStores)
	if err != nil {
		return err
	}
	defer d.close()
	var founded []*topology.Group
	for _, id := range groups {
		founded = append(founded, m.Group(id))
	}
	if err := replica.BootstrapFrom(d.volume, founded, seed); err != nil {
		return fmt.Errorf("%s: %w", dataDir, err)
	}
	return nil
}

// Start locks the data directory, reads the log and starts the replicas. They become ready later.
func Start(config Config) (*Host, error) {
	config.Log = cmp.Or(config.Log, slog.Default())
	config.Store.Log = cmp.Or(config.Store.Log, config.Log)
	injectIntoNode := injectFaults(&config)
	h := &Host{shell: newShell(config.Network)}
	config.Store.Failed = h.shell.Fail
	data, err := openDataDir(config.DataDir, config.Map, config.Store, setStoresAside(config.Log))
	if h.data = data; err != nil {
		h.shell.stop()
		return nil, err
	}
	node := replica.Config{
		Self: config.Self, Map: config.Map, Shell: h.shell, Disk: data.log, Volume: data.volume,
		Marks: data, CanRun: config.CanRun, CanHold: config.CanHold,
		Open: h.meters.watch(config.Open), Log: config.Log, Tuning: replica.DefaultTuning(),
		Peers: config.Peers, HighestVersion: config.HighestVersion, Archives: config.Archives,
	}
	memory := KeepsakesPath(config.Map.Proto.ClusterId, config.Map.Proto.Generation, config.Self)
	if data.keepsakes, err = openKeepsakes(memory, config.DataDir); err == nil {
		node.Keepsakes = data.keepsakes
	} else {
		config.Log.Warn("if this process is killed, the next will wait for members that are down", "error", err)
	}
	injectIntoNode(&node)
	if err = data.checkUser(userOf(&config), config.Map); err == nil {
		h.Node, err = replica.Start(node)
	}
	if err != nil {
		h.shell.stop()
		return nil, errors.Join(fmt.Errorf("%s: %w", config.DataDir, err), data.close())
	}
	h.close = sync.OnceValue(h.shutDown)
	if err := errors.Join(data.noteUser(userOf(&config)), data.noteBirth()); err != nil {
		return nil, errors.Join(fmt.Errorf("marking the data directory: %w", err), h.Close())
	}
	h.watchStores(config.DataDir)
	h.shell.Background(func() {
		err := sampleWaits(h.shell.stopped, func(wait time.Duration) {
			h.NoteWait(wait)
			h.shell.runners.noteWait(wait)
		})
		if err != nil {
			config.Log.Warn("this node cannot measure its waits for a processor, so its leaders will stay "+
				"if the machine is starved", "error", err)
		}
	})
	return h, nil
}

// Failed delivers the error of a failed write or sync, or a replica.TooOldError.
// The node has stopped, and the process must exit.
func (h *Host) Failed() <-chan error { return h.shell.failed }

// Close hands the leaderships over, if that is quick, and stops the node. Keep the network up until it returns.
func (h *Host) Close() error { return h.close() }

func (h *Host) shutDown() error {
	h.Resign()
	deadline := time.Now().Add(handOverLimit)
	for h.Lingers() && h.shell.stopped.Err() == nil && time.Now().Before(deadline.Add(h.TimeToFinish())) {
		time.Sleep(handOverPoll)
	}
	limit := closeLimit
	if h.shell.stopped.Err() != nil {
		limit = failedCloseLimit
	}
	closed := make(chan error, 1)
	go func() {
		h.shell.stop()
		closed <- errors.Join(h.Node.Close(), h.data.close())
	}()
	select {
	case err := <-closed:
		return err
	case <-time.After(limit):
		return fmt.Errorf("the disk has not finished its writes in %s; to the node's data, this is a crash", limit)
	}
}
