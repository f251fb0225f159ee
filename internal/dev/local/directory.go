package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/filelock"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/generations"
)

// What a local cluster adds to the directory that its plan is written to.
const (
	dataDir         = "data"
	logsDir         = "logs"
	upstreamsDir    = "upstreams"
	recordFile      = "local.json"
	descriptionFile = "description.json"
	lockFile        = "lock"
)

// record is what only a local cluster needs to remember.
type record struct {
	Version int `json:"version"`
	// Complete is set once every node is bootstrapped, and before any has run.
	Complete bool      `json:"complete"`
	Ports    PortRange `json:"ports"`
	// Upstreams has the address of each upstream process, by service.
	Upstreams map[string]string `json:"upstreams"`
}

// Exists reports whether dir has a cluster that Start would bring back.
func Exists(dir string) bool {
	var r record
	return config.ReadJSON(filepath.Join(dir, recordFile), &r) == nil && r.Complete
}

func (c *Cluster) path(elements ...string) string {
	return filepath.Join(c.spec.Dir, filepath.Join(elements...))
}

// lock keeps a second cluster off the directory until this process stops it or dies.
func (c *Cluster) lock() error {
	if err := os.MkdirAll(c.spec.Dir, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(c.path(lockFile), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return err
	}
	lock, err := filelock.Take(file)
	if err == nil {
		c.held = append(c.held, lock)
	}
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("the cluster in %s is already running; stop it first, or use another directory", c.spec.Dir)
	}
	return err
}

func (c *Cluster) holdPorts(claim io.Closer) {
	if c.spec.KeepPorts != nil {
		c.spec.KeepPorts(claim)
	} else {
		c.held = append(c.held, claim)
	}
}

// open creates the cluster, or finds the one that is there.
func (c *Cluster) open(ctx context.Context) (*config.Plan, *record, error) {
	r := new(record)
	made := append(config.Outputs(c.spec.Dir), c.path(dataDir), c.path(upstreamsDir), c.Path)
	switch err := config.ReadJSON(c.path(recordFile), r); {
	case errors.Is(err, fs.ErrNotExist):
		if err := config.CheckAbsent(made...); err != nil {
			return nil, nil, err
		}
	case err != nil:
		return nil, nil, err
	case r.Complete:
		plan, err := c.reopen(ctx, r)
		return plan, r, err
	default:
		// Its creation was cut short before any node ran, so nothing here is of value.
		for _, path := range made {
			if err := os.RemoveAll(path); err != nil {
				return nil, nil, err
			}
		}
	}
	return c.create(ctx)
}

func (c *Cluster) create(ctx context.Context) (*config.Plan, *record, error) {
	source, err := c.spec.findSource(ctx)
	if err != nil {
		return nil, nil, err
	}
	ports, claim, err := ClaimPorts(c.spec.ports())
	if err != nil {
		return nil, nil, err
	}
	c.holdPorts(claim)
	description, upstreams := c.spec.describe(ports.First)
	if description.Archive, err = c.spec.archiveSetting(nil); err != nil {
		return nil, nil, err
	}
	plan, claimArchive, err := generations.Begin(ctx, description, source)
	if err != nil {
		return nil, nil, err
	}
	if c.spec.Zones {
		for _, n := range plan.Map.Nodes {
			n.Zone = "host" + n.Name[strings.LastIndexByte(n.Name, '-'):]
		}
	}
	c.Restored = source
	r := &record{Version: config.Version, Ports: ports, Upstreams: upstreams}
	if err := config.WriteJSON(c.path(recordFile), r); err != nil {
		return nil, nil, err
	}
	if c.spec.Release == "" {
		err = plan.Write(c.spec.Dir)
	} else {
		plan, err = c.layOutByRelease(ctx, description)
	}
	if err == nil && c.spec.Release == "" { // Another release's init has claimed it.
		err = claimArchive()
	}
	if err != nil {
		return nil, nil, err
	}
	if err := c.bootstrap(ctx, plan); err != nil {
		return nil, nil, err
	}
	r.Complete = true
	return plan, r, config.WriteJSON(c.path(recordFile), r)
}

// layOutByRelease has the other program's own init write the cluster's files.
func (c *Cluster) layOutByRelease(ctx context.Context, description config.Description) (*config.Plan, error) {
	description.Version = config.Version
	if err := config.WriteJSON(c.path(descriptionFile), description); err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, c.spec.Release, "init", c.path(descriptionFile), "--out", c.spec.Dir)
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("laying out the cluster with %s: %w: %s", c.spec.Release, err, output)
	}
	// cluster.json appears only when the cluster is ready.
	if err := removeIfPresent(c.Path); err != nil {
		return nil, err
	}
	return config.ReadPlan(c.spec.Dir)
}

func (c *Cluster) bootstrap(ctx context.Context, plan *config.Plan) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, node := range plan.Nodes {
		group.Go(func() error {
			command := exec.CommandContext(ctx, c.spec.nodeProgram(), "bootstrap", "--config",
				config.SettingsPath(c.spec.Dir, node.Name))
			command.Env = append(os.Environ(), c.spec.Env...)
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("bootstrapping %s: %w: %s", node.Name, err, output)
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *Cluster) reopen(ctx context.Context, r *record) (*config.Plan, error) {
	// Whoever waits for this file must not take the last run's for this one's.
	if err := c.removeClusterFile(); err != nil {
		return nil, err
	}
	plan, err := config.ReadPlan(c.spec.Dir)
	if err != nil {
		return nil, err
	}
	if err := c.spec.checkAgainst(&plan.Description); err != nil {
		return nil, err
	}
	if err := c.updateArchive(ctx, plan); err != nil {
		return nil, err
	}
	// The claim only steers other clusters away. Whether the ports are free is found out next.
	claim, _ := r.Ports.claim()
	c.holdPorts(claim)
	for _, node := range plan.Nodes {
		if err := awaitRelease(ctx, func() error { return checkFree(node.Listen) }); err != nil {
			return nil, fmt.Errorf("the port of %s is taken: %w; if that node was started by hand, stop it first",
				node.Name, err)
		}
	}
	return plan, nil
}

// mayHaveData goes by node.json, whose dataDir may have been edited. The node itself reports a file that is wrong.
func mayHaveData(node client.ClusterNode) bool {
	settings, err := config.Load(node.Config)
	if err != nil {
		return true
	}
	_, err = os.Stat(settings.DataDir)
	return !errors.Is(err, fs.ErrNotExist)
}

// checkServicesHaveData refuses a service none of whose nodes has a data directory, as after `service add`.
// It could never become ready, and once its nodes had run, bootstrap would refuse them.
func checkServicesHaveData(file *client.ClusterFile) error {
	withData := slices.DeleteFunc(file.Processes(), func(node client.ClusterNode) bool { return !mayHaveData(node) })
	for _, node := range file.Nodes {
		hosts := func(peer client.ClusterNode) bool { return peer.Hosts(node.Service) }
		if node.Service == "" || slices.ContainsFunc(withData, hosts) {
			continue
		}
		var steps strings.Builder
		for _, peer := range file.Nodes {
			if peer.Service == node.Service {
				steps.WriteString("\n  rootfence bootstrap --config " + peer.Config)
			}
		}
		return fmt.Errorf("no node of %s has a data directory, so nothing was started; if it has ever served, "+
			"put its data back; if it is new, first run:%s", node.Service, &steps)
	}
	return nil
}

// removeClusterFile first saves an operator's key that has been put into it, of which it may have the only copy.
func (c *Cluster) removeClusterFile() error {
	file, err := client.ReadClusterFile(c.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return os.Rename(c.Path, c.Path+".unreadable")
	}
	plan, err := config.ReadPlan(c.spec.Dir)
	if err == nil && file.OperatorKey != "" && file.OperatorKey != plan.Secrets.OperatorKey {
		err = c.replaceOperatorKey(plan, file.OperatorKey)
	}
	if err != nil {
		return err
	}
	return removeIfPresent(c.Path)
}

// formerKeysFile has the keys that cluster.json has had before, since a new one may be no operator's.
const formerKeysFile = "former-keys.json"

func (c *Cluster) replaceOperatorKey(plan *config.Plan, key string) error {
	var former struct {
		Keys []string `json:"keys"`
	}
	if err := config.ReadJSON(c.path(formerKeysFile), &former); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	former.Keys = append(former.Keys, plan.Secrets.OperatorKey)
	if err := config.WriteJSON(c.path(formerKeysFile), &former); err != nil {
		return err
	}
	plan.Secrets.OperatorKey = key
	return plan.Save(c.spec.Dir)
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
