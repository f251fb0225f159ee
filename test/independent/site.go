package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/standin"
)

const authority = "authority"

// site is one cluster of real processes, and the connections to it.
type site struct {
	*findings
	binary, dir string
	seed        uint64
	kind        string
	services    []string
	// earlier, if set, is the program that the nodes first run.
	earlier string
	// rotation is nil where no key is rotated.
	rotation *rotation
	cluster  *local.Cluster
	network  *network
	// archive is nil where history stays on the nodes.
	archive  *archive
	receiver *receiver
	// securityKey is a second key that may suspend the operator's roots.
	securityKey apiKey
	mailServer  *standin.Control
	web         *http.Client
	clients     []*client.Client
	// edgeClients is by service, and empty where there are no edges.
	edgeClients map[string]*client.Client
	// processGroup is killed when this program ends, however it ends.
	processGroup int
	tiers        []*tier
	tierOf       map[string]*tier
	// closing is closed when the time for load and faults is over.
	closing chan struct{}
	// replacing is held while the set of nodes changes, or must not.
	replacing sync.Mutex
	// halted says that every node was killed for good.
	halted, stopped bool

	mu      sync.Mutex
	outages []outage
	// absences has the time of each fault, for each service whose nodes it struck.
	absences []outage
	held     []io.Closer
	// clockSetBack is the most by which a fault has set a node's clock back.
	clockSetBack time.Duration
}

// tier is the nodes that share the same groups: those of the authority, of one service, or all.
type tier struct {
	roles []string
	nodes atomic.Pointer[[]*node]
	// spoiled may have damage that nothing has read yet, so no other node of the tier is corrupted.
	spoiled *node
	// damaged is when a node's disk was last emptied, rolled back or corrupted.
	damaged atomic.Int64
	// added counts the partitions that each service has grown by.
	added map[string]int
}

func (t *tier) members() []*node { return *t.nodes.Load() }

func (s *site) nodesOf(role string) []*node { return s.tierOf[role].members() }

func (s *site) allNodes() (nodes []*node) {
	for _, t := range s.tiers {
		nodes = append(nodes, t.members()...)
	}
	return nodes
}

// node is a process that this program runs itself, so that one which joins later is like the others.
type node struct {
	name, url, dataDir string
	argv               []string
	process            *os.Process
	exited             chan struct{}
	// isEdge marks an edge that takes a node's place in a call.
	isEdge bool
}

func (s *site) serve(config string) []string { return []string{s.binary, "serve", "--config", config} }

func (s *site) start(ctx context.Context, spec local.Spec) (err error) {
	if s.network, err = startNetwork(); err != nil {
		return err
	}
	s.held = append(s.held, s.network.listener)
	spec.Dir, spec.Binary, spec.PeerProxy = s.dir, s.binary, s.network.listener.Addr().String()
	spec.Release = s.earlier
	if spec.RestoreFrom == "" {
		spec.Webhook = s.listenForWebhooks()
	}
	if s.archive != nil {
		spec.Archive, spec.ArchiveAfter = s.archive.link, archiveAfter
	}
	for _, service := range spec.Services {
		s.services = append(s.services, service.Name)
	}
	if s.cluster, err = local.Start(ctx, spec); err != nil {
		return err
	}
	if err := copyFile(s.cluster.File.TrustFile, s.firstTrust()); err != nil {
		return err
	}
	if s.receiver != nil {
		s.receiver.secret.Store(&s.cluster.File.WebhookSecret)
	}
	config, err := s.cluster.File.Config()
	if err != nil {
		return err
	}
	transport := &http.Transport{MaxIdleConnsPerHost: 512, TLSClientConfig: config.TLS.Clone()}
	s.web = &http.Client{Timeout: callTimeout, Transport: transport}
	if err := s.takeOver(); err != nil {
		return err
	}
	s.awaitReady(ctx, s.allNodes())
	for range 4 {
		c, err := s.cluster.File.Connect(ctx)
		if err != nil {
			return err
		}
		s.clients, s.held = append(s.clients, c), append(s.held, c)
	}
	if s.kind == withEdges {
		return s.connectToEdges(ctx, config.TLS)
	}
	return nil
}

// firstTrust is an operator's copy of trust.json, from before any key was rotated or service added.
func (s *site) firstTrust() string { return filepath.Join(s.dir, "first-trust.json") }

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

// takeOver sorts the nodes into tiers, and starts each again as a child of its own.
func (s *site) takeOver() (err error) {
	if s.processGroup, err = syscall.Getpgid(s.cluster.File.Nodes[0].PID); err != nil {
		return err
	}
	s.tierOf = map[string]*tier{}
	for _, listed := range s.cluster.File.Processes() {
		roles := slices.DeleteFunc(slices.Clone(s.services), func(service string) bool {
			return !listed.Hosts(service)
		})
		if listed.Role == authority {
			roles = append(roles, authority)
		}
		t := s.tierOf[roles[0]]
		if t == nil {
			t = &tier{roles: roles}
			t.nodes.Store(&[]*node{})
			s.tiers = append(s.tiers, t)
		}
		for _, role := range roles {
			s.tierOf[role] = t
		}
		if err := s.cluster.Kill(listed.Name); err != nil {
			return err
		}
		n := &node{name: listed.Name, url: listed.URL, dataDir: listed.DataDir, argv: s.serve(listed.Config)}
		n.argv[0] = cmp.Or(s.earlier, s.binary)
		if err := s.run(n); err != nil {
			return err
		}
		n.argv = s.serve(listed.Config)
		members := append(t.members(), n)
		t.nodes.Store(&members)
	}
	return nil
}

func (s *site) slowUpstream(ctx context.Context) (err error) {
	if s.mailServer, err = standin.DialUpstream(s.cluster.File.Upstreams[0].Address); err != nil {
		return err
	}
	s.held = append(s.held, s.mailServer)
	return s.mailServer.Set(ctx,
		standin.Behavior{Median: 5 * time.Millisecond, P99: 200 * time.Millisecond, LostReplies: 0.01, Seed: s.seed})
}

func (s *site) run(nodes ...*node) error {
	for _, n := range nodes {
		log, err := os.OpenFile(s.cluster.LogPath(n.name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		command := exec.Command(n.argv[0], n.argv[1:]...)
		command.Stdout, command.Stderr = log, log
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: s.processGroup}
		if err := errors.Join(command.Start(), log.Close()); err != nil {
			return err
		}
		if t := s.tierOf[authority]; t != nil && s.receiver != nil && slices.Contains(t.members(), n) {
			s.receiver.restarted.Store(now())
		}
		exited := make(chan struct{})
		n.process, n.exited = command.Process, exited
		go func() {
			_ = command.Wait() // Whoever expects it to run notices that it has exited.
			close(exited)
		}()
	}
	return nil
}

func (n *node) running() bool {
	select {
	case <-n.exited:
		return false
	default:
		return true
	}
}

func (s *site) expectAlive(n *node) bool {
	alive := n.running()
	if !alive {
		s.flag(progressAfterHealing, "%s ended by itself:\n%s", n.name, local.Tail(s.cluster.LogPath(n.name)))
	}
	return alive
}

func (s *site) signal(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		if s.expectAlive(n) {
			_ = n.process.Signal(signal) // It fails only for a process that has exited, which the next look finds.
		}
	}
}

// kill is a loss of power too, since the build keeps unsynced writes in the process.
func (s *site) kill(nodes ...*node) {
	s.signal(syscall.SIGKILL, nodes...)
	for _, n := range nodes {
		<-n.exited
	}
}

func (s *site) awaitReady(ctx context.Context, nodes []*node) {
	for _, n := range nodes {
		s.persist(ctx, n.name+" getting ready", func() (bool, error) {
			err := s.ready(n)
			return err == nil || !s.expectAlive(n), err
		})
	}
}

func (s *site) halt() {
	if !s.halted {
		s.halted = true
		s.kill(s.allNodes()...)
	}
}

func (s *site) stop() (err error) {
	if s.stopped {
		return nil
	}
	s.stopped = true
	if s.cluster != nil {
		s.halt()
		if crashes := s.cluster.Crashes(); crashes != nil {
			s.flag(progressAfterHealing, "%v", crashes)
		}
		err = s.cluster.Stop()
	}
	for _, closer := range s.held {
		err = errors.Join(err, closer.Close())
	}
	return err
}

// command runs the product's command line as the operator.
func (s *site) command(ctx context.Context, args ...string) ([]byte, error) {
	output, err := exec.CommandContext(ctx, s.binary, append(args, "--cluster", s.cluster.Path, "--json")...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%w: %s", err, exit.Stderr)
	}
	return output, err
}
