// Package local runs a cluster of real processes on this machine.
//
// A directory holds one cluster, which is bootstrapped once, keeps its ports and
// is run by one process at a time. Its cluster.json appears only when every group
// has a leader and every partition a current view, or when a person must vouch for
// copied files. No process that a Cluster started outlives the process that holds the Cluster.
package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/priority"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/edge"
	"github.com/rootfence/rootfence/internal/server/generations"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

const (
	startTimeout = 3 * time.Minute
	// stopTimeout is how long processes get to stop cleanly before they are killed.
	stopTimeout = 3 * time.Second
)

// Cluster is a running local cluster. Its methods are safe for concurrent use.
// They take the name of a node or an edge, or "SERVICE-upstream".
type Cluster struct {
	// File is cluster.json as it was first written, and never changes. PID has a process's current id.
	File *client.ClusterFile
	// Path is where cluster.json is.
	Path string
	// Restored is set if Start has restored the cluster.
	Restored *generations.Source

	spec   Spec
	reaper *reaper

	mu        sync.Mutex
	processes map[string]*process
	// held is what Stop releases. It is nil afterwards.
	held closers
}

// Start creates or reopens the cluster in spec.Dir, waits until it is ready, and
// writes cluster.json. The context bounds only the start.
func Start(ctx context.Context, spec Spec) (*Cluster, error) {
	if spec.Dir == "" {
		return nil, errors.New("the cluster has no directory; name one")
	}
	if spec.Webhook != "" {
		if err := limits.URL("the webhook's URL", spec.Webhook); err != nil {
			return nil, err
		}
	}
	var err error
	if spec.Dir, err = filepath.Abs(spec.Dir); err != nil {
		return nil, err
	}
	if spec.Binary == "" {
		if spec.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	spec.Log = cmp.Or(spec.Log, slog.Default())
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	c := &Cluster{Path: config.ClusterFilePath(spec.Dir), spec: spec, processes: map[string]*process{}}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, ctx.Err(), c.Stop())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if err := c.lock(); err != nil {
		return err
	}
	plan, record, err := c.open(ctx)
	if err != nil {
		return err
	}
	if err := c.addEdges(plan); err != nil {
		return err
	}
	if c.reaper, err = startReaper(); err != nil {
		return err
	}
	c.held = append(c.held, c.reaper)
	c.File = plan.ClusterFile(c.spec.Dir)
	if err := checkServicesHaveData(c.File); err != nil {
		return err
	}
	if err := c.keepWebhookSecret(); err != nil {
		return err
	}
	for _, service := range slices.Sorted(maps.Keys(record.Upstreams)) {
		address, dir := record.Upstreams[service], c.path(upstreamsDir, service)
		argv := []string{c.spec.Binary, "upstream", "--listen", address, "--dir", dir}
		c.File.Upstreams = append(c.File.Upstreams, client.ClusterUpstream{
			Service: service, Address: address, DataDir: dir, Argv: argv,
		})
		if err := c.run(upstreamName(service), argv); err != nil {
			return err
		}
	}
	for i := range c.File.Nodes {
		node := &c.File.Nodes[i]
		command := c.spec.service(node.Service).Command
		if command == nil {
			command = []string{c.spec.nodeProgram(), "serve", "--config"}
		}
		node.Argv = append(slices.Clip(command), node.Config)
	}
	for _, node := range c.File.Processes() {
		if err := c.run(node.Name, node.Argv); err != nil {
			return err
		}
	}
	stopWatching := c.watchForCopies(ctx)
	defer stopWatching()
	if err := c.runEdges(ctx, plan); err != nil {
		return err
	}
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	stopWatching()
	if err := c.setWebhook(ctx); err != nil {
		return err
	}
	if plan.Description.Archive != nil {
		if err := c.awaitRestorePoint(ctx); err != nil {
			return err
		}
	}
	c.File = c.currentFile()
	return config.WriteJSON(c.Path, c.File)
}

func upstreamName(service string) string { return service + "-upstream" }

// run needs the lock, once Start has returned. So does currentFile.
func (c *Cluster) run(name string, argv []string) error {
	p, err := c.spawn(name, argv)
	if err == nil {
		c.processes[name] = p
	}
	return err
}

func (c *Cluster) currentFile() *client.ClusterFile {
	file := *c.File
	file.Nodes, file.Upstreams = slices.Clone(file.Nodes), slices.Clone(file.Upstreams)
	for i, node := range file.Nodes {
		file.Nodes[i].PID = c.processes[node.Name].command.Process.Pid
	}
	file.Edges = slices.Clone(file.Edges)
	for i, edge := range file.Edges {
		if p := c.processes[edge.Name]; p != nil {
			file.Edges[i].PID = p.command.Process.Pid
		}
	}
	for i, upstream := range file.Upstreams {
		file.Upstreams[i].PID = c.processes[upstreamName(upstream.Service)].command.Process.Pid
	}
	return &file
}

// with calls do on the latest run of a process.
func (c *Cluster) with(name string, do func(*process) error) error {
	c.mu.Lock()
	p := c.processes[name]
	c.mu.Unlock()
	if p == nil {
		return fmt.Errorf("the cluster has no process %q", name)
	}
	return do(p)
}

// LogPath returns the file that a process's output goes to.
func (c *Cluster) LogPath(name string) string { return c.path(logsDir, name+".log") }

// PID returns the id of a running process, or 0.
func (c *Cluster) PID(name string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.processes[name]; p != nil && p.running() {
		return p.command.Process.Pid
	}
	return 0
}

// Kill ends a process with no clean shutdown, and returns once it is gone.
func (c *Cluster) Kill(name string) error { return c.end(name, syscall.SIGKILL) }

// Terminate asks a process to shut down, and returns once it is gone.
func (c *Cluster) Terminate(name string) error { return c.end(name, syscall.SIGTERM) }

func (c *Cluster) end(name string, signal syscall.Signal) error {
	return c.with(name, func(p *process) error {
		if err := p.end(signal); err != nil {
			return err
		}
		<-p.exited
		return nil
	})
}

// Pause freezes a process, and returns once it can do no more.
func (c *Cluster) Pause(name string) error {
	return c.with(name, func(p *process) error {
		p.paused.Store(true)
		if err := p.signal(syscall.SIGSTOP); err != nil {
			return err
		}
		return AwaitStopped(p.command.Process.Pid)
	})
}

// Interrupt freezes a process until Resume, and does not wait for its threads to stop.
func (c *Cluster) Interrupt(name string) error {
	return c.with(name, func(p *process) error { return p.signal(syscall.SIGSTOP) })
}

// Resume wakes a paused process.
func (c *Cluster) Resume(name string) error {
	return c.with(name, func(p *process) error {
		p.paused.Store(false)
		return p.signal(syscall.SIGCONT)
	})
}

// Restart kills a process if it is running, starts it again and updates cluster.json.
// It does not wait for it to be ready.
func (c *Cluster) Restart(name string) error {
	if err := c.Kill(name); err != nil {
		return err
	}
	return c.runAgain(name, "")
}

// Upgrade shuts a node or an edge down, and starts it with Spec.Binary in place of Spec.Release.
// It does not wait for it to be ready.
func (c *Cluster) Upgrade(name string) error {
	if err := c.Terminate(name); err != nil {
		return err
	}
	return c.runAgain(name, c.spec.Binary)
}

// runAgain starts a process that has ended, with another program if one is named.
func (c *Cluster) runAgain(name, program string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.processes[name]
	if c.held == nil || old.running() {
		return fmt.Errorf("%s was restarted, or the cluster stopped, at the same time", name)
	}
	argv := slices.Clone(old.command.Args)
	argv[0] = cmp.Or(program, argv[0])
	if err := c.run(name, argv); err != nil {
		return err
	}
	return config.WriteJSON(c.Path, c.currentFile())
}

// GiveWay lowers the priority of every running process, so that a caller which needs a core gets one.
// Edges stay below the nodes.
func (c *Cluster) GiveWay() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, p := range c.processes {
		niceness := 10
		if slices.ContainsFunc(c.File.Edges, func(e client.ClusterEdge) bool { return e.Name == name }) {
			niceness += edge.Niceness
		}
		if p.running() {
			err = errors.Join(err, priority.LowerTo(p.command.Process.Pid, niceness))
		}
	}
	return err
}

// Crashes returns an error for each process that has ended without being told to, with the end of its log.
func (c *Cluster) Crashes() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(c.processes)) {
		err = errors.Join(err, c.processes[name].crash())
	}
	return err
}

// Stop ends every process, and removes cluster.json. The directory can be started again.
func (c *Cluster) Stop() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return nil
	}
	if c.File != nil {
		err = c.removeClusterFile()
	}
	for _, p := range c.processes {
		err = errors.Join(err, p.end(syscall.SIGTERM))
	}
	timeout, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	for _, p := range c.processes {
		select {
		case <-p.exited:
		case <-timeout.Done():
			err = errors.Join(err, p.end(syscall.SIGKILL))
			<-p.exited
		}
	}
	// The directory's lock goes last.
	slices.Reverse(c.held)
	err, c.held = errors.Join(err, c.held.Close()), nil
	return err
}
